package io.tailblame.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.cluster.ask.HeardDrops;
import io.tailblame.cluster.ask.QuestionFrames;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's links to every controller: reports go out through a {@link Reporter}, and policies
 * come in through a {@link PolicyKeeper}. Any thread may call it, but an event loop must not close
 * it.
 *
 * <p>Reports are measured and encoded on a thread of their own, under this object's lock. That work
 * grows with the backends, and on an event loop it would hold up lookups. Event loops take only the
 * reporter's lock, which is never held for long.
 */
final class ControlLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlLink.class);
  private static final int REPORT_BYTES = 16 << 10;

  /** Time for a controller to answer, and for peers to dial again. */
  private static final long ANSWER_NANOS = SECONDS.toNanos(2);

  /** Time for a controller that has only just started to find the policy in force. */
  private static final long LEADER_NANOS = SECONDS.toNanos(5);

  /** A disk that hangs keeps it waiting no longer than this. */
  private static final long SAVE_NANOS = SECONDS.toNanos(1);

  /** Time to read a drop's keys from one controller, when another has passed that drop on. */
  private static final long KEYS_NANOS = MILLISECONDS.toNanos(500);

  /** A controller sends a map of the fleet every 5 s. */
  private static final long MAPPER_SILENT_NANOS = SECONDS.toNanos(12);

  private final Engine engine;
  private final Inspector inspector;
  private final HeardDrops heardDrops;
  private final PolicyKeeper keeper;
  private final Reporter reporter;
  private final @Nullable Cell cell;
  private final UnreachedPeers unreached;
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          new DefaultThreadFactory("tailblame-report", true),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Dialer dialer;
  private final CompletableFuture<@Nullable Void> caughtUp = new CompletableFuture<>();
  private final String name;
  private boolean left;
  private volatile boolean listed;
  private volatile boolean toldOfPeer;

  // Whose map of the fleet it last followed, and when. Only the links' loop uses them.
  private @Nullable ControllerId mapper;
  private long mappedNanos;

  /** Starts to dial, and will close the keeper. The cell is told of each peer that is named. */
  ControlLink(
      Network network,
      List<Address> controllers,
      ServerId self,
      Engine engine,
      PolicyKeeper keeper,
      @Nullable Cell cell) {
    this.name = self.name();
    this.engine = engine;
    this.inspector = new Inspector(engine);
    this.heardDrops = new HeardDrops(inspector);
    this.reporter = new Reporter(self);
    this.keeper = keeper;
    this.cell = cell;
    this.unreached = new UnreachedPeers(server -> cell == null || cell.reaches(server));
    keeper.onApplied(this::applied);
    this.dialer =
        network.dial(
            network.upkeepLoop(), controllers, ControlCodec.PROTOCOL, self.name(), new Handler());
    thread.execute(this::keepReporting);
    if (controllers.isEmpty()) {
      caughtUp.complete(null);
    }
    after(ANSWER_NANOS, this::followPeersIfAlone);
    after(LEADER_NANOS, () -> keeper.followPeers(this::catchUp));
    after(LEADER_NANOS + SAVE_NANOS, this::catchUp);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  private void after(long nanos, Runnable task) {
    Tasks.schedule(thread, nanos, NANOSECONDS, task);
  }

  private void followPeersIfAlone() {
    if (links.isEmpty()) {
      keeper.followPeers(this::catchUp);
    }
  }

  /** Its turn comes after the drops that a controller has repeated. */
  private void catchUp() {
    if (!caughtUp.isDone()) {
      thread.execute(() -> caughtUp.complete(null));
    }
  }

  /**
   * Completes once it runs the policy that a controller knows to be in force, and has made the
   * drops that the controller has repeated. It waits 2 s for a controller to answer, and 5 s for
   * one to know. After that it goes by its peers.
   */
  CompletionStage<@Nullable Void> caughtUp() {
    return caughtUp;
  }

  /**
   * Returns whether a controller has sent a map of the fleet, and none has named another server. A
   * controller that is still listening for its servers sends no map.
   */
  boolean isToldOfNoPeer() {
    return listed && !toldOfPeer;
  }

  List<String> controllers() {
    return links.stream().map(Link::remoteName).sorted().toList();
  }

  private void applied(PolicyVersion version) {
    synchronized (reporter) {
      reporter.applied(version, Clock.SYSTEM.nanos());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  private void keepReporting() {
    synchronized (reporter) {
      thread.schedule(this::keepReporting, reporter.reportEveryNanos(), NANOSECONDS);
    }
    report(false);
  }

  private synchronized void report(boolean last) {
    try {
      if (!links.isEmpty() && !left) {
        heardDrops.showNewsTo(links);
        send(nextReport(last), links);
      } else {
        synchronized (reporter) {
          reporter.skip();
        }
      }
    } catch (RuntimeException e) {
      LOG.error("A report failed", e);
    }
    left |= last;
  }

  static void send(Report report, List<Link> links) {
    ByteBuf bytes = Unpooled.buffer(REPORT_BYTES);
    ControlCodec.writeReport(bytes, report);
    for (Link link : links) {
      link.send(bytes.readableBytes(), out -> out.writeBytes(bytes.duplicate()));
    }
  }

  private Report nextReport(boolean last) {
    Measurements measurements = unreached.addTo(engine.measure(), Clock.SYSTEM.nanos());
    Policy policy = engine.policy();
    Set<String> stopped = cell == null ? Set.of() : cell.stopped();
    synchronized (reporter) {
      reporter.stopped(stopped);
      return last
          ? reporter.lastReport(policy, measurements, Clock.SYSTEM.nanos())
          : reporter.report(policy, measurements, Clock.SYSTEM.nanos());
    }
  }

  /**
   * Every controller's contacts are dialled, since a zone may reach only a standby. But only one
   * says how zones are cut into cells: the leader, or else the last that did.
   */
  private void followMap(Directive directive) {
    FleetMap map = directive.map();
    if (cell == null || map == null) {
      return;
    }
    long nowNanos = Clock.SYSTEM.nanos();
    if (directive.leads() > 0
        || mapper == null
        || mapper.equals(directive.controller())
        || nowNanos - mappedNanos > MAPPER_SILENT_NANOS) {
      mapper = directive.controller();
      mappedNanos = nowNanos;
      cell.follow(map);
    } else {
      cell.dialContactsOn(map);
    }
    map.cells().stream()
        .filter(other -> other.servers() > 0)
        .forEach(other -> other.contacts().forEach(this::noteHeard));
  }

  private void noteHeard(ServerId server) {
    Address address = server.peerAddress();
    if (address != null) {
      unreached.named(server.name(), address, Clock.SYSTEM.nanos());
    }
  }

  /** Tells the controllers that this server is leaving, so that they do not count it as unheard. */
  @Override
  public void close() {
    thread.shutdownNow();
    caughtUp.complete(null);
    report(true);
    dialer.close();
    keeper.close();
  }

  private final class Handler implements LinkHandler {
    @Override
    public void opened(Link link) {
      LOG.info("Reporting to controller {}", link.remoteName());
      if (cell == null) {
        heardDrops.showTo(link);
      }
      links.add(link);
      thread.execute(() -> report(false));
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      if (QuestionFrames.isUnasked(frame)) {
        // A server that is starting must have made every drop before it has caught up.
        boolean mayWait = caughtUp.isDone() && links.size() > 1;
        heardDrops.received(frame, thread, mayWait ? task -> after(KEYS_NANOS, task) : thread);
        return;
      }
      if (QuestionFrames.isOne(frame)) {
        QuestionFrames.answer(link, frame, inspector, thread);
        return;
      }
      Directive directive = ControlCodec.readDirective(frame);
      Policy policy;
      synchronized (reporter) {
        policy = reporter.receive(directive, Clock.SYSTEM.nanos());
      }
      if (policy != null) {
        keeper.offer(policy);
      }
      directive.grantTo(engine);
      if (directive.informed()) {
        keeper.directed(ControlLink.this::catchUp);
      }
      followMap(directive);
      if (cell != null) {
        directive.cell().forEach(cell::discover);
        directive.cell().forEach(ControlLink.this::noteHeard);
        FleetMap map = directive.map();
        if ((map != null && map.cells().size() > 1)
            || directive.cell().stream().anyMatch(it -> !it.name().equals(name))) {
          toldOfPeer = true;
        }
        if (map != null) {
          listed = true;
        }
      }
    }

    @Override
    public void closed(Link link) {
      links.remove(link);
      synchronized (reporter) {
        reporter.lost(link.remoteName());
      }
    }
  }
}
