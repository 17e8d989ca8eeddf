package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A change to millions of keys, from a feed in the app's own process. */
@Timeout(60)
class BulkChangeTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();

  /** Takes until the test lets it to go through, as a very long list would. */
  private final List<Key> manyKeys =
      new AbstractList<>() {
        @Override
        public Key get(int index) {
          begun.complete(true);
          mayEnd.join();
          return Key.of("k");
        }

        @Override
        public int size() {
          return 1;
        }
      };

  @AfterEach
  void close() {
    mayEnd.complete(true);
    cache.close();
  }

  private CompletableFuture<Changes> changesSince(Position since) {
    return CompletableFuture.completedFuture(
        since == null
            ? Changes.startAt(new Position(1, 0))
            : new Changes(since, new Position(1, since.offset() + 1), manyKeys, 0, false));
  }

  private boolean anotherBackendsLookupEnds() throws Exception {
    BackendCache<String> down =
        cache
            .backend("down", Codec.utf8())
            .deadline(Duration.ofMillis(100))
            .buildAsync(keys -> new CompletableFuture<>());
    cache
        .backend("loaded", Codec.utf8())
        .feed((ChangeFeed & NonBlocking) this::changesSince)
        .buildOn((Source & NonBlocking) batch -> {});
    begun.get(20, SECONDS);
    CountDownLatch ended = new CountDownLatch(1);
    var unused = down.getAsync("k").whenComplete((value, failure) -> ended.countDown());
    return ended.await(3, SECONDS);
  }

  @Test
  void anotherBackendsLookupEndsOnceItIsApplied() throws Exception {
    mayEnd.complete(true);

    assertThat(anotherBackendsLookupEnds()).isTrue();
  }

  @Test
  void anotherBackendsLookupEndsWhileABulkChangeIsBeingApplied() throws Exception {
    assertThat(anotherBackendsLookupEnds()).isTrue();
  }
}
