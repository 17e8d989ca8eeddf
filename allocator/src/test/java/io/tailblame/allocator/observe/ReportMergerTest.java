package io.tailblame.allocator.observe;

import static io.tailblame.allocator.observe.ToyFleet.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportMergerTest {
  private static final long SECOND = 1000 * MS;
  private static final Store STORE = ArenaStore.sizesOnly(64 << 20);

  private final ReportMerger merger = new ReportMerger();

  private final class Server {
    final String name;
    final long incarnation;
    final Recorder recorder = new Recorder(1);
    final BackendRecorder reviews = recorder.open("reviews");
    final BackendRecorder stock = recorder.open("stock");

    Store store = STORE;

    Server(String name, long incarnation, int second) {
      this.name = name;
      this.incarnation = incarnation;
      report(second);
    }

    Server serve(int pages, BackendRecorder blocker, long nanos) {
      for (int i = 0; i < pages; i++) {
        PageTrace page = recorder.startPage();
        page.lookup(blocker, i, Tier.HOME, -1);
        page.waited(blocker, Key.of("any"), nanos, false);
        page.finish(nanos, false);
      }
      return this;
    }

    Server serve(int pages) {
      return serve(pages, stock, MS);
    }

    boolean report(int second) {
      Measurements measured = recorder.measure(store, second * SECOND);
      return merger.accept(name, incarnation, second, measured, 0, second * SECOND);
    }
  }

  @Test
  void findsTheFleetsTailAndNotEachServers() {
    var calm = new Server("calm", 1, 0);
    var troubled = new Server("troubled", 1, 0);
    calm.serve(900).report(1);
    troubled.serve(80).serve(20, troubled.reviews, 200 * MS).report(1);

    Observation fleet = merger.observe(SECOND);

    assertThat(fleet.p99Nanos()).isCloseTo(200e6, withinPercentage(10));
    assertThat(fleet.blame(fleet.backends().get("reviews").blocked())).isCloseTo(1, within(1e-9));
    assertThat(fleet.blame(fleet.backends().get("stock").blocked())).isZero();
  }

  @Test
  void seesHowMuchMoreOfItsCacheTheSmallestServerNeeds() {
    var small = new Server("small", 1, 0);
    var large = new Server("large", 1, 0);
    large.store = ArenaStore.sizesOnly(7 * (64 << 20));
    for (Server server : List.of(small, large)) {
      for (int i = 0; i < 1000; i++) {
        PageTrace page = server.recorder.startPage();
        page.lookup(server.stock, Key.of("k" + i % 100).hash(), Tier.HOME, 1000);
        page.finish(MS, false);
      }
      server.report(1);
    }

    Observation fleet = merger.observe(SECOND);

    assertThat(fleet.backends().get("stock").skew(fleet.capacityBytes())).isCloseTo(4, within(0.1));
  }

  @Test
  void lostAndOvertakenReportsChangeNoRate() {
    var server = new Server("a", 1, 0);
    server.serve(300).report(3);

    assertThat(server.report(2)).isFalse();
    assertThat(merger.observe(3 * SECOND).backends().get("stock").perSecond(Counter.LOOKUPS))
        .isCloseTo(100, within(1e-9));
  }

  @Test
  void aSilentServerIsCarriedThenStoodInForThenForgotten() {
    var small = new Server("small", 1, 0);
    new Server("large", 1, 0).serve(300).report(1);
    small.serve(100).report(1);
    merger.observe(SECOND);

    small.serve(100).report(2);
    assertThat(merger.observe(2 * SECOND).coverage()).isOne();

    small.serve(800).report(10);
    Observation partial = merger.observe(10 * SECOND);
    assertThat(partial.coverage()).isCloseTo(0.25, within(1e-9));
    assertThat(partial.pages().perSecond()).isCloseTo(400, within(1e-9));

    small.serve(100).report(700);
    assertThat(merger.observe(700 * SECOND).serversKnown()).isOne();
  }

  @Test
  void aServerThatComesBackUnderANewNameIsNotCountedTwice() {
    var steady = new Server("steady", 1, 0);
    new Server("killed", 1, 0).serve(100).report(1);
    new Server("cut off", 1, 0).serve(100).report(1);
    steady.serve(100).report(1);
    merger.observe(SECOND);

    new Server("renamed", 1, 9).serve(100).report(10);
    steady.serve(900).report(10);
    Observation fleet = merger.observe(10 * SECOND);

    assertThat(fleet.pages().perSecond()).isCloseTo(300, within(1e-9));
    assertThat(fleet.serversKnown()).isEqualTo(3);
  }

  @Test
  void theOperatorsViewIsOfWhatWasHeardInTheLastFiveSeconds() {
    var recent = new RecentObservations();
    var steady = new Server("steady", 1, 0);
    new Server("paused", 1, 0).serve(100).report(1);
    List<Long> rates = new ArrayList<>();
    for (int second = 1; second <= 9; second++) {
      steady.serve(100).report(second);
      Observation shown = recent.add(merger.observe(second * SECOND), second * SECOND);
      rates.add(Math.round(shown.pages().perSecond()));
    }

    assertThat(rates).containsExactly(200L, 200L, 200L, 200L, 180L, 160L, 140L, 120L, 100L);
  }

  @Test
  void aRestartIsNotReadAsCountsGoingBackwards() {
    new Server("a", 7, 50).serve(1000).report(51);
    merger.observe(51 * SECOND);
    new Server("a", 3, 0).serve(10).report(1);

    assertThat(merger.observe(52 * SECOND).pages().perSecond()).isCloseTo(10, within(1e-9));
  }
}
