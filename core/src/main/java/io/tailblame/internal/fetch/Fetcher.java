package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.refresh.Headroom;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One backend's keys in flight, and so the keeper of promise 5. Lookups, refreshes and peers'
 * requests all pass through it, and a key has at most one {@link Flight}.
 *
 * <p>A flight waits in the {@link FlightQueue} until the {@link BackendLimit} has room, and then
 * goes to the source in a {@link SourceBatch}. One that only minor pages wait for goes by the
 * {@link MinorQueue} instead. Each value's time goes into {@link FetchTimes}.
 *
 * <p>Any thread may call any method. Each only decides, under this object's lock, and leaves the
 * sending and the callbacks in a {@link Dispatch} for the caller to run afterwards.
 */
public final class Fetcher {
  static final int MAX_QUEUED = 16_384;
  private static final double SLOWEST_REFUSAL_NANOS = (double) MILLISECONDS.toNanos(200);
  private static final Failure REMOVED = new Failure(Kind.REFUSED, "it has been removed");
  private static final Failure CUT_OFF =
      new Failure(Kind.LOST, "an earlier fetch of this key was cut off");
  private static final Failure STILL_RUNNING =
      new Failure(
          Kind.UNREACHED,
          "an earlier load of this key has ignored its interrupt and is still running;"
              + " give the loader's client a timeout");
  private static final Failure PUT_OFF =
      new Failure(Kind.BACKEND_BUSY, "the service has asked for a pause, with Retry-After");
  private static final Failure SILENT =
      new Failure(
          Kind.LOST, "it has stopped answering, so its misses fail until a trial is answered");
  private static final Failure TOO_OLD =
      new Failure(
          Kind.BACKEND, "the source lags too far behind for this lookup; read from the primary");

  final Source source;
  final Freshness freshness;
  final BackendRecorder recorder;
  final KeyHomes homes;
  final Clock clock;
  final boolean hasFallback;

  private final Refetcher refetcher;
  private final FetchTimes times = new FetchTimes();
  private final BackendLimit limit;
  private final Overload overload;
  private final FlightQueue queue;
  private final MinorQueue minors = new MinorQueue(times);
  private final Headroom headroom;
  private final Prospects prospects;
  private final BackendHealth health = new BackendHealth(times);
  private final Map<Key, Flight> flights = new HashMap<>();
  private final Set<SourceBatch> sent = new LinkedHashSet<>();

  private volatile FetchLimits limits;
  private boolean closed;

  /** The fetcher that has replaced this one. Its lock is taken after this one's. */
  private @Nullable Fetcher successor;

  public Fetcher(
      Source source,
      FetchLimits limits,
      Freshness freshness,
      Refetcher refetcher,
      KeyHomes homes,
      BackendRecorder recorder,
      Clock clock,
      LongSupplier lateNanos,
      long seed) {
    this.source = source;
    this.hasFallback = source.hasFallback();
    this.limits = limits;
    this.freshness = freshness;
    this.refetcher = refetcher;
    this.headroom = new Headroom(times, seed);
    this.homes = homes;
    this.recorder = recorder;
    this.clock = clock;
    this.limit = new BackendLimit(source.concurrency(), this::limitsInForce, times, health, clock);
    this.overload = new Overload(limit, lateNanos);

    this.queue = new FlightQueue(limit, times);
    this.prospects = new Prospects(this, flights, queue, limit, times);
  }

  public FetchLimits limits() {
    return limits;
  }

  public void change(FetchLimits next) {
    limits = next;
  }

  /** A cap that is lowered by a successor also holds back the queue that is left here. */
  private synchronized FetchLimits limitsInForce() {
    FetchLimits next = successor == null ? limits : successor.limitsInForce();
    return next.maxFetches() < limits.maxFetches() ? next : limits;
  }

  public synchronized int fetchesInFlight() {
    return limit.inFlight();
  }

  /** Takes the word of a peer, which has named a price, that the backend has a queue. */
  public synchronized void suspectQueue() {
    overload.suspect(clock.nanos());
  }

  /** Says whether this server may put a price on fetches with no budget. */
  public synchronized void pace(boolean allowed) {
    overload.pace(allowed);
  }

  /** Takes the controller's {@link Budget}, or 0 for none. */
  public synchronized void limit(double budget, Dispatch dispatch) {
    limit.setBudget(budget);
    drainQueue(dispatch);
  }

  boolean isOverloaded() {
    return overload.isPriced() || limit.budget.isSet();
  }

  /** Returns whether a waiter may have a flight. If not, it gets a failure or a price. */
  private boolean admits(Waiter waiter, Dispatch dispatch) {
    long nowNanos = clock.nanos();
    double price = waiter.asksPrice() ? overload.priceOf(waiter.key, nowNanos) : 0;
    boolean silent = health.isSilentFor(waiter, nowNanos) && !(waiter.isRetry() && hasFallback);
    boolean paused = health.isPaused(nowNanos);
    if ((price == 0 && !silent && !paused) || flights.containsKey(waiter.key)) {
      return true;
    }
    if (paused) {
      dispatch.fail(waiter, PUT_OFF);
    } else if (silent) {
      startTrialIfDue(waiter.key, nowNanos, dispatch);
      dispatch.fail(waiter, SILENT);
    } else {
      dispatch.later(() -> waiter.quoted(price));
    }
    return false;
  }

  private void startTrialIfDue(Key key, long nowNanos, Dispatch dispatch) {
    if (!closed
        && !limit.isPaused()
        && !hasQueued()
        && health.takeTrial(limits.deadlineNanos(), nowNanos)) {
      startUnasked(key, dispatch).isTrial = true;
    }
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
    if (!admits(waiter, dispatch)) {
      return;
    }
    Flight flight = flights.computeIfAbsent(waiter.key, Flight::new);
    if (flight.stage == Stage.LOST || flight.stage == Stage.PUT_OFF) {
      dispatch.fail(waiter, flight.stage == Stage.LOST ? CUT_OFF : PUT_OFF);
      return;
    }
    if (flight.stage == Stage.OVERRUN) {
      if (!flight.bar.stopped().isDone()) {
        dispatch.fail(waiter, STILL_RUNNING);
        return;
      }
      lift(flight, dispatch);
    }
    boolean keepsItsPlace = keepsItsPlace(flight, waiter);
    flight.waiters.add(waiter);
    if (flight.stage == Stage.NEW) {
      flight.cause = waiter.cause();
    }
    if (keepsItsPlace) {
      return;
    }
    // It starts afresh, or a hot key would sink under newer ones and fail every lookup.
    dequeue(flight);
    if (flight.stage != Stage.SENT && flight.stage != Stage.HELD) {
      enqueue(flight, dispatch);
    }
  }

  /** Returns whether a flight is waiting for a turn, and a new waiter should not move it. */
  private boolean keepsItsPlace(Flight flight, Waiter waiter) {
    if (flight.stage == Stage.MINOR) {
      return waiter.standing() <= flight.standing;
    }
    boolean raised = Standing.isMajor(waiter.standing()) && !Standing.isMajor(flight.standing);
    return flight.stage == Stage.QUEUED
        && !raised
        && queue.servesOldestFirst(limits.deadlineNanos(), clock.nanos());
  }

  public Prospects prospects() {
    return prospects;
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
    boolean hopeful =
        waiter.isRetry() ? prospects.mayServeRetry(nowNanos) : !health.isAiling(nowNanos);
    if (slowKey || peerAiling || hopeful) {
      join(waiter, dispatch);
      return true;
    }
    if (flight == null && !waiter.isRetry()) {
      startTrialIfDue(waiter.key, nowNanos, dispatch);
    }
    return false;
  }

  /** Returns whether the key is being fetched, or is waiting to be. */
  public synchronized boolean isFetching(Key key) {
    return flights.containsKey(key);
  }

  /**
   * Fetches a key whose entry is about to end, unless lookups need all of the backend.
   *
   * @return whether the key is now being fetched
   */
  public synchronized boolean refresh(Key key, Dispatch dispatch) {
    startInBackground(key, dispatch);
    return isFetching(key);
  }

  /** Starts a flight that nobody waits for, if there is none and the limit is far off. */
  private void startInBackground(Key key, Dispatch dispatch) {
    if (!closed
        && successor == null
        && !isOverloaded()
        && limit.isFarOff(queue.size())
        && !isFetching(key)) {
      var unused = startUnasked(key, dispatch);
    }
  }

  private Flight startUnasked(Key key, Dispatch dispatch) {
    Flight flight = new Flight(key);
    flight.cause = FetchCause.REFRESH;
    // If it finds every connection busy, it goes with the next batch.
    flight.wantedUntilNanos = clock.nanos() + limits.deadlineNanos();
    flights.put(key, flight);
    enqueue(flight, dispatch);
    return flight;
  }

  /** Ends the batches and waiters that have had their time, and queued keys that nobody wants. */
  public synchronized void tick(Dispatch dispatch) {
    long nowNanos = clock.nanos();
    for (SourceBatch batch : sent) {
      if (batch.overdue(nowNanos)) {
        dispatch.later(batch::expire);
      }
    }
    if (!flights.isEmpty()) {
      for (Flight flight : List.copyOf(flights.values())) {
        if (!flight.stillWanted(nowNanos)
            && (flight.stage == Stage.QUEUED || flight.stage == Stage.MINOR)) {
          if (flight.stage == Stage.QUEUED) {
            overload.heldBackInVain(nowNanos);
          }
          abandon(flight, dispatch);
        } else if (flight.bar.isOver(nowNanos)) {
          lift(flight, dispatch);
          forget(flight, dispatch);
        }
      }
    }
    limit.budget.tick(nowNanos);
    overload.tick(health.isAiling(nowNanos), nowNanos);
    if (overload.isPriced()) {
      recorder.begin(Condition.OVERLOADED, "servers refuse the pages that need the most fetches");
    } else {
      recorder.end(Condition.OVERLOADED);
    }
    minors.tick(isOverloaded() || overload.isClimbing());
    drainQueue(dispatch);
    headroom.tick(
        recorder.total(Counter.FETCHES_ENDED),
        recorder.total(Counter.FETCH_FAILURES),
        limits.deadlineNanos(),
        nowNanos);
    SpotChecks checks = freshness.checks();
    if (!isOverloaded()
        && !freshness.hasLostEntries()
        && headroom.allowsSpotCheck(checks.isFollowingUp(), limits.deadlineNanos(), nowNanos)) {
      refetch(checks.take(nowNanos), dispatch);
    }
    refetchIfIdle(dispatch);
  }

  /**
   * Fails every waiter, and cancels every fetch.
   *
   * @return the keys that the backend may still be at work on, each with what bars it
   */
  public synchronized Map<Key, Bar> close(Dispatch dispatch) {
    closed = true;
    Map<Key, Bar> outstanding = new HashMap<>();
    flights.forEach(
        (key, flight) -> {
          if (flight.batch != null) {
            outstanding.put(key, flight.batch.bar(clock.nanos()));
          } else if (flight.stage == Stage.LOST || flight.stage == Stage.OVERRUN) {
            outstanding.put(key, flight.bar);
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
  public synchronized void inherit(Map<Key, Bar> outstanding) {
    outstanding.forEach(
        (key, bar) -> flights.computeIfAbsent(key, Flight::new).bar(Stage.LOST, bar));
  }

  /** Sends what the limit has room for, given the flights that have just been queued together. */
  void send(List<Flight> page, Dispatch running) {
    for (SourceBatch batch : formBatches(page, running)) {
      batch.send(running);
    }
  }

  private synchronized List<SourceBatch> formBatches(List<Flight> page, Dispatch running) {
    if (closed) {
      return List.of(); // Its waiters have been failed, and nothing would expire a batch.
    }
    List<Flight> going =
        queue.take(
            page,
            overload.isPriced(),
            limits.deadlineNanos(),
            clock.nanos(),
            it -> forget(it, running));
    shedExcess(running);
    if (!minors.isEmpty()) {
      int room = queue.size() > 0 ? 0 : limit.room(false) - going.size();
      going.addAll(
          minors.take(room, limits.deadlineNanos(), clock.nanos(), it -> giveWay(it, running)));
    }
    List<SourceBatch> batches = new ArrayList<>(1);
    for (int from = 0, size; from < going.size(); from += size) {
      size = Math.min(going.size() - from, limit.keysPerBatch());
      batches.add(formBatch(going.subList(from, from + size)));
    }
    return batches;
  }

  private void giveWay(Flight flight, Dispatch dispatch) {
    failWaiters(flight, Failure.GIVES_WAY, dispatch);
    forget(flight, dispatch);
  }

  private SourceBatch formBatch(List<Flight> going) {
    SourceBatch batch = new SourceBatch(this, going);
    for (Flight flight : going) {
      flight.sendIn(batch);
      health.sent(flight.key, limits.deadlineNanos(), batch.beganNanos);
    }
    limit.batchSent(going.size());
    overload.sent(going.size(), batch.beganNanos);
    sent.add(batch);
    return batch;
  }

  /** Gives the answer to each waiter for which it is fresh enough, and fetches for the rest. */
  synchronized void fetched(
      SourceBatch batch, Flight flight, Evidenced answer, long tookNanos, Dispatch dispatch) {
    long nowNanos = clock.nanos();
    headroom.answered(flight.key, tookNanos);
    times.add(tookNanos, nowNanos);
    minors.answered(tookNanos, limits.deadlineNanos());
    limit.answered();
    overload.answered(batch.beganNanos, freshness.hasLostEntries(), nowNanos);
    health.answered(tookNanos, limit.inFlight() > 1, limits.deadlineNanos(), nowNanos);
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
  synchronized void fetchFailed(Flight flight, Failure failure, Dispatch dispatch) {
    failFetch(flight, failure, dispatch);
    endFetch(flight, dispatch);
  }

  /** Fails the waiters of a fetch that stays outstanding, and so keeps its place in the limit. */
  synchronized void fetchLost(Flight flight, String reason, Dispatch dispatch) {
    failFetch(flight, new Failure(Kind.LOST, reason), dispatch);
    flight.stage = Stage.LOST;
  }

  /**
   * Ends a fetch that a gateway has failed. Its key stays barred until its lifetime ends. A quick
   * failure is a refusal, and frees its place. After a slow one, the backend is probably at work.
   */
  synchronized void fetchFailedAtGateway(
      SourceBatch batch, Flight flight, Failure failure, Dispatch dispatch) {
    failFetch(flight, failure, dispatch);
    long nowNanos = clock.nanos();
    flight.bar(Stage.LOST, batch.bar(nowNanos));
    if (nowNanos - batch.beganNanos > Math.max(SLOWEST_REFUSAL_NANOS, 2 * times.usualNanos())) {
      flight.batch = null;
      flight.keepsPlace = true;
    } else {
      freePlace(flight, dispatch);
    }
  }

  /** Ends a fetch whose backend has asked not to get the key again for a time. */
  synchronized void fetchPutOff(
      SourceBatch batch, Flight flight, Failure failure, long forNanos, Dispatch dispatch) {
    long untilNanos = clock.nanos() + forNanos;
    health.putOff(batch.keys().get(0), untilNanos);
    failWaiters(flight, failure, dispatch);
    if (flights.size() < MAX_QUEUED) {
      // The key may point into a whole page's request.
      Flight barred = new Flight(Key.wrap(flight.key.toBytes()));
      barred.bar(Stage.PUT_OFF, Bar.until(untilNanos));
      flights.remove(flight.key);
      flights.put(barred.key, barred);
      freePlace(flight, dispatch);
    } else {
      endFetch(flight, dispatch);
    }
  }

  /** Ends a fetch that has been cancelled. One that is still running keeps its key. */
  synchronized void fetchExpired(Flight flight, Bar bar, Dispatch dispatch) {
    if (bar.stopped().isDone()) {
      endFetch(flight, dispatch);
    } else {
      failWaiters(flight, STILL_RUNNING, dispatch);
      flight.bar(Stage.OVERRUN, bar);
      limit.overrunBegan();
      freePlace(flight, dispatch);
    }
  }

  /** Ends a fetch, and starts another if any waiter is left. */
  synchronized void endFetch(Flight flight, Dispatch dispatch) {
    freePlace(flight, dispatch);
    fetchAgainOrForget(flight, dispatch);
  }

  /** Ends a flight's bar, and gives back what the flight still held of the limit. */
  private void lift(Flight flight, Dispatch dispatch) {
    if (flight.stage == Stage.OVERRUN) {
      limit.overrunEnded();
    } else if (flight.keepsPlace) {
      freePlace(flight, dispatch);
    }
    flight.unbar();
  }

  private void freePlace(Flight flight, Dispatch dispatch) {
    flight.batch = null;
    limit.fetchEnded();
    overload.ended(flight.sentNanos);
    minors.ended(flight, clock.nanos());
    // Waiting for room lets queued keys leave in batches, not one for each answer.
    if (hasQueued() && limit.room(false) >= limit.inFlight() / 3) {
      drainQueue(dispatch);
    }
  }

  private void fetchAgainOrForget(Flight flight, Dispatch dispatch) {
    if (!flight.waiters.isEmpty() && flight.stillWanted(clock.nanos())) {
      flight.cause = flight.waiters.get(0).skipsCaches() ? FetchCause.FRESH_READ : FetchCause.RETRY;
      enqueue(flight, dispatch);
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
      limit.batchClosed();
    }
    if (batch.ended()) {
      sent.remove(batch);
    }
    drainQueue(dispatch);
  }

  /** Starts a granted refetch, if this server has no more fetches at the backend than usual. */
  private void refetchIfIdle(Dispatch dispatch) {
    if (!hasQueued()
        && headroom.allowsRefetch(limit.inFlight())
        && !isOverloaded()
        && limit.isFarOff(0)
        && limits.refresh()) {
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

  private void enqueue(Flight flight, Dispatch dispatch) {
    flight.standing = flight.highestStanding();
    if (Standing.isMinor(flight.standing)) {
      minors.add(flight);
      dispatch.sendFrom(this);
    } else {
      queue.add(flight, clock.nanos());
      dispatch.sendFrom(this).add(flight);
    }
  }

  private void dequeue(Flight flight) {
    if (flight.stage == Stage.QUEUED) {
      queue.remove(flight);
    } else if (flight.stage == Stage.MINOR) {
      minors.remove(flight);
    }
  }

  private boolean hasQueued() {
    return queue.size() > 0 || !minors.isEmpty();
  }

  private void drainQueue(Dispatch dispatch) {
    if (hasQueued()) {
      dispatch.sendFrom(this);
    }
  }

  private void shedExcess(Dispatch dispatch) {
    Flight oldest;
    while (queue.size() > MAX_QUEUED && (oldest = queue.oldest()) != null) {
      failWaiters(oldest, new Failure(Kind.OVERLOADED, "too many misses are waiting"), dispatch);
      abandon(oldest, dispatch);
    }
  }

  private void abandon(Flight flight, Dispatch dispatch) {
    dequeue(flight);
    forget(flight, dispatch);
  }

  private void failFetch(Flight flight, Failure failure, Dispatch dispatch) {
    health.failed(failure, clock.nanos() - flight.sentNanos, limits.deadlineNanos());
    overload.ended(flight.sentNanos);
    failWaiters(flight, failure, dispatch);
  }

  private static void failWaiters(Flight flight, Failure failure, Dispatch dispatch) {
    flight.waiters.forEach(waiter -> dispatch.fail(waiter, failure));
    flight.waiters.clear();
  }
}
