package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.freshness.WildcardHashes;
import io.tailblame.internal.store.Store;
import io.tailblame.time.Scheduler;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's part in the fleet's pooled memory. Each key has ranked homes, and a local miss asks
 * the first that answers before it asks the backend. Homes decide only where values are kept, never
 * whether they are right, so servers may disagree about who is in the fleet. {@link Route} says
 * where a miss goes.
 *
 * <p>Any thread may call any method. All of this package's state has one lock, which is taken once
 * for all of a page's misses and once for a frame. It is taken before a fetcher's, never after, and
 * peers' values are stored and waiters are answered outside it.
 */
public final class Pool implements Pooling {
  /** The most servers in one cell. */
  public static final int MAX_MEMBERS = 256;

  /** The most servers, of all cells, that one server pools with. */
  public static final int MAX_SERVERS = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(Pool.class);
  private static final long STEP_NANOS = MILLISECONDS.toNanos(2);

  private static final long FAREWELL_POLL_NANOS = MILLISECONDS.toNanos(20);

  /** Moving entries rests this many times as long as it works, so a busy server moves fewer. */
  private static final int REST_A_STEP = 7;

  private final Object lock = new Object();
  private final Scheduler scheduler;
  private final PeerNetwork network;
  private final Members members;
  private final Intake intake;
  private final Warming warming;
  private final Route route;
  private final PeerClient client;
  private final PeerServer server;
  private final Spares spares;
  private final SpotCheckNews news;
  private final DropNews drops;
  private final RollCall rollCall;
  private final Namesake namesake;
  private final Rebalancer rebalancer;
  private final Lifecycle lifecycle;
  private final Frame frame = new Frame();
  private final SearchQueue leftToSeek = new SearchQueue();
  private BackendTable backends = new BackendTable(List.of());

  /** Has the unpooled backends too, which share only drops and verdicts. */
  private BackendTable allBackends = backends;

  private boolean stepping;
  private boolean closed;
  private boolean warnedOfLateDrop;

  /**
   * Takes a {@code run} that is random, and so differs each time that the server starts, and what
   * tells how late its timers run.
   */
  public Pool(
      String self,
      long run,
      Store store,
      DiskTier disks,
      Scheduler scheduler,
      PeerNetwork network,
      LongSupplier lateNanos) {
    this.scheduler = scheduler;
    this.network = network;
    members = new Members(self, run, store.capacityBytes(), network, frame, lateNanos);
    intake = new Intake(members, delay -> scheduler.schedule(delay, this::probeLoop));
    LongConsumer watchIn = delay -> scheduler.schedule(delay, this::watch);
    Inflow inflow = new Inflow(network, lateNanos);
    drops =
        new DropNews(
            members,
            network,
            frame,
            delay -> scheduler.schedule(delay, this::flushDrops),
            disks,
            scheduler);
    route =
        new Route(
            members,
            setbacks -> new PeerClient(members, drops, network, frame, inflow, watchIn, setbacks));
    client = route.client;
    spares = new Spares(members, network);
    news =
        new SpotCheckNews(
            members, drops, network, frame, new KnownVerdicts(disks, scheduler.nanos()));
    rollCall =
        new RollCall(
            members,
            network,
            frame,
            drops,
            news,
            disks,
            delay -> scheduler.schedule(delay, this::flushRollCall),
            nanos -> allBackends.missedDrops(nanos),
            scheduler);
    namesake = new Namesake(self, rollCall.unread);
    server = new PeerServer(drops, scheduler, network, frame, spares, members, route);
    rebalancer = new Rebalancer(members, store, network, frame);
    warming = new Warming(lock, members, intake);
    lifecycle = new Lifecycle(members, rebalancer, warming, scheduler.nanos());
  }

  /** Starts its timers. */
  public void start() {
    scheduler.schedule(StallHistory.TICK_NANOS, () -> owned(this::tick));
  }

  /** Names this server's backends, and those of them whose keys and values may go to peers. */
  public void setBackends(List<PooledBackend> all, List<PooledBackend> shared) {
    synchronized (lock) {
      backends = new BackendTable(shared);
      members.setBackends(shared);
      rebalancer.setBackends(shared);
      allBackends = new BackendTable(all);
      drops.setBackends(allBackends, scheduler.nanos());
      news.known().setBackends(allBackends, scheduler.nanos());
      for (PooledBackend backend : all) {
        backend.shared = backends.get(backend.id) == backend;
        if (backend.cell != this) {
          drops.open(backend, scheduler.nanos());
          backend.cell = this;
        }
      }
    }
  }

  /** Names the servers of a fleet that is all one cell. */
  public void setMembers(Collection<String> cell) {
    setMembers(cell, "", Map.of());
  }

  /**
   * Names the fleet's servers. A new one becomes home to its keys only once it has answered a ping,
   * so naming one that is dead costs nothing.
   *
   * @param cell the servers of this cell, with or without this one
   * @param zone names the servers that may be lost, or cut off, together with this cell
   * @param others the zone of each server of the other cells
   */
  public void setMembers(Collection<String> cell, String zone, Map<String, String> others) {
    long peers = cell.stream().filter(name -> !name.equals(members.self.name)).distinct().count();
    if (peers >= MAX_MEMBERS) {
      throw new IllegalArgumentException(
          "a cell has at most " + MAX_MEMBERS + " servers; split the fleet into more cells");
    }
    synchronized (lock) {
      if (closed) {
        return; // What its peers had heard is yet to be kept.
      }
      members.set(cell, zone, others, scheduler.nanos());
      SpotCheckNews.remindSoon(allBackends);
    }
  }

  /** Returns the names of the servers that were last heard to be stopping cleanly. */
  public Set<String> stopped() {
    synchronized (lock) {
      return members.stopped();
    }
  }

  /** Returns whether this server keeps stalling, while most of its peers do not. */
  public boolean stallsAlone() {
    synchronized (lock) {
      return members.stallsAlone(scheduler.nanos());
    }
  }

  @Override
  public boolean isOwnedElsewhere(PooledBackend backend, Key key) {
    Homes fleet = members.homes().of(backend, key);
    Peer home = fleet == fleet.cell ? null : fleet.rightfulHome(key);
    return home != null && !home.inCell;
  }

  @Override
  public boolean isHome(Key key) {
    return members.homeOf(key) == null;
  }

  /** Hints that the homes of the first {@code count} keys are about to be needed. */
  public void warm(Key[] keys, int count) {
    members.homes().cell.holders.warm(keys, count);
  }

  @Override
  public boolean hasRoomFor(int rank) {
    return client.inflow.hasRoomFor(rank);
  }

  @Override
  public void ask(List<Search> searches, Dispatch dispatch) {
    if (network.isOwnThread()) {
      seek(searches, dispatch);
    } else if (leftToSeek.leave(searches)) {
      network.onOwnThread(() -> Dispatch.after(this::seekLeft));
    }
  }

  private void seekLeft(Dispatch dispatch) {
    seek(leftToSeek.take(scheduler.nanos()), dispatch);
  }

  private void seek(List<Search> searches, Dispatch dispatch) {
    synchronized (lock) {
      long nowNanos = scheduler.nanos();
      for (int i = 0; i < searches.size(); i++) {
        if (closed) {
          searches.get(i).fetchHere(dispatch);
        } else {
          route.seek(searches.get(i), nowNanos, dispatch);
        }
      }
      client.send(nowNanos);
    }
  }

  @Override
  public void askSecond(Search search) {
    scheduler.schedule(
        search.pooled.fetcher().prospects().nanosToSecondAsk(search.key),
        () -> {
          if (search.pooled.fetcher().prospects().isStuck(search)) {
            owned((nowNanos, dispatch) -> route.freshReads.askNext(search, nowNanos));
          }
        });
    // A fetch that takes over half its time, and can still serve it, is in flight at half time.
    scheduler.schedule(
        Math.max(0, search.expiresNanos - scheduler.nanos()) / 2,
        () -> owned((nowNanos, dispatch) -> route.freshReads.askAgain(search, nowNanos)));
  }

  @Override
  public void retryAtPeer(Search search) {
    owned((nowNanos, dispatch) -> route.retryAtPeer(search, nowNanos, dispatch));
  }

  @Override
  public void retryIfStuck(Search search) {
    scheduler.schedule(
        0,
        () -> {
          if (search
              .pooled
              .fetcher()
              .prospects()
              .isUnusuallySlow(search.key, search.quickNanos())) {
            retryAtPeer(search);
          } else {
            owned((nowNanos, dispatch) -> route.askHomesAgain(search, nowNanos));
          }
        });
  }

  /**
   * Takes a frame from a peer, and keeps no part of it.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public void receive(String from, ByteBuffer frame) {
    try {
      owned((nowNanos, dispatch) -> handle(from, frame, nowNanos, dispatch));
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("a frame from " + from + " is cut short", e);
    }
  }

  private void handle(String from, ByteBuffer in, long nowNanos, Dispatch dispatch) {
    MessageKind kind = MessageKind.of(in.get());
    switch (kind) {
      case ASK, SECOND_ASK -> {
        server.onAsk(from, kind, in, backends, nowNanos, dispatch);
        intake.askedBy(members.get(from), nowNanos);
      }
      case REPLY, FETCHED -> client.onReply(from, kind, in, nowNanos, dispatch);
      case SPOT_CHECK -> news.receive(from, in, allBackends, nowNanos);
      case DROP, DROPS_HEARD -> {
        handleDrops(from, kind, in, nowNanos);
        drops.receipts.settle(nowNanos, dispatch);
      }
      default -> handleUpkeep(from, kind, in, nowNanos, dispatch);
    }
  }

  private void handleDrops(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    if (!RollCall.owns(in)) {
      drops.receive(from, kind, in, nowNanos);
    } else if (!closed) {
      rollCall.receive(from, kind, in, nowNanos);
    }
    if (!closed) {
      rollCall.review();
    }
  }

  private void handleUpkeep(
      String from, MessageKind kind, ByteBuffer in, long nowNanos, Dispatch dispatch) {
    Peer peer = members.get(from);
    if (kind == MessageKind.PULL) {
      server.onAsk(from, kind, in, backends, nowNanos, dispatch);
      if (peer != null) {
        rebalancer.pulled(peer, nowNanos);
      }
    } else if (kind == MessageKind.PING || kind == MessageKind.PONG) {
      if (peer != null) {
        meet(peer, PeerStatus.in(in), nowNanos);
        long token = in.getLong(in.position());
        if (kind == MessageKind.PING && token != PeerHealth.NO_PING) {
          long unused = peer.hearing.lag.take(token, nowNanos);
        }
      }
      if (members.onStatus(from, kind, in, nowNanos)) {
        advance(nowNanos, dispatch);
      }
      if (peer != null) {
        rollCall.met(peer, nowNanos);
      }
    } else if (peer != null) {
      if (kind == MessageKind.TRANSFER) {
        client.form(MessageKind.PULL, peer, nowNanos);
      }
      Hint.follow(peer, kind, in, backends, members, client, nowNanos);
    }
  }

  /** A server that is new, or is back, is told at once what it may have missed. */
  private void meet(Peer peer, PeerStatus status, long nowNanos) {
    peer.cold = status.cold();
    intake.heard(peer, status.cut(), nowNanos);
    if (peer.hearing.meet(status.run(), nowNanos)) {
      drops.met(peer);
      SpotCheckNews.remindSoon(allBackends);
    }
  }

  /** Says that the connection to a peer broke, which is quicker than waiting to notice. */
  public void unreachable(String name) {
    owned(
        (nowNanos, dispatch) -> {
          rollCall.lostLinkTo(name);
          Peer peer = members.get(name);
          if (peer != null && peer.health.isPrompt()) {
            members.fellSilent(peer, nowNanos);
            client.review(nowNanos, dispatch);
          }
        });
  }

  /** Says that a connection broke which may have carried drops, while others to that peer stay. */
  public void lostDropsLinkTo(String name) {
    owned(
        (nowNanos, dispatch) -> {
          rollCall.lostLinkTo(name);
        });
  }

  /** Says that another running process has this server's name. Repeat it while that lasts. */
  public void heardOfNamesake() {
    synchronized (lock) {
      if (!closed) {
        namesake.isRunning(allBackends, scheduler.nanos());
      }
    }
  }

  /** Returns whether this server is still meeting its peers, which takes at most 5 s. */
  public boolean isStarting() {
    synchronized (lock) {
      return members.self.phase == Phase.STARTING;
    }
  }

  public Warming warming() {
    return warming;
  }

  /** Completes when this server has taken over its keys, or has waited for that long enough. */
  public CompletionStage<Void> serving() {
    return lifecycle.serving;
  }

  /**
   * Gives this server's entries to their next homes, and finishes the fetches that peers are
   * waiting for. It completes within about 17 s.
   */
  public CompletionStage<Void> handOver() {
    owned(
        (nowNanos, dispatch) -> {
          lifecycle.leave(backends.all, nowNanos, dispatch);
          rollCall.sayFarewell(nowNanos);
          advance(nowNanos, dispatch);
        });
    return lifecycle.handedOver.thenCompose(unused -> finishFetches());
  }

  private CompletionStage<Void> finishFetches() {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    synchronized (lock) {
      long waitNanos = server.stopFetching() - scheduler.nanos();
      if (closed || waitNanos <= 0) {
        finished.complete(null);
      } else {
        scheduler.schedule(waitNanos, () -> finished.complete(null));
      }
    }
    return finished;
  }

  /** Stops its timers. Searches that were waiting for peers turn to their backends. */
  public void close(Dispatch dispatch) {
    synchronized (lock) {
      closed = true;
      rollCall.unread.close();
      drops.close(scheduler.nanos());
      drops.receipts.close(scheduler.nanos(), dispatch);
      backends = new BackendTable(List.of());
      allBackends = backends;
      client.bypassAll(scheduler.nanos(), dispatch);
      seekLeft(dispatch);
    }
    dispatch.later(() -> lifecycle.handedOver.complete(null));
  }

  @Override
  public void dropped(PooledBackend backend, Key key) {
    synchronized (lock) {
      PooledBackend current = allBackends.forDrops(backend.nameId);
      if (current != null && current != backend) {
        current.freshness.drop(key); // The caller's backend has been replaced.
      }
      Key told = backend.shared ? Key.wrap(key.toBytes()) : WildcardHashes.conceal(key);
      long nowNanos = scheduler.nanos();
      if (closed && !warnedOfLateDrop) {
        warnedOfLateDrop = true;
        LOG.warn(
            "A key of {} was invalidated after this server left its fleet, so its peers will hear"
                + " of it only if it comes back with its cache. Leave after the app's last write",
            backend.name);
      }
      boolean due = drops.hasDropsOnlyHere();
      drops.announce(backend.nameId, new Drop(told, nowNanos, nowNanos), nowNanos);
      if (!due && drops.hasDropsOnlyHere()) {
        afterDropsLeave(() -> {});
      }
    }
  }

  @Override
  public byte[] saveDrops(PooledBackend backend) {
    synchronized (lock) {
      return drops.save(backend, scheduler.nanos());
    }
  }

  /** Runs a task once the drops so far have been given to the network. It waits for no peer. */
  public void afterDropsLeave(Runnable task) {
    scheduler.schedule(
        0,
        () -> {
          owned((nowNanos, dispatch) -> drops.sendAhead(nowNanos));
          network.afterSending(task);
        });
  }

  /**
   * Tells {@code done} whether the drops so far would outlive this server: {@link DropReceipts}.
   */
  public void confirmDrops(Consumer<Boolean> done) {
    owned(
        (nowNanos, dispatch) -> {
          drops.awaitReceipts(done, nowNanos);
          if (closed) {
            drops.receipts.close(nowNanos, dispatch);
          }
          drops.receipts.settle(nowNanos, dispatch);
        });
  }

  /**
   * Completes when this server may stop without taking a drop with it, or within about 10 s. It
   * gives false if peers may lack some: see {@link DropFarewell}.
   */
  public CompletionStage<Boolean> passDropsOn(BooleanSupplier expectsPeers) {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    owned(
        (nowNanos, dispatch) -> {
          var farewell = new DropFarewell(members, drops, drops.position(), expectsPeers, nowNanos);
          follow(farewell, passed, nowNanos, dispatch);
        });
    return passed;
  }

  /**
   * Waits for {@link #passDropsOn}, and warns if peers may lack drops. No event loop may call it.
   */
  public void awaitDropsPassedOn(BooleanSupplier expectsPeers) {
    boolean passed = false;
    boolean interrupted = Thread.interrupted(); // An app often closes after an interrupt.
    try {
      // Its timers are on an event loop, which may have been stopped.
      passed =
          passDropsOn(expectsPeers)
              .toCompletableFuture()
              .get(DropFarewell.FOR_ONE_NANOS * 3 / 2, NANOSECONDS);
    } catch (InterruptedException e) {
      interrupted = true;
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("The wait for peers to hear drops did not end", e);
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    if (!passed) {
      LOG.warn(
          "Stopping, though no peer has shown that it has heard the latest drops. Other servers"
              + " may go on serving those keys' old values, so drop them again");
    }
  }

  private void follow(
      DropFarewell farewell, CompletableFuture<Boolean> passed, long nowNanos, Dispatch dispatch) {
    DropFarewell.State state = farewell.state(nowNanos);
    if (state == DropFarewell.State.WAITING && !closed) {
      scheduler.schedule(
          FAREWELL_POLL_NANOS, () -> owned((later, next) -> follow(farewell, passed, later, next)));
    } else {
      dispatch.later(() -> passed.complete(state != DropFarewell.State.UNHEARD));
    }
  }

  /** Returns the position of the latest drop in this server's log. */
  public long dropPosition() {
    synchronized (lock) {
      return drops.position();
    }
  }

  /** Returns whether each peer has shown that it has heard every drop up to such a position. */
  public Map<String, Boolean> haveHeardDrops(long position) {
    synchronized (lock) {
      return members.peers().stream()
          .collect(toMap(peer -> peer.name, peer -> drops.hasHeard(peer, position)));
    }
  }

  /** See {@link DropConfirmer.Peers#askToKeepDrops}. */
  public boolean askToKeepDrops(Runnable kept) {
    synchronized (lock) {
      return drops.askToKeep(kept, scheduler.nanos());
    }
  }

  @Override
  public boolean mayHaveUnreadDrops(long nowNanos) {
    return rollCall.unread.areLikely(nowNanos);
  }

  @Override
  public boolean wokeLately(long nowNanos) {
    return rollCall.unread.wokeLately(nowNanos);
  }

  @Override
  public void shareSpotChecks(PooledBackend backend) {
    synchronized (lock) {
      if (backends.get(backend.id) == backend) {
        news.sendCheck(backend);
      }
      if (allBackends.get(backend.id) == backend) {
        news.sendVerdict(backend, scheduler.nanos());
      }
    }
  }

  @Override
  public void fetched(PooledBackend backend, Key key, int sizeBytes, boolean isUse) {
    synchronized (lock) {
      spares.fetched(backend, key, sizeBytes, isUse);
    }
  }

  private void tick(long nowNanos, Dispatch dispatch) {
    if (closed) {
      return;
    }
    scheduler.schedule(StallHistory.TICK_NANOS, () -> owned(this::tick));
    members.tick(nowNanos);
    intake.tick(nowNanos);
    rollCall.tick(nowNanos);
    namesake.tick(allBackends, nowNanos);
    news.known().save(nowNanos);
    client.tick(nowNanos);

    spares.tick();
    drops.tick(nowNanos);
    if (drops.takeNewNeighbour()) {
      SpotCheckNews.remindSoon(allBackends);
    }
    drops.receipts.settle(nowNanos, dispatch);
    for (PooledBackend backend : backends.all) {
      backend.redundancy.tick(
          members.peers().size() + 1, members.hasOtherCells(), backend.freshness.disk().exists());
      backend.standIns.tick();
      // In one cell, so many copies fill the memory, and packing then costs more than the hops did.
      backend.savingHops = client.isBusy() && members.hasOtherCells();
    }
    advance(nowNanos, dispatch);
  }

  private void watch() {
    owned(client::watch);
  }

  private void probeLoop() {
    synchronized (lock) {
      if (!closed) {
        intake.probe(scheduler.nanos());
      }
    }
  }

  private void flushDrops() {
    owned(
        (nowNanos, dispatch) -> {
          drops.flush(nowNanos);
          drops.receipts.settle(nowNanos, dispatch);
        });
  }

  private void flushRollCall() {
    synchronized (lock) {
      if (!closed) {
        rollCall.flush(scheduler.nanos());
      }
    }
  }

  private void advance(long nowNanos, Dispatch dispatch) {
    lifecycle.advance(backends.all, nowNanos, dispatch);
    rebalancer.review(nowNanos);
    keepStepping(0);
  }

  private void keepStepping(long restNanos) {
    if (rebalancer.busy() && !stepping && !closed) {
      stepping = true;
      scheduler.schedule(Math.max(STEP_NANOS, restNanos), () -> owned(this::step));
    }
  }

  private void step(long nowNanos, Dispatch dispatch) {
    stepping = false;
    rebalancer.step(nowNanos);
    lifecycle.advance(backends.all, nowNanos, dispatch);
    keepStepping(REST_A_STEP * (scheduler.nanos() - nowNanos));
  }

  @FunctionalInterface
  private interface Work {
    void run(long nowNanos, Dispatch dispatch);
  }

  /** Does some work under the lock, and then what that decided. */
  private void owned(Work work) {
    Dispatch.after(
        dispatch -> {
          synchronized (lock) {
            long nowNanos = scheduler.nanos();
            try {
              work.run(nowNanos, dispatch);
            } finally {
              client.send(nowNanos);
            }
          }
        });
  }
}
