package io.tailblame.source;

import org.jspecify.annotations.Nullable;

/**
 * How fresh a fetched value is. A source that reads a replica gives one with each answer:
 *
 * <pre>{@code
 * if (replica.lagNanos() <= batch.maxAgeNanos()) {
 *   batch.answer(index, row.value(), Dating.behind(replica.lagNanos(), row.position()));
 * } else {
 *   batch.answer(index, primary.read(key));
 * }
 * }</pre>
 *
 * @param ageNanos the value is as fresh as if its fetch had begun this much earlier. It misses no
 *     write that was acknowledged by then, and no change that the feed had published.
 * @param goodAt the value reflects every change up to this position of the backend's feed. If it is
 *     null, the value is renewed only if the feed has not named its key within that age.
 * @param validForNanos the value may end by itself, with no word from the feed, this long after its
 *     fetch began. That end is treated as a write. It is the largest long if there is no such end.
 * @param doubtful see {@link #doubted}
 */
public record Dating(
    long ageNanos, @Nullable Position goodAt, long validForNanos, boolean doubtful) {
  /** For a value that reflects every write acknowledged before its fetch began. */
  public static final Dating CURRENT = new Dating(0, null, Long.MAX_VALUE);

  public Dating {
    if (ageNanos < 0) {
      throw new IllegalArgumentException("a value's age cannot be negative");
    }
  }

  public Dating(long ageNanos, @Nullable Position goodAt, long validForNanos) {
    this(ageNanos, goodAt, validForNanos, /* doubtful= */ false);
  }

  /** For a value from a copy of the data that may lag. */
  public static Dating behind(long ageNanos, @Nullable Position goodAt) {
    return new Dating(ageNanos, goodAt, Long.MAX_VALUE);
  }

  /** Returns the same, for a value that may end by itself. */
  public Dating validFor(long validForNanos) {
    return new Dating(ageNanos, goodAt, validForNanos, doubtful);
  }

  /**
   * Returns the same, for a value that a passing fault could have given, such as a 404 from a
   * service that is being deployed. No feed announces the end of a fault. So the value lasts under
   * 2 s, whatever its backend's feed or bound.
   */
  public Dating doubted() {
    return new Dating(ageNanos, goodAt, validForNanos, /* doubtful= */ true);
  }
}
