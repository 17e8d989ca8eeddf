package io.tailblame.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** Other caches have kept their bookkeeping outside the budget that they were given. */
class MemoryCaseTest {
  private static final long MB = 1 << 20;

  private Value value;

  @Test
  void churnOfShiftingSizesTakesNothingBeyondTheArena() {
    Time time = new Time();
    Engine engine = new Engine(new ArenaStore(64 * MB), new Host(time, 1), 1);
    Backend backend = engine.addBackend(BackendSettings.of("a", batch -> batch.answer(0, value)));
    long beforeBytes = usedBytes();
    int key = 0;
    for (int sizeBytes : new int[] {50, 500_000, 50}) {
      value = Value.wrap(new byte[sizeBytes]);
      for (long left = Math.min(600_000, 500 * MB / sizeBytes); left > 0; left--) {
        try (Page page = engine.openPage()) {
          Round round = page.round();
          round.lookup(backend, Key.of("k" + key++), new HeapSink());
          round.send(() -> {});
        }
        time.pass(Time.MS / 10);
      }
      assertThat(usedBytes() - beforeBytes).isLessThan(8 * MB);
      assertThat(engine.store().usage().get("a").heldBytes()).isBetween(32 * MB, 64 * MB);
    }
  }

  private static long usedBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
        + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
  }
}
