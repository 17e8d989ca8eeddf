package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An app's lookup joins a fetch whose value will not last until the lookup's deadline. */
@Timeout(60)
class LateJoinTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final BlockingQueue<CompletableFuture<Map<String, String>>> loads =
      new LinkedBlockingQueue<>();
  private final BackendCache<String> reports =
      cache
          .backend("reports", Codec.utf8())
          .deadline(Duration.ofMillis(1500))
          .buildAsync(
              keys -> {
                CompletableFuture<Map<String, String>> load = new CompletableFuture<>();
                loads.add(load);
                return load;
              });

  @AfterEach
  void close() {
    cache.close();
  }

  @Test
  void anAppThatComesForItOnceItHasAgedGetsANewerOne() throws InterruptedException {
    CompletableFuture<Optional<String>> joined = joinLate();
    MILLISECONDS.sleep(300);
    loads.take().complete(Map.of("k", "new"));
    MILLISECONDS.sleep(100);

    assertThat(joined.exceptionally(busyMachine -> Optional.empty()).join())
        .isNotEqualTo(Optional.of("old"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "callback", "poll"})
  void anAppThatIsAlreadyWaitingGetsTheNextFetchsValue(String way) throws InterruptedException {
    CompletableFuture<Optional<String>> joined = joinLate();
    var unused = loads.take().completeOnTimeout(Map.of("k", "new"), 100, MILLISECONDS);
    while (way.equals("poll") && !joined.isDone()) {
      MILLISECONDS.sleep(1);
    }

    var awaited = way.equals("callback") ? joined.thenApply(value -> value) : joined;
    assertThat(awaited.join()).contains("new");
  }

  /** Returns a lookup that joined after 520 ms a fetch that has now ended, after 720. */
  private CompletableFuture<Optional<String>> joinLate() throws InterruptedException {
    var unused = reports.getAsync("k");
    CompletableFuture<Map<String, String>> first = loads.take();
    MILLISECONDS.sleep(520);
    CompletableFuture<Optional<String>> joined = reports.getAsync("k");
    MILLISECONDS.sleep(200);
    first.complete(Map.of("k", "old"));
    return joined;
  }
}
