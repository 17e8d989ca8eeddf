package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Series;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A page's kind sets its deadline, what it can do without, and whose fetches go first. */
class PageKindsTest {
  private static final PageKind PRODUCT =
      PageKind.of("product", 150 * MS).withPriority(1).withOptional("ads", 50 * MS);
  private static final PageKind CHECKOUT =
      PageKind.of("checkout", 300 * MS).withPriority(2).withDeadlineNanos(SECOND);
  private static final PageKind CRAWLER = PageKind.of("crawler", 450 * MS);
  private static final PageKinds KINDS = new PageKinds(List.of(PRODUCT, CHECKOUT, CRAWLER));

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin prices = cell.addOrigin("prices");
  private final Origin ads = cell.addOrigin("ads");
  private Server asker;
  private int keys;
  private int policies;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPageWaitsOnlySoLongForAnOptionalPartWhoseFetchStillFillsTheCache(int servers) {
    start(servers);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(200 * MS, 0));

    List<Read> reads = send(PRODUCT, ads, 20);
    time.pass(300 * MS);

    assertThat(reads).allMatch(read -> read.content.equals(Read.LEFT_OUT));
    assertThat(reads).allMatch(read -> Math.abs(read.tookNanos - 50 * MS) < MS);
    assertThat(asker.peek(ads, keysOf(reads))).hasSize(20);
    assertThat(asker.engine.measure().allFailedPages()).isZero();
    assertThat(measured(ads).get(Series.BLOCKED).sum()).isZero();
    assertThat(measured(ads).count(Counter.LEFT_OUT)).isEqualTo(20);
  }

  @Test
  void aFullServerKeepsAPartThatWasLeftOutSinceTheNextPageCannotWaitForItEither() {
    start(3);
    Partition ballast = asker.engine.store().open("ballast");
    for (int key = 0; !ballast.isFull(); key++) {
      ballast.write(Key.of("k" + key), Value.wrap(new byte[3000]), 1, Tier.HOME);
    }

    List<Read> reads = send(PRODUCT.withOptional("ads", 0), ads, 20);
    time.pass(300 * MS);

    assertThat(reads).allMatch(read -> read.content.equals(Read.LEFT_OUT));
    assertThat(asker.peek(ads, keysOf(reads))).hasSize(20);
  }

  @Test
  @ExpectedToFail(
      value = "a full store declines a value that is worth less than all that it would evict",
      withExceptions = AssertionError.class)
  void aServerThatIsFullOfSmallValuesInUseKeepsALargePartThatWasLeftOut() {
    start(1);
    Partition ballast = asker.engine.store().open("ballast");
    var random = new SplittableRandom(1);
    long smallKeys = asker.engine.measure().capacityBytes() / 100;
    for (int lookup = 0; lookup < 10 * smallKeys; lookup++) {
      Key key = Key.of("k" + random.nextLong(smallKeys));
      if (ballast.read(key, new HeapSink()) == Partition.ABSENT) {
        ballast.write(key, Value.wrap(new byte[100]), 1, Tier.HOME);
      }
    }
    ads.paddingBytes = key -> 8000;
    asker.fetchReplies.delay(200 * MS, 0);

    List<Read> reads = send(PRODUCT, ads, 20);
    time.pass(300 * MS);

    assertThat(asker.peek(ads, keysOf(reads))).hasSize(20);
  }

  @Test
  void anOptionalPartThatFailsIsLeftOutButAnotherKindStillNeedsIt() {
    start(1);
    asker.refused = 1;

    List<Read> optional = send(PRODUCT, ads, 1);
    List<Read> needed = send(CHECKOUT, ads, 1);
    time.pass(10 * MS);

    assertThat(optional.get(0).content).isEqualTo(Read.LEFT_OUT);
    assertThat(needed.get(0).content).isEqualTo(Read.FAILED);
    assertThat(asker.engine.measure().allFailedPages()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aKindsDeadlineReplacesItsBackends(int servers) {
    start(servers);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(700 * MS, 0));

    List<Read> patient = send(CHECKOUT, prices, 10);
    List<Read> usual = send(PRODUCT, prices, 10);
    List<Read> hasty = send(PRODUCT.withDeadlineNanos(100 * MS), prices, 10);
    time.pass(SECOND);

    assertThat(patient).allMatch(read -> read.content.equals("v0"));
    assertThat(usual).allMatch(read -> read.content.equals(Read.FAILED));
    assertThat(hasty)
        .allMatch(read -> read.content.equals(Read.FAILED) && read.tookNanos <= 100 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void underABudgetAMajorPageGoesFirstAndAMinorPageIsRefused(int servers) {
    start(servers);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(60 * MS, 0));
    List<Read> checkouts = new ArrayList<>();
    List<Read> products = new ArrayList<>();
    List<Read> crawls = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      limitTo(2.0f / servers);
      products.addAll(send(PRODUCT, prices, 1));
      crawls.addAll(send(CRAWLER, prices, 1));
      checkouts.addAll(step % 20 == 0 ? send(CHECKOUT, prices, 2) : List.of());
      time.pass(10 * MS);
    }
    time.pass(SECOND);

    assertThat(checkouts).allMatch(read -> read.content.equals("v0") && read.tookNanos < 70 * MS);
    assertThat(served(products)).isBetween(120L, 400L);
    assertThat(served(crawls)).isLessThan(served(products) / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void minorPagesAreServedInFullWhileTheBackendHasRoom(int servers) {
    start(servers);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(15 * MS, 10 * MS));
    List<Read> crawls = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      List<Read> page = send(CRAWLER, prices, 20);
      crawls.addAll(step < 100 ? List.of() : page);
      time.pass(5 * MS);
    }
    time.pass(SECOND);

    assertThat(served(crawls)).isEqualTo(crawls.size());
  }

  @Test
  void aMajorPageIsServedWhileOtherPagesFetchesAreFarOverANewBudget() {
    start(1);
    asker.fetchReplies.delay(800 * MS, 0);
    for (int step = 0; step < 30; step++) {
      limitTo(1);
      send(PRODUCT, prices, 2);
      time.pass(25 * MS);
    }
    limitTo(500);
    time.pass(500 * MS);
    send(PRODUCT, prices, 100);
    limitTo(1);

    List<Read> checkout = send(CHECKOUT, prices, 4);
    time.pass(SECOND);

    assertThat(served(checkout)).isEqualTo(4);
  }

  @Test
  void aRefusedMinorPageGetsNoFetchFromAnyServer() {
    start(3);
    prices.serviceNanos = 5 * MS;
    sendForSeconds(2);
    List<List<Read>> crawls = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      crawls.add(send(CRAWLER, prices, 4));
      time.pass(MS);
    }
    time.pass(SECOND);

    assertThat(crawls)
        .filteredOn(
            page ->
                page.stream()
                    .anyMatch(
                        read -> read.content.equals(Read.FAILED) && read.tookNanos < 100 * MS))
        .isNotEmpty()
        .allMatch(page -> served(page) == 0);
  }

  @Test
  void aRefusedMinorPageBlamesOnlyTheBackendThatIsBusy() {
    start(1);
    overloadPrices();
    Engine engine = asker.engine;
    Round round = engine.openPage(CRAWLER, asker.host.nanos()).round();
    Miss busy = round.lookup(engine.backend("prices"), Key.of("a"), new HeapSink());
    Miss healthy = round.lookup(engine.backend("ads"), Key.of("b"), new HeapSink());
    round.send(() -> {});

    assertThat(busy.failure()).hasMessageContaining("it is busy");
    assertThat(healthy.failure()).hasMessageContaining("since prices is busy");
  }

  @Test
  void aMissWhosePriceComesAfterItsPagesRefusalNamesTheBusyBackendToo() {
    start(2);
    cell.peerWire("s1", "s0").delay(40 * MS, 0);
    time.pass(5 * SECOND);
    overloadPrices();
    Engine engine = asker.engine;
    Round round = engine.openPage(CRAWLER, asker.host.nanos()).round();
    List<Miss> healthy = new ArrayList<>();
    for (int key = 0; key < 10; key++) {
      var unused = round.lookup(engine.backend("prices"), Key.of("a" + key), new HeapSink());
      healthy.add(round.lookup(engine.backend("ads"), Key.of("b" + key), new HeapSink()));
    }
    round.send(() -> {});
    time.pass(SECOND);

    assertThat(healthy)
        .allSatisfy(
            miss -> assertThat(miss.failure()).hasMessageContaining("since prices is busy"));
  }

  @Test
  void aPartThatWasLeftOutBeforeItsPriceCameIsStillFetched() {
    start(3);
    overloadPrices();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(MS, 0));
    limitTo(500);
    time.pass(300 * MS);

    List<Read> reads = send(PRODUCT.withOptional("prices", 0), prices, 20);
    time.pass(300 * MS);

    assertThat(reads).allMatch(read -> read.content.equals(Read.LEFT_OUT));
    assertThat(asker.peek(prices, keysOf(reads))).hasSize(20);
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "700, 5"})
  void aPartThatWasLeftOutIsUnmetOnlyIfItMissesItsDeadlineToo(int millis, int unmet) {
    start(1);
    asker.fetchReplies.delay(millis * MS, 0);

    send(PRODUCT, ads, 5);
    time.pass(SECOND);

    assertThat(measured(ads).count(Counter.UNMET_PARTS)).isEqualTo(unmet);
  }

  @Test
  void aPageThatIsTwentyPrioritiesDownIsServedByAnIdleBackend() {
    start(1);
    List<PageKind> ladder =
        IntStream.rangeClosed(0, 20)
            .mapToObj(down -> PageKind.of("k" + down, SECOND).withPriority(-down))
            .toList();
    asker.engine.setPageKinds(new PageKinds(ladder));

    List<Read> reads = send(ladder.get(20), prices, 2);
    time.pass(SECOND);

    assertThat(served(reads)).isEqualTo(2);
  }

  private void overloadPrices() {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(100 * MS, 0));
    for (int step = 0; step < 150; step++) {
      limitTo(0.1f);
      send(PRODUCT, prices, 2);
      time.pass(10 * MS);
    }
  }

  @Test
  void minorPagesAreServedSoonAfterTheBackendHasStalled() {
    start(1);
    asker.fetchReplies.delay(10 * MS, 0);
    sendForSeconds(3);
    asker.fetchReplies.hold();
    sendForSeconds(1);
    asker.fetchReplies.heal();
    asker.fetchReplies.delay(10 * MS, 0);
    sendForSeconds(1);

    List<Read> crawls = sendForSeconds(2);
    time.pass(SECOND);

    assertThat(served(crawls)).isEqualTo(crawls.size());
  }

  @Test
  void minorPagesAreServedSoonAfterABackendWithRoomHasSlowed() {
    start(1);
    asker.fetchReplies.delay(5 * MS, 0);
    sendForSeconds(3);
    asker.fetchReplies.delay(120 * MS, 0);
    sendForSeconds(3);

    List<Read> crawls = sendForSeconds(3);
    time.pass(SECOND);

    assertThat(served(crawls)).isEqualTo(crawls.size());
  }

  @Test
  void aBurstOfMinorPagesIsServedByASlowBackendThatHasRoom() {
    start(1);
    asker.fetchReplies.delay(150 * MS, 0);
    sendForSeconds(5);
    List<Read> crawls = new ArrayList<>();
    IntStream.range(0, 6).forEach(page -> crawls.addAll(send(CRAWLER, prices, 4)));
    time.pass(SECOND);

    assertThat(served(crawls)).isEqualTo(crawls.size());
  }

  /** Sends product pages and crawls, and returns the crawls. */
  private List<Read> sendForSeconds(int seconds) {
    List<Read> crawls = new ArrayList<>();
    for (int step = 0; step < 20 * seconds; step++) {
      send(PRODUCT, prices, 1);
      crawls.addAll(send(CRAWLER, prices, 1));
      time.pass(50 * MS);
    }
    return crawls;
  }

  @Test
  void aKeyThatAMinorPageWaitsForGoesAtOnceWhenAnotherPageWantsIt() {
    start(1);
    asker.fetchReplies.delay(100 * MS, 0);
    send(CRAWLER, prices, 1);
    time.pass(MS);
    Read crawl = send(CRAWLER, prices, 1).get(0);
    time.pass(MS);
    assertThat(asker.fetches).isOne();

    Read product = asker.read(prices, crawl.key);

    assertThat(product.tookNanos).isLessThan(105 * MS);
    assertThat(crawl.content).isEqualTo("v0");
  }

  @Test
  void aRankCountsThePrioritiesBetweenAKindAndTheMainKind() {
    var kinds =
        new PageKinds(
            IntStream.of(10, 50, 50, 90, -7, 10)
                .mapToObj(priority -> PageKind.of("k" + keys++, SECOND).withPriority(priority))
                .toList());

    assertThat(kinds.all()).map(kinds::rankOf).containsExactly(0, 1, 1, 2, -1, 0);
  }

  private void start(int servers) {
    for (int i = 0; i < servers; i++) {
      asker = cell.start("s" + i, same -> same);
      asker.engine.setPageKinds(KINDS);
    }
    cell.join();
    time.pass(5 * SECOND);
  }

  private List<Read> send(PageKind kind, Origin origin, int lookups) {
    return asker.send(
        kind, IntStream.range(0, lookups).mapToObj(i -> new Read(origin, "k" + keys++)).toList());
  }

  private void limitTo(float budget) {
    var allocation = Allocation.SHARED.withFetchBudgets(Map.of(prices.name, budget));
    var policy = new Policy(new PolicyVersion(++policies, "c", 0), allocation);
    cell.servers.values().forEach(server -> server.engine.apply(policy));
  }

  private BackendMeasurements measured(Origin origin) {
    return asker.engine.measure().backends().get(origin.name);
  }

  private static String[] keysOf(List<Read> reads) {
    return reads.stream().map(read -> read.key).toArray(String[]::new);
  }

  private static long served(List<Read> reads) {
    return reads.stream().filter(read -> read.content.equals("v0")).count();
  }
}
