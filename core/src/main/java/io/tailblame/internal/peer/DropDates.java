package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.WildcardHashes;
import io.tailblame.source.Wildcards;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells whether one backend's drops after a position in the {@link DropLog} name a key, and how
 * early any of those drops was made. It may name a key needlessly, or give too early a date, but
 * never errs the other way. Guarded by the pool's lock.
 */
final class DropDates {
  static final long NONE = Long.MAX_VALUE;

  /** Drops that are closer together than this share a date. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);

  /** Is for the positions up to its own. */
  private record Date(long position, long nanos) {}

  private final long backendId;
  private final DropIndex index;

  /** The dates rise. */
  private final Deque<Date> dates = new ArrayDeque<>();

  /** The drops up to this position are older than any lease. */
  private long ancientPosition;

  private long wildcardPosition;
  private long lastPosition;

  /** All backends share the index. */
  DropDates(long backendId, DropIndex index) {
    this.backendId = backendId;
    this.index = index;
  }

  /** Takes a position past every earlier one. */
  void add(long position, Key key, long earliestNanos) {
    index.add(backendId ^ WildcardHashes.ofChange(key), position);
    wildcardPosition = Wildcards.isWildcard(key) ? position : wildcardPosition;
    lastPosition = position;
    long nanos = earliestNanos;
    while (!dates.isEmpty() && dates.getLast().nanos > earliestNanos - STEP_NANOS) {
      nanos = Math.min(nanos, dates.removeLast().nanos);
    }
    dates.add(new Date(position, nanos));
    while (dates.getFirst().nanos < nanos - Lease.NANOS) {
      ancientPosition = dates.removeFirst().position;
    }
  }

  /** Returns {@link #NONE} if no drop that comes after the position names the key. */
  long earliestAfter(long position, Key key) {
    boolean named =
        position < lastPosition
            && (latest(key.hash()) > position
                || (position < wildcardPosition
                    && WildcardHashes.latestFor(key, this::latest) > position));
    return named ? earliestAfter(position) : NONE;
  }

  private long latest(long hash) {
    return index.latest(backendId ^ hash);
  }

  /** Returns {@link #NONE} if no drop comes after the position. */
  long earliestAfter(long position) {
    if (position < ancientPosition) {
      return Lease.NO_EVIDENCE;
    }
    for (Date date : dates) {
      if (date.position > position) {
        return date.nanos;
      }
    }
    return NONE;
  }
}
