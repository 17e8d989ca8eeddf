package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.stats.FetchCause;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits one backend's retries: fetches that this server makes after a home's fetch of the same key
 * has failed or is overdue. Thread-safe.
 *
 * <p>A retry takes a ticket for its key, and gives the ticket back if it brings a value in time. So
 * retries go on for as long as the trouble is one home's. Other tickets come back at one a second,
 * oldest first. So a backend that fails for everyone soon gets one retry a second from each server,
 * and a bad key holds one ticket however hot it is. An error needs no ticket while few retries have
 * failed, since a home can fail a whole page at once.
 */
final class RetryBudget {
  private static final int TICKETS = 64;

  /** Past this many failed retries, an error gets none. So bad keys leave tickets for timeouts. */
  private static final int MOST_FAILED = 16;

  private static final long REFILL_NANOS = SECONDS.toNanos(1);

  /** The keys that hold tickets, oldest first, each with whether its retry has failed. */
  private final Map<Key, Boolean> taken = new LinkedHashMap<>();

  private long refilledNanos;

  /** Returns what should wait for the retry in a waiter's place, or null if there may be none. */
  synchronized @Nullable Waiter spend(Waiter waiter, boolean afterError, long nowNanos) {
    refill(nowNanos);
    boolean spare = taken.size() < TICKETS;
    boolean allowed =
        afterError ? Collections.frequency(taken.values(), true) < MOST_FAILED : spare;
    if (allowed && spare) {
      taken.putIfAbsent(waiter.key, false);
    }
    return taken.getOrDefault(waiter.key, !allowed) ? null : new Retry(waiter);
  }

  private void refill(long nowNanos) {
    while (!taken.isEmpty() && nowNanos - refilledNanos >= REFILL_NANOS) {
      taken.remove(taken.keySet().iterator().next());
      refilledNanos += REFILL_NANOS;
    }
    if (taken.isEmpty()) {
      refilledNanos = nowNanos;
    }
  }

  private synchronized void helped(Key key) {
    taken.remove(key);
  }

  private synchronized void failed(Key key) {
    taken.replace(key, true);
  }

  private final class Retry extends Waiter {
    private final Waiter waiter;

    Retry(Waiter waiter) {
      super(waiter.key, waiter.oldestNanos, waiter.expiresNanos);
      this.waiter = waiter;
    }

    @Override
    public boolean skipsCaches() {
      return waiter.skipsCaches();
    }

    @Override
    public FetchCause cause() {
      return FetchCause.RETRY;
    }

    @Override
    public boolean waiting(long nowNanos) {
      return waiter.waiting(nowNanos);
    }

    @Override
    public @Nullable TraceParent traceParent() {
      return waiter.traceParent();
    }

    @Override
    public void answer(Evidenced answer, long backendNanos) {
      // Asked of its last instant, this says whether the home or the deadline has ended it first.
      if (waiter.waiting(expiresNanos - 1)) {
        helped(key);
      }
      waiter.answer(answer, backendNanos);
    }

    @Override
    public void fail(Failure failure) {
      failed(key);
      waiter.fail(failure);
    }
  }
}
