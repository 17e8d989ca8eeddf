package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What twice the space is said to save, against a fleet that has it. */
class MoreSpaceTest {
  private static final long CACHE_BYTES = 4 << 20;

  @ParameterizedTest
  @CsvSource({"2000, 40", "3000, 60", "3000, 120", "6000, 600"})
  void theForecastIsNearWhatATwinSaves(int keys, int seconds) {
    BackendStatus small = run(CACHE_BYTES, keys, seconds);
    BackendStatus large = run(2 * CACHE_BYTES, keys, seconds);

    double saved = 1 - large.fetchesPerSecond() / small.fetchesPerSecond();
    assertThat(small.cutAtTwiceTheSpace()).isCloseTo(saved, within(0.1));
  }

  private static BackendStatus run(long cacheBytes, int keys, int seconds) {
    var fleet = new VirtualFleet(cacheBytes, "reviews");
    fleet.backend("reviews").keys = keys;
    return fleet.run(seconds).backends().get("reviews");
  }
}
