package io.tailblame.internal.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.data.Key;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
  private static final long GOAL_NANOS = MILLISECONDS.toNanos(100);

  private final Watch watch = new Watch();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nanos = SECONDS.toNanos(1000);

  @BeforeEach
  void keepHistory() {
    watch.keepHistory(nanos);
  }

  /** A fifth of the reads are of one key. Returns how many were sampled. */
  private int read(int perSecond, int seconds) {
    int sampled = 0;
    for (int tick = 0; tick < 4 * seconds; tick++) {
      for (int i = 0; i < perSecond / 4; i++) {
        int weight = watch.reads.weightOf(nanos + random.nextLong(TICK_NANOS));
        if (weight > 0) {
          sampled++;
          watch.reads.add("a", Key.of(i % 5 == 0 ? "hot" : "k" + random.nextInt()), weight, 10);
        }
      }
      nanos += TICK_NANOS;
      watch.tick(nanos);
    }
    return sampled;
  }

  private KeyRates hottest() {
    return KeyRates.top(watch.rates(any -> true, nanos), KeyRates::reads, 1).get(0);
  }

  @Test
  void ratesFollowTheLoadUpAndDownOnABoundedNumberOfSamples() {
    for (int perSecond : new int[] {100, 500_000, 2000}) {
      read(perSecond, 15);

      assertThat(read(perSecond, 30)).isLessThan(30 * 300);
      assertThat(hottest().key()).isEqualTo(Key.of("hot"));
      assertThat(hottest().reads()).isCloseTo(perSecond / 5.0, within(perSecond / 50.0));
      assertThat(hottest().bytes()).isCloseTo(10 * hottest().reads(), within(1.0));
    }
    read(0, 31);
    assertThat(watch.rates(any -> true, nanos)).isEmpty();
  }

  @Test
  void aFetchIsRememberedForItsOwnBackendUntilLaterOnesFillTheLog() {
    watch.fetching("a", Key.of("1"), "EVICTION");
    watch.fetching("a", Key.of("1"), "CHANGE");

    assertThat(watch.fetchLog.latest("a", Key.of("1"), nanos + 5))
        .isEqualTo(new FetchLog.Fetch("CHANGE", 5));
    assertThat(watch.fetchLog.latest("b", Key.of("1"), nanos)).isNull();

    for (int i = 0; i < FetchLog.FETCHES; i++) {
      watch.fetching("a", Key.of("2"), "CHANGE");
    }
    assertThat(watch.fetchLog.latest("a", Key.of("1"), nanos)).isNull();
  }

  @Test
  void onlyAFewSlowPagesAreDescribedEachTickAndNoQuickOnes() {
    SlowPages pages = watch.slowPages;

    assertThat(pages.wants(GOAL_NANOS * 79 / 100, GOAL_NANOS, false)).isFalse();
    assertThat(pages.wants(1, GOAL_NANOS, true)).isTrue();
    assertThat(
            IntStream.range(0, 1000)
                .filter(i -> pages.wants(2 * GOAL_NANOS, GOAL_NANOS, false))
                .count())
        .isLessThan(10);
    assertThat(pages.wants(GOAL_NANOS * 81 / 100, GOAL_NANOS, false)).isTrue();
    watch.tick(nanos + TICK_NANOS);
    assertThat(pages.wants(2 * GOAL_NANOS, GOAL_NANOS, false)).isTrue();
  }

  @Test
  void aFloodOfSlowPagesLeavesThoseOfAnotherCauseUntilTheyAreOld() {
    watch.slowPages.add(blaming("rare"), nanos);
    IntStream.range(0, 1000).forEach(i -> watch.slowPages.add(blaming("flood"), nanos + i));

    assertThat(watch.slowPages.latest(page -> page.concerns("rare"), 5, nanos)).hasSize(1);

    watch.tick(nanos + 2 * SlowPages.KEPT_NANOS);
    assertThat(watch.slowPages.latest(page -> true, 5, nanos)).isEmpty();
  }

  private static SlowPage blaming(String backend) {
    return new SlowPage("page", GOAL_NANOS, 2 * GOAL_NANOS, false, backend, null, "", Map.of());
  }
}
