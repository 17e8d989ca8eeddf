package io.tailblame.allocator;

import java.util.List;
import java.util.function.BiFunction;

/** An experiment: what the simulator knows of a backend, and no real controller could. */
public record Truth(int workers, double serviceSeconds, double sigma, List<State> future) {
  public record State(double chance, double slowdown, double lookups, double pages) {}

  /** From a backend's name and the horizon in seconds. */
  public static final ThreadLocal<BiFunction<String, Double, Truth>> SOURCE = new ThreadLocal<>();

  public static final ThreadLocal<java.util.Properties> KNOBS =
      ThreadLocal.withInitial(System::getProperties);

  private static final double[] Z = {-1.5, -0.5, 0.25, 0.75, 1.25, 1.75, 2.25, 2.8};
  private static final double[] WEIGHT = {.159, .341, .191, .150, .092, .044, .017, .006};
  private static final double[] BLUR = {0.85, 1, 1.15};

  static double knob(String name, double otherwise) {
    String value = KNOBS.get().getProperty(name);
    return value == null ? otherwise : Double.parseDouble(value);
  }

  double ceiling() {
    return workers / (serviceSeconds * Math.exp(sigma * sigma / 2));
  }

  /** Returns the slow pages a second to expect. */
  double slowPages(double ratio, double goalSeconds) {
    double sum = 0;
    for (State state : future) {
      for (double blur : BLUR) {
        double fetches = Math.max(0, ratio) * blur * state.lookups;
        double slow = slowPart(fetches * state.slowdown / ceiling(), state.slowdown, goalSeconds);
        sum -= state.chance * state.pages * Math.expm1(-fetches / state.pages * slow) / BLUR.length;
      }
    }
    return sum;
  }

  private double slowPart(double used, double slowdown, double goal) {
    double median = serviceSeconds * slowdown;
    double z = Math.log(goal / median) / Math.max(0.05, sigma);
    double alone = 1 / (1 + Math.exp(1.5976 * z + 0.070566 * z * z * z));
    double below = Math.min(0.99, used);
    double waits = Math.pow(below, Math.sqrt(2.0 * (workers + 1)) - 1);
    double meanWait = slowdown / ceiling() / (1 - below) * Math.exp(sigma * sigma) / 2;
    double queued = 0;
    for (int i = 0; i < Z.length; i++) {
      queued += WEIGHT[i] * Math.exp(-Math.max(0, goal - median * Math.exp(sigma * Z[i])) / meanWait);
    }
    double floor = 0.25 + 0.75 * alone;
    double part = Math.min(floor, alone + waits * Math.max(0, queued - alone));
    return used <= 1 ? part : 1 - (1 - floor) / used;
  }
}
