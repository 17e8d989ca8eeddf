package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EvictionQueueTest {
  @Test
  void aFloodDuringAnOutageBecomesAnEvictionOfTheWholeCache() {
    AtomicBoolean down = new AtomicBoolean(true);
    Set<String> sent = ConcurrentHashMap.newKeySet();
    EvictionQueue.Sender database =
        evictions -> {
          if (down.get()) {
            throw new SQLException("down");
          }
          evictions.forEach(each -> sent.add(each.change()));
        };
    try (EvictionQueue queue = new EvictionQueue(database)) {
      for (int id = 0; id < 10 * EvictionQueue.MAX_WAITING; id++) {
        queue.add(List.of(new Eviction(null, "{" + id + "}")));
      }

      down.set(false);

      eventually().until(() -> sent.contains(CacheKey.EVERY_KEY));
    }
    assertThat(sent).hasSizeLessThanOrEqualTo(2 * EvictionQueue.MAX_WAITING);
  }
}
