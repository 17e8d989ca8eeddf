package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Recorder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Servers that do not pool cannot agree on whose turn it is, so only chance keeps their checks
 * apart. This judges that over many fleets, where one seed could be lucky.
 */
class SpotCheckSpreadTest {
  private static final int TICKS_A_SECOND = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BackendRecorder recorder = new Recorder(1).open("stock");

  @Test
  void twentyThatStartTogetherSeldomMakeOverFiveChecksInASecond() {
    recorder.add(Counter.FETCHES, 1000); // That pays for a young cache's early checks.
    int[] worst = IntStream.range(0, 500).map(fleet -> busiestSecond()).sorted().toArray();

    assertThat(worst[0]).isPositive();
    assertThat(worst[worst.length * 95 / 100]).isLessThanOrEqualTo(5);
  }

  /** Returns the most checks in any second from the 60th to the 150th. */
  private int busiestSecond() {
    int[] checksInSecond = new int[150];
    for (int server = 0; server < 20; server++) {
      SpotChecks checks = new SpotChecks("stock", recorder, random.nextLong());
      for (int tick = 0; tick < checksInSecond.length * TICKS_A_SECOND; tick++) {
        long nowNanos = tick * MILLISECONDS.toNanos(1000 / TICKS_A_SECOND);
        checks.picker.offer(Key.of("k"));
        checks.tick(FeedState.NONE, (key, position) -> false, nowNanos);
        checksInSecond[tick / TICKS_A_SECOND] += checks.take(nowNanos) == null ? 0 : 1;
      }
    }
    return Arrays.stream(checksInSecond).skip(60).max().orElseThrow();
  }
}
