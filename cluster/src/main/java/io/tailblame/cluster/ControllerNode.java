package io.tailblame.cluster;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.cluster.ask.Answers;
import io.tailblame.cluster.ask.Asker;
import io.tailblame.cluster.ask.DropQuestion;
import io.tailblame.cluster.ask.GoalNotice;
import io.tailblame.cluster.ask.MissedDrops;
import io.tailblame.cluster.ask.QuestionFrames;
import io.tailblame.cluster.ask.SharedNames;
import io.tailblame.cluster.ask.Unlinked;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.Controller;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.control.Status;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running controller: a {@link Controller} with a port and a thread. Any thread but an event loop
 * may call it.
 *
 * <p>Event loops decode reports and leave each server's latest for the next tick, so they never
 * wait for a round, which takes long in a large fleet. Reports are cumulative, so a controller that
 * falls behind skips some and loses nothing.
 */
public final class ControllerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  private record Arrival(Report report, Link link, long nanos) {}

  private final Controller controller;
  private final Map<ServerId, Arrival> arrivals = new ConcurrentHashMap<>();
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final Asker asker = new Asker();
  private final Unlinked unlinked = new Unlinked();
  private final SharedNames names = new SharedNames(asker);
  private final MissedDrops missed;
  private final Listener listener;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("tailblame-controller", true));
  private volatile Status status;
  private volatile GoalNotice goal;
  private volatile Consumer<Status> watcher = unused -> {};

  /**
   * Starts to listen for servers.
   *
   * @param name is unique among controllers. When two lead, the name that sorts first goes on.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public ControllerNode(
      Network network, Address address, String name, ControllerSettings settings) {
    ControllerId id = new ControllerId(name, new SecureRandom().nextLong());
    controller = new Controller(id, settings, this::send, Clock.SYSTEM.nanos());
    goal = new GoalNotice(settings.allocator().goalNanos());
    status = controller.status();
    // The time only decides which receipts a server forgets first.
    long issuer = System.currentTimeMillis() << 20 | id.incarnation() >>> 44;
    missed = new MissedDrops(issuer);
    listener = network.listen(address, ControlCodec.PROTOCOL, name, new Handler());
    Tasks.repeat(thread, 0, Controller.TICK_NANOS, NANOSECONDS, this::tick);
  }

  public Address address() {
    return listener.address();
  }

  /** Changes the settings from the next round on. What the allocator has learned is kept. */
  public void configure(ControllerSettings settings) {
    synchronized (controller) {
      controller.configure(settings);
    }
    goal = new GoalNotice(settings.allocator().goalNanos());
    var unused = asker.ask(goal, asker.linked());
  }

  /** Returns what puts questions to its servers. Even an event loop may call this. */
  public Asker asker() {
    return asker;
  }

  /** See {@link Unlinked#servers}. Even an event loop may call this. */
  public Map<String, Answers.Silence> unlinked() {
    return unlinked.servers();
  }

  /** See {@link MissedDrops#add}. */
  public void remember(DropQuestion drop) {
    missed.add(drop);
  }

  /** Says where this controller serves HTTP, so that the others can link to it while it leads. */
  public void advertise(Address http) {
    synchronized (controller) {
      controller.advertise(http);
    }
  }

  /** Has the view after each later round passed to this, which must not block. */
  public void watch(Consumer<Status> rounds) {
    watcher = rounds;
  }

  /** Returns the view after the latest round. Even an event loop may call this. */
  public Status status() {
    return status;
  }

  private void tick() {
    Status before = status;
    synchronized (controller) {
      for (Arrival arrival : takeArrivals()) {
        Tasks.runLogged(() -> receive(arrival));
      }
      controller.tick(Clock.SYSTEM.nanos());
      status = controller.status();
    }
    unlinked.forgetOld(Clock.SYSTEM.nanos());
    log(before, status);
    if (status.nanos() != before.nanos()) {
      watcher.accept(status);
    }
  }

  private void receive(Arrival arrival) {
    links.put(arrival.report().server().name(), arrival.link());
    controller.receive(arrival.report(), arrival.nanos(), Clock.SYSTEM.nanos());
  }

  private List<Arrival> takeArrivals() {
    return arrivals.keySet().stream()
        .map(arrivals::remove)
        .filter(Objects::nonNull)
        .sorted(comparingLong(Arrival::nanos))
        .toList();
  }

  private static void log(Status before, Status after) {
    if (before.role() != after.role()) {
      LOG.info(
          "Now {}, hearing {} of {} servers, at policy {}",
          after.role(),
          after.observation().serversHeard(),
          after.observation().serversKnown(),
          after.policy().version().counter());
    }
  }

  private void send(String server, Directive directive) {
    Link link = links.get(server);
    if (link != null && !link.send(1024, out -> ControlCodec.writeDirective(out, directive))) {
      links.remove(server, link);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    listener.close();
  }

  private final class Handler implements LinkHandler {
    @Override
    public void opened(Link link) {
      asker.opened(link);
      var unused = asker.ask(goal, List.of(link.remoteName()));
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      if (QuestionFrames.isUnasked(frame)) {
        missed.received(link, frame);
        return;
      }
      if (QuestionFrames.isOne(frame)) {
        asker.received(link, frame);
        return;
      }
      Report report = ControlCodec.readReport(frame);
      unlinked.reported(report.server(), Clock.SYSTEM.nanos());
      names.reported(report.server(), link, Clock.SYSTEM.nanos());
      arrivals.merge(
          report.server(),
          new Arrival(report, link, Clock.SYSTEM.nanos()),
          (one, other) -> one.report().sequence() > other.report().sequence() ? one : other);
    }

    @Override
    public void turnedAway(String name) {
      unlinked.refused(name, Clock.SYSTEM.nanos());
    }

    @Override
    public void closed(Link link) {
      links.remove(link.remoteName(), link);
      asker.closed(link);
      names.closed(link);
      missed.closed(link);
    }
  }
}
