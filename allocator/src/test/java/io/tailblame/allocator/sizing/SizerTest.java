package io.tailblame.allocator.sizing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.model.Profile;
import io.tailblame.allocator.plan.BackendRule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SizerTest {
  private static final double MB = 1 << 20;
  private static final Sizer.Size PRESENT = new Sizer.Size(10, 100 * MB);

  /** Its 1,000 lookups a second are spread evenly over 200 MB on each server, and it holds 50. */
  private static Demand demand(BackendRule rule, boolean pooled) {
    var bands = List.of(new Profile.Band(200 * MB, 1 / (200 * MB)));
    return new Demand(
        new Profile(1000, 750, 0.01, 0, 0, false, 50 * MB, 0, bands), rule, 1, pooled);
  }

  private static final Demand USUAL = demand(BackendRule.FREE, true);

  private static Map<String, Double> beside(Demand other, Sizer.Size fleet) {
    return new Sizer(Map.of("usual", USUAL, "other", other), PRESENT, false).fetchesIn(fleet);
  }

  @Test
  void evenTrafficMissesInProportionToTheKeysThatDoNotFit() {
    assertThat(beside(USUAL, PRESENT).get("usual")).isCloseTo(750, within(0.1));
    assertThat(beside(USUAL, new Sizer.Size(10, 50 * MB)).get("usual")).isCloseTo(875, within(5.0));
    assertThat(beside(USUAL, new Sizer.Size(20, 100 * MB)).get("usual"))
        .isCloseTo(500, within(15.0));
  }

  @Test
  void moreServersGiveNoSpaceToABackendThatIsNotPooled() {
    var alone = demand(BackendRule.FREE, false);
    var sizer = new Sizer(Map.of("a", alone, "b", alone), PRESENT, false);

    assertThat(sizer.fetchesIn(new Sizer.Size(20, 100 * MB)).get("a")).isCloseTo(750, within(1.0));
  }

  @Test
  void aPinnedBackendKeepsItsPartOfTheCache() {
    var pinned = new Demand(USUAL.profile(), BackendRule.FREE.pinnedAt(0.5), 0, true);

    assertThat(beside(pinned, new Sizer.Size(10, 50 * MB)).get("other"))
        .isCloseTo(875, within(5.0));
  }
}
