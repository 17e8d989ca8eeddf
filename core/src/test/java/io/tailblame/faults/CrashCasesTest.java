package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.store.ArenaStore;
import org.junit.jupiter.api.Test;

/** All that holds of a clean stop holds of a kill too. */
class CrashCasesTest extends ReattachCasesTest {
  @Override
  ArenaStore endProcess() {
    return server.crash();
  }

  /** A kill loses what was sampled since the last save, which is made each minute. */
  @Override
  void awaitSaveOfSamples() {
    time.pass(61 * SECOND);
  }

  private boolean isAHitAfterCrashes(long secondsApart) {
    for (int crash = 0; crash < 3; crash++) {
      time.pass(secondsApart * SECOND);
      restart(() -> {}, settings -> settings);
    }
    time.pass(SECOND);
    return server.read(origin, "same").hit;
  }

  @Test
  void aServerThatKeepsCrashingStartsEmpty() {
    assertThat(isAHitAfterCrashes(9 * 60)).isFalse();
  }

  @Test
  void aServerThatSeldomCrashesKeepsItsEntries() {
    assertThat(isAHitAfterCrashes(11 * 60)).isTrue();
  }
}
