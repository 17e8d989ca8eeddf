package io.tailblame;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.tailblame.engine.LookupException;
import io.tailblame.engine.LookupException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KindsOfPageTest {
  private static final Duration LONGEST = ofMillis(1500);
  private static final PageKind WHOLE = PageKind.of("whole", ofMillis(150));

  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final Semaphore slowAnswers = new Semaphore(0);
  private final AtomicInteger loads = new AtomicInteger();
  private final BackendCache<String> tips =
      cache
          .backend("tips", Codec.utf8())
          .deadline(LONGEST)
          .maxStaleness(Duration.ofMinutes(1))
          .build(
              key -> {
                loads.incrementAndGet();
                if (key.startsWith("slow")) {
                  slowAnswers.acquire();
                } else if (key.equals("broken")) {
                  throw new IllegalStateException("broken");
                }
                return key.equals("absent") ? null : "tip " + key;
              });

  @AfterEach
  void close() {
    slowAnswers.release(1000);
    cache.close();
  }

  private void declareThin(Duration wait) {
    cache.setPageKinds(List.of(WHOLE, PageKind.of("thin", ofMillis(150)).optional("tips", wait)));
  }

  private static Part<String> found(String value) {
    return Part.answered(Optional.of(value));
  }

  private static void assertFails(Kind kind, ThrowingCallable lookup) {
    assertThatThrownBy(lookup)
        .isInstanceOfSatisfying(LookupException.class, it -> assertThat(it.kind()).isEqualTo(kind));
  }

  @Test
  void aBulkLookupTellsEachKeysValueFromNotFoundAndLeftOut() {
    declareThin(ofMillis(800));
    tips.get("hit");

    try (Page page = cache.openPage("thin")) {
      Map<String, Part<String>> parts =
          page.getParts(tips, List.of("slow", "hit", "absent", "miss", "broken")).join();

      assertThat(parts)
          .containsExactly(
              entry("slow", Part.leftOut()),
              entry("hit", found("tip hit")),
              entry("absent", Part.answered(Optional.empty())),
              entry("miss", found("tip miss")),
              entry("broken", Part.leftOut()));
      assertThat(parts.values())
          .map(Part::isNotFound)
          .containsExactly(false, false, true, false, false);
    }
    assertThat(cache.engine().measure().allFailedPages()).isZero();
  }

  @Test
  void theFetchOfAPartThatWasLeftOutFillsTheCache() throws Exception {
    declareThin(Duration.ZERO);
    try (Page page = cache.openPage("thin")) {
      var byCallback = new CompletableFuture<Part<String>>();
      var unused = page.getPart(tips, "slow").thenAccept(byCallback::complete);
      assertThat(byCallback.get(10, SECONDS).isLeftOut()).isTrue();
    }
    while (loads.get() == 0) {
      Thread.sleep(1);
    }
    slowAnswers.release();
    while (tips.backend().fetchesInFlight() > 0) {
      Thread.sleep(1);
    }

    assertThat(tips.get("slow")).contains("tip slow");
    assertThat(loads).hasValue(1);
  }

  @Test
  void aLookupThatCannotSayLeftOutWaitsWhileThePartsBesideItDoNot() {
    declareThin(Duration.ZERO);
    try (Page page = cache.openPage("thin")) {
      var before = page.getPart(tips, "slow 1");
      var needed = page.get(tips, "slow 2");
      var after = page.getPart(tips, "slow 3");
      var neededInBulk = page.getAll(tips, List.of("slow 4"));

      assertThat(List.of(before.join(), after.join())).allMatch(Part::isLeftOut);
      slowAnswers.release(4);
      assertThat(needed.join()).contains("tip slow 2");
      assertThat(neededInBulk.join()).containsEntry("slow 4", "tip slow 4");
      assertThat(page.getFresh(tips, "fresh").join()).contains("tip fresh");
    }
  }

  @Test
  void aPartFailsIfItsPageNeedsTheBackend() {
    assertFails(Kind.BACKEND, () -> tips.getPart("broken"));
    assertThat(tips.getPart("absent").isNotFound()).isTrue();
  }

  @Test
  void lookupsOneAfterAnotherShareThePagesWait() {
    declareThin(ofMillis(500));
    try (Page page = cache.openPage("thin")) {
      long startNanos = System.nanoTime();
      for (int key = 0; key < 20; key++) {
        assertThat(page.getPart(tips, "slow " + key).join().isLeftOut()).isTrue();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(8));

      page.stopTiming();
      assertThat(page.getPart(tips, "streamed").join()).isEqualTo(found("tip streamed"));
    }
  }

  @Test
  void aCallerLeavesAPartOutItselfWhileTheTimersAreHeldUp() throws Exception {
    declareThin(ofMillis(5));
    cache.engine().deadlines().schedule(0, slowAnswers::acquireUninterruptibly);
    try (Page page = cache.openPage("thin")) {
      assertThat(page.getPart(tips, "slow").get(10, SECONDS)).isEqualTo(Part.leftOut());
    }
  }

  @Test
  void aKindsDeadlineReplacesItsBackends() {
    cache.setPageKinds(List.of(WHOLE.deadline(ofMillis(20))));

    assertThatThrownBy(() -> tips.get("slow")).hasMessageContaining("deadline of 20 ms");
  }

  @Test
  void theLongerPagesHaveQueuedTheHigherThePriorityThatIsRefused() {
    cache.setPageKinds(
        List.of(
            PageKind.of("product", ofMillis(150)).priority(1),
            PageKind.of("checkout", ofMillis(300)).priority(2),
            PageKind.of("crawler", ofMillis(450))));

    assertThat(admittedAfter(10)).containsExactly("crawler", "product", "checkout");
    assertThat(admittedAfter(100)).containsExactly("product", "checkout");
    assertThat(admittedAfter(400)).containsExactly("checkout");
  }

  private List<String> admittedAfter(long queuedMillis) {
    return List.of("crawler", "product", "checkout").stream()
        .filter(
            kind -> {
              try (Page page = cache.openPage(kind, ofMillis(queuedMillis))) {
                return !page.get(tips, "slow " + kind).isCompletedExceptionally();
              }
            })
        .toList();
  }

  @Test
  void aPageThatPaysForItsFetchesStaysWholeThoughItsThreadLosesItsCore() throws Exception {
    cache.setPageKinds(List.of(WHOLE.priority(1), PageKind.of("crawler", ofMillis(450))));

    for (int judged = 0, tries = 0; judged < 5; tries++) {
      loads.set(0);
      long beganNanos = System.nanoTime();
      try (Page page = cache.openPage("crawler")) {
        var first = page.get(tips, "first " + tries);
        Thread.sleep(8);
        var second = page.get(tips, "second " + tries);
        int loadsMeanwhile = loads.get();
        if (System.nanoTime() - beganNanos < ofMillis(20).toNanos()) {
          assertThat(loadsMeanwhile).isZero();
          judged++;
        }
        assertThat(first.join()).contains("tip first " + tries);
        assertThat(second.join()).contains("tip second " + tries);
      }
    }
  }

  @Test
  void theGateLeavesAnOptionalMissOutAndRefusesItsPageOnlyAtANeededMiss() {
    declareThin(LONGEST);
    BackendCache<String> prices = cache.backend("prices", Codec.utf8()).build(key -> key);
    tips.get("hit");

    try (Page page = cache.openPage("thin", Duration.ofSeconds(1));
        var bound = page.bind()) {
      assertThat(tips.getParts(List.of("hit", "miss")))
          .containsExactly(entry("hit", found("tip hit")), entry("miss", Part.leftOut()));
      assertThat(tips.get("hit")).contains("tip hit");
      assertFails(Kind.OVERLOADED, () -> prices.get("miss"));
    }
    assertThat(loads).hasValue(1);
    assertThat(cache.engine().measure().allFailedPages()).isOne();
  }

  @Test
  void anOpenPageKeepsItsKindThroughAnEdit() {
    declareThin(Duration.ZERO);
    try (Page page = cache.openPage("thin")) {
      cache.setPageKinds(List.of(WHOLE));

      assertThat(page.getPart(tips, "slow").join().isLeftOut()).isTrue();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> cache.openPage("thin"))
          .withMessage("there is no kind of page named thin, only [whole]");
    }
  }

  @Test
  void badKindsAreRefusedAndChangeNothing() {
    List<ThrowingCallable> mistakes =
        List.of(
            () -> cache.setPageKinds(List.of(WHOLE, WHOLE)),
            () -> cache.openPage("whole"),
            () -> PageKind.of("two words", LONGEST),
            () -> PageKind.of("a", Duration.ZERO),
            () -> WHOLE.deadline(Duration.ZERO),
            () -> WHOLE.deadline(Duration.ofDays(1_000_000)),
            () -> WHOLE.optional("tips", ofMillis(-1)));

    mistakes.forEach(mistake -> assertThatIllegalArgumentException().isThrownBy(mistake));
  }
}
