package io.tailblame;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Before Java 24, virtual threads deadlock at a lock that parks, if some of them hold monitors. So
 * starting a lookup takes no such lock.
 */
class NoParkingTest {
  @AutoClose private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final BackendCache<String> prices =
      cache.backend("prices", Codec.utf8()).buildBulk(keys -> Map.of());

  @Test
  void threadsThatStartLookupsAtOnceNeverPark() {
    // Loading a class may park too, so the first rounds may not count.
    assertThat(IntStream.range(0, 4).mapToLong(this::parksInRound).min()).hasValue(0);
  }

  private long parksInRound(int round) {
    return IntStream.range(8 * round, 8 * round + 8)
        .mapToObj(this::parksOnANewThread)
        .toList()
        .stream()
        .mapToLong(CompletableFuture::join)
        .sum();
  }

  private CompletableFuture<Long> parksOnANewThread(int number) {
    return CompletableFuture.supplyAsync(
        () -> parksInLookups(number + ":", 10_000), task -> new Thread(task).start());
  }

  private long parksInLookups(String prefix, int count) {
    long before = parks();
    for (int key = 0; key < count; key++) {
      try (Page page = cache.openPage()) {
        var unused = page.get(prices, prefix + key);
      }
    }
    return parks() - before;
  }

  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  private static long parks() {
    long id = Thread.currentThread().getId();
    return requireNonNull(ManagementFactory.getThreadMXBean().getThreadInfo(id)).getWaitedCount();
  }
}
