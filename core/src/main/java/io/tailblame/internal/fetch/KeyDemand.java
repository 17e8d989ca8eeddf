package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;

/**
 * About how many pages have lately needed each key from an overloaded backend. Guarded by its
 * {@link Fetcher}.
 *
 * <p>One fetch serves them all, so they share its price. About as many will soon hit the entry,
 * which lowers the price as much again. So hot keys are fetched first.
 */
final class KeyDemand {
  private static final int SLOTS = 1 << 13;
  private static final double HALF_LIFE_NANOS = (double) SECONDS.toNanos(5);

  /** A key with a higher count keeps its slot, and only loses one, when another key wants it. */
  private static final float DEFENDED = 2;

  private final int[] tags = new int[SLOTS];
  private final float[] counts = new float[SLOTS];
  private long fadedNanos;

  KeyDemand(long nowNanos) {
    fadedNanos = nowNanos;
  }

  /** Counts one more need of a key, and returns the part of its price that the page must pay. */
  double add(Key key) {
    int slot = (int) key.hash() & (SLOTS - 1);
    int tag = (int) (key.hash() >>> Integer.SIZE);
    if (tags[slot] != tag) {
      if (counts[slot] > DEFENDED) {
        counts[slot]--;
        return 1;
      }
      tags[slot] = tag;
      counts[slot] = 0;
    }
    counts[slot]++;
    return partOf(counts[slot]);
  }

  /** Returns what each of so many pages pays of one fetch's price. */
  static double partOf(double pages) {
    return 1 / (pages * pages);
  }

  void fade(long nowNanos) {
    float kept = (float) Math.pow(0.5, (nowNanos - fadedNanos) / HALF_LIFE_NANOS);
    for (int slot = 0; slot < SLOTS; slot++) {
      counts[slot] *= kept;
    }
    fadedNanos = nowNanos;
  }
}
