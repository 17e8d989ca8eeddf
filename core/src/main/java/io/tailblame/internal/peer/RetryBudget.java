package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the {@link Retry retries} of this server's lookups at one backend. Thread-safe.
 *
 * <p>A retry takes a ticket for its key, and gives the ticket back if it brings a value in time. So
 * retries go on for as long as the trouble is one server's. Other tickets come back at one a
 * second, oldest first, and all at once when no lookup has needed a retry for 2 s. So a backend
 * that fails for everyone soon gets one retry a second from each server, and a bad key holds one
 * ticket however hot it is. A home can fail a whole page at once, so retries that find no ticket
 * are queued. They are retried as tickets come back, or all at once after a run of successes, and
 * stand once many have failed.
 */
final class RetryBudget {
  private static final int TICKETS = 64;

  /** Past this many failed retries, an error gets none. So bad keys leave tickets for timeouts. */
  private static final int MOST_FAILED = 16;

  /** This many successes in a row show that the backend works for this server. */
  private static final int ENOUGH_HELPED = 16;

  private static final long REFILL_NANOS = SECONDS.toNanos(1);
  private static final long CALM_NANOS = SECONDS.toNanos(2);

  /** The keys that hold tickets, oldest first, each with whether its retry has failed. */
  private final Map<Key, Boolean> taken = new LinkedHashMap<>();

  private long refilledNanos;
  private long wantedNanos;
  private int helpedInARow;

  /** When the last lookup that took a ticket ends. */
  private long trialEndsNanos = Long.MIN_VALUE;

  private final Deque<Retry> queued = new ArrayDeque<>();

  /** Returns whether the retry will start, or waits for the chance to. */
  boolean take(Retry retry, long nowNanos, Dispatch dispatch) {
    Search search = retry.lookup;
    synchronized (this) {
      refill(nowNanos);
      boolean afterError = search.firstError != null;
      if (!(afterError && manyHaveFailed()) && !taken.containsKey(search.key)) {
        if (taken.size() == TICKETS) {
          return nowNanos < trialEndsNanos && queued.add(retry);
        }
        taken.put(search.key, false);
        trialEndsNanos = Math.max(trialEndsNanos, search.expiresNanos);
      }
      if (taken.getOrDefault(search.key, true)) {
        return false;
      }
    }
    dispatch.later(() -> retry.start(dispatch));
    return true;
  }

  private boolean manyHaveFailed() {
    return Collections.frequency(taken.values(), true) >= MOST_FAILED;
  }

  private void refill(long nowNanos) {
    while (!queued.isEmpty() && queued.getFirst().expiresNanos < nowNanos) {
      queued.removeFirst();
    }
    if (nowNanos - wantedNanos > CALM_NANOS) {
      taken.clear();
    }
    wantedNanos = nowNanos;
    while (!taken.isEmpty() && nowNanos - refilledNanos >= REFILL_NANOS) {
      taken.remove(taken.keySet().iterator().next());
      refilledNanos += REFILL_NANOS;
    }
    if (taken.isEmpty()) {
      refilledNanos = nowNanos;
    }
  }

  synchronized void helped(Key key, Dispatch dispatch) {
    taken.remove(key);
    helpedInARow = queued.isEmpty() ? 0 : helpedInARow + 1;
    startQueued(dispatch);
  }

  /** Takes back the ticket of a retry that no peer would fetch, and so cost the backend nothing. */
  synchronized void declined(Key key, Dispatch dispatch) {
    taken.remove(key, false);
    startQueued(dispatch);
  }

  private void startQueued(Dispatch dispatch) {
    while (!queued.isEmpty() && (taken.size() < TICKETS || helpedInARow >= ENOUGH_HELPED)) {
      Retry next = queued.removeFirst();
      if (!next.waiting(next.expiresNanos - 1)) {
        continue; // Its first fetch has ended it.
      }
      if (taken.size() < TICKETS) {
        taken.putIfAbsent(next.key, false);
      }
      dispatch.later(() -> next.start(dispatch));
    }
  }

  synchronized void failed(Key key, Dispatch dispatch) {
    taken.replace(key, true);
    helpedInARow = 0;
    if (!queued.isEmpty() && manyHaveFailed()) {
      queued.forEach(retry -> dispatch.later(() -> retry.lookup.retryFailed(null)));
      queued.clear();
    }
  }
}
