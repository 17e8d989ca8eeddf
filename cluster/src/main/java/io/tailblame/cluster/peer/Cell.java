package io.tailblame.cluster.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Engine;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.peer.Warming;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's links with the rest of its cell, and with the servers of the fleet's other cells.
 * Any thread may call it, but an event loop must not join or close.
 *
 * <p>Its members are simply the servers that it has a link with, whichever of the two dialled. A
 * peer that dies or falls silent drops out when its links do. All the links share one event loop,
 * on which the {@link Router} writes messages and the pool handles them, with no queue between.
 *
 * <p>A controller names the whole cell, but only a few contacts in each other cell. The rest come
 * by {@link Introductions}.
 */
public final class Cell implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Cell.class);
  private static final long MAX_HANDOVER_SECONDS = 20;

  /** Naming the members to the pool takes the longer the more there are, and so waits longer. */
  private static final long GATHER_MILLIS = 10;

  private static final int PEERS_A_GATHERED_MILLI = 2;

  /** With no more peers than this, a change in its own cell is not gathered. */
  private static final int FEW_PEERS = 128;

  /** A server of another cell is dialled back once its link has carried this much. */
  private static final int BUSY_BYTES = 64 << 10;

  private final String self;
  private final Engine engine;
  private final Consumer<Policy> peerPolicies;
  private final Router router;
  private final Pool pool;
  private final LaneLinks lanes;
  private final Membership membership;
  private final Introductions introductions;
  private final Namesakes namesakes;
  private final FeedLinks feedLinks = new FeedLinks();

  private final Listener listener;
  private final Address advertised;
  private final Future<?> sweeps;
  private final Future<?> censuses;
  private final EventLoop loop;
  private volatile Seat seat;
  private volatile List<String> members;
  private volatile @Nullable FleetMap map;
  private Map<String, String> otherCells = Map.of();
  private List<ServerId> unreachedContacts = List.of();
  private boolean updateDue;

  private Cell(
      Engine engine,
      Network network,
      String self,
      CellSettings settings,
      Consumer<Policy> peerPolicies) {

    String host = reachableHost(network, settings);
    this.loop = network.firstLoop();
    this.seat = new Seat(self, settings.name(), 1);
    this.self = self;
    this.engine = engine;
    this.peerPolicies = peerPolicies;
    this.router =
        new Router(
            seat,
            network.ticker(),
            new TickChoice(engine::longPagesLessShort, new CoreLoad(network.upkeepLoop())),
            Clock.SYSTEM);
    this.introductions = new Introductions(self, router::send);
    this.members = List.of(self);
    // Handlers take this lock before they use anything that is set below.
    synchronized (this) {
      pool = engine.joinCell(self, router, timersOn(loop, engine.scheduler()));
      namesakes = new Namesakes(self, router::send, pool::heardOfNamesake);
      lanes = new LaneLinks(router, pool, feedLinks);
      try {
        listener =
            network.listen(
                loop, settings.listen(), Records.protocol(settings.name()), self, new Links(false));
      } catch (RuntimeException e) {
        engine.leaveCell();
        throw e;
      }
      advertised =
          settings.advertise() != null
              ? settings.advertise()
              : new Address(host, listener.address().port());

      Map<String, List<Address>> seeds = new HashMap<>(settings.otherSeeds());
      seeds.put(settings.name(), settings.seeds());
      membership =
          new Membership(
              self,
              seeds,
              (name, itsCell) -> seat.sharesCellWith(name, itsCell),
              Clock.SYSTEM,
              (addresses, protocol, handler, rule) ->
                  network.dial(loop, addresses, protocol, self, handler, rule),
              new Links(true));
      router.dialLanesWith(
          beside ->
              network.dial(
                  loop,
                  Stream.ofNullable(beside.dialled()).toList(),
                  Records.protocol(Records.cellOfListener(beside)).since(Records.FORMAT),
                  self,
                  lanes));
    }
    sweeps = Tasks.repeat(network.loops(), 1, 1, MINUTES, membership::forgetDeparted);
    censuses = Tasks.repeat(loop, 1, 1, SECONDS, this::tick);
  }

  private void tick() {
    introductions.tick(Clock.SYSTEM.nanos());
    namesakes.tick();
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
      public long wallMillis() {
        return clock.wallMillis();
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
        ? OwnAddress.find(network.fleetAddresses())
        : settings.listen().host();
  }

  /** Returns where peers are told to dial this server. */
  public Address advertised() {
    return advertised;
  }

  /** Returns this server's name and those of its cell's servers that it has a link to, in order. */
  public List<String> members() {
    return members;
  }

  /** Returns whether a server of any cell is this one, or has a link with it. */
  public boolean reaches(String server) {
    return server.equals(self) || router.isPeer(server);
  }

  /** See {@link Pool#stopped}. */
  public Set<String> stopped() {
    return pool.stopped();
  }

  /** Returns the bytes of all the messages sent to peers so far. */
  public long sentBytes() {
    return router.sentBytes();
  }

  /** Returns how many of those bytes went to other zones. */
  public long zoneBytes() {
    return router.zoneBytes();
  }

  /** Dials the fleet's other cells, and moves to the cell that the map puts this server in. */
  public synchronized void follow(FleetMap next) {
    map = next;
    boolean moves = next.parts() != seat.parts();
    if (moves) {
      LOG.info("This server's zone now has {} cells", next.parts());
      seat = new Seat(self, seat.cell(), next.parts());
      router.moveTo(seat);
    }
    next.cells().forEach(cell -> cell.contacts().forEach(this::discover));
    if (moves || !unreachedContacts.equals(unreachedContacts())) {
      updateMembers();
    }
  }

  /** With no map, it would take its whole zone for its cell, and might find no other cell. */
  private synchronized void followIfLost(FleetMap peers) {
    if (map == null) {
      follow(peers);
    } else {
      dialContactsOn(peers);
    }
  }

  /** Dials the other cells that a map names, and leaves this server's own cell as it is. */
  public void dialContactsOn(FleetMap other) {
    for (FleetMap.Listing cell : other.cells()) {
      for (ServerId contact : cell.contacts()) {
        Address address = contact.peerAddress();
        if (address != null) {
          membership.hearOf(contact.name(), contact.cell(), address, /* hurries= */ true);
        }
      }
    }
  }

  /** Says where a server of this cell can be dialled. */
  public void discover(String name, Address address) {
    membership.discover(name, seat.cell(), address);
  }

  /** Does the same for a server of any cell, if it pools. */
  public void discover(ServerId server) {
    Address address = server.peerAddress();
    if (address != null) {
      membership.discover(server.name(), server.cell(), address);
    }
  }

  /**
   * Lends its links with its peers to a handler of feeds. Call it once.
   *
   * @param feeds makes the handler from this server's name and failure domain
   */
  public void lendLinksTo(BiFunction<String, String, LinkHandler> feeds) {
    LinkHandler handler = feeds.apply(self, ServerId.failureDomainOf(seat.cell()));
    loop.execute(() -> feedLinks.lendTo(handler));
  }

  /** Returns the server through which its requests go, or null if they go direct. */
  public @Nullable String hub() {
    return router.hubName();
  }

  /** Returns what a process whose code is not yet compiled has to settle with its peers. */
  public Warming warming() {
    return pool.warming();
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

  /** Another cell's servers come and go by the hundred, so their changes are gathered. */
  private synchronized void memberChanged(Neighbour peer) {
    if (peer.inCell && otherCells.size() <= FEW_PEERS) {
      updateMembers();
    } else if (!updateDue && !loop.isShuttingDown()) {
      updateDue = true;
      long millis = Math.max(GATHER_MILLIS, otherCells.size() / PEERS_A_GATHERED_MILLI);
      var unused = loop.schedule(this::updateMembers, millis, MILLISECONDS);
    }
  }

  private synchronized void updateMembers() {
    updateDue = false;
    Set<String> cell = new TreeSet<>(List.of(self));
    Map<String, String> others = new HashMap<>();
    router
        .peers()
        .forEach(
            (name, itsCell) -> {
              if (seat.sharesCellWith(name, itsCell) && cell.size() < Pool.MAX_MEMBERS) {
                cell.add(name);
              } else if (others.size() < Pool.MAX_SERVERS - Pool.MAX_MEMBERS) {
                others.put(name, ServerId.failureDomainOf(itsCell));
              }
            });
    unreachedContacts = unreachedContacts();
    unreachedContacts.stream()
        .filter(contact -> !cell.contains(contact.name()))
        .forEach(
            contact ->
                others.putIfAbsent(contact.name(), ServerId.failureDomainOf(contact.cell())));
    if (!members.equals(List.copyOf(cell)) || !otherCells.equals(others)) {
      members = List.copyOf(cell);
      otherCells = others;
      pool.setMembers(cell, ServerId.failureDomainOf(seat.cell()), others);
    }
  }

  /** These show the pool a zone that the controllers hear, even if this server cannot reach it. */
  private List<ServerId> unreachedContacts() {
    return Stream.ofNullable(map)
        .flatMap(known -> known.cells().stream())
        .filter(cell -> cell.servers() > 0)
        .flatMap(cell -> cell.contacts().stream())
        .filter(contact -> !router.isPeer(contact.name()))
        .toList();
  }

  /** Leaves the cell. From then on every key is at home here. */
  @Override
  public void close() {
    engine.leaveCell();
    sweeps.cancel(false);
    censuses.cancel(false);
    membership.close();
    router.close();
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
      if (dialled) {
        begin(link);
      }
    }

    /** An accepted link begins with its first record, which shows whether it is a lane. */
    private void begin(Link link) {
      synchronized (Cell.this) {
        PeerLink opened = router.opened(link, dialled);
        open.put(link, opened);
        if (dialled) {
          greet(opened, Records.cellOfListener(link));
        }
      }
      feedLinks.opened(link);
    }

    /** Says what an end says first, once it knows the other's cell. */
    private void greet(PeerLink link, String itsCell) {
      router.identify(link, itsCell);
      if (dialled || !isOld(link)) {
        ByteBuf hello = Unpooled.buffer();
        Wire.writeAddress(hello, advertised);
        Wire.writeText(hello, seat.cell());
        router.send(link, Records.HELLO, namesakes.process, hello);
      }
      if (isOld(link)
          || introductions.greet(link, itsCell, Clock.SYSTEM.nanos())
          || link.peer.inCell) {
        tellPolicy(link);
      }
      memberChanged(link.peer);
    }

    private static boolean isOld(PeerLink link) {
      return link.link.format() < Records.FORMAT;
    }

    private void tellPolicy(PeerLink link) {
      if (!link.toldPolicy) {
        link.toldPolicy = true;
        ByteBuf policy = Unpooled.buffer();
        ControlCodec.writePolicy(policy, engine.policy());
        router.send(link, Records.POLICY, 0, policy);
      }
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      if (!open.containsKey(link)) {
        if (lanes.has(link) || frame.getByte(frame.readerIndex()) == Records.LANE) {
          lanes.received(link, frame);
          return;
        }
        begin(link);
      }
      PeerLink from = requireNonNull(open.get(link));
      from.heardNanos = Clock.SYSTEM.nanos();
      if (router.carried(from, frame.readableBytes()) > BUSY_BYTES && !dialled && !from.isBusy) {
        from.isBusy = true;
        membership.dialBack(from.peer.name);
      }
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
        case Records.MAP -> followIfLost(FleetMap.read(frame.slice(frame.readerIndex(), length)));
        case Records.PROBE -> router.probed(link, number);
        case Records.ECHO, Records.FULL_ECHO -> {
          router.echoed(link, number, kind == Records.FULL_ECHO);
          namesakes.echoed(link, number);
        }
        case Records.HELLO -> {
          welcome(link, frame.slice(frame.readerIndex(), length));
          namesakes.add(link, number);
        }
        case Records.NAMESAKE -> pool.heardOfNamesake();
        case Records.MEMBER -> {
          ByteBuf member = frame.slice(frame.readerIndex(), length);
          String itsCell = requireNonNullElse(link.peer.cell, seat.cell());
          membership.hearOf(
              Wire.readText(member), itsCell, Wire.readAddress(member), /* hurries= */ true);
        }
        case Records.CENSUS -> {
          tellPolicy(link);
          introductions.answer(link, frame.slice(frame.readerIndex(), length));
        }
        case Records.CONTACT -> hearOfContact(frame.slice(frame.readerIndex(), length));
        case Records.FEED ->
            feedLinks.received(link.link, frame.slice(frame.readerIndex(), length));
        case Records.POLICY ->
            peerPolicies.accept(ControlCodec.readPolicy(frame.slice(frame.readerIndex(), length)));
        default -> throw new IllegalArgumentException("there is no record of kind " + kind);
      }
    }

    private void welcome(PeerLink link, ByteBuf hello) {
      Address address = Wire.readAddress(hello);
      String itsCell = Wire.readText(hello);
      if (link.saidHello) {
        throw new IllegalArgumentException("a peer has said hello twice");
      }
      link.saidHello = true;
      if (!dialled) {
        answerCall(link, itsCell, address);
      }
      long nowNanos = Clock.SYSTEM.nanos();
      introductions.forEachLinkTo(link.peer.name, older -> testIfQuiet(older, nowNanos));
      introductions.add(link, itsCell, address, nowNanos);
    }

    private void answerCall(PeerLink link, String itsCell, Address address) {
      membership.called(link.peer.name, itsCell, address);
      greet(link, itsCell);
      if (isOld(link)) {
        // Such a server names only those that have dialled it.
        membership.dialBack(link.peer.name);
        introductions.nameAll(link);
      }
      FleetMap known = map;
      if (known != null && link.peer.inCell) {
        ByteBuf bytes = Unpooled.buffer();
        FleetMap.write(bytes, known);
        router.send(link, Records.MAP, 0, bytes);
      }
    }

    /** A new link may be from a new process, and only data shows that a quiet link is dead. */
    private void testIfQuiet(PeerLink link, long nowNanos) {
      if (nowNanos - link.heardNanos > SECONDS.toNanos(1)) {
        router.send(link, Records.PROBE, 0, Unpooled.EMPTY_BUFFER);
      }
    }

    /** A zone that this server cannot reach at all is left to the controllers' few contacts. */
    private void hearOfContact(ByteBuf contact) {
      String name = Wire.readText(contact);
      Address address = Wire.readAddress(contact);
      String itsCell = Wire.readText(contact);
      membership.hearOf(name, itsCell, address, introductions.reaches(itsCell));
    }

    @Override
    public void closed(Link link) {
      PeerLink closed = open.remove(link);
      if (closed == null) {
        lanes.closed(link);
        return;
      }
      if (!router.closed(closed) || dialled) {
        // First, since the pool ignores news of a server that is no longer a member.
        pool.unreachable(link.remoteName());
      } else {
        pool.lostDropsLinkTo(link.remoteName());
      }
      introductions.remove(closed, Clock.SYSTEM.nanos());
      namesakes.remove(closed);
      if (closed.saidHello && !dialled) {
        membership.hungUp(closed.peer.name);
      }
      memberChanged(closed.peer);
      feedLinks.closed(link);
    }
  }
}
