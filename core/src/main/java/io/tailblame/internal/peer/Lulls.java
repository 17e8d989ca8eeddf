package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Finds the times when a link carries clearly less than it just did. A link with a queue delivers
 * at one steady rate, so a lull shows that whatever is awaited is being held up elsewhere.
 */
final class Lulls {
  /** Longer than one sample, since one may come just before the sockets are read. */
  private static final long LULL_NANOS = MILLISECONDS.toNanos(24);

  /** A link that delivers this part of its mean rate still counts as busy. */
  private static final double BUSY_PART = 0.75;

  private static final long MEMORY_NANOS = SECONDS.toNanos(1);

  // Their ratio is the mean rate since the last lull. They fade.
  private double carriedBytes;
  private double carryingNanos;

  private long busyNanos;
  private double idleNanos;

  /** Takes the bytes that were carried in a time, and returns whether a lull has just shown. */
  boolean add(long bytes, long nanos) {
    double busyBytesANano = Math.max(Inflow.LEAST_BYTES_A_NANO, BUSY_PART * bytesANano());
    // One pause of this process counts for no more than one sample.
    long watchedNanos = Math.min(nanos, Inflow.SAMPLE_NANOS);
    idleNanos = Math.max(0, idleNanos + watchedNanos - bytes / busyBytesANano);
    if (idleNanos > LULL_NANOS) {
      forget();
      return true;
    }
    double kept = (double) MEMORY_NANOS / (MEMORY_NANOS + nanos);
    carriedBytes = kept * (carriedBytes + bytes);
    carryingNanos = kept * (carryingNanos + nanos);
    busyNanos += watchedNanos;
    return false;
  }

  /** Returns for how long the link has been seen to have no lull. */
  long busyNanos() {
    return busyNanos;
  }

  /** Returns the mean rate since the last lull. */
  double bytesANano() {
    return carryingNanos == 0 ? 0 : carriedBytes / carryingNanos;
  }

  void forget() {
    carriedBytes = 0;
    carryingNanos = 0;
    busyNanos = 0;
    idleNanos = 0;
  }
}
