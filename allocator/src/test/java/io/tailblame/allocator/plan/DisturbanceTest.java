package io.tailblame.allocator.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Named.named;

import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.allocator.plan.StoreFleet.Backend;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What passes leaves no lasting mark on the split. */
class DisturbanceTest {
  interface Disturbance extends BiConsumer<StoreFleet, Backend> {}

  static Stream<Arguments> disturbances() {
    return Stream.<Named<Disturbance>>of(
            named("nothing", (fleet, backend) -> {}),
            named("a crawler", (fleet, backend) -> backend.absentPerSecond = 5000),
            named("quick answers", (fleet, backend) -> backend.slowdown = 0.1),
            named("a storm of writes", (fleet, backend) -> backend.changeSeconds = 1),
            named("no lookups", (fleet, backend) -> backend.idle = true),
            named("an outage", (fleet, backend) -> backend.down = true),
            named("a silent feed", (fleet, backend) -> backend.feedSilent = true),
            named("a lull", (fleet, backend) -> fleet.pagesPerSecond = 1),
            named("no pages", (fleet, backend) -> fleet.pagesPerSecond = 0),
            named("a surge", (fleet, backend) -> fleet.pagesPerSecond = 1000))
        .flatMap(it -> Stream.of(Arguments.of(it, 0, true), Arguments.of(it, 1, false)));
  }

  private static final StoreFleet UNDISTURBED = after((fleet, backend) -> {}, 0, false);

  @ParameterizedTest(name = "{0} at backend {1}; new leader: {2}")
  @MethodSource("disturbances")
  void sharesReturnToThoseOfAnUndisturbedRun(Disturbance what, int where, boolean newLeader) {
    StoreFleet fleet = after(what, where, newLeader);

    for (int i = 0; i < fleet.backends.size(); i++) {
      assertThat(fleet.backends.get(i).held())
          .isCloseTo(UNDISTURBED.backends.get(i).held(), within(0.05));
    }
  }

  static StoreFleet after(Disturbance what, int where, boolean newLeader) {
    StoreFleet fleet = threeBackends();
    int pages = fleet.pagesPerSecond;
    fleet.run(120);
    what.accept(fleet, fleet.backends.get(where));
    fleet.run(15);
    if (newLeader) {
      fleet.changeLeader();
    }
    fleet.run(15);
    fleet.pagesPerSecond = pages;
    fleet.backends.forEach(Backend::recover);
    fleet.run(420);
    return fleet;
  }

  private static StoreFleet threeBackends() {
    var fleet = new StoreFleet();
    fleet.add("reviews", 80).keys = 2000;
    fleet.add("stock", 25);
    fleet.add("ads", 2);
    fleet.backends.forEach(backend -> backend.skew = 3);
    return fleet;
  }

  @Test
  void aFewLargeHotKeysKeepTheirSpaceAfterAScanOfAbsentOnes() {
    var fleet = new StoreFleet();
    Backend menus = fleet.add("menus", 2);
    menus.keys = 30;
    menus.valueBytes = 400_000;
    fleet.add("ads", 2).keys = 16_000;
    fleet.run(60);
    double before = menus.held();
    menus.absentPerSecond = 200_000;
    fleet.run(15);
    menus.recover();
    fleet.run(90);

    for (int second = 0; second < 300; second++) {
      fleet.run(1);
      assertThat(menus.held()).isGreaterThan(0.9 * before);
    }
  }

  @Test
  void aSlowBackendWhoseKeysChangeBeforeTheyAreReadAgainLeavesTheSpaceToOthers() {
    var fleet = new StoreFleet();
    fleet.pagesPerSecond = 120;
    fleet.add("prices", 90).changeSeconds = 3;
    Backend reviews = fleet.add("reviews", 60);
    reviews.keys = 2500;
    fleet.run(120);

    assertThat(reviews.held()).as("all its keys take 0.6").isGreaterThan(0.55);
  }

  @ParameterizedTest
  @CsvSource({"100, 25", "100, 70", "400, 70"})
  void aSlowBackendThatHasStoppedMissingGivesUpTheSpaceOfKeysThatAreNoLongerRead(
      int readSeconds, int stockMillis) {
    var fleet = new StoreFleet();
    Backend reviews = fleet.add("reviews", 80);
    reviews.keys = 2500;
    Backend stock = fleet.add("stock", stockMillis);
    fleet.run(readSeconds);
    reviews.keys = 100;
    fleet.run(480);

    assertThat(stock.held()).as("all its keys take 0.72").isGreaterThan(0.7);
  }

  @Test
  void aNewCeilingIsReachedHoweverLowItIs() {
    StoreFleet fleet = threeBackends();
    fleet.run(60);
    fleet.allocator.configure(
        ToyFleet.SETTINGS.withRule("ads", BackendRule.FREE.withLimits(0, 0.001)));
    fleet.run(300);

    assertThat(fleet.last.allocation().shares().get("ads").millionths()).isLessThanOrEqualTo(1000);
  }

  @Test
  void hotKeysThatKeepChangingDoNotCostTheSlowestBackendItsSpace() {
    var fleet = new StoreFleet();
    Backend stock = fleet.add("stock", 85);
    stock.hotKeys = 200;
    Backend reviews = fleet.add("reviews", 65);
    fleet.run(200);

    assertThat(stock.held()).isGreaterThan(2 * reviews.held());
  }

  /** Steps last up to an hour, so that sums decay as far as they would in weeks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void weeksOfIdlenessAndOddInputLeaveEveryNumberFiniteAndTheAllocatorWorking(long seed) {
    var random = new SplittableRandom(seed);
    StoreFleet fleet = threeBackends();
    for (int turn = 0; turn < 40; turn++) {
      for (Backend backend : fleet.backends) {
        backend.keys = 1 << random.nextInt(13);
        backend.valueBytes = (1 << random.nextInt(20)) - 1;
        backend.slowdown = Math.pow(10, random.nextInt(-4, 3));
        backend.changeSeconds = random.nextInt(4) == 0 ? 1 : 0;
        backend.absentPerSecond = random.nextInt(8) == 0 ? 500 : 0;
        backend.idle = random.nextInt(3) == 0;
        backend.down = random.nextInt(6) == 0;
        backend.feedSilent = random.nextInt(6) == 0;
      }
      fleet.pagesPerSecond = (1 << random.nextInt(8)) - 1;
      int seconds = (int) Math.pow(60, random.nextInt(3));
      for (int step = 0; step < 150; step++) {
        fleet.step(seconds);
        assertThat(fleet.last.toString()).doesNotContain("NaN", "Infinity");
      }
      new StoreFleet().allocator.restore(fleet.allocator.learned());
    }

    fleet.pagesPerSecond = 200;
    for (Backend backend : fleet.backends) {
      backend.recover();
      backend.keys = backend == fleet.backends.get(0) ? 3000 : 100;
      backend.valueBytes = 8000;
      backend.changeSeconds = 1;
    }
    fleet.run(1);
    fleet.backends.forEach(Backend::recover);
    fleet.run(60);
    assertThat(fleet.last.allocation().shares().values())
        .map(share -> share.terms().missCost())
        .as("backends are still priced apart")
        .anyMatch(cost -> cost > 0.01)
        .anyMatch(cost -> cost < 0.5);
  }
}
