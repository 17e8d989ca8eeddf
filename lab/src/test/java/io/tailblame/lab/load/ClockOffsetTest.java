package io.tailblame.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockOffsetTest {
  private static final long MILLI = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {-990, 0, 990})
  void neverPutsAnInstantTooEarlyNorLaterThanItSays(int driftMillionths) {
    LongUnaryOperator theirs = ours -> ours - 77_000 * MILLI + ours * driftMillionths / 1_000_000;
    SplittableRandom random = new SplittableRandom(1);
    ClockOffset offset = new ClockOffset();
    long lastRead = 0;
    long now = 0;
    for (int ask = 0; ask < 20_000; ask++) {
      long asked = now + 50 * MILLI;
      long read = asked + delay(random);
      now = read + delay(random);
      offset.add(asked, theirs.applyAsLong(read), now);

      long since = theirs.applyAsLong(lastRead);
      long instant = random.nextLong(lastRead, read + 1);
      assertThat(theirs.applyAsLong(instant) + offset.atMostSince(since))
          .isBetween(instant, instant + offset.errorSince(since));
      lastRead = read;
    }
  }

  @Test
  void aSlowAnswerDoesNotUndoWhatAQuickOneShowed() {
    ClockOffset offset = new ClockOffset();
    offset.add(0, MILLI, 2 * MILLI);
    offset.add(50 * MILLI, 60 * MILLI, 900 * MILLI);
    assertThat(offset.errorSince(MILLI)).isLessThan(3 * MILLI);
  }

  private static long delay(SplittableRandom random) {
    return random.nextLong(random.nextInt(100) == 0 ? 5000 * MILLI : 2 * MILLI);
  }
}
