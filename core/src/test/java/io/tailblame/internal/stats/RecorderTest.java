package io.tailblame.internal.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecorderTest {
  private static final long MS = 1_000_000;

  private final Store store = ArenaStore.sizesOnly(64 << 20);
  private final Recorder recorder = new Recorder(1);
  private final BackendRecorder reviews = recorder.open("reviews");
  private final BackendRecorder stock = recorder.open("stock");

  @Test
  void blamesTheLastToFinishAndKeepsWhoElseWouldHaveBlocked() {
    PageTrace page = recorder.startPage();
    page.waited(stock, Key.of("any"), 200 * MS, false);
    page.waited(reviews, Key.of("any"), 300 * MS, false);
    page.waited(reviews, Key.of("any"), 20 * MS, false);
    page.finish(300 * MS, false);

    assertThat(measured("reviews").get(Series.BLOCKED)).isEqualTo(oneAt(300 * MS));
    assertThat(measured("reviews").get(Series.ALSO_BLOCKED)).isEqualTo(Counts.NONE);
    assertThat(measured("stock").get(Series.BLOCKED)).isEqualTo(Counts.NONE);
    assertThat(measured("stock").get(Series.ALSO_BLOCKED)).isEqualTo(oneAt(200 * MS));
  }

  @Test
  void blamesWhoBlockedLongestOverAllRounds() {
    PageTrace page = recorder.startPage();
    for (int round = 0; round < 3; round++) {
      page.waited(stock, Key.of("any"), 40 * MS, false);
      page.endRound();
    }
    page.waited(reviews, Key.of("any"), 90 * MS, false);
    page.finish(210 * MS, false);

    assertThat(measured("stock").get(Series.BLOCKED)).isEqualTo(oneAt(210 * MS));
    assertThat(measured("reviews").get(Series.ALSO_BLOCKED)).isEqualTo(oneAt(90 * MS));
  }

  @Test
  void blamesNoBackendForASlowPeerOrAQueueOutside() {
    PageTrace slowPeer = recorder.startPage();
    slowPeer.waited(reviews, Key.of("any"), 80 * MS, true);
    slowPeer.finish(80 * MS, false);
    PageTrace queued = recorder.startPage();
    queued.waitedOutside(400 * MS);
    queued.waited(reviews, Key.of("any"), 5 * MS, false);
    queued.finish(405 * MS, false);

    Measurements all = recorder.measure(store, 0);
    assertThat(all.blockedByPeers()).isEqualTo(oneAt(80 * MS));
    assertThat(all.blockedOutside()).isEqualTo(oneAt(405 * MS));
    assertThat(measured("reviews").get(Series.BLOCKED)).isEqualTo(Counts.NONE);
  }

  @Test
  void blamesAFailedPageOnTheBackendThatFailedItHoweverSoon() {
    PageTrace page = recorder.startPage();
    page.waited(stock, Key.of("any"), MS, false);
    page.failedBy(stock);
    page.waited(reviews, Key.of("any"), 30 * MS, false);
    page.finish(30 * MS, true);

    Measurements all = recorder.measure(store, 0);
    assertThat(all.failedPages()).isOne();
    assertThat(all.pages()).isEqualTo(oneIn(LatencyScale.FAILED));
    assertThat(measured("stock").get(Series.BLOCKED)).isEqualTo(oneIn(LatencyScale.FAILED));
    assertThat(measured("reviews").get(Series.BLOCKED)).isEqualTo(Counts.NONE);
    assertThat(measured("reviews").get(Series.ALSO_BLOCKED)).isEqualTo(oneAt(30 * MS));
  }

  @Test
  void blamesNoBackendForAPageThatThisServerShed() {
    PageTrace page = recorder.startPage();
    page.waited(reviews, Key.of("any"), 30 * MS, false);
    page.finish(30 * MS, true);

    assertThat(recorder.measure(store, 0).blockedOutside()).isEqualTo(oneIn(LatencyScale.FAILED));
    assertThat(measured("reviews").get(Series.BLOCKED)).isEqualTo(Counts.NONE);
  }

  @Test
  void blamesNoBackendForThePagesOwnWork() {
    PageTrace page = recorder.startPage();
    page.waited(reviews, Key.of("any"), 3 * MS, false);
    page.finish(300 * MS, false);

    assertThat(recorder.measure(store, 0).blockedOutside()).isEqualTo(oneAt(300 * MS));
    assertThat(measured("reviews").get(Series.BLOCKED)).isEqualTo(Counts.NONE);
  }

  @Test
  void losesNoCountWhileManyThreadsRecordAndMeasure() {
    IntStream.range(0, 20_000)
        .parallel()
        .forEach(
            i -> {
              PageTrace page = recorder.startPage();
              page.lookup(reviews, i, Tier.HOME, 10);
              page.lookup(reviews, ~i, Tier.COPY, -1);
              page.finish(MS, false);
              if (i % 1000 == 0) {
                recorder.measure(store, i);
              }
            });

    assertThat(recorder.measure(store, 0).pages().sum()).isEqualTo(20_000);
    assertThat(measured("reviews").count(Counter.LOOKUPS)).isEqualTo(40_000);
    assertThat(measured("reviews").count(Counter.HITS)).isEqualTo(20_000);
    assertThat(measured("reviews").count(Counter.COPY_LOOKUPS)).isEqualTo(20_000);
  }

  @Test
  void countsAPageOfMillionsOfLookupsAndABackendAddedDuringIt() {
    PageTrace page = recorder.startPage();
    BackendRecorder late = recorder.open("late");
    for (int i = 0; i < 3_000_000; i++) {
      page.lookup(late, 7, Tier.HOME, 10);
    }
    page.finish(MS, false);

    assertThat(measured("late").count(Counter.LOOKUPS)).isEqualTo(3_000_000);
    assertThat(measured("late").count(Counter.HITS)).isEqualTo(3_000_000);
    assertThat(measured("late").count(Counter.COPY_LOOKUPS)).isZero();
  }

  @Test
  void countsMillionsOfLookupsBetweenTwoMeasurements() {
    BackendRecorder busy = recorder.open("busy");
    for (int page = 0; page < 30; page++) {
      PageTrace trace = recorder.startPage();
      for (int i = 0; i < 100_000; i++) {
        trace.lookup(busy, 1, Tier.HOME, i % 2 == 0 ? 100 : -1);
      }
      trace.finish(MS, false);
    }

    assertThat(measured("busy").count(Counter.LOOKUPS)).isEqualTo(3_000_000);
    assertThat(measured("busy").count(Counter.HITS)).isEqualTo(1_500_000);
  }

  @Test
  void startsAfreshWhenABackendIsAddedAgain() {
    PageTrace page = recorder.startPage();
    page.lookup(reviews, 1, Tier.HOME, 10);
    page.finish(MS, false);
    long opening = measured("reviews").opening();
    reviews.close();
    recorder.open("reviews");

    assertThat(measured("reviews").count(Counter.LOOKUPS)).isZero();
    assertThat(measured("reviews").opening()).isNotEqualTo(opening);
    assertThatIllegalArgumentException().isThrownBy(() -> recorder.open("reviews"));
  }

  @Test
  void everyLatencyLiesInItsBucket() {
    for (long nanos = 1; nanos < 15_000 * MS; nanos += 1 + nanos / 37) {
      int bucket = LatencyScale.bucket(nanos);
      assertThat(nanos)
          .isBetween(LatencyScale.startNanos(bucket), LatencyScale.startNanos(bucket + 1) - 1);
    }
    assertThat(LatencyScale.bucket(Long.MAX_VALUE)).isEqualTo(LatencyScale.FAILED - 1);
  }

  @Test
  void aPageThatFailsDuringAMeasurementCountsAsFailedOnlyOnceItCountsAsAPage() {
    InvocationHandler failingAPage =
        (proxy, method, arguments) -> {
          recorder.startPage().finish(MS, true);
          return method.invoke(store, arguments);
        };
    Store busy =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, failingAPage);
    recorder.startPage().finish(MS, true);

    Measurements all = recorder.measure(busy, 0);

    assertThat(all.failedPages()).isPositive().isEqualTo(all.pages().sum());
  }

  @Test
  void aValueIsWorthItsSpaceUntilItsOwnBoundHasPassed() {
    reviews.extendUnrenewed(118_000 * MS);
    recorder.measure(store, 110_000 * MS);
    reviews.use(1, Tier.HOME, -1);
    reviews.filled(1, Tier.HOME, 952);
    recorder.measure(store, 125_000 * MS);

    Measurements all = recorder.measure(store, 126_000 * MS);

    assertThat(all.backends().get("reviews").get(Series.HOME_BYTES).sum()).isEqualTo(1000);
  }

  private BackendMeasurements measured(String name) {
    return recorder.measure(store, 0).backends().get(name);
  }

  private static Counts oneAt(long nanos) {
    return oneIn(LatencyScale.bucket(nanos));
  }

  private static Counts oneIn(int bucket) {
    long[] counts = new long[LatencyScale.BUCKETS];
    counts[bucket] = 1;
    return Counts.of(counts);
  }
}
