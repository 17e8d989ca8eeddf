package io.tailblame.server.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Source;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HttpRehearsalTest {
  /** Pages have one key and three keys in turn. */
  private static final int KEYS_A_PAGE = 2;

  @Test
  void aQuickMachinePlaysItAll() {
    assertThat(pagesIfEachTakes(1000)).isEqualTo(HttpRehearsal.PAGES);
  }

  @Test
  void aSlowMachineStopsAtTheLimit() {
    assertThat(pagesIfEachTakes(HttpRehearsal.LIMIT_NANOS / 100)).isEqualTo(100);
  }

  @Test
  void aStarvedMachineStillLoadsTheCode() {
    assertThat(pagesIfEachTakes(HttpRehearsal.LIMIT_NANOS)).isEqualTo(HttpRehearsal.FEWEST_PAGES);
  }

  private static int pagesIfEachTakes(long nanos) {
    AtomicInteger keys = new AtomicInteger();
    Source source =
        batch -> {
          keys.addAndGet(batch.keys().size());
          for (int i = 0; i < batch.keys().size(); i++) {
            batch.answer(i, Value.wrap(new byte[1]));
          }
        };
    HttpRehearsal.fetchFrom(source, () -> keys.get() * nanos / KEYS_A_PAGE);
    return keys.get() / KEYS_A_PAGE;
  }
}
