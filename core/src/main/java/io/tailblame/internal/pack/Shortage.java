package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * Tells whether a server is missing for want of space. A full store does not show that, since it
 * may be full of values that nobody will read again. Space is short if a sixteenth of the time
 * spent on fetches is for evicted keys. For one thread at a time.
 */
final class Shortage {
  /** Some fetches from one backend. */
  record Fetches(long all, long ofEvictedKeys, double microsEach) {}

  private static final int FETCHES_A_VERDICT = 512;
  private static final int WASTED_PARTS = Integer.getInteger("pack.wasted", 16);

  /** The index usually remembers about this many evicted keys for each entry. */
  private static final double USUALLY_REMEMBERED = 0.5;

  /** Packing may end a shortage, which would come back if packing stopped. */
  private static final long LASTS_NANOS = MINUTES.toNanos(30);

  // Since the last verdict.
  private long fetches;
  private double allMicros;
  private double wastedMicros;

  private long untilNanos = Long.MIN_VALUE;

  /** Counts fetches, and allows for evicted keys that a crowded index could not remember. */
  void add(Fetches more, double rememberedForEachEntry) {
    double noticed = Math.min(1, rememberedForEachEntry / USUALLY_REMEMBERED);
    fetches += more.all();
    allMicros += (double) more.all() * more.microsEach();
    wastedMicros += (double) more.ofEvictedKeys() * more.microsEach() / noticed;
  }

  /** Judges the fetches so far, if there are enough, and returns whether space is short. */
  boolean holdsAt(long nowNanos) {
    if (fetches >= FETCHES_A_VERDICT) {
      if (wastedMicros * WASTED_PARTS > allMicros) {
        untilNanos = nowNanos + LASTS_NANOS;
      }
      fetches = 0;
      allMicros = 0;
      wastedMicros = 0;
    }
    return nowNanos < untilNanos;
  }
}
