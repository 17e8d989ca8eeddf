package io.tailblame.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two policies are issued, at 1000 and 2000, between one report and the next. */
class RolloutTest {
  private static final PolicyVersion FIRST = new PolicyVersion(1, "c", 1);
  private static final PolicyVersion SECOND = new PolicyVersion(2, "c", 1);

  private final Rollout rollout = new Rollout();
  private final Roster roster = new Roster(rollout, 0);
  private final Reporter reporter = new Reporter(new ServerId("s", 1, "", null));

  @BeforeEach
  void issueTwo() {
    roster.add(report(PolicyVersion.NONE, 0), 0, 0);
    rollout.issued(FIRST, 1000);
    rollout.issued(SECOND, 2000);
  }

  @Test
  void eachIsTimedByItself() {
    reporter.applied(FIRST, 1030);
    reporter.applied(SECOND, 2020);
    assertThat(lagNanos(report(SECOND, 2500))).isEqualTo(30);
  }

  @Test
  void aSkippedPolicyCountsAsLagUntilTheNextWasApplied() {
    reporter.applied(SECOND, 2020);
    assertThat(lagNanos(report(SECOND, 2500))).isEqualTo(1020);
  }

  private Report report(PolicyVersion version, long nanos) {
    var none = new Measurements(nanos, 1, Counts.NONE, 0, Counts.NONE, Counts.NONE, Map.of());
    return reporter.report(new Policy(version, Policy.INITIAL.allocation()), none, nanos);
  }

  private long lagNanos(Report report) {
    roster.add(report, 0, 2500);
    return roster.status(server -> true, 2500).get(0).policyLagNanos();
  }
}
