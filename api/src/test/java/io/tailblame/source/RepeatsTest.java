package io.tailblame.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepeatsTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(i -> Key.wrap(new byte[] {(byte) i})).toList();
  private static final Key A = KEYS.get(0);
  private static final long CAPACITY_BYTES = 100L * ChangeLog.weight(A);

  private final Repeats repeats = new Repeats(CAPACITY_BYTES);
  private final Map<Key, List<Long>> repeatedMillis = new HashMap<>();
  private long nowMillis;

  /** Polls four times a second, as a cache does. */
  private void runUntil(long millis) {
    while (nowMillis < millis) {
      nowMillis += 250;
      repeats.release(
          MILLISECONDS.toNanos(nowMillis),
          key -> repeatedMillis.computeIfAbsent(key, first -> new ArrayList<>()).add(nowMillis));
    }
  }

  @Test
  void aKeyIsRepeatedEachSecondAfterItsLatestChangeAndThenTwiceMore() {
    repeats.add(A, 0);
    runUntil(500);
    repeats.add(A, MILLISECONDS.toNanos(500));
    runUntil(3_600_000);

    assertThat(repeatedMillis.get(A))
        .containsExactly(
            1500L, 2500L, 3500L, 4500L, 5500L, 6500L, 7500L, 8500L, 9500L, 10_500L, 60_500L,
            600_500L);
  }

  @Test
  @ExpectedToFail(
      "a commit that the cache cannot see is late if it comes over 10 s after its change")
  void aKeyIsRepeatedWithinTheBoundOfACommitThatComesLater() {
    long commitMillis = 18_000;
    repeats.add(A, 0);
    runUntil(commitMillis + 2000);

    assertThat(repeatedMillis.get(A)).anyMatch(millis -> millis >= commitMillis);
  }

  @Test
  void theRepeatsOfAFullLogComeAQuarterAtATimeAndEachEverySecond() {
    KEYS.forEach(key -> repeats.add(key, 0));
    runUntil(1000);
    assertThat(repeatedMillis).hasSize(25);

    runUntil(4750);
    assertThat(repeatedMillis.get(A)).containsExactly(1000L, 2000L, 3000L, 4000L);
    assertThat(repeatedMillis.get(KEYS.get(99))).containsExactly(1750L, 2750L, 3750L, 4750L);
    assertThat(repeats.takeForgotten(0)).isFalse();
  }

  @Test
  void everyKeyStandsInForOneThatHadNoRoomUntilItsLastRepeat() {
    KEYS.forEach(key -> repeats.add(key, 0));
    repeats.add(Key.of("one more"), 0);

    assertThat(IntStream.of(0, 9999, 12_000, 12_001))
        .map(millis -> repeats.takeForgotten(MILLISECONDS.toNanos(millis)))
        .containsExactly(true, true, true, false);
  }

  @Test
  void everyKeyStandsInForLateRepeatsThatHadNoRoomWhenTheyFallDue() {
    KEYS.forEach(key -> repeats.add(key, 0));
    runUntil(20_000);
    repeats.add(Key.of("first too many"), MILLISECONDS.toNanos(nowMillis));
    runUntil(30_000);
    repeats.add(Key.of("last too many"), MILLISECONDS.toNanos(nowMillis));

    assertThat(resetsUntil(3_600_000, () -> {}))
        .containsExactly(80_000L, 90_000L, 620_000L, 630_000L);
  }

  @Test
  void aSteadyExcessResetsOnceForEachIntervalOfTheScheduleThatIsFull() {
    Runnable addOne = () -> repeats.add(Key.of("k" + nowMillis), MILLISECONDS.toNanos(nowMillis));

    assertThat(resetsUntil(3_600_000, addOne)).hasSize(5);
  }

  private List<Long> resetsUntil(long millis, Runnable eachSecond) {
    List<Long> resetMillis = new ArrayList<>();
    while (nowMillis < millis) {
      runUntil(nowMillis + 1000);
      eachSecond.run();
      if (repeats.takeForgotten(MILLISECONDS.toNanos(nowMillis))) {
        resetMillis.add(nowMillis);
      }
    }
    return resetMillis;
  }
}
