package io.tailblame.allocator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.LatencyScale;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatencyModelTest {
  private LatencyModel speed = new LatencyModel();
  private final Random random = new Random(1);
  private double heldBackPerSecond;
  private boolean priced;

  @Test
  void aSlowdownWithNoQueueProvesCapacity() {
    run(30, 1000, 1, 0);
    run(15, 1000, 5, 0);

    assertThat(speed.slowdown()).isCloseTo(5, withinPercentage(10));
    assertThat(speed.provenPerSecond()).isCloseTo(5000, withinPercentage(10));
    assertThat(speed.hasKnownCeiling()).isFalse();
  }

  @Test
  void aQueueOfTheSameMedianMarksTheCeiling() {
    run(30, 1000, 1, 0);
    run(15, 1000, 1, 40);

    assertThat(speed.isQueueing()).isTrue();
    assertThat(speed.provenPerSecond()).isCloseTo(1000, withinPercentage(5));
    assertThat(speed.hasKnownCeiling()).isTrue();
  }

  @Test
  void aPriceAtTheHighestRateMarksTheCeilingThoughItRefusesLittle() {
    run(30, 800, 1, 0);
    run(3, 1000, 1, 0);
    assertThat(speed.hasKnownCeiling()).isFalse();

    priced = true;
    run(3, 1000, 1, 0);

    assertThat(speed.hasKnownCeiling()).isTrue();
  }

  @Test
  void aQueueFromAColdStartIsRecognisedAfterwards() {
    run(10, 4000, 1, 400);
    run(10, 1000, 1, 0);

    assertThat(speed.usualNanos()).isCloseTo(10e6, withinPercentage(10));
    assertThat(speed.provenPerSecond()).isCloseTo(4000, withinPercentage(5));
    assertThat(speed.hasKnownCeiling()).isTrue();
  }

  @Test
  void aLongSpellDoesNotBecomeTheUsual() {
    run(30, 200, 1, 0);
    run(1500, 200, 3, 0);

    assertThat(speed.slowdown()).isGreaterThan(2.4);
  }

  @Test
  void aFewQuickProbesDoNotMakeRealTrafficASpell() {
    run(5, 8, 0.15, 0);
    run(1, 500, 1, 0);

    assertIsWellAt(10, 500);
  }

  @Test
  void aBurstOfQuickAnswersIsOutvoted() {
    run(60, 500, 1, 0);
    run(1, 500, 0.15, 0);
    run(120, 500, 1, 0);

    assertIsWellAt(10, 500);
  }

  @Test
  void aLongerWayToTheBackendIsNotAQueueForGood() {
    run(120, 200, 1, 0);
    run(7200, 200, 1, 40);

    assertIsWellAt(50, 200);
  }

  @Test
  void aSuccessorSeesTheSpellThatItStartsIn() {
    run(30, 1000, 1, 0);
    handOver();
    run(60, 1000, 5, 0);

    assertThat(speed.slowdown()).isCloseTo(5, withinPercentage(10));
  }

  @Test
  void noiseInAFewFetchesIsSeldomASpell() {
    run(30, 200, 1, 0);
    int slowSeconds = 0;
    for (int second = 0; second < 2000; second++) {
      run(1, 2, 1, 0);
      slowSeconds += speed.slowdown() > 1 ? 1 : 0;
    }

    assertThat(slowSeconds).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void aSuccessorTakesNoLongSpellAsUsual(int calmSeconds) {
    run(60, 200, 1, 0);
    handOver();
    run(calmSeconds, 200, 1, 0);
    run(1500, 200, 3, 0);

    assertThat(speed.slowdown()).isGreaterThan(2.4);
  }

  @Test
  void aFloodOfQuickAnswersIsForgottenSoonAfterItEnds() {
    run(120, 200, 1, 0);
    run(4, 2000, 0.05, 0);
    run(90, 200, 1, 0);

    assertIsWellAt(10, 200);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.4, 0.6})
  void quickerAnswersForAWhileLeaveNoSpellBehind(double factor) {
    run(600, 200, 1, 0);
    run(200, 200, factor, 0);
    run(2, 200, 1, 0);

    assertIsWellAt(10, 200);
  }

  @Test
  void aSuccessorThatStartsInAFloodOfQuickAnswersForgetsItToo() {
    run(120, 200, 1, 0);
    run(4, 2000, 0.05, 0);
    handOver();
    run(20, 2000, 0.05, 0);
    run(2, 200, 1, 0);

    assertIsWellAt(10, 200);
  }

  @Test
  void aFloodOfQuickAnswersThatCameFirstIsOutlasted() {
    run(2, 100_000, 0.05, 0);
    run(210, 200, 1, 0);

    assertIsWellAt(10, 200);
  }

  @Test
  void aBackendThatHasBecomeQuickerForGoodIsSlowAtItsOldLatency() {
    run(120, 200, 1, 0);
    run(130, 200, 0.25, 0);
    run(10, 200, 1, 0);

    assertThat(speed.slowdown()).isCloseTo(4, withinPercentage(15));
  }

  @Test
  void aColdStartsQueueIsNotUsualWhenItComesAgain() {
    run(10, 4000, 1, 400);
    run(15, 1000, 1, 0);
    run(10, 4000, 1, 400);

    assertThat(speed.isQueueing()).isTrue();
  }

  @Test
  void fetchesThatAreHeldBackShowTheCeilingThoughTheQueueIsShort() {
    heldBackPerSecond = 200;
    run(5, 300, 1, 10);
    heldBackPerSecond = 0;
    run(30, 100, 1, 0);

    assertThat(speed.hasKnownCeiling()).isTrue();
    assertThat(speed.provenPerSecond()).isCloseTo(300, withinPercentage(20));
  }

  @Test
  void fetchesThatAreHeldBackFarUnderTheProofShowNoCeiling() {
    run(30, 1000, 1, 0);
    heldBackPerSecond = 200;
    run(5, 300, 1, 0);

    assertThat(speed.hasKnownCeiling()).isFalse();
  }

  private void handOver() {
    var numbers = new ArrayDeque<Double>();
    speed.exchange(number -> numbers.add(number) ? number : 0);
    speed = new LatencyModel();
    speed.exchange(unused -> numbers.remove());
  }

  private void assertIsWellAt(double usualMillis, double perSecond) {
    assertThat(speed.usualNanos()).isCloseTo(usualMillis * 1e6, withinPercentage(10));
    assertThat(speed.slowdown()).isEqualTo(1);
    assertThat(speed.isQueueing()).isFalse();
    assertThat(speed.hasKnownCeiling()).isFalse();
    assertThat(speed.provenPerSecond()).isCloseTo(perSecond, withinPercentage(20));
  }

  /** Feeds fetches whose service takes a log-normal 10 ms, slowed, after a wait in a queue. */
  private void run(int seconds, int perSecond, double slowdown, double waitMillis) {
    for (int second = 0; second < seconds; second++) {
      double[] latencies = Latencies.empty();
      for (int i = 0; i < perSecond; i++) {
        double millis = waitMillis + 10 * slowdown * Math.exp(0.5 * random.nextGaussian());
        latencies[LatencyScale.bucket((long) (millis * 1e6))]++;
      }
      Map<Counter, Double> counts = Map.of(Counter.FAILED_LOOKUPS, heldBackPerSecond);
      var seen = ToyFleet.seen(counts, latencies, 0);
      speed.learn(priced ? ToyFleet.priced(seen) : seen, 1, true, priced || heldBackPerSecond > 0);
    }
  }
}
