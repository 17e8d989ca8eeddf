package io.tailblame.allocator.plan;

import static io.tailblame.allocator.observe.ToyFleet.MS;
import static io.tailblame.allocator.observe.ToyFleet.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ReportMerger;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Series;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TailBlameTest {
  private static ToyFleet fleet(AllocatorSettings settings) {
    return new ToyFleet(Allocators.TAIL_BLAME, settings, "ads", "media", "reviews", "stock");
  }

  private final ToyFleet fleet = fleet(SETTINGS);

  @Test
  void leavesEqualBackendsAlone() {
    Allocation settled = fleet.run(30).allocation;

    assertThat(fleet.run(60).allocation).isEqualTo(settled);
    assertThat(fleet.part("ads")).isCloseTo(0.25, within(0.03));
  }

  @Test
  void movesToASlowedBackendInTheNextStepAndSaysWhy() {
    double before = fleet.run(60).part("reviews");
    fleet.backend("reviews").slowdown = 5;

    assertThat(fleet.run(1).part("reviews")).isGreaterThan(before);
    assertThat(fleet.last.moves())
        .filteredOn(move -> move.backend().equals("reviews"))
        .singleElement()
        .satisfies(move -> assertThat(move.reason()).containsPattern("[45]\\.\\d times slower"));
    assertThat(fleet.run(60).part("reviews")).isGreaterThan(2 * before);
  }

  @Test
  void givesNothingToASlowBackendThatSpaceCannotHelp() {
    fleet.backend("stock").dataBytes = 0.01 * ToyFleet.CAPACITY_BYTES;
    fleet.backend("ads").incurable = 1;
    fleet.run(120);
    double stock = fleet.part("stock");
    double ads = fleet.part("ads");
    fleet.backend("stock").slowdown = 20;
    fleet.backend("ads").slowdown = 20;
    fleet.run(120);

    assertThat(fleet.part("stock")).isLessThan(stock + 0.02);
    assertThat(fleet.part("ads")).isLessThan(ads + 0.02);
  }

  @Test
  void capsTheSpaceOfACostlyBackendThatCannotUseIt() {
    fleet.backend("ads").incurable = 1;
    fleet.run(60).backend("ads").slowdown = 20;

    assertThat(fleet.run(60).terms("ads").missCost())
        .isGreaterThan(fleet.terms("media").missCost());
    assertThat(fleet.terms("ads").mostMillionths()).isLessThan(20_000);
  }

  @Test
  void letsASlowBackendHoldWhatItNeedsOnTheSmallestServer() {
    ToyFleet.Backend stock = fleet.backend("stock");
    stock.dataBytes = 0.08 * ToyFleet.CAPACITY_BYTES;
    stock.medianNanos = 200 * MS;
    stock.skew = 5;

    assertThat(fleet.run(60).terms("stock").mostMillionths()).isGreaterThan(400_000);
  }

  @Test
  void prefetchesBeforeAnySpellButOnlyWhereLookupsHitAndSpaceCannotHelp() {
    fleet.backend("stock").dataBytes = 0.001 * ToyFleet.CAPACITY_BYTES;
    fleet.backend("stock").incurable = 0.1;
    fleet.backend("ads").dataBytes = 0.001 * ToyFleet.CAPACITY_BYTES;
    fleet.backend("ads").incurable = 0.9;
    assertThat(prefetched(fleet.run(1200))).containsExactly("stock");

    fleet.backends.values().forEach(backend -> backend.slowdown = 12);
    assertThat(prefetched(fleet.run(60))).containsExactly("stock");
  }

  private static Stream<String> prefetched(ToyFleet fleet) {
    return fleet.backends.keySet().stream()
        .filter(name -> fleet.allocation.shares().get(name).prefetched());
  }

  @Test
  void aBackendNearTheGoalGetsSpaceFromAQuickOneBeforeItsFirstSpell() {
    fleet.backend("media").medianNanos = 3 * MS;
    fleet.backend("reviews").medianNanos = 30 * MS;
    // It has the blame, which would otherwise tell the other two apart.
    fleet.backend("ads").medianNanos = 60 * MS;
    fleet.backend("ads").incurable = 1;

    assertThat(fleet.run(120).held("reviews")).isGreaterThan(2 * fleet.held("media"));
  }

  @Test
  void aDonorWithFewFetchesKeepsTheLoadOfOneSharedCacheBetweenSpells() {
    fleet.backend("reviews").medianNanos = 15 * MS;
    ToyFleet.Backend stock = fleet.backend("stock");
    stock.dataBytes = 0.28 * ToyFleet.CAPACITY_BYTES;
    stock.medianNanos = 3 * MS;
    stock.incurable = 0.5;
    fleet.run(3);
    stock.incurable = 0.005;
    double sharedFetches = fleet.observe().backends().get("stock").perSecond(Counter.SHADOW_MISSES);

    assertThat(fleet.run(300).backend("stock").fetchesPerSecond).isLessThan(1.2 * sharedFetches);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 90})
  void aDelayThatEveryBackendShowsTeachesNoCeilingAndNoSpell(int calmSeconds) {
    ToyFleet untroubled = fleet(SETTINGS).run(calmSeconds + 35);
    fleet.run(calmSeconds).backends.values().forEach(backend -> backend.delayNanos = 65 * MS);
    fleet.backends.values().forEach(backend -> backend.incurable += 0.01);
    fleet.run(10).backends.values().forEach(backend -> backend.delayNanos = 60 * MS);
    fleet.run(5).backends.values().forEach(backend -> backend.delayNanos = 0);
    fleet.backends.values().forEach(backend -> backend.incurable -= 0.01);
    fleet.run(20).backend("reviews").slowdown = 5;
    untroubled.backend("reviews").slowdown = 5;

    assertThat(fleet.run(1).last.moves())
        .filteredOn(move -> !move.backend().equals("reviews"))
        .isNotEmpty()
        .allSatisfy(
            move -> assertThat(move.reason()).contains("has not been slow", "assumed ceiling"));
    assertThat(fleet.run(60).part("reviews"))
        .isCloseTo(untroubled.run(61).part("reviews"), within(0.02));
  }

  @Test
  @ExpectedToFail("one spell does not outweigh the insurance of the backends that would give space")
  void holdsHeadroomForAPastOffender() {
    fleet.run(60).backend("reviews").slowdown = 5;
    fleet.run(60).backend("reviews").slowdown = 1;

    assertThat(fleet.run(300).part("reviews")).isGreaterThan(1.3 * fleet.part("media"));
  }

  @Test
  void aBackendThatQueuedInOneBriefSlowdownLeavesSpaceForTheNextOffender() {
    ToyFleet.Backend reviews = fleet.run(60).backend("reviews");
    reviews.ceilingPerSecond = 3 * reviews.fetchesPerSecond;
    reviews.slowdown = 5;
    fleet.run(5).backend("reviews").slowdown = 1;
    fleet.run(120).backend("media").slowdown = 10;

    assertThat(fleet.run(60).held("media")).isGreaterThan(1.5 * fleet.held("reviews"));
  }

  @Test
  void holdsHeadroomForARepeatOffender() {
    slowReviewsTwice();

    assertThat(fleet.run(300).part("reviews")).isGreaterThan(1.3 * fleet.part("media"));
  }

  @Test
  void favoursPastOffendersLessWhileEachSpellComesFromANewBackend() {
    ToyFleet repeating = afterSpellsAt("ads", "ads", "media", "media");
    ToyFleet wandering = afterSpellsAt("ads", "media", "reviews");

    assertThat(repeating.part("ads")).isGreaterThan(2 * repeating.part("stock"));
    assertThat(wandering.part("ads")).isLessThan(1.5 * wandering.part("stock"));
  }

  private void slowReviewsTwice() {
    for (int spell = 0; spell < 2; spell++) {
      fleet.run(30).backend("reviews").slowdown = 5;
      fleet.run(30).backend("reviews").slowdown = 1;
    }
  }

  private static ToyFleet afterSpellsAt(String... names) {
    ToyFleet fleet = fleet(SETTINGS);
    for (String name : names) {
      fleet.run(40).backend(name).slowdown = 5;
      fleet.run(40).backend(name).slowdown = 1;
    }
    return fleet.run(120);
  }

  @Test
  void rescuesABackendThatQueuesAndKeepsItUnderItsCeiling() {
    ToyFleet.Backend reviews = fleet.run(60).backend("reviews");
    reviews.ceilingPerSecond = 0.8 * reviews.fetchesPerSecond;
    fleet.run(60);

    for (int second = 0; second < 600; second++) {
      assertThat(fleet.run(1).backend("reviews").fetchesPerSecond)
          .isLessThan(reviews.ceilingPerSecond);
    }
  }

  @Test
  void takesFromADonorNoFasterThanItsBackendCanBear() {
    double fetches = fleet.run(60).backend("media").fetchesPerSecond;
    byte[] learned = fleet.allocator.learned();
    fleet.allocator = fleet(SETTINGS.withRule("media", BackendRule.FREE.pinnedAt(0.02))).allocator;
    fleet.allocator.restore(learned);

    for (int second = 0; second < 120; second++) {
      assertThat(fleet.run(1).backend("media").fetchesPerSecond).isLessThan(1.06 * fetches);
      fetches = fleet.backend("media").fetchesPerSecond;
    }
    assertThat(fleet.part("media")).isCloseTo(0.02, within(1e-5));
  }

  @Test
  void aDonorGivesWayQuicklyWithinALoadThatItHasServed() {
    ToyFleet.Backend media = fleet.backend("media");
    media.incurable = 0.9;
    fleet.run(5);
    media.incurable = 0.02;
    double held = fleet.run(60).held("media");

    assertThat(fleet.terms("media").leastMillionths() / 1e6).isLessThan(held - 0.04);
    assertThat(fleet.terms("ads").leastMillionths() / 1e6).isGreaterThan(fleet.held("ads") - 0.02);
  }

  @Test
  void grantsANewFloorInFullToABackendThatNeverFillsIt() {
    fleet.backend("ads").incurable = 1;
    fleet.run(120);
    var floor = BackendRule.FREE.withLimits(0.3, 1);
    Allocator told = fleet(SETTINGS.withRule("ads", floor)).allocator;
    told.restore(fleet.allocator.learned());

    // Nothing is filled, so what each backend holds stays as it is.
    Allocation allocation = fleet.allocation;
    for (int second = 0; second < 60; second++) {
      allocation = told.step(fleet.observe(), allocation).allocation();
    }
    assertThat(allocation.shares().get("ads").terms().leastMillionths()).isEqualTo(300_000);
  }

  @Test
  void grantsANewFloorThatIsBeingFilledNoFasterThanDonorsCanBear() {
    double fetches = fleet.run(60).backend("media").fetchesPerSecond;
    byte[] learned = fleet.allocator.learned();
    fleet.allocator = fleet(SETTINGS.withRule("ads", BackendRule.FREE.pinnedAt(0.9))).allocator;
    fleet.allocator.restore(learned);

    for (int second = 0; second < 120; second++) {
      assertThat(fleet.run(1).backend("media").fetchesPerSecond).isLessThan(1.06 * fetches);
      fetches = fleet.backend("media").fetchesPerSecond;
    }
    assertThat(fleet.part("ads")).isCloseTo(0.9, within(1e-5));
  }

  @Test
  void movesLessWhenItHearsLessAndNotAtAllWhenItHearsNothing() {
    ToyFleet partlyHeard = fleet(SETTINGS).run(60);
    double before = fleet.run(60).part("reviews");
    partlyHeard.coverage = 0.25;
    partlyHeard.backend("reviews").slowdown = 5;
    fleet.backend("reviews").slowdown = 5;

    // After the first step, the toy's own limit on trades slows the fleet that is heard in full.
    assertThat(partlyHeard.run(1).part("reviews") - before)
        .isLessThan((fleet.run(1).part("reviews") - before) / 4);
    assertThat(partlyHeard.run(4).part("reviews") - before)
        .isLessThan((fleet.run(4).part("reviews") - before) / 2);
    assertThat(fleet.allocator.step(new ReportMerger().observe(0), fleet.allocation).allocation())
        .isEqualTo(fleet.allocation);
  }

  @Test
  void aSuccessorKeepsTheHeadroomOnlyIfItInheritsWhatWasLearned() {
    slowReviewsTwice();
    fleet.run(200);
    ToyFleet heir = fleet(SETTINGS);
    ToyFleet stranger = fleet(SETTINGS);
    heir.allocation = fleet.allocation;
    stranger.allocation = fleet.allocation;
    heir.allocator.restore(fleet.allocator.learned());

    assertThat(heir.run(60).part("reviews")).isCloseTo(fleet.run(60).part("reviews"), within(0.01));
    assertThat(stranger.run(60).part("reviews")).isLessThan(heir.part("reviews") - 0.03);
    assertThat(fleet.allocator.learned().length).isLessThan(4 * 1024);
  }

  @ParameterizedTest
  @ValueSource(doubles = {Double.NaN, Double.POSITIVE_INFINITY, 1e300})
  void aBadNumberInOneModelNeitherSpreadsNorIsSaved(double bad) {
    fleet.run(60).backend("reviews").slowdown = 5;
    Observation spoilt = fleet.run(30).observe();
    spoilt.backends().get("ads").get(Series.HOME_BYTES)[10] = bad;

    fleet.allocation = fleet.allocator.step(spoilt, fleet.allocation).allocation();

    assertThat(fleet.terms("reviews").missCost()).isGreaterThan(fleet.terms("media").missCost());
    fleet(SETTINGS).allocator.restore(fleet.allocator.learned());
    assertThat(fleet.run(60).part("ads")).isCloseTo(fleet.part("media"), within(0.03));
  }

  @Test
  void refusesDamagedStateAndKeepsItsOwn() {
    byte[] learned = fleet.run(10).allocator.learned();
    byte[] newer = learned.clone();
    newer[0]++;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> fleet.allocator.restore(Arrays.copyOf(learned, learned.length - 1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> fleet.allocator.restore(newer))
        .withMessageContaining("format 3");
    assertThat(fleet.allocator.learned()).isEqualTo(learned);
  }

  @Test
  void advisesWhileItOnlyObserves() {
    Decision advice = null;
    for (int second = 0; second < 60; second++) {
      fleet.backend("reviews").slowdown = second < 30 ? 1 : 5;
      advice = fleet.allocator.step(fleet.observe(), Allocation.SHARED);
    }

    assertThat(advice.idealMillionths().get("reviews")).isGreaterThan(Share.WHOLE / 2);
  }

  @Test
  void moreSpaceIsNotSaidToHelpWhileACacheWithRoomForAllIsRefilling() {
    for (ToyFleet.Backend backend : fleet.backends.values()) {
      backend.dataBytes = 0.05 * ToyFleet.CAPACITY_BYTES;
    }
    fleet.run(60).backends.values().forEach(backend -> backend.filledPart = 0.1);

    assertThat(fleet.run(5).last.forecasts().get("reviews").cutAtTwiceTheSpace()).isZero();
  }

  @Test
  void spaceThatNobodyBidsForIsHeadingNowhere() {
    var alone = new ToyFleet(Allocators.TAIL_BLAME, SETTINGS, "reviews");
    alone.backend("reviews").incurable = 1;

    assertThat(alone.run(30).last.idealMillionths()).containsEntry("reviews", Share.WHOLE);
  }

  @Test
  void aBackendStaysPooledThroughAQuietSpellAndAnOutage() {
    ToyFleet pooled =
        fleet(SETTINGS.withPooling(true).withRule("stock", BackendRule.FREE.withPooled(false)));
    pooled.backend("ads").peerHitRatio = 0;
    pooled.backend("media").peerHitRatio = 0.5;
    for (int second = 0; second < 900; second++) {
      boolean down = second >= 320 && second < 350;
      pooled.backend("media").failing = down ? 1 : 0;
      pooled.backend("media").peerHitRatio = down ? 0 : 0.5;

      assertThat(pooled.run(1).allocation.shares())
          .allSatisfy((name, share) -> assertThat(share.pooled()).isEqualTo(!name.equals("stock")));
    }
  }

  @Test
  void copiesStayGuaranteedWhenTheOperatorStopsPooling() {
    ToyFleet pooled = fleet(SETTINGS.withPooling(true));
    pooled.run(60).backend("ads").copyPart = 0.1;
    pooled.allocator = fleet(SETTINGS).allocator;
    Share share = pooled.run(1).allocation.shares().get("ads");

    assertThat(share.pooled()).isFalse();
    assertThat(share.copyMillionths()).isBetween(99_000, 99_999);
    assertThat(share.terms().leastMillionths()).isGreaterThan(share.copyMillionths());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.3, 1})
  void aBackendThatFailsLookupsIsNotPaidForIt(double failing) {
    double before = fleet.run(60).part("reviews");
    fleet.backend("reviews").failing = failing;
    assertThat(fleet.run(60).part("reviews")).isCloseTo(before, within(0.01));

    fleet.backend("reviews").failing = 0;
    assertThat(fleet.run(120).part("reviews")).isCloseTo(before, within(0.01));
  }

  @Property(seed = "1", tries = 20)
  void usesTheWholeCacheWithinTheLimitsWhateverHappens(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    ToyFleet wild =
        fleet(
            SETTINGS
                .withPooling(random.nextBoolean())
                .withRule("ads", BackendRule.FREE.withLimits(0.1, 0.3))
                .withRule("stock", BackendRule.FREE.pinnedAt(0.25)));
    for (int turn = 0; turn < 20; turn++) {
      for (ToyFleet.Backend backend : wild.backends.values()) {
        backend.dataBytes = Math.pow(10, random.nextDouble(3, 12));
        backend.medianNanos = Math.pow(10, random.nextDouble(-2, 3)) * MS;
        backend.ceilingPerSecond = random.nextInt(4) * 1000;
        backend.incurable = random.nextInt(5) / 4.0;
      }
      wild.coverage = random.nextInt(1, 41) / 40.0;
      wild.run(3);

      assertThat(wild.backends.keySet().stream().mapToDouble(wild::part).sum())
          .isGreaterThan(0.999);
      assertThat(wild.part("ads")).isBetween(0.1, 0.3);
      assertThat(wild.part("stock")).isEqualTo(0.25);
    }
  }
}
