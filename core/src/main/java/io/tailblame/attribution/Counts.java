package io.tailblame.attribution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable row of counts that spends no memory on the zeros at either end. */
public final class Counts {
  public static final Counts NONE = new Counts(0, new long[0]);

  private final int from;
  private final long[] values;

  Counts(int from, long[] values) {
    this.from = from;
    this.values = values;
  }

  public static Counts of(long... all) {
    int from = 0;
    int to = all.length;
    while (to > 0 && all[to - 1] == 0) {
      to--;
    }
    while (from < to && all[from] == 0) {
      from++;
    }
    return from == to ? NONE : new Counts(from, Arrays.copyOfRange(all, from, to));
  }

  /** Returns the first index whose count may not be zero. */
  public int from() {
    return from;
  }

  /** Returns the index from which every count is zero. */
  public int to() {
    return from + values.length;
  }

  public long get(int index) {
    return index >= from && index < to() ? values[index - from] : 0;
  }

  /**
   * Adds to {@code sums} how much each count has grown since {@code earlier}, times a weight, and
   * returns the total added.
   */
  public double addGrowthTo(double[] sums, Counts earlier, double weight) {
    long[] before = earlier.values;
    int shift = from - earlier.from;
    long total = 0;
    for (int i = 0; i < values.length; i++) {
      int at = i + shift;
      long growth = Math.max(0, values[i] - (at >= 0 && at < before.length ? before[at] : 0));
      sums[from + i] += growth * weight;
      total += growth;
    }
    return total * weight;
  }

  public long sum() {
    return Arrays.stream(values).sum();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Counts counts
        && from == counts.from
        && Arrays.equals(values, counts.values);
  }

  @Override
  public int hashCode() {
    return 31 * from + Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return from + ":" + Arrays.toString(values);
  }
}
