package io.tailblame.server.status;

import static io.tailblame.server.status.KindsOfPageTest.CRAWLER;
import static io.tailblame.server.status.KindsOfPageTest.PRODUCT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Engine;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backend that has room should refuse no page, and one that has none should get a budget. */
class MisjudgedLoadTest {
  private final VirtualFleet fleet = new VirtualFleet("a");
  private final VirtualFleet.Origin backend = fleet.backend("a");

  @BeforeEach
  void missMostLookups() {
    backend.keys = Integer.MAX_VALUE;
    backend.millis = 10;
  }

  private long queueMillisAfterLosingCapacity() {
    backend.workers = 8;
    backend.cutsOff = true;
    fleet.run(20);
    backend.millis = 100;
    fleet.run(30);
    return backend.queueMillis();
  }

  @Test
  void aBackendThatPagesNeedLosesItsQueue() {
    fleet.setKinds(PRODUCT);

    assertThat(queueMillisAfterLosingCapacity()).isLessThan(500);
  }

  @Test
  void aBackendThatEveryPageCanDoWithoutLosesItsQueue() {
    fleet.setKinds(PRODUCT.withOptional("a", MILLISECONDS.toNanos(80)));

    assertThat(queueMillisAfterLosingCapacity()).isLessThan(500);
  }

  @Test
  void noMinorPageIsRefusedAtABackendThatHasOnlySlowed() {
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(CRAWLER, 100, "a", 10_000_000);
    fleet.run(20);
    backend.millis = 120;

    assertThat(fleet.run(5).kinds().get(1).failedPagesPerSecond()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "only holding minor pages back shows that a small rise is no queue",
      withExceptions = AssertionError.class)
  void noMinorPageIsRefusedAtABackendThatHasSlowedOnlyALittle() {
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(CRAWLER, 100, "a", 10_000_000);
    backend.millis = 40;
    fleet.run(15);
    backend.millis = 100;

    assertThat(fleet.run(5).kinds().get(1).failedPagesPerSecond()).isZero();
  }

  @Test
  void noPageIsRefusedAtABackendThatSlowsDuringASurgeButHasRoom() {
    backend.spread = 0.4;
    fleet.run(20);
    fleet.keysAPage = 4;
    backend.millis = 120;
    fleet.run(5);

    assertThat(fleet.failedLookups).isZero();
  }

  @Test
  void theExcessOfALongSurgeIsStillRefusedAtOnce() {
    fleet.idle = true;
    backend.workers = 8;
    backend.millis = 40;
    fleet.setKinds(PRODUCT);
    fleet.addPages(PRODUCT, 100, "a", Integer.MAX_VALUE);
    fleet.run(20);
    fleet.addPages(PRODUCT, 400, "a", Integer.MAX_VALUE);
    fleet.run(60);

    List<Miss> misses = new ArrayList<>();
    for (int key = 0; key < 20; key++) {
      Engine engine = fleet.engine("s1");
      Page page = engine.openPage(PRODUCT, fleet.nanos());
      Round round = page.round();
      misses.add(round.lookup(engine.backend("a"), Key.of("probe" + key), new HeapSink()));
      round.send(page::close);
      fleet.run(1);
    }

    assertThat(misses.stream().map(Miss::failure).filter(Objects::nonNull))
        .extracting(LookupException::kind)
        .containsOnly(LookupException.Kind.OVERLOADED);
  }

  private Verdict ofProductsAfterLosingHalfTheCapacity() {
    fleet.idle = true;
    backend.workers = 8;
    backend.millis = 40;
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(PRODUCT, 65, "a", 10_000_000);
    fleet.run(20);
    backend.millis = 80;
    return fleet.run(45).kinds().get(0).verdict();
  }

  @Test
  void pagesThatFitWhatIsLeftOfABackendMeetTheirGoal() {
    assertThat(ofProductsAfterLosingHalfTheCapacity()).isEqualTo(Verdict.WITHIN_GOAL);
  }

  @Test
  void thosePagesMeetTheirGoalBesideMinorPagesToo() {
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(CRAWLER, 60, "a", 10_000_000);

    assertThat(ofProductsAfterLosingHalfTheCapacity()).isEqualTo(Verdict.WITHIN_GOAL);
  }
}
