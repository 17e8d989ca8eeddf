package io.tailblame.allocator.plan;

import static io.tailblame.allocator.observe.ToyFleet.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ReportMerger;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.policy.Allocation;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an allocator does not know moves no space. */
class MissingNewsTest {
  private static final AllocatorSettings CAPPED =
      SETTINGS.withRule("stock", BackendRule.FREE.withLimits(0, 0.1));

  private final ToyFleet fleet = new ToyFleet(Allocators.TAIL_BLAME, SETTINGS, "recs", "stock");

  @ParameterizedTest
  @ValueSource(strings = {"edit", "takeover", "start"})
  void aBackendKeepsItsSpaceThroughAnEventDuringItsOutage(String event) {
    double before = fleet.run(60).held("stock");
    fleet.backend("stock").failing = 1;
    undergo(event);

    assertThat(fleet.run(60).held("stock")).isCloseTo(before, within(0.05));
  }

  @ParameterizedTest
  @ValueSource(strings = {"edit", "takeover", "start"})
  void aBackendKeepsItsSpaceThroughAnEventWhileItHasNoLookups(String event) {
    double before = fleet.run(60).held("stock");
    fleet.backend("stock").idle = true;
    undergo(event);

    assertThat(fleet.run(60).held("stock")).isCloseTo(before, within(0.05));
  }

  private void undergo(String event) {
    byte[] learned = fleet.run(4).allocator.learned();
    if (event.equals("edit")) {
      fleet.allocator.configure(SETTINGS);
    } else {
      fleet.allocator = Allocators.create(Allocators.TAIL_BLAME, SETTINGS);
      fleet.allocator.restore(event.equals("takeover") ? learned : new byte[0]);
    }
  }

  @Test
  void aCeilingThatIsBeingApproachedWaitsThroughARoundWithNoPages() {
    fleet.run(60).allocator.configure(CAPPED);
    Allocation approaching = fleet.run(3).allocation;

    assertThat(fleet.allocator.step(withPages(0), approaching).allocation()).isEqualTo(approaching);
    assertThat(fleet.allocator.step(new ReportMerger().observe(0), approaching).allocation())
        .isEqualTo(approaching);
    assertThat(fleet.run(120).part("stock")).isCloseTo(0.1, within(1e-5));
  }

  @Test
  void aCeilingThatIsBeingApproachedWaitsThroughRepeatedReports() {
    fleet.run(60).allocator.configure(CAPPED);
    Allocation approaching = fleet.run(3).allocation;
    for (int round = 0; round < 3; round++) {
      fleet.ageSeconds += 1;
      assertThat(fleet.run(1).allocation).isEqualTo(approaching);
    }
  }

  @Test
  void aRoundWithFewPagesTakesAShortStep() {
    fleet.run(60).allocator.configure(CAPPED);
    int before = fleet.run(3).terms("stock").leastMillionths();
    int step = before - fleet.run(1).terms("stock").leastMillionths();
    Allocation next = fleet.allocator.step(withPages(0.1), fleet.allocation).allocation();

    assertThat(before - step - next.shares().get("stock").terms().leastMillionths())
        .isLessThan(step / 4);
  }

  @Test
  void aNewCeilingIsApproachedFromWhatIsHeldAtFivePercentASecond() {
    fleet.backend("stock").incurable = 0.9;
    fleet.run(5).backend("stock").incurable = 0.02;
    double allowed = fleet.run(60).held("stock");
    fleet.allocator.configure(CAPPED);

    for (int second = 0; second < 3; second++) {
      double next = fleet.run(1).terms("stock").mostMillionths() / 1e6;
      assertThat(allowed - next).isBetween(0.04, 0.05);
      allowed = next;
    }
  }

  @Test
  void lateReportsDoNotHurryACeiling() {
    fleet.ageSeconds = 10;
    fleet.run(60).allocator.configure(CAPPED);
    int before = fleet.run(5).terms("stock").leastMillionths();

    assertThat(before - fleet.run(1).terms("stock").leastMillionths()).isBetween(1, 10_000);
  }

  @Test
  void anIdleFleetTakesACeilingAtOnceIfThatEvictsNothing() {
    fleet.run(60).allocator.configure(CAPPED);
    fleet.backend("stock").filledPart = 0.1;

    assertThat(
            fleet.allocator.step(withPages(0), fleet.allocation).allocation().shares().get("stock"))
        .matches(share -> share.terms().mostMillionths() == 100_000);
  }

  private Observation withPages(double part) {
    double[] pages = Latencies.empty();
    fleet.observe().pages().addTo(pages, part);
    var none = new Latencies(Latencies.empty());
    return new Observation(
        1,
        40,
        40,
        1,
        0.5,
        ToyFleet.CAPACITY_BYTES,
        new Latencies(pages),
        0,
        none,
        none,
        Set.of(),
        fleet.observe().backends());
  }
}
