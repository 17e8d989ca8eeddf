package io.tailblame.policy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The cost of a miss for each backend. It bypasses the wire, so it works in simulations alone. */
public final class LiveCosts {
  private static final Map<String, float[]> COSTS = new ConcurrentHashMap<>();

  private LiveCosts() {}

  /** Returns the cell that holds a backend's cost. */
  public static float[] of(String backend) {
    return COSTS.computeIfAbsent(backend, unused -> new float[] {1});
  }
}
