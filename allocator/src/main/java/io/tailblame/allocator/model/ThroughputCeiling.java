package io.tailblame.allocator.model;

import java.util.Locale;

/**
 * What is believed of the most fetches a second that a backend can serve when well.
 *
 * @param proven what it has been seen to manage
 * @param measured whether it has queued there
 * @param guess where an unmeasured ceiling is as likely to be under as over, before any proof
 */
public record ThroughputCeiling(double proven, boolean measured, double guess) {
  /** A backend is guessed to be sized for this many times the load under one shared cache. */
  private static final double PROVISIONING = 5;

  /** Takes the fetches for each lookup that one shared cache would give. */
  static ThroughputCeiling of(BackendModel model, double sharedRatio) {
    double guess = PROVISIONING * sharedRatio * model.usualLookupsPerSecond.get();
    return new ThroughputCeiling(
        model.speed.provenPerSecond(), model.speed.hasKnownCeiling(), guess + 1e-9);
  }

  /** Returns what would be believed had it never queued. */
  ThroughputCeiling asGuess() {
    return new ThroughputCeiling(proven, false, guess);
  }

  /** Returns a load as a part of the ceiling, measured or assumed. */
  public double used(double load) {
    return load / (measured ? proven : Math.max(proven, guess));
  }

  /** Says that in words, for an operator. */
  public String standing(double load) {
    if (proven == 0 && load > guess) {
      return "has too few fetches to show its ceiling";
    }
    return String.format(
        Locale.ROOT,
        "is at %.0f%% of its %s ceiling",
        100 * used(load),
        measured ? "measured" : "assumed");
  }

  /**
   * Returns the chance that a load makes it queue. The ceiling is log-logistic: narrowly about a
   * measured one; otherwise widely about the guess, and no lower than what has been proved.
   */
  double chanceOfOverload(double load) {
    if (proven == 0) {
      return 0;
    }
    if (measured) {
      double odds = fourth(load / proven) * square(load / proven);
      return odds / (1 + odds);
    }
    double odds = fourth(load / guess);
    return Math.max(0, odds - fourth(proven / guess)) / (1 + odds);
  }

  private static double square(double x) {
    return x * x;
  }

  private static double fourth(double x) {
    return square(square(x));
  }
}
