package io.tailblame.cluster.control;

import io.tailblame.cluster.control.Report.Applied;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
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
   * Returns the longest that a server took over a policy since its last report, or else what it
   * took before; or what it has taken so far over one that it lacks, if that is longer. A policy
   * that it skipped counts until a newer one was applied. The report's own journey is counted too,
   * so it errs high.
   */
  long lagNanos(Roster.Entry before, Report report, long madeNanos, long nowNanos) {
    if (issuedNanos.isEmpty()) {
      return 0;
    }
    List<Applied> steps = new ArrayList<>(report.earlier());
    steps.add(new Applied(report.applied().version(), report.appliedForNanos()));
    PolicyVersion held = before.applied();
    long longestNanos = Long.MIN_VALUE;
    for (Applied step : steps) {
      Map.Entry<PolicyVersion, Long> awaited = issuedNanos.higherEntry(held);
      if (awaited != null && !awaited.getKey().isAfter(step.version())) {
        long appliedNanos = nowNanos - Math.min(step.agoNanos(), nowNanos);
        longestNanos = Math.max(longestNanos, appliedNanos - dueNanos(awaited, before));
        held = step.version();
      }
    }
    Map.Entry<PolicyVersion, Long> lacked = issuedNanos.higherEntry(report.applied().version());
    return Math.max(
        longestNanos == Long.MIN_VALUE ? before.policyLagNanos() : longestNanos,
        lacked == null ? 0 : madeNanos - dueNanos(lacked, before));
  }

  private static long dueNanos(Map.Entry<PolicyVersion, Long> issued, Roster.Entry server) {
    return Math.max(issued.getValue(), server.joinedNanos());
  }
}
