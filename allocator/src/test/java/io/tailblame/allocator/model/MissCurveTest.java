package io.tailblame.allocator.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.HeatScale;
import io.tailblame.internal.stats.Series;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissCurveTest {
  private final MissCurve curve = new MissCurve(Series.HOME_USES, Series.HOME_BYTES);

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 0.9})
  void missesStayARatioLongAfterTheLastHotKeyHasCooled(double kept) {
    BackendObservation seen = ToyFleet.seen(Map.of(Counter.LOOKUPS, 100.0), Latencies.empty(), 0);
    seen.get(Series.HOME_USES)[HeatScale.COLDEST] = 90;
    seen.get(Series.HOME_BYTES)[HeatScale.COLDEST] = 1e6;
    seen.get(Series.HOME_BYTES)[HeatScale.HOTTEST] = 1000;
    curve.learn(seen, 100, 1, kept);
    seen.get(Series.HOME_BYTES)[HeatScale.HOTTEST] = 0;

    for (int step = 0; step < 10_000; step++) {
      curve.learn(seen, 100, 1, kept);
      assertThat(curve.missesAt(1e5)).isBetween(0.0, 1.0);
    }
  }
}
