package io.tailblame.policy;

import java.util.Comparator;

/**
 * Orders policies. No two policies share a version, since no controller repeats a counter within
 * one incarnation.
 */
public record PolicyVersion(long counter, String controller, long incarnation)
    implements Comparable<PolicyVersion> {
  /** Before every policy. */
  public static final PolicyVersion NONE = new PolicyVersion(0, "", Long.MIN_VALUE);

  private static final Comparator<PolicyVersion> ORDER =
      Comparator.comparingLong(PolicyVersion::counter)
          .thenComparing(PolicyVersion::controller)
          .thenComparingLong(PolicyVersion::incarnation);

  @Override
  public int compareTo(PolicyVersion other) {
    return ORDER.compare(this, other);
  }

  public boolean isAfter(PolicyVersion other) {
    return compareTo(other) > 0;
  }
}
