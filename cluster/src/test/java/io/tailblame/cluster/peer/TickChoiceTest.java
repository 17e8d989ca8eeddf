package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Recorder;
import org.junit.jupiter.api.Test;

class TickChoiceTest {
  private final Recorder recorder = new Recorder(1);
  private double coreLoad = 0.6;
  private final TickChoice ticks = new TickChoice(recorder::longPagesLessShort, () -> coreLoad);

  @Test
  void aBusyServerTicksOnlyWhileMostOfItsLatestPagesAreLong() {
    finishPages(10_000, 6);
    assertThat(ticks.review(1000, 0, 0.3, true)).isEqualTo(TickChoice.TICK_NANOS);

    finishPages(40, 6);
    finishPages(60, 3);
    assertThat(ticks.review(1000, 0, 0.3, true)).isZero();
  }

  @Test
  void aVeryBusyServerLengthensItsTicksToALimitAndShortensThemAtOnce() {
    finishPages(100, 6);
    assertThat(ticks.review(2000, 0, 0.5, true)).isEqualTo(MILLISECONDS.toNanos(2));

    finishPages(100, 6);
    assertThat(ticks.review(50_000, 0, 0.5, true)).isEqualTo(MILLISECONDS.toNanos(3));

    finishPages(100, 6);
    assertThat(ticks.review(500, 0, 0.5, true)).isEqualTo(TickChoice.TICK_NANOS);
  }

  @Test
  void aVeryBusyServersTicksShrinkAsItsCoresFallIdle() {
    coreLoad = 5 / 12.0;
    finishPages(100, 6);
    assertThat(ticks.review(50_000, 0, 0.5, false)).isEqualTo(1_750_000);

    coreLoad = 0.3;
    finishPages(100, 6);
    assertThat(ticks.review(50_000, 0, 0.5, false)).isEqualTo(TickChoice.SHORTEST_TICK_NANOS);
  }

  @Test
  void aServerWithNoHubLengthensItsTicksSooner() {
    finishPages(100, 6);

    assertThat(ticks.review(900, 0, 0.3, false)).isEqualTo(MILLISECONDS.toNanos(2));
  }

  @Test
  void aServerWhosePeersSendLargeValuesDoesNotTick() {
    finishPages(100, 6);
    ticks.answered(1000 * 9000);
    assertThat(ticks.review(1000, 0, 0.3, true)).isZero();

    finishPages(100, 6);
    ticks.answered(1000 * 4000);
    assertThat(ticks.review(1000, 0, 0.3, true)).isEqualTo(TickChoice.TICK_NANOS);
  }

  @Test
  void aQuietServerAnswersEachEventAsItComes() {
    finishPages(10, 50);

    assertThat(ticks.review(100, 100, 0.3, true)).isZero();
  }

  @Test
  void aBusyHubTicksThoughItHasNoPages() {
    assertThat(ticks.review(0, 10_000, 0.3, true)).isEqualTo(TickChoice.HUB_TICK_NANOS);
  }

  @Test
  void aHubThatGetsNoRestLengthensItsTicksToALimit() {
    for (int i = 0; i < 10; i++) {
      var unused = ticks.review(0, 10_000, 1, true);
    }

    assertThat(ticks.review(0, 10_000, 1, true)).isEqualTo(MILLISECONDS.toNanos(3));
    assertThat(ticks.review(0, 10_000, 0.3, true)).isEqualTo(TickChoice.HUB_TICK_NANOS);
  }

  private void finishPages(int count, long millis) {
    for (int i = 0; i < count; i++) {
      recorder.startPage().finish(MILLISECONDS.toNanos(millis), false);
    }
  }
}
