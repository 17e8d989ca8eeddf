package io.tailblame.allocator.baseline;

import static io.tailblame.allocator.observe.ToyFleet.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BaselinesTest {
  private final ToyFleet robinHood = new ToyFleet("robinhood", SETTINGS, "quick", "slow");

  BaselinesTest() {
    robinHood.backend("slow").slowdown = 100;
  }

  @Test
  void staticSplitsWhatIsNotConfiguredEquallyAndKeepsATenthForCopies() {
    AllocatorSettings settings =
        SETTINGS.withPooling(true).withRule("a", BackendRule.FREE.withStaticShare(0.5));
    var quarter = new Share(250_000, 25_000, true);

    assertThat(new ToyFleet("static", settings, "a", "b", "c").run(1).allocation)
        .isEqualTo(
            new Allocation(
                Allocation.Mode.HARD,
                Map.of("a", new Share(500_000, 50_000, true), "b", quarter, "c", quarter)));
  }

  @Test
  void robinHoodPaysOnePercentToTheBlockerEveryFiveSeconds() {
    assertThat(robinHood.run(5).part("quick")).isEqualTo(0.5);
    assertThat(robinHood.run(1).part("quick")).isEqualTo(0.495);
    assertThat(robinHood.run(4).part("slow")).isEqualTo(0.505);
    assertThat(robinHood.allocation.mode()).isEqualTo(Allocation.Mode.HARD);
  }

  @Test
  void robinHoodPaysNothingToABackendThatHasNotFilledItsSpace() {
    robinHood.backend("slow").filledPart = 0.7;

    assertThat(robinHood.run(60).part("slow")).isEqualTo(0.5);
  }

  @Test
  void robinHoodStopsAtItsFloorAndLeaksNothing() {
    robinHood.run(4000);

    assertThat(robinHood.part("quick")).isCloseTo(0.001, within(2e-6));
    assertThat(robinHood.part("slow")).isCloseTo(0.999, within(2e-6));
  }

  @Test
  void robinHoodKeepsItsProportionsAsBackendsComeAndGo() {
    double slow = robinHood.run(301).part("slow");
    robinHood.backends.put("new", new ToyFleet.Backend());
    assertThat(robinHood.run(1).part("slow")).isCloseTo(slow * 2 / 3, within(1e-5));

    robinHood.backends.remove("new");
    assertThat(robinHood.run(1).part("slow")).isCloseTo(slow, within(1e-5));
    assertThat(robinHood.part("quick")).isCloseTo(1 - slow, within(1e-5));
  }

  @Test
  void sharedLruNeverSplits() {
    assertThat(new ToyFleet("shared-lru", SETTINGS, "a", "b").run(10).allocation)
        .isEqualTo(Allocation.SHARED);
  }

  @Test
  void refusesSettingsThatCannotBeMet() {
    BackendRule most = BackendRule.FREE.withLimits(0.6, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> SETTINGS.withRule("a", most).withRule("b", most))
        .withMessageContaining("120%");
    assertThatIllegalArgumentException().isThrownBy(() -> most.withLimits(0.5, 0.4));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Allocators.create("lru", SETTINGS))
        .withMessageContaining("shared-lru");
  }
}
