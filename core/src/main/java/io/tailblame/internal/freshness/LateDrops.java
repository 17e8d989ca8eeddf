package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.policy.PageKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Peers' drops that came so late that their 2 s may end before a page does, which had taken the old
 * value just before. Any thread may call it. Its lock is taken last.
 */
final class LateDrops {
  /** Drops that are closer together than this share a date. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);

  /**
   * A drop whose time on the wire is unknown has a span of the usual bound, and of any time for
   * which it is known to have been held up. It is taken to have spent this long there besides.
   */
  private static final long WIRE_NANOS = MILLISECONDS.toNanos(250);

  /** Is for the drops that were heard up to an instant: when their 2 s first end. */
  private record End(long heardNanos, long nanos) {}

  /** When each key's last late drop was heard. */
  private final RecentDrops heard;

  /** The ends rise. */
  private final Deque<End> ends = new ArrayDeque<>();

  private volatile long lastHeardNanos = LatestTimes.NEVER;

  LateDrops(Allowance allowance) {
    this.heard = new RecentDrops(allowance);
  }

  /** Takes any peer's drop, with the span in which it was made. */
  void add(Key key, long earliestNanos, long latestNanos, long nowNanos) {
    boolean untimed = latestNanos - earliestNanos >= Lease.USUAL_BOUND_NANOS;
    long madeNanos = earliestNanos + (untimed ? Lease.USUAL_BOUND_NANOS - WIRE_NANOS : 0);
    long endNanos = madeNanos + Lease.NANOS;
    if (endNanos < nowNanos + PageKind.MAX_DEADLINE_NANOS) {
      add(key, Math.max(endNanos, nowNanos), nowNanos);
    }
  }

  private synchronized void add(Key key, long endNanos, long nowNanos) {
    heard.add(key, nowNanos);
    long nanos = endNanos;
    while (!ends.isEmpty() && ends.getLast().nanos > endNanos - STEP_NANOS) {
      nanos = Math.min(nanos, ends.removeLast().nanos);
    }
    ends.add(new End(nowNanos, nanos));
    lastHeardNanos = nowNanos;
  }

  /**
   * Returns until when these keys' values may be served, for all the drops heard since an instant.
   * It may be too early for a key that was dropped, but never too late.
   */
  long endNanos(List<Key> keys, long sinceNanos) {
    if (lastHeardNanos >= sinceNanos) {
      for (Key key : keys) {
        if (heard.latest(key, sinceNanos - 1) >= sinceNanos) {
          return firstEndNanos(sinceNanos);
        }
      }
    }
    return Long.MAX_VALUE;
  }

  private synchronized long firstEndNanos(long sinceNanos) {
    for (End end : ends) {
      if (end.heardNanos >= sinceNanos) {
        return end.nanos;
      }
    }
    return sinceNanos;
  }

  synchronized void trim(long nowNanos) {
    heard.trim(Lease.NANOS, nowNanos);
    while (!ends.isEmpty() && ends.getFirst().heardNanos < nowNanos - 2 * Lease.NANOS) {
      ends.removeFirst();
    }
  }

  synchronized void close() {
    heard.close();
  }
}
