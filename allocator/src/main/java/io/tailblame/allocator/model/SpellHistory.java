package io.tailblame.allocator.model;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * How long something about a backend, its latency or its traffic, has spent at each multiple of its
 * usual level.
 */
final class SpellHistory implements Inheritable {
  /** Degree d is √2 to the power d times the usual level. */
  static final int DEGREES = 10;

  static final double MEMORY_SECONDS = 6 * 3600;

  /** Before any evidence, the level is taken to be raised this much of the time. */
  private static final double PRIOR_PART = 0.03;

  /** The prior weighs as much as this long a history: little, since backends differ so much. */
  private static final double PRIOR_SECONDS = 100;

  /** A level this many times the usual is a spell worth the name. */
  static final double SEVERE = 2;

  /** A spell is counted once it has been severe for this long. */
  private static final double COUNTED_SECONDS = 5;

  private final double[] seconds = new double[DEGREES];
  private double count;
  private double presentSeconds;
  private double severeSeconds;

  static double multiple(int degree) {
    return Math.pow(2, degree / 2.0);
  }

  static double degree(double multiple) {
    return Math.min(DEGREES - 1, 2 * Math.log(multiple) / Math.log(2));
  }

  /** Takes a stretch of time at a multiple of 1 or more. */
  void learn(double multiple, double elapsedSeconds) {
    double kept = Average.kept(elapsedSeconds, MEMORY_SECONDS);
    Arrays.setAll(seconds, degree -> seconds[degree] * kept);
    double degree = degree(multiple);
    int below = Math.min(DEGREES - 2, (int) degree);
    seconds[below] += (below + 1 - degree) * elapsedSeconds;
    seconds[below + 1] += (degree - below) * elapsedSeconds;

    boolean counted = severeSeconds >= COUNTED_SECONDS;
    presentSeconds = multiple > 1 ? presentSeconds + elapsedSeconds : 0;
    severeSeconds = multiple > 1 ? severeSeconds + (multiple >= SEVERE ? elapsedSeconds : 0) : 0;
    count = count * kept + (!counted && severeSeconds >= COUNTED_SECONDS ? 1 : 0);
  }

  /** Returns how many spells it remembers. */
  double count() {
    return count;
  }

  /** Returns how long the present spell has lasted, or 0. */
  double presentSeconds() {
    return presentSeconds;
  }

  /** Returns how much time it remembers. */
  double watchedSeconds() {
    return Arrays.stream(seconds).sum();
  }

  /** Returns the part of the time spent at each degree. With little history it is the prior. */
  double[] history() {
    double total = watchedSeconds() + PRIOR_SECONDS;
    double[] parts = new double[DEGREES];
    Arrays.setAll(parts, degree -> (seconds[degree] + PRIOR_SECONDS * prior(degree)) / total);
    return parts;
  }

  /** Returns the chance of each degree to come: the history, mixed with {@code other} chances. */
  double[] forecast(double[] other, double otherWeight) {
    double[] parts = history();
    Arrays.setAll(parts, d -> (1 - otherWeight) * parts[d] + otherWeight * other[d]);
    return parts;
  }

  /** Twice the multiple is half as likely. */
  private static double prior(int degree) {
    if (degree == 0) {
      return 1 - PRIOR_PART;
    }
    double beyond = degree == DEGREES - 1 ? 0 : 1 / multiple(degree);
    return PRIOR_PART * (1 / multiple(degree - 1) - beyond);
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    Inheritable.exchange(seconds, exchange);
    count = exchange.applyAsDouble(count);
  }
}
