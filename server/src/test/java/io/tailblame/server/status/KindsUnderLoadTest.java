package io.tailblame.server.status;

import static io.tailblame.server.status.KindsOfPageTest.CRAWLER;
import static io.tailblame.server.status.KindsOfPageTest.PRODUCT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.policy.PageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pages of several kinds read new keys of one backend. Each case stands beside its control. */
class KindsUnderLoadTest {
  private static final long MS = 1_000_000;

  private final VirtualFleet fleet = new VirtualFleet(1 << 20, "a");
  private final VirtualFleet.Origin backend = fleet.backend("a");
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> servers = new ArrayList<>(List.of("s1", "s2", "s3"));
  private long keys;
  private long countedFromNanos = Long.MAX_VALUE;

  /** The pages of one kind, which arrive at random. */
  private final class Traffic {
    private final PageKind kind;
    private final int misses;
    private int pages;
    private int failed;
    private int good;

    Traffic(PageKind kind, int misses) {
      this.kind = kind;
      this.misses = misses;
    }

    Traffic at(double perSecond) {
      fleet.schedule((long) (1e9 * random.nextExponential() / perSecond), () -> at(perSecond));
      send();
      return this;
    }

    /** Sends pages for a spell that begins after a delay. */
    Traffic during(double fromSeconds, double untilSeconds, double perSecond) {
      for (double at = fromSeconds; at < untilSeconds; at += random.nextExponential() / perSecond) {
        fleet.schedule((long) (1e9 * at), this::send);
      }
      return this;
    }

    void send() {
      Engine engine = fleet.engine(servers.get(random.nextInt(servers.size())));
      long sentNanos = fleet.nanos();
      Page page = engine.openPage(kind, sentNanos);
      Round round = page.round();
      List<Miss> open =
          IntStream.range(0, misses)
              .mapToObj(
                  i -> round.lookup(engine.backend("a"), Key.of("k" + keys++), new HeapSink()))
              .toList();
      round.send(
          () -> {
            page.close();
            if (sentNanos >= countedFromNanos) {
              boolean whole = open.stream().allMatch(miss -> miss.value() != null);
              pages++;
              failed += whole ? 0 : 1;
              good += whole && fleet.nanos() - sentNanos <= kind.goalNanos() ? 1 : 0;
            }
          });
    }

    double failedPart() {
      return (double) failed / pages;
    }

    double goodPart() {
      return (double) good / pages;
    }
  }

  @BeforeEach
  void sendNoOtherPages() {
    fleet.idle = true;
    backend.millis = 20;
    backend.sigma = 0.3;
  }

  /** Lets the fleet settle, and then counts the pages of 20 s. */
  private void settleAndCount() {
    fleet.run(15);
    countedFromNanos = fleet.nanos();
    fleet.run(20);
  }

  private void loseTwoThirdsOfTheCapacity() {
    fleet.run(15);
    backend.millis *= 3;
    settleAndCount();
  }

  private double failedBasketsBesideProductsWithAGoalOf(int millis) {
    PageKind product = PageKind.of("product", millis * MS).withPriority(1);
    PageKind basket = PageKind.of("basket", 150 * MS).withPriority(2).withDeadlineNanos(250 * MS);
    fleet.setKinds(product, basket);
    backend.workers = 16;
    new Traffic(product, 2).at(190);
    Traffic baskets = new Traffic(basket, 2).at(10);
    loseTwoThirdsOfTheCapacity();
    return baskets.failedPart();
  }

  @Test
  void majorPagesAreServedInAnOverload() {
    assertThat(failedBasketsBesideProductsWithAGoalOf(150)).isLessThan(0.1);
  }

  @Test
  void majorPagesAreServedInAnOverloadThoughTheFirstKindsGoalIsPastTheirDeadline() {
    assertThat(failedBasketsBesideProductsWithAGoalOf(400)).isLessThan(0.1);
  }

  private double failedCheckoutsBeside(PageKind product) {
    PageKind checkout = PageKind.of("checkout", 300 * MS).withPriority(2);
    fleet.setKinds(product, checkout);
    backend.workers = 16;
    backend.cutsOff = true;
    new Traffic(product, 2).at(196);
    Traffic checkouts = new Traffic(checkout, 2).at(1);
    loseTwoThirdsOfTheCapacity();
    return checkouts.failedPart();
  }

  private double failedCheckoutsInASurgeOfSmallPages(int misses) {
    PageKind checkout =
        PageKind.of("checkout", 1000 * MS).withPriority(2).withDeadlineNanos(1500 * MS);
    backend.unbatched = true;
    servers.forEach(fleet::start);
    fleet.setKinds(PRODUCT, checkout);
    backend.millis = 40;
    backend.workers = 14;
    new Traffic(PRODUCT, 1).during(0, 10, 120).during(10, 35, 450);
    Traffic checkouts = new Traffic(checkout, misses).during(10, 35, 100.0 / misses);
    settleAndCount();
    return checkouts.failedPart();
  }

  @Test
  void largeMajorPagesAreServedInASurgeOfSmallPages() {
    assertThat(failedCheckoutsInASurgeOfSmallPages(30)).isLessThan(0.04);
  }

  @Test
  @ExpectedToFail("one such page has most of a server's recent fetches by itself")
  void veryLargeMajorPagesAreServedInASurgeThoughServersDoNotPool() {
    assertThat(failedCheckoutsInASurgeOfSmallPages(90)).isLessThan(0.04);
  }

  @Test
  void rareMajorPagesAreServedInAnOverload() {
    assertThat(failedCheckoutsBeside(PRODUCT)).isLessThan(0.1);
  }

  @Test
  void rareMajorPagesAreServedInAnOverloadOfOtherPagesOptionalParts() {
    assertThat(failedCheckoutsBeside(PRODUCT.withOptional("a", 80 * MS))).isLessThan(0.1);
  }

  private double goodPartOfPatientPagesWhoseBackendHasADeadlineOf(int millis) {
    PageKind results = PageKind.of("results", 1000 * MS).withDeadlineNanos(1500 * MS);
    var settings = AllocatorSettings.of(results.goalNanos());
    settings = settings.withRule("a", settings.rule("a").withDeadlineNanos(millis * MS));
    fleet.configure(new ControllerSettings(Allocators.TAIL_BLAME, settings, false));
    fleet.setDeadline("a", millis);
    fleet.setKinds(results);
    backend.millis = 200;
    backend.sigma = 0.2;
    backend.workers = 100;
    Traffic pages = new Traffic(results, 2).at(150);
    loseTwoThirdsOfTheCapacity();
    return pages.goodPart();
  }

  @Test
  void pagesWithTheirBackendsLongDeadlineMeetTheirGoalAsFarAsAnOverloadAllows() {
    assertThat(goodPartOfPatientPagesWhoseBackendHasADeadlineOf(1500)).isGreaterThan(0.35);
  }

  @Test
  void pagesWithTheirKindsLongDeadlineMeetTheirGoalAsFarAsAnOverloadAllows() {
    assertThat(goodPartOfPatientPagesWhoseBackendHasADeadlineOf(500)).isGreaterThan(0.35);
  }

  private double failedPartOfALightCrawl() {
    servers.retainAll(List.of("s1"));
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.millis = 90;
    backend.sigma = 0.2;
    new Traffic(PRODUCT, 2).at(40);
    Traffic crawl = new Traffic(CRAWLER, 4).at(10);
    settleAndCount();
    return crawl.failedPart();
  }

  @Test
  void aLightCrawlOfAnIdleBackendIsServed() {
    assertThat(failedPartOfALightCrawl()).isLessThan(0.02);
  }

  @Test
  void aLightCrawlOfAnIdleBackendIsServedThoughMostAnswersAreFarQuickerThanTheRest() {
    backend.quickPart = 0.6;

    assertThat(failedPartOfALightCrawl()).isLessThan(0.02);
  }

  private double failedPartOfOverlappingPagesAtASlowBackend(int priority) {
    servers.retainAll(List.of("s1"));
    PageKind patient =
        PageKind.of("patient", 1000 * MS).withPriority(priority).withDeadlineNanos(1500 * MS);
    fleet.setKinds(PRODUCT, patient);
    backend.millis = 600;
    backend.sigma = 0.001;
    Traffic pages = new Traffic(patient, 20);
    for (int turn = 0; turn < 30; turn++) {
      fleet.schedule(turn * 1500L * MS, pages::send);
      fleet.schedule((turn * 1500L + 50) * MS, pages::send);
    }
    settleAndCount();
    return pages.failedPart();
  }

  @Test
  void twoPagesAtOnceAreServedByABackendThatIsSlowButIdle() {
    assertThat(failedPartOfOverlappingPagesAtASlowBackend(PRODUCT.priority())).isZero();
  }

  @Test
  void twoMinorPagesAtOnceAreServedByABackendThatIsSlowButIdle() {
    assertThat(failedPartOfOverlappingPagesAtASlowBackend(CRAWLER.priority())).isZero();
  }

  private double goodProductsBesideACrawlInPagesOf(int misses) {
    servers.retainAll(List.of("s1"));
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.workers = 8;
    Traffic products = new Traffic(PRODUCT, 2).at(90);
    fleet.run(15);
    new Traffic(CRAWLER, misses).at(120.0 / misses);
    settleAndCount();
    return products.goodPart();
  }

  @Test
  void pagesMeetTheirGoalBesideSmallMinorPages() {
    assertThat(goodProductsBesideACrawlInPagesOf(2)).isGreaterThan(0.99);
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "16, 100"})
  void largeMinorPagesAreServedByABackendThatHasRoomForTheirBatches(int workers, int perSecond) {
    servers.retainAll(List.of("s1"));
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.millis = 40;
    backend.workers = workers;
    backend.servesWholeBatches = true;
    new Traffic(PRODUCT, 1).at(4);
    countedFromNanos = fleet.nanos();
    Traffic crawl = new Traffic(CRAWLER, 50).during(10, 20, perSecond);

    fleet.run(21);

    assertThat(crawl.failedPart()).isLessThan(0.02);
  }

  private Traffic productsBesideBatchesThatTakeLongerForEachKey(int misses, int keysASecond) {
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.workers = 8;
    backend.buffersBatches = true;
    Traffic products = new Traffic(PRODUCT, 2).at(75);
    new Traffic(CRAWLER, misses).during(8, 35, (double) keysASecond / misses);
    settleAndCount();
    return products;
  }

  @ParameterizedTest
  @CsvSource({"100, 60", "24, 800"})
  void pagesMeetTheirGoalBesideMinorBatchesThatTakeLongerForEachKey(int misses, int keysASecond) {
    Traffic products = productsBesideBatchesThatTakeLongerForEachKey(misses, keysASecond);

    assertThat(products.goodPart()).isGreaterThan(0.93);
  }

  @Test
  @ExpectedToFail("a batch is cut only after it has held others up, and soon grows again")
  void pagesMeetTheirGoalBesideAHeavyCrawlOfVeryLargeBatches() {
    assertThat(productsBesideBatchesThatTakeLongerForEachKey(100, 800).goodPart())
        .isGreaterThan(0.97);
  }

  @Test
  void pagesMeetTheirGoalBesideLargeMinorPages() {
    assertThat(goodProductsBesideACrawlInPagesOf(48)).isGreaterThan(0.99);
  }

  @ParameterizedTest
  @CsvSource({"20, 8, 24, true", "20, 8, 24, false", "20, 8, 4, true", "80, 32, 24, true"})
  void aSuddenCrawlOfAQuietBackendFailsNoOtherPageAndIsServedOnceItIsLight(
      int millis, int workers, int misses, boolean unbatched) {
    backend.unbatched = unbatched;
    servers.forEach(fleet::start);
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.millis = millis;
    backend.workers = workers;
    countedFromNanos = fleet.nanos();
    Traffic products = new Traffic(PRODUCT, 1).during(0, 8, 1).during(8, 12, 15);
    new Traffic(CRAWLER, misses).during(8, 10, 1000.0 / misses).during(10, 12, 72.0 / misses);
    Traffic lightCrawl = new Traffic(CRAWLER, misses).during(12, 17, 72.0 / misses);

    fleet.run(18);

    assertThat(products.failedPart()).isZero();
    assertThat(lightCrawl.failedPart()).isLessThan(0.2);
  }

  @ParameterizedTest
  @CsvSource({"20, 8, 24, 333", "40, 16, 50, 667", "10, 16, 100, 500", "20, 16, 100, 1000"})
  void minorPagesThatOutnumberTheWorkersButNeverOverlapAreServed(
      int millis, int workers, int misses, int gapMillis) {
    servers.retainAll(List.of("s1", "s2"));
    backend.unbatched = true;
    servers.forEach(fleet::start);
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.millis = millis;
    backend.workers = workers;
    new Traffic(PRODUCT, 1).at(10);
    Traffic crawl = new Traffic(CRAWLER, misses);
    for (long at = 10_000; at < 35_000; at += gapMillis) {
      fleet.schedule(at * MS, crawl::send);
    }

    settleAndCount();

    assertThat(crawl.failedPart()).isLessThan(0.03);
  }

  @Test
  void mostMinorPagesAreSoonServedAgainByABackendThatHasSlowedButHasRoom() {
    fleet.setKinds(PRODUCT, CRAWLER);
    backend.millis = 40;
    backend.sigma = 0;
    new Traffic(PRODUCT, 1).at(300);
    Traffic crawl = new Traffic(CRAWLER, 1).at(100);
    fleet.run(15);
    backend.millis = 100;
    fleet.run(2);
    countedFromNanos = fleet.nanos();

    fleet.run(3);

    assertThat(crawl.failedPart()).isLessThan(0.15);
  }

  @Test
  void pagesOfOneMissAreSeldomRefusedInASurgeOfLargePages() {
    fleet.setKinds(PRODUCT);
    backend.workers = 16;
    Traffic small = new Traffic(PRODUCT, 1).at(100);
    new Traffic(PRODUCT, 10).at(20);
    new Traffic(PRODUCT, 100).during(12, 35, 12);

    settleAndCount();

    assertThat(small.failedPart()).isLessThan(0.15);
  }
}
