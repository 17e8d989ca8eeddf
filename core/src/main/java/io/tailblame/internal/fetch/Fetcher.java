package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.refresh.Headroom;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.refresh.RefillLimiter;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One backend's keys in flight, and so the keeper of promise 5. Lookups, refreshes and peers'
 * requests all pass through it, and a key has at most one {@link Flight}.
 *
 * <p>Fetches beyond the cap, the source's {@link Concurrency} or the {@link FetchLimiter}'s budget
 * wait in a queue. It is served oldest first while the backend keeps up, so that a busy spell fails
 * nothing. Otherwise it is served newest first: some lookups are then quick and the rest fail,
 * where oldest first would make all of them late.
 *
 * <p>Any thread may call any method. Each only decides, under this object's lock, and leaves the
 * sending and the callbacks in a {@link Dispatch} for the caller to run afterwards.
 */
public final class Fetcher {
  private static final int MAX_QUEUED = 16_384;
  private static final Failure REMOVED = new Failure(Kind.REFUSED, "it has been removed");
  private static final Failure TOO_OLD =
      new Failure(
          Kind.BACKEND, "the source lags too far behind for this lookup; read from the primary");

  final Source source;
  final Freshness freshness;
  final BackendRecorder recorder;
  final KeyHomes homes;
  final Clock clock;

  private final Concurrency concurrency;
  private final Refetcher refetcher;
  private final Headroom headroom;
  private final Map<Key, Flight> flights = new HashMap<>();
  private final Map<Key, Long> inherited = new HashMap<>();
  private final FlightQueue queued = new FlightQueue();
  private final Set<SourceBatch> sent = new LinkedHashSet<>();

  /**
   * The lost fetches that still count as in flight. Each does until a later fetch is answered,
   * which shows that the backend is not hung. Its key stays barred for its lifetime all the same.
   */
  private final Set<Flight> cutOff = new HashSet<>();

  private final FetchLimiter limiter;
  private final BackendHealth health = new BackendHealth();
  private final RefillLimiter refill = new RefillLimiter();
  private volatile FetchLimits limits;
  private int fetchesInFlight;
  private int openBatches;

  /** Those of the fetches in flight that a dispatch has yet to put in a batch. */
  private int unbatched;

  private boolean closed;

  /** The fetcher that has replaced this one. Its lock is taken after this one's. */
  private @Nullable Fetcher successor;

  public Fetcher(
      Source source,
      FetchLimits limits,
      Freshness freshness,
      Refetcher refetcher,
      Headroom headroom,
      KeyHomes homes,
      BackendRecorder recorder,
      Clock clock) {
    this.source = source;
    this.concurrency = source.concurrency();
    this.limits = limits;
    this.freshness = freshness;
    this.refetcher = refetcher;
    this.headroom = headroom;
    this.homes = homes;
    this.recorder = recorder;
    this.clock = clock;
    this.limiter = new FetchLimiter(clock);
  }

  public FetchLimits limits() {
    return limits;
  }

  public void change(FetchLimits next) {
    limits = next;
  }

  public synchronized int fetchesInFlight() {
    return fetchesInFlight;
  }

  /** See {@link FetchLimiter#limit}. */
  public synchronized void limit(double budget, Dispatch dispatch) {
    limiter.limit(budget);
    drainQueue(dispatch);
  }

  /** Returns what the backend can spare for fetches that no lookup waits for. */
  public Headroom headroom() {
    return headroom;
  }

  /** Adds a waiter to its key's flight, starting one if need be. */
  public synchronized void join(Waiter waiter, Dispatch dispatch) {
    if (successor != null) {
      successor.join(waiter, dispatch);
      return;
    }
    if (closed) {
      dispatch.fail(waiter, REMOVED);
      return;
    }
    Flight flight = flights.computeIfAbsent(waiter.key, Flight::new);
    if (flight.stage == Stage.LOST) {
      dispatch.fail(waiter, new Failure(Kind.BACKEND, "an earlier fetch of this key was cut off"));
      return;
    }
    boolean keepsItsPlace = flight.stage == Stage.QUEUED && servesOldestFirst();
    flight.waiters.add(waiter);
    if (flight.stage == Stage.NEW) {
      flight.cause = waiter.cause();
    }
    if (keepsItsPlace) {
      return;
    }
    if (flight.stage == Stage.QUEUED) {
      // It starts afresh, or a hot key would sink under newer ones and fail every lookup.
      queued.remove(flight);
    }
    if (flight.stage != Stage.SENT && flight.stage != Stage.HELD) {
      startOrQueue(flight, dispatch);
    }
  }

  public BackendHealth health() {
    return health;
  }

  /** Joins a peer's request, unless this server is ailing and the peer is not. */
  public synchronized boolean joinForPeer(Waiter waiter, boolean peerAiling, Dispatch dispatch) {
    if (successor != null) {
      return false; // The successor may read other data than the peer does.
    }
    long nowNanos = clock.nanos();
    long deadlineNanos = limits.deadlineNanos();
    Flight flight = flights.get(waiter.key);
    boolean slowKey =
        flight != null
            && flight.stage == Stage.SENT
            && health.mayYetAnswer(flight.sentNanos, deadlineNanos, nowNanos);
    if (slowKey || peerAiling || !health.isAiling(nowNanos)) {
      join(waiter, dispatch);
      return true;
    }
    if (flight == null && health.takeTrial(deadlineNanos, nowNanos)) {
      startInBackground(waiter.key, dispatch);
    }
    return false;
  }

  /** Returns whether the key is being fetched, or is waiting to be. */
  public synchronized boolean isFetching(Key key) {
    return flights.containsKey(key);
  }

  /** Returns whether the key has a fetch in flight whose value would be new enough. */
  public synchronized boolean isFetchingFor(Waiter waiter) {
    Flight flight = flights.get(waiter.key);
    return flight != null && flight.stage == Stage.SENT && flight.sentNanos >= waiter.oldestNanos;
  }

  /**
   * Returns whether the key's fetch in flight began too early for the waiter, and a second one
   * would be in time only if it began before the first has ended.
   */
  public synchronized boolean needsSecondServer(Waiter waiter) {
    Flight flight = flights.get(waiter.key);
    if (flight == null || flight.stage != Stage.SENT || flight.sentNanos >= waiter.oldestNanos) {
      return false;
    }
    long nowNanos = clock.nanos();
    long outNanos = nowNanos - flight.sentNanos;
    long lastNanos = health.expectedNanos(0);
    // Only fetches of 60 to 90% of the deadline matter here, so one that runs long may be such.
    long fetchNanos =
        outNanos < lastNanos ? lastNanos : Math.max(outNanos, limits.deadlineNanos() * 3 / 4);
    return flight.sentNanos + 2 * fetchNanos + fetchNanos / 20 > waiter.expiresNanos
        && nowNanos + Math.max(outNanos, lastNanos) < waiter.expiresNanos;
  }

  /** Returns whether a new fetch would go at once and, by the last one, take less than this. */
  public synchronized boolean answersWithin(long nanos) {
    return !limiter.isOn() && queued.size() == 0 && health.expectedNanos(0) < nanos;
  }

  /**
   * Returns whether the waiter would have to sit out a fetch that began too early for it, and may
   * then have no time left for its own.
   */
  public synchronized boolean isStuck(Waiter waiter) {
    Flight flight = flights.get(waiter.key);
    return flight != null
        && flight.stage == Stage.SENT
        && flight.sentNanos < waiter.oldestNanos
        && isTooLate(waiter, flight.sentNanos + 2 * health.expectedNanos(limits.deadlineNanos()));
  }

  /** The margin is for a peer, which may wait before it asks and gives up before the deadline. */
  private boolean isTooLate(Waiter waiter, long answeredNanos) {
    return answeredNanos > waiter.expiresNanos - limits.deadlineNanos() * 7 / 20;
  }

  /**
   * Returns how long a stuck waiter should wait before it asks a peer for a second fetch. The first
   * waits a fifth of the deadline and the rest go with it, since one fetch can serve them all.
   */
  public synchronized long nanosToSecondAsk(Key key) {
    Flight flight = flights.get(key);
    if (flight == null) {
      return 0;
    }
    long nowNanos = clock.nanos();
    if (flight.secondAskNanos <= nowNanos) {
      flight.secondAskNanos = nowNanos + limits.deadlineNanos() / 5;
    }
    return flight.secondAskNanos - nowNanos;
  }

  /**
   * Fetches a key whose entry is about to end, unless lookups need all of the backend.
   *
   * @return whether the key is now being fetched
   */
  public synchronized boolean refresh(Key key, Dispatch dispatch) {
    // After entries are lost together, the refill limiter decides what the backend can bear.
    if (!limiter.isOn() && (headroom.allowsRefresh() || freshness.hasLostEntries())) {
      startInBackground(key, dispatch);
    }
    return isFetching(key);
  }

  /**
   * Starts a flight that nobody waits for, if there is none and this server's limits are far off.
   */
  private void startInBackground(Key key, Dispatch dispatch) {
    boolean sourceHasRoom =
        concurrency.keysPerBatch() > 1 || 2 * (roomAtSource() - unbatched) > concurrency.batches();
    if (!closed
        && successor == null
        && sourceHasRoom
        && fetchesInFlight * 2L < mostInFlight()
        && !flights.containsKey(key)) {
      Flight flight = new Flight(key);
      flight.cause = FetchCause.REFRESH;
      flight.queuedNanos = clock.nanos();
      flights.put(key, flight);
      start(flight, dispatch);
    }
  }

  /** Ends the batches and waiters that have had their time, and queued keys that nobody wants. */
  public synchronized void tick(Dispatch dispatch) {
    long nowNanos = clock.nanos();
    for (SourceBatch batch : sent) {
      if (batch.overdue(nowNanos)) {
        dispatch.later(batch::expire);
      }
    }
    inherited
        .entrySet()
        .removeIf(it -> nowNanos >= it.getValue() && flights.remove(it.getKey()) != null);
    if (!flights.isEmpty()) {
      for (Flight flight : List.copyOf(flights.values())) {
        if (!flight.stillWanted(nowNanos) && flight.stage == Stage.QUEUED) {
          abandon(flight, dispatch);
        }
      }
    }
    limiter.lapseIfDue(nowNanos);
    drainQueue(dispatch);
    headroom.tick(
        recorder.total(Counter.FETCHES_ENDED), recorder.total(Counter.FETCH_FAILURES), nowNanos);
    SpotChecks checks = freshness.checks();
    if (!limiter.isOn()
        && !freshness.hasLostEntries()
        && headroom.allowsSpotCheck(checks.isFollowingUp(), limits.deadlineNanos(), nowNanos)) {
      refetch(checks.take(nowNanos), dispatch);
    }
    refetchIfIdle(dispatch);
  }

  /**
   * Fails every waiter, and cancels every fetch.
   *
   * @return the keys that the backend may still be at work on, each with when its lifetime ends
   */
  public synchronized Map<Key, Long> close(Dispatch dispatch) {
    closed = true;
    Map<Key, Long> outstanding = new HashMap<>(inherited);
    flights.forEach(
        (key, flight) -> {
          if (flight.batch != null) {
            outstanding.put(key, flight.batch.endsNanos(clock.nanos()));
          }
        });
    flights.values().forEach(flight -> failWaiters(flight, REMOVED, dispatch));
    sent.forEach(batch -> dispatch.later(batch::expire));
    sent.clear();
    Fetcher next = successor;
    if (next != null) {
      next.inherit(outstanding);
      flights.keySet().forEach(key -> next.release(key, dispatch));
    }
    return outstanding;
  }

  /**
   * Leaves all later waiters to a fetcher that is as yet unused. The flights here go on, and the
   * other starts none for a key until its flight here has ended.
   */
  public synchronized void handOverTo(Fetcher next) {
    successor = next;
    flights.keySet().forEach(next::hold);
  }

  private synchronized void hold(Key key) {
    flights.computeIfAbsent(key, Flight::new).stage = Stage.HELD;
  }

  private synchronized void release(Key key, Dispatch dispatch) {
    Flight flight = flights.get(key);
    if (flight != null && flight.stage == Stage.HELD) {
      fetchAgainOrForget(flight, dispatch);
    }
  }

  /** Takes over what {@link #close} returned. It must have fetched none of those keys. */
  public synchronized void inherit(Map<Key, Long> outstanding) {
    inherited.putAll(outstanding);
    for (Key key : outstanding.keySet()) {
      flights.computeIfAbsent(key, Flight::new).stage = Stage.LOST;
    }
  }

  /** Sends flights to the backend together, as far as there is room. The rest wait in the queue. */
  void send(List<Flight> group, Dispatch running) {
    for (SourceBatch batch : formBatches(group, running)) {
      batch.send(running);
    }
  }

  private synchronized List<SourceBatch> formBatches(List<Flight> group, Dispatch running) {
    unbatched -= group.size();
    if (closed) {
      return List.of(); // Its waiters have been failed, and nothing would expire a batch.
    }
    boolean admitted = !limiter.isOn() || limiter.admits(group, fetchesInFlight - group.size());
    int going = admitted ? (int) Math.min(group.size(), roomAtSource()) : 0;
    for (int i = group.size() - 1; i >= going; i--) {
      Flight flight = group.get(i);
      if (admitted && flight.waiters.isEmpty()) {
        // A refresh that finds every connection busy goes with the next batch.
        flight.wantedUntilNanos = clock.nanos() + limits.deadlineNanos();
      }
      countInFlight(-1);
      enqueue(flight, running);
    }
    List<SourceBatch> batches = new ArrayList<>(1);
    for (int from = 0, size; from < going; from += size) {
      size = Math.min(going - from, concurrency.keysPerBatch());
      SourceBatch batch = new SourceBatch(this, group.subList(from, from + size));
      for (Flight flight : group.subList(from, from + size)) {
        flight.batch = batch;
        recorder.count(
            (flight.cause == null ? freshness.whyMissed(flight.key) : flight.cause).counter());
      }
      health.sent(limits.deadlineNanos(), batch.beganNanos);
      openBatches++;
      sent.add(batch);
      batches.add(batch);
    }
    return batches;
  }

  /** Gives the answer to each waiter for which it is fresh enough, and fetches for the rest. */
  synchronized void fetched(
      SourceBatch batch, Flight flight, Evidenced answer, long tookNanos, Dispatch dispatch) {
    noteAnswer(batch, tookNanos);
    headroom.answered(flight.key, tookNanos, limits.deadlineNanos(), clock.nanos());
    List<Waiter> waiters = flight.waiters;
    for (int i = waiters.size() - 1; i >= 0; i--) {
      Waiter waiter = waiters.get(i);
      if (waiter.takes(answer)) {
        dispatch.answer(waiters.remove(i), answer, tookNanos);
      } else if (waiter.oldestNanos <= batch.neededNanos) {
        // The source was told of this need, so another fetch would do no better.
        dispatch.fail(waiters.remove(i), TOO_OLD);
      }
    }
    endFetch(flight, dispatch);
    refetchIfIdle(dispatch);
  }

  /** Takes a fetch's failure. How long that took says nothing of how long a value would. */
  synchronized void fetchFailed(
      SourceBatch batch, Flight flight, Failure failure, long tookNanos, Dispatch dispatch) {
    long nowNanos = clock.nanos();
    if (failure.kind() == Kind.BACKEND_BUSY) {
      noteLoad(batch, tookNanos, nowNanos);
    }
    failWaiters(flight, failure, dispatch);
    endFetch(flight, dispatch);
  }

  /** Fails the waiters of a fetch that stays outstanding. */
  synchronized void fetchLost(Flight flight, String reason, Dispatch dispatch) {
    failWaiters(flight, new Failure(Kind.BACKEND, reason), dispatch);
    flight.stage = Stage.LOST;
    cutOff.add(flight);
  }

  /** Ends a fetch, and starts another if any waiter is left. */
  synchronized void endFetch(Flight flight, Dispatch dispatch) {
    flight.batch = null;
    if (flight.stage != Stage.LOST || cutOff.remove(flight)) {
      countInFlight(-1);
    }
    fetchAgainOrForget(flight, dispatch);
    // Waiting for room lets queued keys leave in batches, not one for each answer.
    if (mostInFlight() - fetchesInFlight >= mostInFlight() / 4) {
      drainQueue(dispatch);
    }
  }

  private void fetchAgainOrForget(Flight flight, Dispatch dispatch) {
    if (!flight.waiters.isEmpty() && flight.stillWanted(clock.nanos())) {
      flight.cause = flight.waiters.get(0).skipsCaches() ? FetchCause.FRESH_READ : FetchCause.RETRY;
      startOrQueue(flight, dispatch);
    } else {
      forget(flight, dispatch);
    }
  }

  private void forget(Flight flight, Dispatch dispatch) {
    flights.remove(flight.key);
    if (successor != null) {
      successor.release(flight.key, dispatch);
    }
  }

  /** Notes that a batch will have no more answers. */
  synchronized void batchEnded(SourceBatch batch, Dispatch dispatch) {
    if (batch.open) {
      batch.open = false;
      openBatches--;
    }
    if (batch.ended()) {
      sent.remove(batch);
    }
    drainQueue(dispatch);
  }

  /** Starts a granted refetch, if this server has no other fetch at the backend. */
  private void refetchIfIdle(Dispatch dispatch) {
    if (fetchesInFlight == 0 && !limiter.isOn() && limits.refresh() && headroom.allowsRefetch()) {
      Key key = refetcher.take(homes::isFleetHome);
      if (key != null) {
        headroom.spendRefetch();
        refetch(key, dispatch);
      }
    }
  }

  private void refetch(@Nullable Key key, Dispatch dispatch) {
    if (key != null && !flights.containsKey(key)) {
      startInBackground(key, dispatch);
      if (flights.containsKey(key)) {
        recorder.count(Counter.REFETCHES);
      }
    }
  }

  private int mostInFlight() {
    return Math.min(limits.maxFetches(), refill.limit());
  }

  /** Returns how many more keys the source could start on now. */
  private long roomAtSource() {
    return (long) (concurrency.batches() - openBatches) * concurrency.keysPerBatch();
  }

  private boolean hasRoom() {
    return fetchesInFlight < mostInFlight()
        && unbatched < roomAtSource()
        && (successor == null || successor.capAllows(fetchesInFlight + 1));
  }

  /** A cap that is lowered here also holds back the queue of the fetcher that this one replaced. */
  private synchronized boolean capAllows(int replacedInFlight) {
    return Math.max(fetchesInFlight, replacedInFlight) <= limits.maxFetches()
        && (successor == null || successor.capAllows(replacedInFlight));
  }

  /** Returns whether no overload is known of, and the longest wait can still end in time. */
  private boolean servesOldestFirst() {
    Flight oldest = queued.oldest();
    return oldest != null
        && !limiter.isOn()
        && refill.limit() >= limits.maxFetches()
        && clock.nanos() - oldest.queuedNanos + health.expectedNanos(0)
            < limits.deadlineNanos() * 4 / 5;
  }

  private void startOrQueue(Flight flight, Dispatch dispatch) {
    flight.queuedNanos = clock.nanos();
    if (hasRoom()) {
      start(flight, dispatch);
    } else {
      enqueue(flight, dispatch);
    }
  }

  private void start(Flight flight, Dispatch dispatch) {
    flight.stage = Stage.SENT;
    flight.sentNanos = clock.nanos();
    flight.secondAskNanos = 0;
    countInFlight(1);
    unbatched++;
    dispatch.fetch(this, flight);
  }

  private void enqueue(Flight flight, Dispatch dispatch) {
    Flight oldest = queued.oldest();
    if (oldest != null && queued.size() == MAX_QUEUED) {
      failWaiters(oldest, new Failure(Kind.OVERLOADED, "too many misses are waiting"), dispatch);
      abandon(oldest, dispatch);
    }
    flight.stage = Stage.QUEUED;
    queued.add(flight);
  }

  private void drainQueue(Dispatch dispatch) {
    Flight flight;
    while (hasRoom()
        && (flight = servesOldestFirst() ? queued.oldest() : queued.newest()) != null
        && limiter.hasRoomToSpare(fetchesInFlight)) {
      if (flight.stillWanted(clock.nanos())) {
        queued.remove(flight);
        start(flight, dispatch);
      } else {
        abandon(flight, dispatch);
      }
    }
  }

  private void abandon(Flight flight, Dispatch dispatch) {
    queued.remove(flight);
    forget(flight, dispatch);
  }

  private void noteAnswer(SourceBatch batch, long tookNanos) {
    long nowNanos = clock.nanos();
    health.answered(tookNanos, fetchesInFlight > 1, limits.deadlineNanos(), nowNanos);
    noteLoad(batch, tookNanos, nowNanos);
    int before = cutOff.size();
    if (before > 0 && cutOff.removeIf(lost -> lost.sentNanos <= batch.beganNanos)) {
      countInFlight(cutOff.size() - before);
    }
  }

  private void noteLoad(SourceBatch batch, long tookNanos, long nowNanos) {
    limiter.answered(tookNanos, limits.deadlineNanos(), nowNanos);
    if (freshness.hasLostEntries()) {
      refill.answered(tookNanos, !batch.timed, fetchesInFlight, limits.deadlineNanos(), nowNanos);
    } else {
      refill.answeredInCalm(tookNanos, nowNanos);
    }
    batch.timed = true;
  }

  private void countInFlight(int more) {
    limiter.settle(fetchesInFlight);
    fetchesInFlight += more;
  }

  private static void failWaiters(Flight flight, Failure failure, Dispatch dispatch) {
    flight.waiters.forEach(waiter -> dispatch.fail(waiter, failure));
    flight.waiters.clear();
  }
}
