package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.FetchAdmission.Ticket;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.refresh.Headroom;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.internal.store.Note;
import io.tailblame.policy.PageKinds;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One backend's keys in flight, and so the keeper of promise 5. Lookups, refreshes and peers'
 * requests all pass through it, and a key has at most one {@link Flight}.
 *
 * <pre>
 * waiter -> {@link FetchAdmission} -> {@link FlightTable} -> {@link Turns} -> {@link SentFetches}
 *                   {@link BackgroundFetches} ^
 * </pre>
 *
 * <p>Any thread may call any method. Each only decides, under this object's lock, and leaves the
 * sending and the callbacks in a {@link Dispatch} for the caller to run afterwards.
 */
public final class Fetcher {
  private static final Failure REMOVED = new Failure(Kind.REFUSED, "it has been removed");
  private static final Failure CUT_OFF =
      new Failure(Kind.LOST, "an earlier fetch of this key was cut off");

  final Source source;
  final Freshness freshness;
  final BackendRecorder recorder;
  final KeyHomes homes;
  final Clock clock;
  final boolean hasFallback;
  final boolean failsWithCauses;

  final SentFetches sent;
  final FetchLog log;

  private final FetchTimes times = new FetchTimes();
  private final BackendHealth health = new BackendHealth(times);
  private final FlightTable flights = new FlightTable();
  private final BackendLimit limit;
  private final Overload overload;
  private final Turns turns;
  private final BackgroundFetches background;
  private final FetchAdmission admission;
  private final Prospects prospects;

  private volatile FetchLimits limits;

  public Fetcher(
      Source source,
      FetchLimits limits,
      Note outstanding,
      Freshness freshness,
      Refetcher refetcher,
      KeyHomes homes,
      BackendRecorder recorder,
      Clock clock,
      LongSupplier lateNanos,
      long seed) {
    this.source = source;
    this.hasFallback = source.hasFallback();
    this.failsWithCauses = source.failsWithCauses();
    this.limits = limits;
    this.freshness = freshness;
    this.homes = homes;
    this.recorder = recorder;
    this.clock = clock;
    limit = new BackendLimit(source.concurrency(), this::limitsInForce, times, health, clock);
    overload = new Overload(limit, lateNanos);
    turns = new Turns(this, flights, limit, times, overload);
    background =
        new BackgroundFetches(this, flights, turns, limit, refetcher, new Headroom(times, seed));
    admission = new FetchAdmission(health, overload, turns.minors, background, hasFallback);
    sent = new SentFetches(this, flights, turns, limit, overload, background, times);
    prospects = new Prospects(this, flights, turns.usual, limit, times);
    Note note = source.endsWithProcess() ? Note.NONE : outstanding;
    log = new FetchLog(note, clock, () -> flights.outstanding(clock.nanos()));
    inherit(log.read());
  }

  public FetchLimits limits() {
    return limits;
  }

  public void change(FetchLimits next) {
    limits = next;
  }

  /** A cap that is lowered by a successor also holds back the queue that is left here. */
  private synchronized FetchLimits limitsInForce() {
    Fetcher successor = flights.successor();
    FetchLimits next = successor == null ? limits : successor.limitsInForce();
    return next.maxFetches() < limits.maxFetches() ? next : limits;
  }

  public synchronized int fetchesInFlight() {
    return limit.inFlight();
  }

  /** Takes a price that a peer has named, which may be its word that the backend has a queue. */
  public void heardPrice(double price, int standing) {
    if (Quote.charges(price) && !Standing.isMinor(standing)) {
      synchronized (this) {
        overload.suspect(clock.nanos());
      }
    }
  }

  /** Returns whether some server has lately had a price for this backend. It takes no lock. */
  public boolean mayHavePrice() {
    return overload.mayBePriced();
  }

  /** Says whether this server may put a price on fetches with no budget. */
  public synchronized void pace(boolean allowed) {
    overload.pace(allowed);
  }

  /** Takes the fleet's kinds of page, whose goals say how long a queue may be. */
  public synchronized void setKinds(PageKinds kinds) {
    overload.setKinds(kinds);
  }

  /** Takes the controller's {@link Budget}, or 0 for none. */
  public synchronized void limit(double budget, Dispatch dispatch) {
    limit.setBudget(budget);
    turns.drain(dispatch);
  }

  boolean isOverloaded() {
    return overload.isPriced() || limit.budget.isSet();
  }

  /** Returns what the backend can spare for fetches that no lookup waits for. */
  public Headroom headroom() {
    return background.headroom;
  }

  public Prospects prospects() {
    return prospects;
  }

  public BackendHealth health() {
    return health;
  }

  /** Adds a waiter to its key's flight, starting one if need be. */
  public synchronized void join(Waiter waiter, Dispatch dispatch) {
    Fetcher successor = flights.successor();
    if (successor != null) {
      successor.join(waiter, dispatch);
      return;
    }
    if (flights.isClosed()) {
      dispatch.fail(waiter, REMOVED);
      return;
    }
    Flight known = flights.get(waiter.key);
    Failure bar = known == null ? null : whyBarred(known);
    if (bar != null) {
      dispatch.fail(waiter, bar);
      return;
    }
    Ticket ticket = admission.admit(waiter, known != null, clock.nanos(), dispatch);
    if (ticket != Ticket.NONE) {
      Flight flight = known == null ? flights.open(waiter.key) : known;
      if (flight.stage == Stage.OVERRUN) {
        sent.lift(flight, dispatch);
      }
      flight.isPaid |= ticket == Ticket.PAID;
      turns.join(flight, waiter, dispatch);
    }
  }

  private static @Nullable Failure whyBarred(Flight flight) {
    return switch (flight.stage) {
      case LOST -> CUT_OFF;
      case PUT_OFF -> FetchAdmission.PUT_OFF;
      case OVERRUN -> flight.bar.stopped().isDone() ? null : SentFetches.STILL_RUNNING;
      default -> null;
    };
  }

  /** Joins a peer's request, unless this server is ailing and the peer is not. */
  public synchronized boolean joinForPeer(Waiter waiter, boolean peerAiling, Dispatch dispatch) {
    if (flights.successor() != null) {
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
      background.startTrialIfDue(waiter.key, nowNanos, dispatch);
    }
    return false;
  }

  /** Returns whether the key is being fetched, or is waiting to be. */
  public synchronized boolean isFetching(Key key) {
    return flights.get(key) != null;
  }

  /**
   * Fetches a key whose entry is about to end, unless lookups need all of the backend.
   *
   * @return whether the key is now being fetched
   */
  public synchronized boolean refresh(Key key, Dispatch dispatch) {
    return background.start(key, dispatch) || isFetching(key);
  }

  /** Ends the batches and waiters that have had their time, and queued keys that nobody wants. */
  public synchronized void tick(Dispatch dispatch) {
    long nowNanos = clock.nanos();
    sent.expireOverdue(nowNanos, dispatch);
    for (Flight flight : flights.all()) {
      if (nowNanos >= flight.bar.endsNanos()) {
        limit.setInherited(flight, false);
      }
      if (!flight.stillWanted(nowNanos)
          && (flight.stage == Stage.QUEUED || flight.stage == Stage.MINOR)) {
        if (flight.stage == Stage.QUEUED) {
          overload.heldBackInVain(flight, nowNanos);
        }
        turns.abandon(flight, dispatch);
      } else if (flight.bar.isOver(nowNanos)) {
        sent.lift(flight, dispatch);
        flights.forget(flight, dispatch);
      }
    }
    log.tick();
    limit.budget.tick(nowNanos);
    overload.tick(health.isAiling(nowNanos), nowNanos);
    if (overload.isPriced()) {
      recorder.begin(Condition.OVERLOADED, "servers refuse the pages that need the most fetches");
    } else {
      recorder.end(Condition.OVERLOADED);
    }
    turns.minors.tick(isOverloaded(), nowNanos);
    turns.drain(dispatch);
    background.tick(nowNanos, dispatch);
  }

  /**
   * Fails every waiter, and cancels every fetch.
   *
   * @return the keys that the backend may still be at work on, each with what bars it
   */
  public synchronized Map<Key, Bar> close(Dispatch dispatch) {
    Map<Key, Bar> outstanding = flights.close(REMOVED, clock.nanos(), dispatch);
    sent.expireAll(dispatch);
    return outstanding;
  }

  /**
   * Leaves all later waiters to a fetcher that is as yet unused. The flights here go on, and the
   * other starts none for a key until its flight here has ended.
   */
  public synchronized void handOverTo(Fetcher next) {
    long lastSentNanos = clock.nanos() + limits.deadlineNanos();
    flights.handOverTo(next, SourceBatch.endsNanos(lastSentNanos, limits.lifetimeNanos()));
  }

  synchronized void hold(Key key, boolean hasPlace, @Nullable Bar ifUnheard) {
    Flight flight = flights.open(key);
    flight.stage = Stage.HELD;
    flight.heldBar = ifUnheard;
    limit.setInherited(flight, hasPlace);
  }

  synchronized void release(Key key, Dispatch dispatch) {
    Flight flight = flights.get(key);
    if (flight != null && flight.stage == Stage.HELD) {
      log.ended(key);
      limit.setInherited(flight, false);
      turns.addIfWanted(flight, dispatch);
      turns.drain(dispatch);
    }
  }

  /** Takes over what {@link #close} returned. It must have fetched none of those keys. */
  public synchronized void inherit(Map<Key, Bar> outstanding) {
    Fetcher successor = flights.successor();
    if (flights.isClosed() && successor != null) {
      successor.inherit(outstanding);
      return;
    }
    outstanding.forEach(
        (key, bar) -> {
          Flight flight = flights.open(key);
          flight.bar(Stage.LOST, bar);
          limit.setInherited(flight, bar.takesPlace());
        });
    log.rewrite();
  }

  /** Leaves the next process a note of only what is outstanding. */
  public synchronized void keep() {
    log.rewrite();
  }

  /** Sends what the limit has room for, given the flights that have just been queued together. */
  void send(List<Flight> page, Dispatch running) {
    List<SourceBatch> batches = formBatches(page, running);
    for (int i = 0; i < batches.size(); i++) {
      batches.get(i).send(running);
    }
  }

  private synchronized List<SourceBatch> formBatches(List<Flight> page, Dispatch running) {
    // Once it is closed, its waiters have been failed, and nothing would expire a batch.
    return flights.isClosed() ? List.of() : sent.formBatches(turns.take(page, running));
  }
}
