package io.tailblame;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Carried values, groups, immutable values and longer bounds, as an app with a loader uses them.
 */
class LoaderFeedsTest {
  private static final String KEY = "{sku17}:de";

  @AutoClose private final Tailblame cache = Tailblame.builder().capacityBytes(8 << 20).build();
  private final ChangeLog changes = ChangeLog.origin();
  private final AtomicLong version = new AtomicLong(1);
  private final AtomicInteger loads = new AtomicInteger();

  private BackendCache<String> holdingTheKey(UnaryOperator<BackendBuilder<String>> settings)
      throws InterruptedException {
    BackendCache<String> prices =
        settings
            .apply(cache.backend("prices", Codec.utf8()).deadline(Duration.ofSeconds(1)))
            .build(
                key -> {
                  loads.incrementAndGet();
                  return version.toString();
                });
    letTheBoundPass();
    assertThat(prices.get(KEY)).contains("1");
    return prices;
  }

  private static void letTheBoundPass() throws InterruptedException {
    Thread.sleep(2000);
  }

  @Test
  void aCarriedValueIsServedWithNoLoad() throws InterruptedException {
    BackendCache<String> prices =
        holdingTheKey(it -> it.feed(changes).valueVersion(Long::parseLong));

    changes.appendCommitted(
        Key.of(KEY), Value.wrap(new byte[] {'2'}).withVersion(version.incrementAndGet()));
    letTheBoundPass();

    assertThat(prices.get(KEY)).contains("2");
    assertThat(loads).hasValue(1);
  }

  @Test
  void aGroupThatIsAnnouncedBeforeItsCommitIsNotRenewedMeanwhile() throws InterruptedException {
    BackendCache<String> prices = holdingTheKey(it -> it.feed(changes));

    changes.appendCommitted(Wildcards.group("sku17"));
    Thread.sleep(500);
    assertThat(prices.getFresh(KEY)).contains("1");
    version.incrementAndGet();
    letTheBoundPass();

    assertThat(prices.get(KEY)).contains("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImmutableValueOrOneWithALongerBoundStaysUntilEverythingIsInvalidated(boolean immutable)
      throws InterruptedException {
    BackendCache<String> prices =
        holdingTheKey(
            it ->
                immutable
                    ? it.feed(ChangeFeed.immutable())
                    : it.maxStaleness(Duration.ofMinutes(1)));
    version.incrementAndGet();
    letTheBoundPass();
    assertThat(prices.get(KEY)).contains("1");

    prices.invalidate("{}*");

    assertThat(prices.get(KEY)).contains("2");
  }

  @Test
  void aRelayHearsWhatAFeedThatMayBlockDisowns() {
    ChangeFeed restored =
        new ChangeFeed() {
          @Override
          public CompletableFuture<Changes> changesSince(Position since) {
            return new CompletableFuture<>();
          }

          @Override
          public boolean disowns(Position position) {
            return true;
          }
        };

    try (BackendOpener opener = new BackendOpener(Clock.SYSTEM)) {
      assertThat(opener.openFeed(restored).of("shop").disowns(new Position(1, 1))).isTrue();
    }
  }
}
