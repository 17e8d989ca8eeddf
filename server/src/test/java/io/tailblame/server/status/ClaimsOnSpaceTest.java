package io.tailblame.server.status;

import static io.tailblame.server.status.KindsOfPageTest.PRODUCT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.policy.PageKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Product pages meet their goal only while reviews has most of the cache. A major kind with a tight
 * goal reads stock, and may take that space only if it has the pages, and the space would help.
 */
class ClaimsOnSpaceTest {
  private static final int CACHE_BYTES = 1 << 20;
  private static final int TILL_KEYS = 700;
  private static final PageKind TILL =
      PageKind.of("till", MILLISECONDS.toNanos(30)).withPriority(2);

  private final VirtualFleet fleet = new VirtualFleet(CACHE_BYTES, "reviews", "stock");

  @BeforeEach
  void makeReviewsSlow() {
    fleet.idle = true;
    fleet.backend("reviews").millis = 65;
    fleet.backend("reviews").sigma = 0.5;
    fleet.backend("stock").millis = 30;
    fleet.backend("stock").sigma = 0.4;
    fleet.setKinds(PRODUCT, TILL);
    fleet.addPages(PRODUCT, 300, "reviews", 700);
  }

  private double partOfReviewsAfter(int seconds) {
    return (double) fleet.run(seconds).backends().get("reviews").heldBytes() / CACHE_BYTES;
  }

  private void sendTills(int count, long gapNanos) {
    for (int i = 0; i < count; i++) {
      fleet.schedule(i * gapNanos, () -> fleet.sendPage(TILL, "stock", TILL_KEYS, false));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100})
  void aFewPagesOfAMajorKindTakeNoSpaceThatManyPagesNeed(int pages) {
    fleet.addPages(PRODUCT, 300, "stock", TILL_KEYS);
    double before = partOfReviewsAfter(60);

    sendTills(pages, SECONDS.toNanos(100) / pages);

    assertThat(before).isGreaterThan(0.65);
    assertThat(partOfReviewsAfter(100)).isGreaterThan(0.65);
  }

  @Test
  void aBusyMajorKindTakesSpaceAndGivesItBackOnceItStops() {
    fleet.addPages(PRODUCT, 300, "stock", TILL_KEYS);
    sendTills(100 * 90, MILLISECONDS.toNanos(10));

    assertThat(partOfReviewsAfter(90)).isLessThan(0.4);
    assertThat(partOfReviewsAfter(300)).isGreaterThan(0.65);
  }

  @Test
  void freshReadsWinNoSpaceForTheOtherLookupsOfTheirBackend() {
    fleet.addPages(PRODUCT, 300, "stock", TILL_KEYS);
    fleet.addFreshPages(TILL, 300, "stock", TILL_KEYS);

    assertThat(partOfReviewsAfter(90)).isGreaterThan(0.65);
  }

  @Test
  void freshReadsCostTheirBackendNoSpaceThatItsOtherLookupsNeed() {
    fleet.addPages(PRODUCT, 300, "stock", TILL_KEYS);
    fleet.addFreshPages(PRODUCT, 1500, "reviews", 5000);

    assertThat(partOfReviewsAfter(90)).isGreaterThan(0.65);
  }
}
