package io.tailblame.cluster.control;

import io.tailblame.policy.PolicyVersion;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Times how long servers take to apply this controller's policies. One thread at a time. */
final class Rollout {
  private static final int REMEMBERED = 64;

  private final NavigableMap<PolicyVersion, Long> issuedNanos = new TreeMap<>();

  void issued(PolicyVersion version, long nowNanos) {
    issuedNanos.put(version, nowNanos);
    if (issuedNanos.size() > REMEMBERED) {
      issuedNanos.pollFirstEntry();
    }
  }

  /** Stops timing, when another controller issues the policies. */
  void clear() {
    issuedNanos.clear();
  }

  /**
   * Returns how long a server took over the last policy that it applied, or has taken so far over
   * one that it lacks, if that is longer. The report's own journey is counted too, so it errs high.
   */
  long lagNanos(Roster.Entry before, Report report, long madeNanos, long nowNanos) {
    if (issuedNanos.isEmpty()) {
      return 0;
    }
    PolicyVersion applied = report.applied().version();
    Map.Entry<PolicyVersion, Long> awaited = issuedNanos.higherEntry(before.applied());
    Map.Entry<PolicyVersion, Long> lacked = issuedNanos.higherEntry(applied);
    long lagNanos =
        awaited != null && !awaited.getKey().isAfter(applied)
            ? nowNanos
                - Math.min(report.appliedForNanos(), nowNanos)
                - Math.max(awaited.getValue(), before.joinedNanos())
            : before.policyLagNanos();
    return Math.max(
        lagNanos,
        lacked == null ? 0 : madeNanos - Math.max(lacked.getValue(), before.joinedNanos()));
  }
}
