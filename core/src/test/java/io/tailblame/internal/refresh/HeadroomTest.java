package io.tailblame.internal.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.FetchTimes;
import org.junit.jupiter.api.Test;

/** How a server with no grant judges a backend. */
class HeadroomTest {
  private static final long MS = 1_000_000;
  private static final long DEADLINE_NANOS = 500 * MS;

  private final FetchTimes times = new FetchTimes();
  private final Headroom headroom = new Headroom(times, 1);
  private long nowNanos;
  private long answers;

  @Test
  void oneLuckyBatchDoesNotMakeTheUsualSpeedLookSlow() {
    answer(100, 10 * MS);
    answer(100, MS);
    answer(100, 10 * MS);

    assertBackgroundFetchesAllowed(true);
  }

  @Test
  void aFewQuickProbesDoNotMakeRealTrafficLookSlow() {
    answer(20, MS);
    answer(200, 10 * MS);

    assertBackgroundFetchesAllowed(true);
  }

  @Test
  void aBackendThatSlowsIsSparedUntilItRecovers() {
    answer(1000, 10 * MS);
    answer(10, 30 * MS);
    assertBackgroundFetchesAllowed(false);

    answer(10, 10 * MS);
    assertBackgroundFetchesAllowed(true);
  }

  @Test
  void aQueueThatHasStoodSinceTheStartIsNotTakenForTheUsualSpeed() {
    answer(100, DEADLINE_NANOS);

    assertBackgroundFetchesAllowed(false);
  }

  @Test
  void aRefetchJoinsAsManyFetchesAsUsualButNoQueueThatHasJustFormed() {
    for (int tick = 0; tick < 100; tick++) {
      answer(10, 100 * MS);
    }
    headroom.grant(100, nowNanos);
    answer(10, 900 * MS);

    assertThat(headroom.allowsRefetch(3)).isTrue();
    assertThat(headroom.allowsRefetch(4)).isFalse();
  }

  @Test
  void anUnspentRefetchLastsForThreeTicks() {
    headroom.grant(10, nowNanos);
    for (int tick = 0; tick < 6; tick++) {
      answer(0, MS);
    }

    int spent = 0;
    for (; headroom.allowsRefetch(0); spent++) {
      headroom.spendRefetch();
    }

    assertThat(spent).isEqualTo(3 * 3);
  }

  private void answer(int count, long tookNanos) {
    nowNanos += 300 * MS;
    for (int i = 0; i < count; i++) {
      headroom.answered(Key.of("k" + answers++), tookNanos);
      times.add(tookNanos, nowNanos);
    }
    headroom.tick(answers, 0, DEADLINE_NANOS, nowNanos);
  }

  private void assertBackgroundFetchesAllowed(boolean allowed) {
    assertThat(headroom.hitsNeeded() == 1).isEqualTo(allowed);
    assertThat(headroom.allowsSpotCheck(/* followsUp= */ false, DEADLINE_NANOS, nowNanos))
        .isEqualTo(allowed);
  }
}
