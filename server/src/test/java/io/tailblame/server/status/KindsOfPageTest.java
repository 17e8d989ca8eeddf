package io.tailblame.server.status;

import static io.tailblame.server.status.VirtualFleet.metrics;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.policy.PageKind;
import org.junit.jupiter.api.Test;

/** The controller judges each kind of page by its own goal, and gives space by priority. */
class KindsOfPageTest {
  private static final long MS = 1_000_000;
  private static final int MANY_KEYS = 10_000_000;
  static final PageKind PRODUCT = PageKind.of("product", 150 * MS).withPriority(1);
  static final PageKind CHECKOUT = PageKind.of("checkout", 300 * MS).withPriority(2);
  static final PageKind CRAWLER = PageKind.of("crawler", 450 * MS);

  private final VirtualFleet fleet = new VirtualFleet(1 << 20, "reviews", "stock");

  @Test
  void crawlersThatFailRaiseNoAlarmAndDrawNoBlameOrBudget() {
    PageKind hasty = CRAWLER.withDeadlineNanos(2 * MS);
    fleet.setKinds(PRODUCT, hasty);
    fleet.addPages(hasty, 200, "stock", MANY_KEYS);

    FleetStatus status = fleet.run(20);

    assertThat(status.describe())
        .contains("product: p99", "100.0% of crawler pages fail")
        .doesNotContain("ALARM");
    assertThat(status.pagesPerSecond()).isCloseTo(300, within(5.0));
    assertThat(status.kinds().get(1).pagesPerSecond()).isCloseTo(200, within(5.0));
    assertThat(status.backends().get("stock").failedPageRatio()).isZero();
    assertThat(status.backends().get("stock").fetchBudget()).isZero();
  }

  @Test
  void eachKindIsJudgedByItsOwnGoal() throws Exception {
    PageKind search = PageKind.of("search", 100 * MS).withPriority(1);
    fleet.setKinds(PRODUCT.withOptional("stock", 20 * MS), CHECKOUT, search);
    fleet.backend("stock").millis = 200;
    fleet.addPages(CHECKOUT, 20, "stock", MANY_KEYS);
    fleet.addPages(search, 20, "stock", MANY_KEYS);

    FleetStatus status = fleet.run(20);

    assertThat(status.kinds())
        .extracting(KindStatus::verdict)
        .containsExactly(Verdict.WITHIN_GOAL, Verdict.WITHIN_GOAL, Verdict.OVER_GOAL);
    assertThat(status.kinds().get(0).thinRatio()).isBetween(0.2, 0.9);
    assertThat(status.describe())
        .contains(
            "ALARM: search pages have a p99 of",
            "of product pages go without an optional part; lookups are left out at stock")
        .containsPattern("checkout +2 +20 +0.0% +0.0% +2[\\d.]+ms +300ms +within its goal");
    assertThat(metrics(status))
        .contains("tailblame_fleet_kind_goal_seconds{kind=\"checkout\"} 0.3");
    assertThat(Json.read(Json.write(status))).isEqualTo(status);
  }

  @Test
  void aBackendThatFailsOnlyCheckoutsIsSaidToFailThem() {
    PageKind hasty = CHECKOUT.withDeadlineNanos(2 * MS);
    fleet.setKinds(PRODUCT, hasty);
    fleet.addPages(hasty, 20, "stock", MANY_KEYS);

    FleetStatus status = fleet.run(10);

    assertThat(status.backends().get("stock").failedPageRatio()).isGreaterThan(0.9);
    assertThat(status.backends().get("reviews").failedPageRatio()).isZero();
    assertThat(status.describe())
        .containsPattern("stock is failing.* of checkout pages")
        .contains("checkout pages fail, mostly because of stock");
  }

  @Test
  void aKindThatIsOverItsGoalNamesTheBackendToBlame() {
    PageKind instant = PageKind.of("instant", 2 * MS).withPriority(1);
    fleet.setKinds(PRODUCT, instant);
    fleet.addPages(instant, 20, "reviews", MANY_KEYS);

    FleetStatus status = fleet.run(10);

    assertThat(status.kinds().get(1).blame()).containsOnlyKeys("reviews");
    assertThat(status.describe()).contains("over their goal of 2ms, mostly because of reviews");
  }

  @Test
  void aControllerWarnsOfAKindThatOnlyServersList() {
    fleet.setKinds(PRODUCT);
    fleet.setServersKinds(PRODUCT, CHECKOUT);
    fleet.addPages(CHECKOUT, 20, "stock", MANY_KEYS);

    assertThat(fleet.run(10).describe())
        .contains(
            "servers have checkout pages, 20 a second, but this controller's fleet file lacks");
  }

  @Test
  void aStatusThatHasNoFieldForKindsIsStillRead() throws Exception {
    FleetStatus status = fleet.run(5);
    var json = (ObjectNode) new ObjectMapper().readTree(Json.write(status));

    assertThat(Json.read(json.without("kinds").toString())).isEqualTo(status);
  }

  @Test
  void aSlowerOptionalBackendLeavesTheCacheToABackendThatPagesNeed() {
    fleet.setKinds(PRODUCT.withOptional("reviews", 80 * MS));
    fleet.backend("reviews").millis = 220;
    fleet.backend("stock").millis = 90;
    fleet.backend("stock").spread = 0.9;

    FleetStatus status = fleet.run(120);

    assertThat(status.backends().get("stock").heldBytes())
        .isGreaterThan(3 * status.backends().get("reviews").heldBytes());
  }

  @Test
  void anOptionalBackendGetsTheSpaceThatIsSpare() {
    fleet.setKinds(PRODUCT.withOptional("reviews", 80 * MS));
    fleet.backend("reviews").millis = 220;
    fleet.backend("stock").millis = 130;
    fleet.backend("stock").keys = 100;

    assertThat(fleet.run(90).backends().get("reviews").heldBytes()).isGreaterThan(700 << 10);
  }

  @Test
  void aCrawlWinsItsBackendNoSpace() {
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(CRAWLER, 600, "stock", 3000);

    FleetStatus status = fleet.run(90);

    assertThat(status.backends().get("stock").share()).isLessThan(0.55);
  }

  @Test
  void aKindWithATighterGoalWinsItsBackendSpace() {
    PageKind instant = PageKind.of("instant", 4 * MS).withPriority(2);
    fleet.setKinds(PRODUCT, instant);
    fleet.addPages(instant, 30, "stock", 300);

    assertThat(fleet.run(90).backends().get("stock").share()).isGreaterThan(0.7);
  }
}
