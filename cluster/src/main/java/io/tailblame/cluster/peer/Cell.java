package io.tailblame.cluster.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Engine;
import io.tailblame.internal.peer.Pool;
import io.tailblame.policy.Policy;
import io.tailblame.time.Clock;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's links with the rest of its cell. Any thread may call it, but an event loop must not
 * join or close.
 *
 * <p>Its members are simply the servers that it has a link with, whichever of the two dialled. A
 * peer that dies or falls silent drops out when its links do. All the links share one event loop,
 * on which the {@link Router} writes messages and the pool handles them, with no queue between.
 */
public final class Cell implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Cell.class);
  private static final long MAX_HANDOVER_SECONDS = 20;

  private final String self;
  private final Engine engine;
  private final Consumer<Policy> peerPolicies;
  private final Router router;
  private final Pool pool;
  private final Membership membership;
  private final GatewayLinks gateways;
  private final Listener listener;
  private final Address advertised;
  private final Future<?> sweeps;
  private volatile List<String> members;
  private volatile @Nullable FleetMap map;

  private Cell(
      Engine engine,
      Network network,
      String self,
      CellSettings settings,
      Consumer<Policy> peerPolicies) {
    Protocol protocol = Records.protocol(settings.name());
    String host = reachableHost(network, settings);
    EventLoop loop = network.firstLoop();
    this.self = self;
    this.engine = engine;
    this.peerPolicies = peerPolicies;
    this.router =
        new Router(
            self, network.ticker(), new TickChoice(engine::longPagesLessShort), Clock.SYSTEM);
    this.members = List.of(self);
    // Handlers take this lock before they use anything that is set below.
    synchronized (this) {
      pool = engine.joinCell(self, router, timersOn(loop, engine.scheduler()));
      gateways = new GatewayLinks(network, router, pool, self, settings.name());
      pool.reachOtherCellsBy(gateways);
      try {
        listener = network.listen(loop, settings.listen(), protocol, self, new Links(false));
      } catch (RuntimeException e) {
        engine.leaveCell();
        throw e;
      }
      advertised =
          settings.advertise() != null
              ? settings.advertise()
              : new Address(host, listener.address().port());

      membership =
          new Membership(
              self,
              settings.seeds(),
              Clock.SYSTEM,
              (addresses, handler) -> network.dial(loop, addresses, protocol, self, handler),
              new Links(true));
    }
    sweeps = Tasks.repeat(network.loops(), 1, 1, MINUTES, membership::forgetDeparted);
  }

  /** Starts to pool an engine. It waits for no peer. */
  public static Cell join(Engine engine, Network network, String self, CellSettings settings) {
    return join(engine, network, self, settings, policy -> {});
  }

  /** Joins, and gives each peer's policy to {@code peerPolicies}, which must not block. */
  public static Cell join(
      Engine engine,
      Network network,
      String self,
      CellSettings settings,
      Consumer<Policy> peerPolicies) {
    return new Cell(engine, network, self, settings, peerPolicies);
  }

  /** A loop runs its timers after reading its sockets, so a reply beats its own timeout. */
  private static Scheduler timersOn(EventLoop loop, Clock clock) {
    return new Scheduler() {
      @Override
      public long nanos() {
        return clock.nanos();
      }

      @Override
      public long wokeNanos() {
        return clock.wokeNanos();
      }

      @Override
      public long sleptNanos() {
        return clock.sleptNanos();
      }

      @Override
      public Timer schedule(long delayNanos, Runnable task) {
        Future<?> timer = loop.schedule(() -> Tasks.runLogged(task), delayNanos, NANOSECONDS);
        return () -> timer.cancel(false);
      }
    };
  }

  private static String reachableHost(Network network, CellSettings settings) {
    boolean everywhere =
        network.security().checkBind(settings.listen()).getAddress().isAnyLocalAddress();
    return everywhere && settings.advertise() == null
        ? OwnAddress.find().getHostAddress()
        : settings.listen().host();
  }

  /** Returns where peers are told to dial this server. */
  public Address advertised() {
    return advertised;
  }

  /** Returns this server's name and those of the peers that it has a link to, in order. */
  public List<String> members() {
    return members;
  }

  /** See {@link Pool#stopped}. */
  public Set<String> stopped() {
    return pool.stopped();
  }

  /** Returns the bytes of all the messages sent to peers so far. */
  public long sentBytes() {
    return router.sentBytes() + gateways.sentBytes();
  }

  /** Returns how many of those bytes went to other zones. */
  public long zoneBytes() {
    return gateways.zoneBytes();
  }

  /** Links with the fleet's other cells, and parts from any peer that is now in one of them. */
  public synchronized void follow(FleetMap given) {
    FleetMap before = map;
    FleetMap next = before == null ? given : given.keeping(before, gateways::isLinkedTo);
    map = next;
    if (next.parts() != (before == null ? 1 : before.parts())) {
      LOG.info("This server's zone now has {} cells", next.parts());
      membership.keepOnly(this::isOfThisCell);
      router.keepOnly(this::isOfThisCell);
      updateMembers();
    }
    router.setCells(next.cells().size());
    gateways.follow(next);
  }

  /** With no map, its drops would not reach the cells that its peers read from. */
  private synchronized void followIfLost(FleetMap peers) {
    if (map == null) {
      follow(peers);
    }
  }

  private boolean isOfThisCell(String server) {
    FleetMap current = map;
    return current == null
        || FleetMap.partOf(server, current.parts()) == FleetMap.partOf(self, current.parts());
  }

  /** Says where a peer can be dialled. */
  public void discover(String name, Address address) {
    if (isOfThisCell(name)) {
      membership.discover(name, address);
    }
  }

  /** Returns the server through which its requests go, or null if they go direct. */
  public @Nullable String hub() {
    return router.hubName();
  }

  /** See {@link Pool#serving}. */
  public CompletionStage<Void> serving() {
    return pool.serving();
  }

  /** Gives this server's entries to their next homes, and waits for that. */
  public void handOver() {
    try {
      pool.handOver().toCompletableFuture().get(MAX_HANDOVER_SECONDS, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Leaving the cell without handing over every entry", e);
    }
  }

  private synchronized void updateMembers() {
    Set<String> names = new TreeSet<>(List.of(self));
    router.peers().stream().takeWhile(name -> names.size() < Pool.MAX_MEMBERS).forEach(names::add);
    if (!members.equals(List.copyOf(names))) {
      members = List.copyOf(names);
      pool.setMembers(members);
    }
  }

  /** Leaves the cell. From then on every key is at home here. */
  @Override
  public void close() {
    engine.leaveCell();
    sweeps.cancel(false);
    membership.close();
    gateways.close();
    listener.close();
  }

  /** Handles the links that this server dialled, or those that it accepted. */
  private final class Links implements LinkHandler {
    private final boolean dialled;
    private final Map<Link, PeerLink> open = new HashMap<>();

    Links(boolean dialled) {
      this.dialled = dialled;
    }

    @Override
    public void opened(Link link) {
      synchronized (Cell.this) {
        PeerLink opened = router.opened(link, dialled);
        open.put(link, opened);
        if (dialled) {
          ByteBuf hello = Unpooled.buffer();
          Wire.writeAddress(hello, advertised);
          router.send(opened, Records.HELLO, 0, hello);
          updateMembers();
        }
        ByteBuf policy = Unpooled.buffer();
        ControlCodec.writePolicy(policy, engine.policy());
        router.send(opened, Records.POLICY, 0, policy);
      }
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      PeerLink from = requireNonNull(open.get(link));
      from.heardNanos = Clock.SYSTEM.nanos();
      Records.forEach(frame, (kind, number, length) -> handle(from, kind, number, frame, length));
    }

    private void handle(PeerLink link, byte kind, long number, ByteBuf frame, int length) {
      switch (kind) {
        case Records.DIRECT, Records.TO, Records.FROM -> {
          String sender = router.received(link, kind, number, frame, length);
          if (sender != null) {
            pool.receive(sender, frame.nioBuffer(frame.readerIndex(), length));
          }
        }
        case Records.BETWEEN_CELLS -> gateways.visited(link, number, frame, length);
        case Records.MAP -> followIfLost(FleetMap.read(frame.slice(frame.readerIndex(), length)));
        case Records.PROBE -> router.probed(link, number);
        case Records.ECHO, Records.FULL_ECHO ->
            router.echoed(link, number, kind == Records.FULL_ECHO);
        case Records.HELLO ->
            welcome(link, Wire.readAddress(frame.slice(frame.readerIndex(), length)));
        case Records.MEMBER -> {
          ByteBuf member = frame.slice(frame.readerIndex(), length);
          String name = Wire.readText(member);
          if (isOfThisCell(name)) {
            membership.hearOf(name, Wire.readAddress(member));
          }
        }
        case Records.POLICY ->
            peerPolicies.accept(ControlCodec.readPolicy(frame.slice(frame.readerIndex(), length)));
        default -> throw new IllegalArgumentException("there is no record of kind " + kind);
      }
    }

    /** Names the others to a server that has dialled in. They learn of it when it dials them. */
    private void welcome(PeerLink link, Address address) {
      discover(link.peer.name, address);
      for (PeerLink other : open.values()) {
        if (other.advertised != null) {
          ByteBuf member = Unpooled.buffer();
          Wire.writeText(member, other.peer.name);
          Wire.writeAddress(member, other.advertised);
          router.send(link, Records.MEMBER, 0, member);
        }
      }
      link.advertised = address;
      updateMembers();
      FleetMap known = map;
      if (known != null
          && link.link.format() >= GatewayLinks.FIRST_FORMAT
          && isOfThisCell(link.peer.name)) {
        ByteBuf bytes = Unpooled.buffer();
        FleetMap.write(bytes, known);
        router.send(link, Records.MAP, 0, bytes);
      }
    }

    @Override
    public void closed(Link link) {
      gateways.left(link);
      router.closed(requireNonNull(open.remove(link)));
      if (dialled || !router.peers().contains(link.remoteName())) {
        // First, since the pool ignores news of a server that is no longer a member.
        pool.unreachable(link.remoteName());
      }
      updateMembers();
    }
  }
}
