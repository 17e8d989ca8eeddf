package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.engine.Flight.Fetch;
import io.tailblame.engine.LookupException.Kind;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One backend's keys in flight, and so the keeper of promise 5. Lookups, refreshes and peers'
 * requests all pass through it, and a key has one {@link Flight} with at most one fetch.
 *
 * <p>Fetches beyond the cap, or the {@link Pacer}'s budget, wait in a queue that is served newest
 * first: when a backend cannot keep up, some lookups are then quick and the rest fail, where oldest
 * first would make all of them late.
 *
 * <p>Any thread may call any method. Each only decides, under the table's lock, and leaves the
 * sending and the callbacks in a {@link Dispatch} for the caller to run afterwards.
 */
final class FlightTable {
  private static final int MAX_QUEUED = 16_384;

  private final BackendRecorder recorder;
  private final Clock clock;
  private final Map<Key, Flight> flights = new HashMap<>();
  private final FlightQueue queued = new FlightQueue();
  private final Deque<SourceBatch> sent = new ArrayDeque<>();
  private final Pacer pacer;
  private BackendSettings settings;
  private Reach reach;
  private int fetchesInFlight;
  private boolean closed;

  FlightTable(BackendSettings settings, BackendRecorder recorder, Clock clock) {
    this.settings = settings;
    this.recorder = recorder;
    this.clock = clock;
    this.pacer = new Pacer(clock);
    this.reach = new Reach(settings.deadlineNanos());
  }

  synchronized void change(BackendSettings next) {
    settings = next;
    reach = new Reach(next.deadlineNanos());
  }

  synchronized int fetchesInFlight() {
    return fetchesInFlight;
  }

  /** See {@link Pacer#limit}. */
  synchronized void pace(double budget, Dispatch dispatch) {
    pacer.limit(budget);
    drainQueue(dispatch);
  }

  /** Returns whether a batch may be sent. If not, its flights go to wait in the queue. */
  boolean admit(List<Flight> batch, Dispatch dispatch) {
    if (!pacer.isOn()) {
      return true;
    }
    synchronized (this) {
      if (pacer.admits(batch, fetchesInFlight - batch.size())) {
        return true;
      }
      countInFlight(-batch.size());
      batch.forEach(flight -> enqueue(flight, dispatch));
      return false;
    }
  }

  /** Adds a waiter to its key's flight, starting one if need be. */
  synchronized void join(Waiter waiter, Dispatch dispatch) {
    if (closed) {
      dispatch.fail(waiter, removed());
      return;
    }
    Flight flight = flights.computeIfAbsent(waiter.key, key -> new Flight(waiter.backend, key));
    if (flight.fetch == Fetch.LOST) {
      dispatch.fail(waiter, failure(Kind.BACKEND, "an earlier fetch of this key was cut off"));
      return;
    }
    boolean wasQueued = flight.fetch == Fetch.QUEUED;
    if (wasQueued) {
      // It starts afresh, or a hot key would sink under newer ones and fail every lookup.
      queued.remove(flight);
      flight.fetch = Fetch.NONE;
    }
    flight.add(waiter);
    seek(flight, waiter.direct || wasQueued, 0, dispatch);
  }

  /** Joins a peer's request, unless the peer would do better to fetch for itself. */
  synchronized boolean joinForPeer(Waiter waiter, long nowNanos, Dispatch dispatch) {
    if (!reach.lost(nowNanos)) {
      join(waiter, dispatch);
      return true;
    }
    if (reach.takeTrial(nowNanos)) {
      refresh(waiter.backend, waiter.key, true, dispatch);
    }
    return false;
  }

  /** Starts a flight that nobody waits for, if there is none and the backend has room to spare. */
  synchronized void refresh(Backend backend, Key key, boolean direct, Dispatch dispatch) {
    if (!closed && fetchesInFlight * 2L < settings.maxFetches() && !flights.containsKey(key)) {
      Flight flight = new Flight(backend, key);
      flights.put(key, flight);
      recorder.count(Counter.REFRESHES);
      seek(flight, direct, 0, dispatch);
    }
  }

  /** Starts one of the {@link Refetcher}'s fetches, if this server has no other at the backend. */
  synchronized void refetchIfIdle(Backend backend, Dispatch dispatch) {
    Key key = fetchesInFlight == 0 && !pacer.isOn() ? backend.nextRefetch() : null;
    if (key != null && !flights.containsKey(key)) {
      recorder.count(Counter.REFETCHES);
      refresh(backend, key, true, dispatch);
    }
  }

  /** Takes the backend's answer. */
  synchronized void fetched(Flight flight, Evidenced answer, long tookNanos, Dispatch dispatch) {
    noteAnswer(flight, tookNanos);
    hand(flight, answer, flight.wastedOnPeerNanos > tookNanos, dispatch);
    endFetch(flight, dispatch);
    refetchIfIdle(flight.backend, dispatch);
  }

  /** Takes the backend's refusal. */
  synchronized void fetchFailed(
      Flight flight, LookupException failure, long tookNanos, Dispatch dispatch) {
    noteAnswer(flight, tookNanos);
    failWaiters(flight, failure, dispatch);
    endFetch(flight, dispatch);
  }

  /** Fails the waiters of a fetch that stays outstanding. */
  synchronized void fetchLost(Flight flight, String reason, Dispatch dispatch) {
    failWaiters(flight, failure(Kind.BACKEND, reason), dispatch);
    flight.fetch = Fetch.LOST;
  }

  /** Ends a fetch, and goes on for any waiters that are left. */
  synchronized void endFetch(Flight flight, Dispatch dispatch) {
    countInFlight(-1);
    flight.fetch = Fetch.NONE;
    flight.wastedOnPeerNanos = 0;
    carryOn(flight, false, 0, dispatch);
    // Waiting for room lets queued keys leave in batches, not one for each answer.
    if (settings.maxFetches() - fetchesInFlight >= settings.maxFetches() / 4) {
      drainQueue(dispatch);
    }
  }

  /** Takes a peer's answer. */
  synchronized void peerAnswered(
      Flight flight, Evidenced answer, boolean onPeer, Dispatch dispatch) {
    flight.askingPeer = false;
    hand(flight, answer, onPeer, dispatch);
    carryOn(flight, true, 0, dispatch);
  }

  /** Gives its waiters an answer that came by another way, and lets the search go on. */
  synchronized void offer(Flight flight, Evidenced answer, Dispatch dispatch) {
    hand(flight, answer, false, dispatch);
  }

  /** Gives up on a peer, and turns to the backend. */
  synchronized void bypassPeer(Flight flight, long wastedNanos, Dispatch dispatch) {
    flight.askingPeer = false;
    flight.wastedOnPeerNanos = wastedNanos;
    recorder.count(Counter.PEER_BYPASSES);
    carryOn(flight, true, 0, dispatch);
  }

  /** Asks the key's home again, in case its answer was lost. */
  synchronized void askPeerAgain(Flight flight, long waitedNanos, Dispatch dispatch) {
    flight.askingPeer = false;
    carryOn(flight, false, flight.waitedForHomeNanos + waitedNanos, dispatch);
  }

  /** Keeps a batch until it is answered or its lifetime ends. */
  synchronized void track(SourceBatch batch, long nowNanos) {
    reach.sent(nowNanos);
    sent.add(batch);
  }

  /** Notes that some batch has had its last answer. */
  synchronized void batchEnded(Dispatch dispatch) {
    while (!sent.isEmpty() && sent.getFirst().ended()) {
      sent.removeFirst();
    }
    drainQueue(dispatch);
  }

  /** Ends the batches and waiters that have had their time, and queued keys that nobody wants. */
  synchronized void sweep(Dispatch dispatch) {
    long nowNanos = clock.nanos();
    while (!sent.isEmpty() && (sent.getFirst().ended() || sent.getFirst().overdue(nowNanos))) {
      dispatch.later(sent.removeFirst()::expire);
    }
    flights.values().forEach(flight -> flight.dropExpired(nowNanos));
    for (Flight flight = queued.oldest(); flight != null; ) {
      Flight newer = flight.newer;
      if (!wanted(flight)) {
        abandon(flight);
      }
      flight = newer;
    }
    pacer.lapseIfDue(nowNanos);
    drainQueue(dispatch);
  }

  synchronized void close(Dispatch dispatch) {
    closed = true;
    flights.values().forEach(flight -> failWaiters(flight, removed(), dispatch));
    sent.forEach(batch -> dispatch.later(batch::expire));
    sent.clear();
  }

  /** Makes sure that something is being done for a flight. Only a repeated ask has waited. */
  private void seek(Flight flight, boolean direct, long waitedNanos, Dispatch dispatch) {
    if (flight.fetch != Fetch.NONE || (flight.askingPeer && !direct)) {
      return;
    }
    Peer home = direct ? null : flight.backend.homeOf(flight.key);
    if (home != null) {
      flight.askingPeer = true;
      flight.waitedForHomeNanos = waitedNanos;
      recorder.count(Counter.PEER_ASKS);
      dispatch.ask(home, flight);
    } else if (fetchesInFlight < settings.maxFetches()) {
      startFetch(flight, dispatch);
    } else {
      enqueue(flight, dispatch);
    }
  }

  private void enqueue(Flight flight, Dispatch dispatch) {
    Flight oldest = queued.oldest();
    if (oldest != null && queued.size() == MAX_QUEUED) {
      failWaiters(oldest, failure(Kind.OVERLOADED, "too many misses are waiting"), dispatch);
      abandon(oldest);
    }
    flight.fetch = Fetch.QUEUED;
    queued.add(flight);
  }

  private void noteAnswer(Flight flight, long tookNanos) {
    long nowNanos = clock.nanos();
    reach.answered(nowNanos, tookNanos, fetchesInFlight > 1);
    pacer.answered(tookNanos, settings.deadlineNanos(), nowNanos);
    flight.backend.refetcher.answered(tookNanos, nowNanos);
  }

  private void countInFlight(int more) {
    pacer.settle(fetchesInFlight);
    fetchesInFlight += more;
  }

  private void startFetch(Flight flight, Dispatch dispatch) {
    flight.fetch = Fetch.SENT;
    countInFlight(1);
    dispatch.fetch(flight);
  }

  private void drainQueue(Dispatch dispatch) {
    Flight flight;
    while (fetchesInFlight < settings.maxFetches()
        && (flight = queued.newest()) != null
        && pacer.hasRoomToSpare(fetchesInFlight)) {
      if (wanted(flight)) {
        queued.remove(flight);
        startFetch(flight, dispatch);
      } else {
        abandon(flight);
      }
    }
  }

  /** Gives the answer to each waiter for which it is fresh enough. The rest stay. */
  private static void hand(Flight flight, Evidenced answer, boolean onPeer, Dispatch dispatch) {
    Waiter waiter = flight.takeWaiters();
    while (waiter != null) {
      Waiter next = waiter.next;
      if (answer.evidenceNanos() >= waiter.oldestNanos) {
        dispatch.answer(waiter, answer, onPeer);
      } else {
        flight.add(waiter);
      }
      waiter = next;
    }
  }

  private static void failWaiters(Flight flight, LookupException failure, Dispatch dispatch) {
    for (Waiter waiter = flight.takeWaiters(); waiter != null; waiter = waiter.next) {
      dispatch.fail(waiter, failure);
    }
  }

  private void carryOn(Flight flight, boolean direct, long waitedNanos, Dispatch dispatch) {
    if (wanted(flight)) {
      flight.dropExpired(clock.nanos());
      seek(flight, direct || flight.hasDirectWaiter(), waitedNanos, dispatch);
    } else {
      removeIfIdle(flight);
    }
  }

  private boolean wanted(Flight flight) {
    return flight.wantedUntilNanos != Long.MIN_VALUE && flight.wantedUntilNanos > clock.nanos();
  }

  private void abandon(Flight flight) {
    queued.remove(flight);
    flight.fetch = Fetch.NONE;
    removeIfIdle(flight);
  }

  private void removeIfIdle(Flight flight) {
    if (flight.fetch == Fetch.NONE && !flight.askingPeer) {
      flights.remove(flight.key);
      flight.takeWaiters(); // They have expired, and a given-up ask may keep the flight.
    }
  }

  private LookupException removed() {
    return failure(Kind.REFUSED, "it has been removed");
  }

  private LookupException failure(Kind kind, String reason) {
    return new LookupException(kind, settings.name(), reason);
  }
}
