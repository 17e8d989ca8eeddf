package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Value;
import io.tailblame.internal.disk.DiskShare.Reason;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Trust;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Tier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The asking half of the pool. It sends searches to peers, takes their values, and reports each
 * {@link Setback}. Guarded by the pool's lock.
 *
 * <p>A home replies at once, with its hits and in silence about the keys that it is fetching. That
 * tells a silent peer from one that waits on a slow backend. The first loses its keys within a few
 * milliseconds. The second is waited for, and pinged meanwhile, since bypassing it would double the
 * load on a backend that is in trouble. An ask that is given up may still be answered first, as its
 * fetch has a head start on any other.
 */
final class PeerClient {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(4);

  /** From this many keys a second, asks take a tenth of a core. See journal/reach.md. */
  private static final double BUSY_KEYS_A_SECOND = 2000;

  private static final int TICKS_SMOOTHED = 8;

  /** With no {@link RepeatBudget} left, a peer must be silent for this long to be gone past. */
  private static final long LONG_PATIENCE_NANOS = MILLISECONDS.toNanos(150);

  final Inflow inflow;
  final Pulls pulls = new Pulls((peer, nowNanos) -> form(MessageKind.PULL, peer, nowNanos));

  private final Members members;
  private final DropNews drops;
  private final PeerNetwork network;
  private final Frame frame;
  private final LongConsumer watchIn;
  private final Setback.Listener setbacks;
  private final AskTable asks;
  private final RepeatBudget repeats = new RepeatBudget();
  private final List<Ask> forming = new ArrayList<>();
  private final List<Ask> awaited = new ArrayList<>();
  private boolean watching;
  private long watchDueNanos;
  private long stalledNanos;
  private int keysSinceTick;
  private double keysASecond;

  /** Takes, as {@code watchIn}, what calls {@link #watch} after a delay. */
  PeerClient(
      Members members,
      DropNews drops,
      PeerNetwork network,
      Frame frame,
      Inflow inflow,
      LongConsumer watchIn,
      Setback.Listener setbacks) {
    this.setbacks = setbacks;
    this.members = members;
    this.drops = drops;
    this.network = network;
    this.frame = frame;
    this.inflow = inflow;
    this.watchIn = watchIn;
    this.asks = new AskTable(members.self.run);
  }

  void askHome(Peer home, Search search, long nowNanos) {
    search.pooled.recorder.count(Counter.PEER_ASKS);
    boolean shares = search.mayShareAsk();
    if (shares && asks.follow(home, search, nowNanos)) {
      // The home never sees it, and the controller must still learn that its hop saved a fetch.
      search.pooled.recorder.unsampledPeerLookup(/* hit= */ false);
      search.pooled.recorder.hopServed(search.leftBy != Leg.HOME, /* savedFetch= */ true);
      return;
    }
    keysSinceTick++;
    Ask ask = form(search.skipsCaches() ? MessageKind.SECOND_ASK : MessageKind.ASK, home, nowNanos);
    ask.add(search);
    if (shares) {
      asks.noteLeader(ask, search);
    }
  }

  /** Asks a late home for what it holds. If the search does not wait, it may be fetched at once. */
  void askLateHome(Peer home, Search search, boolean waits, long nowNanos) {
    search.leftBy = Leg.WITNESS;
    search.lateHome = home;
    askHome(home, search, nowNanos);
    if (!waits) {
      requireNonNull(asks.get(search.askId)).release(search, nowNanos);
    }
  }

  /** Adds a search to what {@link #send} will ask of a peer. */
  void ask(MessageKind kind, Peer peer, Search search, long nowNanos) {
    form(kind, peer, nowNanos).add(search);
  }

  Ask form(MessageKind kind, Peer peer, long nowNanos) {
    Ask ask = asks.get(peer.latestAskId);
    if (ask == null
        || ask.sent
        || ask.peer != peer
        || ask.kind != kind
        || ask.size == Frame.MAX_KEYS) {
      ask = asks.open(kind, peer, nowNanos);
      peer.latestAskId = ask.id;
      forming.add(ask);
    }
    return ask;
  }

  /** Sends what has been lined up, as one frame for each peer. */
  void send(long nowNanos) {
    if (!pulls.isEmpty()) {
      pulls.lineUp(inflow.backgroundBytes(nowNanos), nowNanos);
    }
    for (int i = 0; i < forming.size(); i++) {
      Ask ask = forming.get(i);
      ask.sent = true;
      frame.begin(ask.kind).putLong(ask.id);
      frame.setRepeat(ask.isRepeat());
      for (int index = 0; index < ask.size; index++) {
        Search search = requireNonNull(ask.searches[index]);
        frame.putKey(search.pooled.id, search.key);
        ask.needOf(search).writeTo(frame);
      }
      network.send(ask.peer.name, frame);
      if (ask.awaited) {
        awaited.add(ask);
        inflow.asked(ask.owedBytes, nowNanos);
      }
    }
    forming.clear();
    if (!watching && !awaited.isEmpty()) {
      watching = true;
      // No ask can be overdue before the oldest has used up the peer's patience.
      long dueNanos =
          awaited.get(0).sentNanos + members.roundTripsTo(members.self).patienceNanos() + 1;
      watchDueNanos =
          nowNanos + Math.max(WATCH_NANOS, Math.min(dueNanos - nowNanos, Inflow.SAMPLE_NANOS));
      watchIn.accept(watchDueNanos - nowNanos);
    }
  }

  void onReply(String from, MessageKind kind, ByteBuffer in, long nowNanos, Dispatch dispatch) {
    Ask ask = asks.get(in.getLong());
    if (ask == null || !ask.peer.name.equals(from)) {
      return;
    }
    if (ask.awaited) {
      ask.peer.health.heard(nowNanos);
    }
    boolean fetched = kind == MessageKind.FETCHED;
    long backendNanos = fetched ? Math.max(0, Math.min(in.getLong(), nowNanos - ask.sentNanos)) : 0;
    ask.heardThrough =
        Math.max(ask.heardThrough, drops.readProof(ask.peer, ask.sentNanos, in, nowNanos));
    long queuedNanos = ask.peer.clock.queuedNanos(in, ask.sentNanos, nowNanos);
    if (!fetched && !ask.acknowledged()) {
      ask.acknowledge(nowNanos);
      if (ask.kind == MessageKind.ASK) {
        members.roundTripsTo(ask.peer).add(nowNanos - ask.sentNanos);
        inflow.acknowledged(ask, queuedNanos, nowNanos);
      }
    }
    if (!fetched) {
      // Only a full frame has another after it.
      forgive(ask, in.limit() >= PeerServer.FULL_BYTES ? in.limit() : Long.MAX_VALUE, nowNanos);
    }
    while (in.hasRemaining()) {
      Outcome outcome = Outcome.read(in);
      Search search = ask.take(outcome.index());
      if (search != null) {
        account(ask, search, outcome.value());
        settle(ask, search, outcome, fetched, backendNanos, nowNanos, dispatch);
      }
      if (ask.hasFollowers()) {
        for (Search follower : ask.takeFollowersOf(outcome.index())) {
          if (!isTooOldFor(follower, ask, outcome, nowNanos)) {
            settle(ask, follower, outcome, fetched, backendNanos, nowNanos, dispatch);
          } else if (ask.isAwaitedBy(follower, nowNanos)) {
            leave(ask, follower, Setback.REROUTED, nowNanos, dispatch);
          }
        }
      }
    }
    if (ask.answered()) {
      stopAwaiting(ask, nowNanos);
      asks.remove(ask);
    }
  }

  /** Takes up to so many bytes off what a peer owes for an ask. */
  private void forgive(Ask ask, long mostBytes, long nowNanos) {
    long bytes = Math.min(mostBytes, ask.owedBytes);
    ask.owedBytes -= bytes;
    inflow.settled(bytes, nowNanos);
  }

  private void account(Ask ask, Search search, @Nullable Value value) {
    if (ask.kind == MessageKind.ASK) {
      search.pooled.answered(value == null ? 0 : value.sizeBytes());
      if (search.lateHome == ask.peer) {
        search.pooled.standIns.heard(value != null);
      }
      if (value != null) {
        repeats.answered(value.sizeBytes(), search.askId != ask.id || search.retried);
      }
    }
  }

  private void stopAwaiting(Ask ask, long nowNanos) {
    ask.awaited = false;
    forgive(ask, Long.MAX_VALUE, nowNanos);
  }

  private static boolean isTooOldFor(Search follower, Ask ask, Outcome outcome, long nowNanos) {
    Value value = outcome.value();
    return value != null && !follower.takes(ask.arrival(value, outcome, nowNanos));
  }

  private void settle(
      Ask ask,
      Search search,
      Outcome outcome,
      boolean fetched,
      long backendNanos,
      long nowNanos,
      Dispatch dispatch) {
    if (takeValue(ask, search, outcome, backendNanos, nowNanos, dispatch)) {
      if (!fetched && ask.kind == MessageKind.ASK) {
        search.pooled.recorder.count(Counter.PEER_HITS);
      }
    } else if (outcome.price() > 0 && search.asksPrice()) {
      search.pooled.fetcher().heardPrice(outcome.price(), search.standing());
      if (ask.isAwaitedBy(search, nowNanos)) {
        ask.release(search, nowNanos);
        dispatch.later(() -> search.quoted(outcome.price()));
      }
    } else if (ask.isAwaitedBy(search, nowNanos)) {
      search.firstError = outcome.failure();
      Setback setback = outcome.failure() == null ? Setback.DECLINED : Setback.FAILED;
      leave(ask, search, setback, nowNanos, dispatch);
    }
  }

  /** Has a peer's value stored, and returns whether it is of use to the search. */
  private boolean takeValue(
      Ask ask,
      Search search,
      Outcome outcome,
      long backendNanos,
      long nowNanos,
      Dispatch dispatch) {
    Value value = outcome.value();
    if (value == null) {
      return false;
    }
    // If the clock has stood still since the ask, the time that the peer took says nothing.
    long latestNanos =
        search.pooled.freshness.isFromBeforeWaking(ask.sentNanos) ? ask.sentNanos : nowNanos;
    Evidenced arrival = ask.arrival(value, outcome, latestNanos);
    boolean fetched = backendNanos > 0;

    boolean onFeedsWord = outcome.mayRestOnFeed();
    Evidenced trusted = trusted(ask, search, arrival, fetched, onFeedsWord);
    if (trusted == null) {
      return false;
    }
    Evidenced checked = trusted.checkedAgainst(search.pooled.freshness.appliedDrops());
    @SuppressWarnings("ReferenceEquality") // No drop has cut its evidence short.
    boolean fromOtherCell =
        trusted == arrival
            && !ask.peer.inCell
            && ask.kind == MessageKind.ASK
            && search.leftBy != Leg.WITNESS;
    // Nearly every value will do as it is, and is stored outside the lock.
    Evidenced kept = search.isServedBy(checked) ? null : search.keep(checked);
    if (kept != null && !search.takes(kept)) {
      return false;
    }
    search.peerNanos += nowNanos - ask.sentNanos - backendNanos;
    dispatch.later(
        () -> {
          Evidenced answer = kept != null ? kept : keep(search, checked, fromOtherCell);
          boolean passesFetchOn = search.cameBy() != Leg.START && !onFeedsWord;
          search.answer(
              passesFetchOn ? answer.fetchedAt(arrival.evidenceNanos()) : answer, backendNanos);
        });
    return true;
  }

  /** Returns a peer's value with the evidence that counts here, or null if none does. */
  private static @Nullable Evidenced trusted(
      Ask ask, Search search, Evidenced arrival, boolean fetched, boolean onFeedsWord) {
    if (onFeedsWord) {
      if (search.pooled.freshness.feed().trust() != Trust.BELIEVED) {
        return null; // The value's evidence is from before the peer heard the verdict.
      }
      search.pooled.donors.add(ask.peer);
    }

    long trustedNanos =
        search.pooled.trustedUntilNanos(search.key, ask.heardThrough, ask.sentNanos);
    if (trustedNanos == DropDates.NONE) {
      return arrival;
    }
    if (trustedNanos == Lease.NO_EVIDENCE) {
      return null;
    }
    // A lookup just after a drop may have no time for a second fetch.
    boolean justDropped = ask.sentNanos - trustedNanos < Lease.NANOS / 2;
    return arrival.upTo(fetched && justDropped ? Long.MAX_VALUE : trustedNanos);
  }

  /** Stores a value that serves its search. It needs no lock. */
  private static Evidenced keep(Search search, Evidenced arrival, boolean fromOtherCell) {
    if (fromOtherCell
        && search.pooled.tierOf(search.key) == Tier.HOME
        && search.pooled.passesOverCellCopy(search.key)) {
      search.pooled.freshness.disk().offer(search.key, arrival, Reason.SPARE);
      return arrival;
    }
    return search.keep(arrival);
  }

  private void leave(Ask ask, Search search, Setback setback, long nowNanos, Dispatch dispatch) {
    ask.release(search, nowNanos);
    setbacks.after(setback, search, ask.peer, nowNanos, dispatch);
  }

  /** Stops waiting for any peer, and turns to the backends. */
  void bypassAll(long nowNanos, Dispatch dispatch) {
    for (Ask ask : awaited) {
      stopAwaiting(ask, nowNanos);
      for (Search search : ask.waiting(nowNanos)) {
        ask.release(search, nowNanos);
        search.fetchHere(dispatch);
      }
    }
  }

  void tick(long nowNanos) {
    asks.sweep(nowNanos);
    if (!watching) {
      members.allowForQueue(0);
    }
    keysASecond += (keysSinceTick * 1e9 / StallHistory.TICK_NANOS - keysASecond) / TICKS_SMOOTHED;
    keysSinceTick = 0;
  }

  /** Returns whether a search may be sought elsewhere too, while a peer may yet answer it. */
  boolean mayRepeat(long nowNanos) {
    return repeats.hasRoom(nowNanos) && !inflow.isLimited(nowNanos);
  }

  boolean isBusy() {
    return keysASecond >= BUSY_KEYS_A_SECOND;
  }

  /** Looks for peers that have fallen silent, and for searches that are overdue. */
  void watch(long nowNanos, Dispatch dispatch) {
    watching = false;
    if (nowNanos - watchDueNanos > WATCH_NANOS) {
      // This process was held up, so the replies that it has not read prove nothing.
      stalledNanos = nowNanos;
    }
    members.allowForQueue(inflow.sample(nowNanos));
    for (int i = 0; i < awaited.size(); i++) {
      Ask ask = awaited.get(i);
      if (!ask.awaited) {
        continue;
      }
      boolean silent = ask.peer.health.isPrompt() && seemsSilent(ask, nowNanos);
      if (network.rerouted(ask.peer.name, nowNanos - ask.sentNanos, silent, ask.acknowledged())) {
        ask.peer.health.excusePing();
        giveUp(ask, Setback.REROUTED, nowNanos, dispatch);
      } else if (silent) {
        ask.peer.relapses.fellSilent(nowNanos);
        members.fellSilent(ask.peer, nowNanos);
        members.ping(ask.peer, nowNanos);
      } else if (nowNanos >= ask.dueNanos) {
        reportOverdue(ask, nowNanos, dispatch);
      }
    }
    review(nowNanos, dispatch);
  }

  /** Gives up the asks to peers that are not prompt. */
  void review(long nowNanos, Dispatch dispatch) {
    for (int i = 0; i < awaited.size(); i++) {
      Ask ask = awaited.get(i);
      if (ask.awaited && !ask.peer.health.isPrompt()) {
        giveUp(ask, Setback.SILENT, nowNanos, dispatch);
      }
    }
    awaited.removeIf(ask -> !ask.awaited);
  }

  private void giveUp(Ask ask, Setback setback, long nowNanos, Dispatch dispatch) {
    stopAwaiting(ask, nowNanos);
    ask.waiting(nowNanos).forEach(search -> leave(ask, search, setback, nowNanos, dispatch));
  }

  /**
   * An overdue search goes on waiting for its peer, whatever else it does. The peer gets an empty
   * ask by the way that fetched values take, which shows whether that way is cut.
   */
  private void reportOverdue(Ask ask, long nowNanos, Dispatch dispatch) {
    for (Search orphan : ask.takeOrphans(nowNanos)) {
      if (ask.isAwaitedBy(orphan, nowNanos)) {
        leave(ask, orphan, Setback.REROUTED, nowNanos, dispatch);
      }
    }
    List<Search> waiting = ask.waiting(nowNanos);
    // What is owed crosses the link even if nobody waits for it any more.
    if (waiting.isEmpty() && (ask.acknowledged() || ask.size == 0)) {
      stopAwaiting(ask, nowNanos);
    }
    for (Search search : waiting) {
      if (nowNanos >= search.dueNanos()) {
        search.overdue = true;
        form(MessageKind.ASK, ask.peer, nowNanos);
        setbacks.after(Setback.OVERDUE, search, ask.peer, nowNanos, dispatch);
      }
    }
    ask.comeDueFor(waiting);
  }

  /** Judges a peer by one of its asks, and pings it if there is nothing to judge by. */
  private boolean seemsSilent(Ask ask, long nowNanos) {
    PeerHealth health = ask.peer.health;
    long patienceNanos =
        Math.max(
            members.roundTripsTo(ask.peer).patienceNanos(),
            repeats.hasRoom(nowNanos) ? ask.leastPatienceNanos : LONG_PATIENCE_NANOS);
    if (!ask.acknowledged()) {
      // Replies to later asks show how long it has waited, however often this process stalls.
      long waitedNanos =
          Math.max(
              nowNanos - Math.max(ask.sentNanos, stalledNanos),
              inflow.overtakenNanos() - ask.sentNanos);
      return health.ignoresAsk(waitedNanos, patienceNanos, nowNanos);
    }
    if (health.needsPing(patienceNanos, nowNanos)) {
      members.ping(ask.peer, nowNanos);
    }
    return health.ignoresPing(stalledNanos, patienceNanos, nowNanos);
  }
}
