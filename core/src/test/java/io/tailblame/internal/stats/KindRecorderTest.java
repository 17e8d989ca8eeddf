package io.tailblame.internal.stats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KindRecorderTest {
  private static final PageKind PRODUCT = PageKind.of("product", 150_000_000).withPriority(1);
  private static final PageKind CRAWLER = PageKind.of("crawler", 1);

  private final Recorder recorder = new Recorder(1);
  private final BackendRecorder ads = recorder.open("ads");
  private final BackendRecorder stock = recorder.open("stock");

  @Test
  void eachKindHasItsOwnPagesAndLookupsAndOnlyTheMainKindIsInTheHistogramsOfBlame() {
    recorder.setKinds(new PageKinds(List.of(PRODUCT, CRAWLER)));
    PageTrace thin = start(PRODUCT, ads);
    thin.wasThin();
    thin.finish(1_000_000, false);
    PageTrace failed = start(CRAWLER, stock);
    failed.failedBy(stock);
    failed.finish(1_000_000, true);

    Measurements all = measure();

    assertThat(List.of(all.pages().sum(), all.failedPages())).containsExactly(1L, 0L);
    assertThat(List.of(all.allPages().sum(), all.allFailedPages())).containsExactly(2L, 1L);
    assertThat(all.kinds().get("product"))
        .isEqualTo(new KindMeasurements(all.pages(), 1, Map.of("ads", 1L), Map.of(), Map.of()));
    Map<String, Long> onceStock = Map.of("stock", 1L);
    assertThat(all.kinds().get("crawler"))
        .isEqualTo(new KindMeasurements(all.otherPages(), 0, onceStock, onceStock, onceStock));
    assertThat(all.backends().get("ads").get(Series.BLOCKED).sum()).isOne();
    assertThat(all.backends().get("stock").get(Series.BLOCKED).sum()).isZero();
    assertThat(Measurements.fromBytes(all.toBytes()).withKindsFrom(all.kindsToBytes()))
        .isEqualTo(all);
  }

  @Test
  void noPageIsLostOrCountedTwiceWhenKindsAreEdited() {
    PageTrace beforeKinds = start(PRODUCT, ads);
    recorder.setKinds(new PageKinds(List.of(PRODUCT, CRAWLER)));
    beforeKinds.finish(1_000_000, false);
    start(CRAWLER, stock).finish(1_000_000, false);
    PageTrace removed = start(PRODUCT, ads);
    recorder.setKinds(new PageKinds(List.of(CRAWLER)));
    removed.finish(1_000_000, false);
    start(CRAWLER, stock).finish(1_000_000, false);

    Measurements all = measure();

    assertThat(List.of(all.pages().sum(), all.otherPages().sum())).containsExactly(3L, 1L);
    assertThat(all.kinds()).containsOnlyKeys("crawler");
    assertThat(all.kinds().get("crawler").lookups()).isEqualTo(Map.of("stock", 2L));
    assertThat(all.backends().get("ads").count(Counter.LOOKUPS)).isEqualTo(2);
  }

  @Test
  void aServerWithNoKindsReportsNoBytesForThem() {
    start(PageKinds.NONE.main(), ads).finish(1_000_000, false);

    assertThat(measure().kindsToBytes()).isEmpty();
  }

  private PageTrace start(PageKind kind, BackendRecorder backend) {
    PageTrace page = recorder.startPage(kind);
    page.lookup(backend, 1, Tier.HOME, -1);
    page.waited(backend, Key.of("any"), 1_000_000, false);
    return page;
  }

  private Measurements measure() {
    return recorder.measure(ArenaStore.sizesOnly(1 << 20), 1);
  }
}
