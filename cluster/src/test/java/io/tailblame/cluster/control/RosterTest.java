package io.tailblame.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.Policy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final Roster roster = new Roster(new Rollout(), 0);
  private long sequence;

  @Test
  void twoServersWithOneIdAreNotTakenForOneThatKeepsRestarting() {
    changesAfterAReportOf(1);
    changesAfterAReportOf(2);

    assertThat(changesAfterAReportOf(1)).isEmpty();
    assertThat(changesAfterAReportOf(2)).isEmpty();
    assertThat(changesAfterAReportOf(3)).containsEntry("s", Status.Change.RESTARTED);
  }

  private Map<String, Status.Change> changesAfterAReportOf(long run) {
    var measurements = new Recorder(1).measure(ArenaStore.sizesOnly(1 << 20), ++sequence);
    Report report =
        new Report(
            new ServerId("s", run, "", null),
            sequence,
            Policy.INITIAL,
            0,
            List.of(),
            measurements,
            0,
            null,
            false,
            List.of());
    roster.add(report, 0, sequence);
    return roster.takeChanges();
  }
}
