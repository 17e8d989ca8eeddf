package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.stats.FetchTimes;

/**
 * Whether a backend gives this server values in time. If it does not, the server is
 * <em>ailing</em>, and leaves keys to peers that are not. Its {@link Fetcher} writes it under that
 * lock, and any thread may read it.
 *
 * <pre>
 * ailing = no timely value since a fetch was sent, for twice the median fetch's time
 *          (at least 3/8 of the deadline, and at most 9/10)
 * </pre>
 *
 * <p>That one rule covers a cut route, a slow route and a revoked login. The server that fetches is
 * the judge, since it sees its whole cell's misses for its keys: forty askers would each have to
 * find out the hard way.
 */
public final class BackendHealth {
  private static final long NEVER = Long.MAX_VALUE;

  /** A server that has sent no fetch for this long starts afresh. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(10);

  private final FetchTimes times;
  private volatile long ailingFromNanos = NEVER;
  private volatile long forgottenNanos;
  private long nextTrialNanos;

  BackendHealth(FetchTimes times) {
    this.times = times;
  }

  /** Returns whether this server is ailing now, or was at an instant since its last value. */
  public boolean isAiling(long nanos) {
    return nanos >= ailingFromNanos && nanos < forgottenNanos;
  }

  void sent(long deadlineNanos, long nowNanos) {
    if (ailingFromNanos == NEVER || nowNanos >= forgottenNanos) {
      ailingFromNanos = nowNanos + patienceNanos(deadlineNanos);
    }
    forgottenNanos = nowNanos + REMEMBERED_NANOS;
  }

  /** Notes a value. An error is as good as no answer. */
  void answered(long tookNanos, boolean othersOutstanding, long deadlineNanos, long nowNanos) {
    if (tookNanos < timelyNanos(deadlineNanos)) {
      ailingFromNanos = othersOutstanding ? nowNanos + patienceNanos(deadlineNanos) : NEVER;
    }
  }

  private long patienceNanos(long deadlineNanos) {
    return Math.min(
        Math.max(deadlineNanos * 3 / 8, 2 * times.medianNanos()), timelyNanos(deadlineNanos));
  }

  private static long timelyNanos(long deadlineNanos) {
    return deadlineNanos * 9 / 10;
  }

  /** Returns whether a fetch that was sent then is still worth waiting for. */
  boolean mayYetAnswer(long sentNanos, long deadlineNanos, long nowNanos) {
    return !isAiling(sentNanos) && nowNanos - sentNanos < timelyNanos(deadlineNanos);
  }

  /** Returns true once in a deadline, for a fetch that finds out whether the trouble is over. */
  boolean takeTrial(long deadlineNanos, long nowNanos) {
    if (nowNanos < nextTrialNanos) {
      return false;
    }
    nextTrialNanos = nowNanos + deadlineNanos;
    return true;
  }
}
