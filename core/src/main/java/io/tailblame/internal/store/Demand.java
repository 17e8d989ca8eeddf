package io.tailblame.internal.store;

import java.nio.FloatBuffer;

/**
 * Learns how often keys of each kind (see {@link History}) are asked for, in one backend and tier.
 *
 * <p>A count alone misleads: a key seen once in a long tail will probably never return, while one
 * seen once a moment ago in a user's session probably will. So the sweep reports how many uses each
 * key had in the round just past, and the rate of a kind is its keys' uses over the time that they
 * were watched. Ghosts report too, so kinds that are never kept are still measured.
 *
 * <p>The partition's lock guards it.
 */
final class Demand {
  static final int SAVED_BYTES = 2 * History.KINDS * Float.BYTES;

  /** How many uses of evidence the guess from a neighbouring kind is worth. */
  private static final float PRIOR_USES = 8;

  /** Evidence beyond this adds no precision that matters, and would only be slow to go stale. */
  private static final float ENOUGH_USES = 512;

  private static final float PRIOR_AGEING = 0.85f;

  private static final long ONE_USE = 1L << Integer.SIZE;

  private final float[] rates = new float[History.KINDS];
  private final float[] uses = new float[History.KINDS];
  private final float[] watchedRounds = new float[History.KINDS];

  /** By kind, since the last lesson: uses in the upper half, and half rounds in the lower. */
  private final long[] tallies = new long[History.KINDS];

  Demand() {
    learn(1);
  }

  /** Returns the expected uses a round. */
  float rate(int history) {
    return rates[History.kind(history)];
  }

  float rateOfKind(int kind) {
    return rates[kind];
  }

  /** Takes note of a key that the sweep has reached. */
  void observe(int history) {
    tallies[History.sweptKind(history)] += ONE_USE * History.recentUses(history) + 2;
  }

  /** Takes note of a ghost that is being forgotten, on average half way through its round. */
  void observeLast(int history) {
    tallies[History.sweptKind(history)] += ONE_USE * History.recentUses(history) + 1;
  }

  /**
   * Brings the rates up to date.
   *
   * @param kept the weight that the evidence so far will have next time
   */
  void learn(float kept) {
    tallies[0] = 0; // Empty slots, which it is cheaper to count than to skip.
    float allUses = 1;
    float allCountRounds = 1;
    for (int kind = 0; kind < History.KINDS; kind++) {
      // A newcomer arrived, on average, half way through its round.
      float roundsEach = kind == History.sweptKind(History.FIRST_USE) ? 0.25f : 0.5f;
      watchedRounds[kind] += roundsEach * (int) tallies[kind];
      uses[kind] += (float) (tallies[kind] >>> Integer.SIZE);
      tallies[kind] = 0;
      allUses += uses[kind];
      allCountRounds += watchedRounds[kind] * weight(kind / History.LEVELS);
    }
    float ratePerCount = allUses / allCountRounds;
    for (int level = 0; level < History.LEVELS; level++) {
      int first = level * History.LEVELS;
      float rate = estimate(first + History.JUST_USED, ratePerCount * weight(level), kept);
      ratePerCount = rate / weight(level);
      estimate(first, History.isSaturated(first) ? History.MAX_RECENT_USES : rate, kept);
      for (int age = History.JUST_USED + 1; age < History.LEVELS; age++) {
        rate = estimate(first + age, rate * PRIOR_AGEING, kept);
      }
    }
  }

  void save(FloatBuffer out) {
    out.put(uses).put(watchedRounds);
  }

  void load(FloatBuffer in) {
    in.get(uses).get(watchedRounds);
    learn(1);
  }

  private static float weight(int level) {
    return Math.max(0.5f, History.count(level));
  }

  private float estimate(int kind, float prior, float kept) {
    float rate = (uses[kind] + PRIOR_USES) / (watchedRounds[kind] + PRIOR_USES / prior);
    kept = Math.min(kept, ENOUGH_USES / (uses[kind] + 1));
    // The small terms keep unused kinds away from subnormal numbers, which are slow.
    uses[kind] = uses[kind] * kept + 1e-9f;
    watchedRounds[kind] = watchedRounds[kind] * kept + 1e-9f;
    rates[kind] = Math.max(rate, 1e-20f);
    return rates[kind];
  }
}
