package io.tailblame.internal.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Tier;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  private static final Measurements SOME = afterPages(2_000);

  @Test
  void survivesTheTripThroughBytes() {
    assertThat(Measurements.fromBytes(SOME.toBytes())).isEqualTo(SOME);
  }

  @Test
  void skipsCountersThatALaterReleaseAdds() {
    int known = Counter.values().length;

    assertThat(Measurements.fromBytes(withCounters(known + 5).toBytes()))
        .isEqualTo(withCounters(known));
  }

  private static Measurements withCounters(int length) {
    BackendMeasurements some = SOME.backends().get("reviews");
    Counts counters = Counts.of(LongStream.rangeClosed(1, length).toArray());
    var backend =
        new BackendMeasurements(0, counters, some.series(), some.usage(), 5, some.conditions());
    return new Measurements(1, 1, Counts.NONE, 0, Counts.NONE, Counts.NONE, Map.of("a", backend));
  }

  @Test
  void staysSmallHoweverMuchTrafficItCovers() {
    assertThat(afterPages(400_000).toBytes().length).isLessThan(2 * 512);
  }

  @Test
  void refusesOtherVersionsAndEveryWrongLength() {
    byte[] bytes = SOME.toBytes();
    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatIllegalArgumentException().isThrownBy(() -> Measurements.fromBytes(resized));
      }
    }
    bytes[0] = 9;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Measurements.fromBytes(bytes))
        .withMessageContaining("format 9");
  }

  @Property(seed = "1", tries = 2000)
  void aDamagedByteIsReadOrRefusedButBreaksNothing(
      @ForAll @IntRange(max = 10_000) int at, @ForAll byte value) {
    byte[] bytes = SOME.toBytes();
    bytes[at % bytes.length] = value;

    Throwable thrown = catchThrowable(() -> Measurements.fromBytes(bytes));

    assertThat(thrown == null || thrown instanceof IllegalArgumentException).isTrue();
  }

  private static Measurements afterPages(int pages) {
    var recorder = new Recorder(1);
    BackendRecorder[] backends = {recorder.open("reviews"), recorder.open("größe")};
    backends[0].feedAge(5);
    backends[0].begin(Condition.REFILLING, "the feed has a gap");
    var random = new SplittableRandom(2);
    for (int i = 0; i < pages; i++) {
      BackendRecorder backend = backends[i % 2];
      long hash = Math.round(Math.pow(1e6, random.nextDouble())) * 0x2545F4914F6CDD1DL;
      long nanos = (long) (1e6 * Math.pow(100, random.nextDouble()));
      PageTrace page = recorder.startPage();
      page.lookup(backend, hash, Tier.HOME, -1);
      backend.fetchStarted(1);
      backend.fetchEnded(nanos, false);
      backend.filled(hash, Tier.HOME, 1000);
      page.waited(backend, Key.of("any"), nanos, false);
      page.finish(nanos, false);
    }
    return recorder.measure(ArenaStore.sizesOnly(64 << 20), 1);
  }
}
