package io.tailblame.allocator;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** How long a backend has spent at each degree of slowdown, and so what to expect of it. */
final class Offences implements Memory {
  /** Degree d is a slowdown of √2 to the power d. */
  static final int DEGREES = 10;

  private static final double MEMORY_SECONDS = 6 * 3600;

  /** Before any evidence, a backend is taken to be slow this much of the time. */
  private static final double PRIOR_PART = Tune.of("priorPart", 0.03);

  private static final double PRIOR_SECONDS = Tune.of("priorSeconds", 300);

  /** How much of the forecast comes from how backends in general have behaved. */
  private static final double FW_MIN = Tune.of("fwMin", 0.15);

  private static final double FW_MAX = Tune.of("fwMax", 0.75);
  double spells;
  private double severeSeconds;

  private final double[] seconds = new double[DEGREES];
  private double spellSeconds;

  static double slowdown(int degree) {
    return Math.pow(2, degree / 2.0);
  }

  void learn(double slowdown, double elapsedSeconds) {
    double kept = Average.kept(elapsedSeconds, MEMORY_SECONDS);
    Arrays.setAll(seconds, degree -> seconds[degree] * kept);
    double degree = degree(slowdown);
    int below = Math.min(DEGREES - 2, (int) degree);
    seconds[below] += (below + 1 - degree) * elapsedSeconds;
    seconds[below + 1] += (degree - below) * elapsedSeconds;
    boolean counted = severeSeconds >= 5;
    severeSeconds =
        slowdown >= 2 ? severeSeconds + elapsedSeconds : slowdown > 1 ? severeSeconds : 0;
    spells = spells * kept + (!counted && severeSeconds >= 5 ? 1 : 0);
    spellSeconds = slowdown > 1 ? spellSeconds + elapsedSeconds : 0;
  }

  /** Returns how long it has been slow without a break. */
  double spellSeconds() {
    return spellSeconds;
  }

  /** Returns the part of the time spent at each degree. With little history it is the prior. */
  double[] history() {
    double total = Arrays.stream(seconds).sum() + PRIOR_SECONDS;
    double[] parts = new double[DEGREES];
    Arrays.setAll(parts, degree -> (seconds[degree] + PRIOR_SECONDS * prior(degree)) / total);
    return parts;
  }

  /** Returns the chance of each degree at some time to come, given the mean backend's history. */
  double[] forecast(double[] fleetHistory, double novelty) {
    double FLEET_WEIGHT = Math.max(FW_MIN, Math.min(FW_MAX, novelty));
    double[] parts = history();
    Arrays.setAll(parts, d -> (1 - FLEET_WEIGHT) * parts[d] + FLEET_WEIGHT * fleetHistory[d]);
    return parts;
  }

  static double degree(double slowdown) {
    return Math.min(DEGREES - 1, 2 * Math.log(slowdown) / Math.log(2));
  }

  /** Twice the slowdown is half as likely. */
  private static double prior(int degree) {
    if (degree == 0) {
      return 1 - PRIOR_PART;
    }
    double beyond = degree == DEGREES - 1 ? 0 : 1 / slowdown(degree);
    return PRIOR_PART * (1 / slowdown(degree - 1) - beyond);
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    Memory.exchange(seconds, exchange);
    spells = exchange.applyAsDouble(spells);
  }
}
