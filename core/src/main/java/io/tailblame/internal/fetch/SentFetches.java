package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The fetches that are at the backend, and each way in which one can end. It is guarded by its
 * {@link Fetcher}, and takes that lock itself when a {@link SourceBatch} calls.
 */
final class SentFetches {
  private static final double SLOWEST_REFUSAL_NANOS = (double) MILLISECONDS.toNanos(200);
  static final Failure STILL_RUNNING =
      new Failure(
          Kind.UNREACHED,
          "an earlier load of this key has ignored its interrupt and is still running;"
              + " give the loader's client a timeout");
  private static final Failure TOO_OLD =
      new Failure(
          Kind.BACKEND, "the source lags too far behind for this lookup; read from the primary");

  private final Fetcher fetcher;
  private final FlightTable flights;
  private final Turns turns;
  private final BackendLimit limit;
  private final Overload overload;
  private final BackgroundFetches background;
  private final FetchTimes times;
  private final BackendHealth health;
  private final Clock clock;
  private final Set<SourceBatch> batches = new LinkedHashSet<>();

  SentFetches(
      Fetcher fetcher,
      FlightTable flights,
      Turns turns,
      BackendLimit limit,
      Overload overload,
      BackgroundFetches background,
      FetchTimes times) {
    this.fetcher = fetcher;
    this.flights = flights;
    this.turns = turns;
    this.limit = limit;
    this.overload = overload;
    this.background = background;
    this.times = times;
    this.health = fetcher.health();
    this.clock = fetcher.clock;
  }

  /** Returns batches of these flights, which count as sent from now. */
  List<SourceBatch> formBatches(List<Flight> going) {
    overload.sent(going, turns.usual.size(), clock.nanos());
    if (going.isEmpty()) {
      return List.of();
    }
    fetcher.log.rewriteIfLong();
    int most = limit.keysPerBatch();
    if (going.size() <= most) {
      return List.of(formBatch(going));
    }
    List<SourceBatch> formed = new ArrayList<>();
    for (int from = 0; from < going.size(); from += most) {
      formed.add(formBatch(going.subList(from, Math.min(going.size(), from + most))));
    }
    return formed;
  }

  private SourceBatch formBatch(List<Flight> going) {
    SourceBatch batch = new SourceBatch(fetcher, going);
    long deadlineNanos = limit.deadlineNanos();
    for (int i = 0; i < going.size(); i++) {
      going.get(i).sendIn(batch);
      health.sent(going.get(i).key, deadlineNanos, batch.beganNanos);
    }
    fetcher.log.barred(batch.keys(), batch.bar(batch.beganNanos));
    limit.batchSent(going);
    batches.add(batch);
    return batch;
  }

  void expireOverdue(long nowNanos, Dispatch dispatch) {
    for (SourceBatch batch : batches) {
      if (batch.overdue(nowNanos)) {
        dispatch.later(batch::expire);
      }
    }
  }

  void expireAll(Dispatch dispatch) {
    batches.forEach(batch -> dispatch.later(batch::expire));
    batches.clear();
  }

  /** Gives the answer to each waiter for which it is fresh enough, and fetches for the rest. */
  void fetched(
      SourceBatch batch, Flight flight, Evidenced answer, long tookNanos, Dispatch dispatch) {
    synchronized (fetcher) {
      long nowNanos = clock.nanos();
      background.headroom.answered(flight.key, tookNanos);
      times.add(tookNanos, nowNanos);
      limit.answered();
      overload.answered(
          flight, turns.minors.isInUse(nowNanos), fetcher.freshness.hasLostEntries(), nowNanos);
      if (flight.isTimed) {
        turns.minors.answered(tookNanos, nowNanos);
      }
      batch.firstTookNanos = batch.values == 0 ? tookNanos : batch.firstTookNanos;
      if (++batch.values == batch.keys().size()) {
        turns.minors.batchAnswered(
            batch.values, batch.firstTookNanos, tookNanos, flight.isInMinorWindow, nowNanos);
      }
      health.answered(tookNanos, limit.inFlight() > 1, limit.deadlineNanos(), nowNanos);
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
      background.refetchIfIdle(dispatch);
    }
  }

  /** Takes a fetch's failure. How long that took says nothing of how long a value would. */
  void fetchFailed(Flight flight, Failure failure, Dispatch dispatch) {
    synchronized (fetcher) {
      failFetch(flight, failure, dispatch);
      endFetch(flight, dispatch);
    }
  }

  /** Fails the waiters of a fetch that stays outstanding, and so keeps its place in the limit. */
  void fetchLost(Flight flight, String reason, Dispatch dispatch) {
    synchronized (fetcher) {
      failFetch(flight, new Failure(Kind.LOST, reason), dispatch);
      flight.stage = Stage.LOST;
    }
  }

  /**
   * Ends a fetch that a gateway has failed. Its key stays barred until its lifetime ends. A quick
   * failure is a refusal, and frees its place. After a slow one, the backend is probably at work.
   */
  void fetchFailedAtGateway(SourceBatch batch, Flight flight, Failure failure, Dispatch dispatch) {
    synchronized (fetcher) {
      failFetch(flight, failure, dispatch);
      long nowNanos = clock.nanos();
      if (nowNanos - batch.beganNanos > Math.max(SLOWEST_REFUSAL_NANOS, 2 * times.usualNanos())) {
        flight.bar(Stage.LOST, batch.bar(nowNanos));
        flight.batch = null;
        flight.keepsPlace = true;
      } else {
        flight.bar(Stage.LOST, batch.bar(nowNanos).withoutPlace());
        fetcher.log.barred(List.of(flight.key), flight.bar);
        freePlace(flight, dispatch);
      }
    }
  }

  /** Ends a fetch whose backend has asked not to get the key again for a time. */
  void fetchPutOff(
      SourceBatch batch, Flight flight, Failure failure, long forNanos, Dispatch dispatch) {
    synchronized (fetcher) {
      long untilNanos = clock.nanos() + forNanos;
      health.putOff(batch.keys().get(0), untilNanos);
      flight.failWaiters(failure, dispatch);
      if (flights.size() < Turns.MAX_QUEUED) {
        fetcher.log.ended(flight.key);
        flights.barLong(flight, Stage.PUT_OFF, Bar.until(untilNanos));
        freePlace(flight, dispatch);
      } else {
        endFetch(flight, dispatch);
      }
    }
  }

  /** Ends a fetch that has been cancelled. One that is still running keeps its key. */
  void fetchExpired(Flight flight, Bar bar, Dispatch dispatch) {
    synchronized (fetcher) {
      if (bar.stopped().isDone()) {
        endFetch(flight, dispatch);
      } else {
        flight.failWaiters(STILL_RUNNING, dispatch);
        flight.bar(Stage.OVERRUN, bar);
        limit.overrunBegan();
        freePlace(flight, dispatch);
      }
    }
  }

  /** Ends a fetch, and starts another if any waiter is left. */
  private void endFetch(Flight flight, Dispatch dispatch) {
    fetcher.log.ended(flight.key);
    freePlace(flight, dispatch);
    turns.addIfWanted(flight, dispatch);
  }

  /** Ends a flight's bar, and gives back what the flight still held of the limit. */
  void lift(Flight flight, Dispatch dispatch) {
    if (flight.stage == Stage.OVERRUN) {
      limit.overrunEnded();
    } else if (flight.keepsPlace) {
      freePlace(flight, dispatch);
    }
    flight.unbar();
  }

  private void freePlace(Flight flight, Dispatch dispatch) {
    flight.batch = null;
    limit.fetchEnded(flight);
    overload.ended(flight);
    turns.minors.ended(flight, clock.nanos());
    // Waiting for room lets queued keys leave in batches, not one for each answer.
    if (!turns.isEmpty() && limit.room(false) >= limit.inFlight() / 3) {
      turns.drain(dispatch);
    }
  }

  /** Notes that a batch will have no more answers. */
  void batchEnded(SourceBatch batch, Dispatch dispatch) {
    synchronized (fetcher) {
      if (batch.open) {
        batch.open = false;
        limit.batchClosed();
      }
      if (batch.ended()) {
        batches.remove(batch);
      }
      turns.drain(dispatch);
    }
  }

  private void failFetch(Flight flight, Failure failure, Dispatch dispatch) {
    health.failed(failure, clock.nanos() - flight.sentNanos, limit.deadlineNanos());
    overload.ended(flight);
    flight.failWaiters(failure, dispatch);
  }
}
