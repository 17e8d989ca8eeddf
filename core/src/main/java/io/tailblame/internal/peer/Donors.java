package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The {@linkplain Hearing#process processes} whose stored values of one backend this server took
 * before it first heard of a verdict. Guarded by the pool's lock.
 *
 * <p>A new server does not make up for a verdict that ended before it started, or every deploy
 * would repeat that verdict. But a donor may have missed it. A donor that is still there hears in
 * turn, and makes up for it. For any other, this server must.
 */
final class Donors {
  /** A server that knows of a verdict says so twice in this time. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(11);

  private static final int MAX_NAMED = 1024;

  /** Stands for the donors beyond those. */
  private static final long UNNAMED = -1;

  private static final long NOT_YET = Long.MAX_VALUE;

  private final Set<Long> unconfirmed = new HashSet<>();
  private long heardNanos = NOT_YET;

  void add(Hearing donor) {
    if (heardNanos == NOT_YET && !unconfirmed.contains(donor.process)) {
      unconfirmed.add(unconfirmed.size() < MAX_NAMED ? donor.process : UNNAMED);
    }
  }

  void heardOfVerdict(long nowNanos) {
    heardNanos = Math.min(heardNanos, nowNanos);
  }

  /** Notes that a server knows of the latest verdict. */
  void confirm(Hearing donor) {
    unconfirmed.remove(donor.process);
  }

  /** Notes that no value which has been taken so far will be renewed. */
  void clear() {
    unconfirmed.clear();
  }

  /** Returns whether a donor may have missed the verdict, and cannot be told. */
  boolean anyIsLost(Supplier<Set<Long>> presentProcesses, long nowNanos) {
    return heardNanos != NOT_YET
        && !unconfirmed.isEmpty()
        && (nowNanos - heardNanos > PATIENCE_NANOS
            || !presentProcesses.get().containsAll(unconfirmed));
  }
}
