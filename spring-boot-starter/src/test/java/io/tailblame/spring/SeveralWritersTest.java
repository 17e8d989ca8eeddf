package io.tailblame.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

/** An app in a fleet has a log of its own writes, which misses those of its other instances. */
@Timeout(60)
class SeveralWritersTest {
  private final ChangeLog log = ChangeLog.origin();
  private final ApplicationContextRunner appInAFleet =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class))
          .withPropertyValues("tailblame.name=shop-1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherInstancesWriteIsSeenWithinTwoSeconds(boolean wrapped) {
    AtomicReference<String> row = new AtomicReference<>("old");
    ChangeFeed feed = wrapped ? since -> CompletableFuture.completedFuture(log.read(since)) : log;
    appInAFleet.run(
        context -> {
          BackendCache<String> prices =
              context
                  .getBean(Tailblame.class)
                  .backend("prices", Codec.utf8())
                  .deadline(Duration.ofSeconds(1))
                  .feed(feed)
                  .build(key -> row.get());
          Thread.sleep(2500); // What is loaded just as a feed starts is never renewed.
          assertThat(prices.get("17")).contains("old");
          row.set("new");
          Thread.sleep(2000);

          assertThat(prices.get("17")).contains("new");
        });
  }

  @Test
  void theRefusalNamesTheFixAndOutlastsTheStayInTheFleet() {
    appInAFleet.run(context -> assertThat(log.changesSince(log.head())).isCompletedExceptionally());

    assertThat(log.changesSince(log.head()))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("asSoleWriter()");
  }

  @Test
  void theLogOfASoleWriterGoesOnVouching() {
    ChangeLog sole = log.asSoleWriter();

    appInAFleet.run(
        context -> assertThat(sole.changesSince(sole.head()).join().ageNanos()).isZero());
  }
}
