package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;

/**
 * Decides whether one backend's misses are worth a trip to their homes.
 *
 * <p>A trip saves the backend's latency, as often as the home has the value. It costs processor
 * time on two servers, and when a cell is short of that, lookups queue. While they queue for longer
 * than a trip saves, some misses go straight to the backend. So quick backends with few hits give
 * way first, and one that begins to queue gets its protection back.
 *
 * <p>The same keys give way on every server, and some never do, so that the pool goes on filling
 * and its hits on being measured. Any thread may call it; a race only loses a sample.
 */
final class Hop {
  /** Round trips vary by about this much in a cell with time to spare. */
  private static final long JITTER_NANOS = MILLISECONDS.toNanos(2);

  private static final int KEY_CLASSES = 256;
  private static final int MAX_SKIPPED_CLASSES = KEY_CLASSES * 7 / 8;
  private static final double SMOOTHING = 32;

  private volatile double hitRatio;
  private volatile double fetchNanos;

  /** Notes whether a home had a key in memory. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void asked(boolean hit) {
    hitRatio += ((hit ? 1 : 0) - hitRatio) / SMOOTHING;
  }

  /** Notes how long the backend took over one of this server's own fetches. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void fetched(long tookNanos) {
    fetchNanos += (tookNanos - fetchNanos) / SMOOTHING;
  }

  /** Returns whether to ask for this key, when queues add {@code queueingNanos} to a lookup. */
  boolean pays(Key key, long queueingNanos) {
    double savedNanos = JITTER_NANOS + hitRatio * fetchNanos;
    if (queueingNanos <= savedNanos) {
      return true;
    }
    double skipped = Math.min(MAX_SKIPPED_CLASSES, KEY_CLASSES * (1 - savedNanos / queueingNanos));
    // Homes are chosen by the hash's top bits, so each keeps its part of what is left.
    return ((key.hash() >>> Integer.SIZE) & (KEY_CLASSES - 1)) >= skipped;
  }
}
