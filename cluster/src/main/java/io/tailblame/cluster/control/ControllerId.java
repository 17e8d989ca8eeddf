package io.tailblame.cluster.control;

import io.tailblame.policy.PolicyVersion;

/**
 * One run of a controller.
 *
 * @param incarnation differs each time it starts
 */
public record ControllerId(String name, long incarnation) {
  public static ControllerId issuerOf(PolicyVersion version) {
    return new ControllerId(version.controller(), version.incarnation());
  }

  /** Returns whether this one goes on when both lead. The name that sorts first does. */
  boolean outranks(ControllerId other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order < 0 : incarnation < other.incarnation;
  }
}
