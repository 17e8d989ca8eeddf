package io.tailblame.allocator;

/**
 * What is believed of the most fetches a second that a backend can serve when well.
 *
 * @param proven what it has been seen to manage
 * @param measured whether it has queued there
 * @param guess where an unmeasured ceiling is as likely to be under as over, before any proof
 */
record Ceiling(double proven, boolean measured, double guess, double shape) {
  /** A backend is guessed to be sized for this many times the load under a plain cache. */
  private static final double PROVISIONING = 5;

  /** Takes the fetches for each lookup that a plain cache would give. */
  static Ceiling of(BackendModel model, double plainRatio) {
    double guess = Truth.knob("prov", 5) * plainRatio * model.usualLookupsPerSecond.get();
    return new Ceiling(model.speed.provenPerSecond(), model.speed.hasKnownCeiling(), guess + 1e-9, Truth.knob("shape", 4));
  }

  /** Returns a load as a part of the ceiling, measured or assumed. */
  double used(double load) {
    return load / (measured ? proven : Math.max(proven, guess));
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
    double odds = power(load / guess);
    return Math.max(0, odds - power(proven / guess)) / (1 + odds);
  }

  private double power(double x) {
    return shape == 4 ? fourth(x) : shape == 3 ? x * x * x : x * x;
  }

  private static double square(double x) {
    return x * x;
  }

  private static double fourth(double x) {
    return square(square(x));
  }
}
