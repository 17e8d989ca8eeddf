package io.tailblame.internal.store;

/**
 * What is remembered of a key's uses, in 12 bits. From the top:
 *
 * <pre>
 * count 4 | age 4 | recent uses 4
 * </pre>
 *
 * <p>Readers only add to the recent uses, and stop at 15, so a hot key's slot is seldom written.
 * Once in each <em>round</em> of the index, the sweep folds them into the count, which decays, and
 * advances the age, which is the rounds since the last use. Both are on coarse scales, and are
 * rounded at random so as to be right on average. Count and age together are the key's
 * <em>kind</em>.
 *
 * <p>A key that reached 15 uses in this round or the last is <em>saturated</em>: its true rate may
 * be any multiple of that. Such keys have kinds of their own, so that a new hot key is not taken
 * for an old key with the same count.
 */
final class History {
  static final int LEVELS = 16;
  static final int KINDS = LEVELS * LEVELS;

  /** The age of a key that arrived during this round. */
  static final int NEWCOMER = 0;

  /** The age of a saturated key. Its count tells it from a newcomer, whose count is 1. */
  private static final int SATURATED = NEWCOMER;

  /** The age of a key that was used during the last round. */
  static final int JUST_USED = 1;

  /** A key that has been asked for once, just now. */
  static final int FIRST_USE = of(1, NEWCOMER);

  static final int MAX_RECENT_USES = 15;

  private static final int ONE = 1 << 16;
  private static final double DECAY_PER_ROUND = 1.0 / 2048;
  private static final int[] COUNTS = {0, 1, 2, 3, 4, 5, 7, 10, 14, 20, 30, 50, 90, 180, 400, 1000};
  private static final int[] ROUNDS_AT_AGE = {
    1, 1, 1, 1, 2, 2, 4, 4, 8, 8, 16, 32, 64, 128, 256, Integer.MAX_VALUE
  };

  /** By count level and recent uses: the next level, in 65,536ths. */
  private static final int[] NEXT_LEVEL = new int[KINDS];

  /** By age: the next age of an unused key, in 65,536ths. */
  private static final int[] NEXT_AGE = new int[LEVELS];

  /** By history. */
  private static final byte[] KIND_NOW = new byte[KINDS * (MAX_RECENT_USES + 1)];

  static {
    for (int level = 0; level < LEVELS; level++) {
      for (int uses = 0; uses <= MAX_RECENT_USES; uses++) {
        double count = (COUNTS[level] + uses) * (1 - DECAY_PER_ROUND);
        NEXT_LEVEL[level * LEVELS + uses] = (int) (ONE * levelOf(count));
      }
      NEXT_AGE[level] = ONE * level + ONE / ROUNDS_AT_AGE[level];
    }
    for (int history = 0; history < KIND_NOW.length; history++) {
      boolean unchanged = recentUses(history) == 0 || isSaturated(sweptKind(history));
      int now = unchanged ? history : swept(history, (ONE / 2) << 16);
      KIND_NOW[history] = (byte) sweptKind(now);
    }
  }

  private History() {}

  private static double levelOf(double count) {
    for (int level = 0; level + 1 < LEVELS; level++) {
      if (count < COUNTS[level + 1]) {
        return level + (count - COUNTS[level]) / (COUNTS[level + 1] - COUNTS[level]);
      }
    }
    return LEVELS - 1;
  }

  private static int of(int level, int age) {
    return (level * LEVELS + age) << 4;
  }

  /** Returns the history of a key that was last used a moment ago, if ever. */
  static int ofUses(int uses) {
    return of((int) levelOf(uses), JUST_USED);
  }

  /** Returns about how many times a key has been used. */
  static int uses(int history) {
    return count(kind(history) / LEVELS);
  }

  static int count(int level) {
    return COUNTS[level];
  }

  /** Returns whether a key has been asked for again, in this round or the last. */
  static boolean isInUse(int history) {
    return kind(history) % LEVELS == JUST_USED || isSaturated(kind(history));
  }

  static boolean isSaturated(int kind) {
    return kind % LEVELS == SATURATED && kind > sweptKind(FIRST_USE);
  }

  static boolean canCountUse(int history) {
    return recentUses(history) < MAX_RECENT_USES;
  }

  static int used(int history) {
    return history + 1;
  }

  static int recentUses(int history) {
    return history & MAX_RECENT_USES;
  }

  /** Returns the kind that the key was when the sweep last passed. */
  static int sweptKind(int history) {
    return history >>> 4;
  }

  /** Returns the kind that the key is now, its recent uses included. */
  static int kind(int history) {
    return Byte.toUnsignedInt(KIND_NOW[history]);
  }

  /** Returns the history after a sweep, which is never 0. */
  static int swept(int history, int randomBits) {
    int uses = recentUses(history);
    int level = (NEXT_LEVEL[(history >>> 8) * LEVELS + uses] + (randomBits >>> 16)) >>> 16;
    int age = (NEXT_AGE[sweptKind(history) & (LEVELS - 1)] + (randomBits & (ONE - 1))) >>> 16;
    int unused = (uses - 1) >> 31; // A mask, since a branch here would be a coin toss.
    int ageIfUsed = uses == MAX_RECENT_USES ? SATURATED : JUST_USED;
    return of(level, (age & unused) | (ageIfUsed & ~unused));
  }
}
