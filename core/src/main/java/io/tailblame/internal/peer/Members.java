package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers of the fleet, which of them answer, and so where keys live. Guarded by the pool's
 * lock, but for {@link #homes} and {@link #homeOf}.
 *
 * <p>A tick does the same work in a fleet of any size, unless something has changed since the last.
 */
final class Members implements Pings.Pinger {
  /**
   * A silent server keeps its rank in the fleet for this long, and so is looked for through a
   * witness. One that stopped cleanly keeps it only until its spares have been moved.
   */
  private static final long SILENT_RANK_NANOS = MINUTES.toNanos(10);

  private static final long STOPPED_RANK_NANOS = MINUTES.toNanos(1);

  /**
   * Placing keys walks the fleet. A large one's servers come and go by the hundred, so once so many
   * have been walked, further changes wait for the next tick.
   */
  private static final int WALKED_A_TICK = 8192;

  /** How many peers are told of a change at once, and on each later tick. It covers a cell. */
  private static final int TOLD_A_TICK = Pool.MAX_MEMBERS;

  /** A server that keeps stalling compares itself with so many of its cell. */
  private static final int JURORS = 5;

  private static final int JURORS_A_TICK = 2;

  final Peer self;

  private final PeerNetwork network;
  private final Frame frame;
  private final RoundTrips withinCell;
  private final RoundTrips betweenCells;
  private final StallHistory stalls = new StallHistory();
  private final Pings pings;

  /** One that comes back in the same run, as after a split, has no need to be filled again. */
  private final Map<String, Peer> departed = new LinkedHashMap<>();

  /** Those of this cell come first. */
  private Map<String, Peer> peers = Map.of();

  private List<Peer> cellPeers = List.of();
  private List<Peer> departedOfCell = List.of();
  private Ranking cellRanking;

  /** Is null while no server of another cell is ranked. */
  private @Nullable Ranking fleetRanking;

  private volatile Homes homes;
  private boolean doubtsItsRank;

  /** Those that have yet to be told of the latest change in this server's status. */
  private Iterator<Peer> untold = Collections.emptyIterator();

  /** When the fleet must next be ranked: at once after a change, or else as a rank runs out. */
  private long reviewDueNanos = Long.MAX_VALUE;

  /** Whether the homes are to be made again on the next tick. */
  private boolean misplaced;

  private int walked;
  private int nextJuror;

  /** Takes what tells how late this server's event loop runs. */
  Members(
      String name,
      long run,
      long capacityBytes,
      PeerNetwork network,
      Frame frame,
      LongSupplier lateNanos) {
    this.network = network;
    this.frame = frame;
    withinCell = new RoundTrips(lateNanos);
    betweenCells = new RoundTrips(lateNanos);
    pings = new Pings(this, name.hashCode());
    self = new Peer(name);
    self.run = run;
    self.capacityBytes = capacityBytes;
    self.format = PeerStatus.FORMAT;
    self.health.assumePrompt();
    cellRanking = new Ranking(List.of(self));
    homes = new Homes(self, cellRanking, null);
  }

  /** Returns the fleet's homes as they are now. */
  Homes homes() {
    return homes;
  }

  /** Returns the peer that keeps a key for this cell, or null if this server does. */
  @Nullable Peer homeOf(Key key) {
    return unlessSelf(homes.cell.first(key));
  }

  /** Does the same, but passes over those that a miss has left. */
  @Nullable Peer homeOf(Key key, List<String> tried) {
    return tried.isEmpty()
        ? homeOf(key)
        : unlessSelf(homes.cell.first(key, home -> !tried.contains(home.name)));
  }

  private @Nullable Peer unlessSelf(@Nullable Peer server) {
    return server == self ? null : server;
  }

  /** Returns whether this server is filling, and will be the key's first home in its cell. */
  boolean isTakingOver(Key key) {
    return self.phase == Phase.FILLING && homes.cell.receivers.first(key) == self;
  }

  /**
   * Returns whether, at the last tick, a key that ranks this server first might be kept elsewhere.
   * That is so while a peer has entries yet to give it, or it knows of a zone that it has never
   * met.
   */
  boolean doubtsItsRank() {
    return doubtsItsRank;
  }

  @Nullable Peer get(String name) {
    return peers.get(name);
  }

  /** Returns the other servers of the fleet, with those of this cell first. */
  Collection<Peer> peers() {
    return peers.values();
  }

  List<Peer> cellPeers() {
    return cellPeers;
  }

  boolean hasOtherCells() {
    return homes.cell != homes;
  }

  /** See {@link RoundTrips#allowForQueue}. */
  void allowForQueue(long nanos) {
    withinCell.allowForQueue(nanos);
    betweenCells.allowForQueue(nanos);
  }

  /** Returns how long servers at this one's distance take to answer. */
  RoundTrips roundTripsTo(Peer peer) {
    return peer.inCell ? withinCell : betweenCells;
  }

  /** Returns the names of this cell's servers that were last heard to be stopping cleanly. */
  Set<String> stopped() {
    return Stream.concat(cellPeers.stream(), departedOfCell.stream())
        .filter(peer -> peer.phase == Phase.LEAVING)
        .map(peer -> peer.name)
        .collect(toSet());
  }

  private Stream<Peer> known() {
    return Stream.concat(peers.values().stream(), departed.values().stream());
  }

  /** Returns the peers that answer, and those whose links broke so lately that they may be back. */
  List<Peer> latelyAlive(long nowNanos) {
    return known()
        .filter(peer -> peers.get(peer.name) == peer || peer.phase != Phase.LEAVING)
        .filter(
            peer ->
                !peer.health.isGone(nowNanos)
                    || peer.health.wasPromptAfter(nowNanos - PeerHealth.GONE_NANOS))
        .toList();
  }

  /**
   * Returns whether a peer that it knew lately may still be running, having not stopped cleanly.
   */
  boolean mayHaveLostPeers(long nowNanos) {
    return known().anyMatch(peer -> peer.phase != Phase.LEAVING && keepsRank(peer, nowNanos));
  }

  /** Returns whether a peer has left, or has been silent for too long to wait for. */
  boolean isGone(Peer peer, long nowNanos) {
    return peers.get(peer.name) != peer || peer.health.isGone(nowNanos) || !peer.canBeRanked();
  }

  /** Replaces the peers. It takes the zone of each server of another cell, by its name. */
  void set(Collection<String> cell, String zone, Map<String, String> others, long nowNanos) {
    Map<String, Peer> before = peers;
    peers = new LinkedHashMap<>();
    self.zone = zone;
    new TreeSet<>(cell).forEach(name -> seat(name, true, zone, before, nowNanos));
    cellPeers = List.copyOf(peers.values());
    new TreeMap<>(others).forEach((name, its) -> seat(name, false, its, before, nowNanos));
    for (Peer peer : before.values()) {
      if (!peers.containsKey(peer.name)) {
        peer.health.fellSilent(nowNanos);
        pings.forget(peer);
        departed.put(peer.name, peer);
      }
    }
    while (departed.size() > Pool.MAX_SERVERS) {
      departed.remove(departed.keySet().iterator().next());
    }
    departedOfCell = departed.values().stream().filter(peer -> peer.inCell).toList();
    pings.setPeers(peers.values());
    place(nowNanos);
  }

  private void seat(
      String name, boolean inCell, String zone, Map<String, Peer> before, long nowNanos) {
    if (name.equals(self.name) || peers.containsKey(name)) {
      return;
    }
    Peer peer = before.get(name);
    if (peer == null) {
      peer = departed.containsKey(name) ? departed.remove(name) : new Peer(name);
      peer.hearing.part(nowNanos); // Another process may now have its name.
      peer.format = Math.min(peer.format, PeerStatus.OLDEST_FORMAT);
      peer.health.excusePing();
    }
    peer.inCell = inCell;
    peer.zone = zone;
    peers.put(name, peer);
    if (!before.containsKey(name)) {
      ping(peer, nowNanos);
    }
  }

  /** Names the backends that this server pools. Other cells ask it for no others. */
  void setBackends(List<PooledBackend> shared) {
    long[] ids = shared.stream().mapToLong(backend -> backend.id).sorted().toArray();
    if (!Arrays.equals(ids, self.backendIds)) {
      self.backendIds = ids;
      tellAll();
    }
  }

  /** Gives each silent peer a chance to come back, and follows those that are on the move. */
  void tick(long nowNanos) {
    stalls.tick(nowNanos);
    walked = 0;
    tellSome();
    pings.tick(stalls.isSteady(), nowNanos);
    if (stalls.keepsStalling()) {
      askJurors();
    }
    if (nowNanos >= reviewDueNanos) {
      misplaced |= rankFleet(nowNanos);
      doubtsItsRank =
          knowsUnmetZone(nowNanos) || peers.values().stream().anyMatch(Peer::owesEntries);
    }
    if (misplaced || (!homes.cell.isWhole() && rankCell(nowNanos))) {
      place(nowNanos);
    }
    reviewDueNanos = nowNanos >= reviewDueNanos ? nextLossOfRank(nowNanos) : reviewDueNanos;
  }

  private long nextLossOfRank(long nowNanos) {
    return known()
        .flatMapToLong(
            peer ->
                LongStream.of(STOPPED_RANK_NANOS, SILENT_RANK_NANOS)
                    .map(peer.health::silentForNanos))
        .filter(nanos -> nanos > nowNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean knowsUnmetZone(long nowNanos) {
    Set<String> unmet =
        peers.values().stream().map(peer -> peer.zone).collect(toCollection(HashSet::new));
    unmet.remove(self.zone);
    known()
        .filter(peer -> peer.health.wasPromptAfter(nowNanos - SILENT_RANK_NANOS))
        .forEach(peer -> unmet.remove(peer.zone));
    return !unmet.isEmpty();
  }

  @Override
  public boolean isOnTheMove(Peer peer) {
    return peer.phase != Phase.SERVING || (self.phase.receives() && peer.owesEntries());
  }

  boolean stallsAlone(long nowNanos) {
    List<Peer> jurors = jurors();
    long steady =
        jurors.stream().filter(peer -> peer.steadyNanos > nowNanos - PeerHealth.GONE_NANOS).count();
    return stalls.keepsStalling() && 2 * steady > jurors.size();
  }

  /** This asks only for their status: a stalling server cannot time the answer. */
  private void askJurors() {
    List<Peer> jurors = jurors();
    for (int i = Math.min(JURORS_A_TICK, jurors.size()); i > 0; i--) {
      Peer juror = jurors.get(Math.floorMod(nextJuror++, jurors.size()));
      send(juror.name, MessageKind.PING, PeerHealth.NO_PING, juror.filledRun);
    }
  }

  private List<Peer> jurors() {
    int size = cellPeers.size();
    int count = Math.min(JURORS, size);
    return IntStream.range(0, count)
        .mapToObj(nth -> Math.floorMod(self.name.hashCode() + (long) nth * size / count, size))
        .map(cellPeers::get)
        .toList();
  }

  void enter(Phase phase, long nowNanos) {
    self.phase = phase;
    peers.values().forEach(pings::lineUp);
    rankFleet(nowNanos);
    place(nowNanos);
  }

  void fellSilent(Peer peer, long nowNanos) {
    peer.health.fellSilent(nowNanos);
    lineUp(peer);
    placeSoon(nowNanos);
  }

  /** Until then, an ask to a silent peer is given up within its patience. */
  private void placeSoon(long nowNanos) {
    if (walked < WALKED_A_TICK || peers.size() < Pool.MAX_MEMBERS) {
      place(nowNanos);
    } else {
      misplaced = true;
      reviewDueNanos = nowNanos;
    }
  }

  @Override
  public void lapsed(Peer peer, long nowNanos) {
    if (peer.health.isPrompt()) {
      misplaced = true;
      reviewDueNanos = nowNanos;
    }
    peer.health.fellSilent(nowNanos);
    pings.lineUp(peer);
  }

  /** An ask may outlive its peer's membership. */
  private void lineUp(Peer peer) {
    if (peers.get(peer.name) == peer) {
      pings.lineUp(peer);
    }
  }

  /** Has a peer pinged in its turn, if it has answered nothing lately. */
  void doubt(Peer peer, long nowNanos) {
    peer.health.doubt(nowNanos);
    lineUp(peer);
  }

  @Override
  public void ping(Peer peer, long nowNanos) {
    peer.health.pinged(nowNanos);
    if (peers.get(peer.name) == peer) {
      pings.pinged(peer);
    }
    send(peer.name, MessageKind.PING, nowNanos, peer.filledRun);
  }

  /** Tells a peer of a change, without waiting to be pinged. */
  void tell(Peer peer) {
    send(peer.name, MessageKind.PONG, PeerHealth.NO_PING, peer.filledRun);
  }

  /** Tells its cell at once, and a large fleet within a few seconds. */
  void tellAll() {
    untold = peers.values().iterator();
    tellSome();
  }

  private void tellSome() {
    for (int told = 0; told < TOLD_A_TICK && untold.hasNext(); told++) {
      tell(untold.next());
    }
  }

  /**
   * Takes a ping or a pong.
   *
   * @return whether it may bear on what this server should be doing before its next tick
   */
  boolean onStatus(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    long token = in.getLong();
    PeerStatus status = PeerStatus.read(in);
    Peer peer = peers.get(from);
    boolean moved = peer != null && learn(peer, status, nowNanos);
    if (kind == MessageKind.PING) {
      send(from, MessageKind.PONG, token, peer == null ? 0 : peer.filledRun);
    } else if (peer != null) {
      moved |= onPong(peer, token, nowNanos);
    }
    if (peer != null) {
      pings.lineUp(peer);
    }
    if (moved) {
      placeSoon(nowNanos);
    }
    return peer != null && peer.inCell && (moved || self.phase == Phase.FILLING);
  }

  /** Returns whether the peer has become prompt. */
  private boolean onPong(Peer peer, long token, long nowNanos) {
    boolean wasPrompt = peer.health.isPrompt();
    if (token != PeerHealth.NO_PING) {
      pings.ponged(nowNanos - token > roundTripsTo(peer).patienceNanos());
    }
    if (peer.health.ponged(token, roundTripsTo(peer), nowNanos)) {
      ping(peer, nowNanos);
    }
    if (wasPrompt || !peer.health.isPrompt()) {
      return false;
    }
    pings.lineUp(peer);
    pings.pingNext(nowNanos);
    return true;
  }

  /** Returns whether the status moves any keys. */
  private boolean learn(Peer peer, PeerStatus status, long nowNanos) {
    boolean restarted = status.run() != peer.run;
    boolean otherBackends = !Arrays.equals(peer.backendIds, status.backendIds());
    peer.format = status.format();
    peer.backendIds = status.backendIds();
    peer.steadyNanos =
        status.steady() && status.phase() == Phase.SERVING ? nowNanos : Long.MIN_VALUE;
    boolean filledUs = status.filled() == self.run || (peer.filledUs && !restarted);
    reviewDueNanos = filledUs == peer.filledUs ? reviewDueNanos : nowNanos;
    peer.filledUs = filledUs;
    if (restarted || status.phase().compareTo(peer.phase) > 0) {
      peer.run = status.run();
      peer.phase = status.phase();
      peer.capacityBytes = status.capacityBytes();
      return true;
    }
    return otherBackends && !peer.inCell;
  }

  private void send(String to, MessageKind kind, long token, long filled) {
    frame.begin(kind).putLong(token);
    PeerStatus.of(self, filled, stalls.isSteady()).writeTo(frame);
    network.send(to, frame);
  }

  /**
   * Returns whether the fleet's ranking has changed. That is dear, and a large fleet's servers come
   * by the hundred, so a newcomer waits for the next tick.
   */
  private boolean rankFleet(long nowNanos) {
    List<Peer> ranked = new ArrayList<>(List.of(self));
    known().filter(peer -> keepsRank(peer, nowNanos)).forEach(ranked::add);
    Ranking before = fleetRanking;
    if (ranked.stream().allMatch(server -> server.inCell)) {
      fleetRanking = null;
    } else if (before == null || !before.isOf(ranked)) {
      fleetRanking = new Ranking(ranked);
    }
    return fleetRanking != before;
  }

  private static boolean keepsRank(Peer peer, long nowNanos) {
    long keptNanos = peer.phase == Phase.LEAVING ? STOPPED_RANK_NANOS : SILENT_RANK_NANOS;
    return peer.canBeRanked() && peer.health.wasPromptAfter(nowNanos - keptNanos);
  }

  /** Returns whether the cell's ranking has changed. */
  private boolean rankCell(long nowNanos) {
    List<Peer> ranked = new ArrayList<>(List.of(self));
    for (Peer peer : cellPeers) {
      if (peer.health.isPrompt() || (!isGone(peer, nowNanos) && cellRanking.has(peer))) {
        ranked.add(peer);
      }
    }
    boolean changed = !cellRanking.isOf(ranked);
    if (changed) {
      cellRanking = new Ranking(ranked);
    }
    return changed;
  }

  private void place(long nowNanos) {
    misplaced = false;
    reviewDueNanos = nowNanos;
    walked += peers.size();
    rankCell(nowNanos);
    Homes cell = new Homes(self, cellRanking, null);
    homes = fleetRanking == null ? cell : new Homes(self, fleetRanking, cell);
  }
}
