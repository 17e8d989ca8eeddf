package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.engine.Aside;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a feed renews after a time in which it did not look at its database. */
class UnwatchedFetchesTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings.withRefresh(false));
  private long ageNanos;

  @Test
  void aFeedThatPollsACatalogRenewsOnlyWhatWasFetchedWhileItLooked() {
    follow(FeedKind.POLLS_CATALOG);
    server.read(origin, "before");
    inAnOutage(() -> server.read(origin, "during"));

    assertThat(server.read(origin, "before").hit).isTrue();
    assertThat(server.read(origin, "during").hit).isFalse();
    time.pass(5 * SECOND);
    assertThat(server.read(origin, "during").hit).isTrue();
  }

  @Test
  void aValueThatTheAppLoadedInAnOutageIsNotRenewed() {
    follow(FeedKind.POLLS_CATALOG);
    Aside aside = new Aside(server.backend(origin));
    store(aside, "before");
    inAnOutage(() -> store(aside, "during"));

    assertThat(aside.read(Key.of("before"), server.host.nanos())).isNotNull();
    assertThat(aside.read(Key.of("during"), server.host.nanos())).isNull();
  }

  @Test
  void theBinaryLogDoesNotRenewWhatWasFetchedInItsOutage() {
    follow((char) (1 << (FeedKind.BINARY_LOG_SHIFT - FeedKind.SHIFT)));
    inAnOutage(() -> server.read(origin, "during"));

    assertThat(server.read(origin, "during").hit).isFalse();
  }

  @Test
  void anyOtherFeedRenewsWhatWasFetchedInItsOutage() {
    follow('u');
    inAnOutage(() -> server.read(origin, "during"));

    assertThat(server.read(origin, "during").hit).isTrue();
  }

  @Test
  void aFeedThatAlwaysLagsByOverASecondStillRenews() {
    ageNanos = 1100 * MS;
    follow(FeedKind.POLLS_CATALOG);
    server.read(origin, "key");
    time.pass(5 * SECOND);

    assertThat(server.read(origin, "key").hit).isTrue();
  }

  private void follow(char kind) {
    Position only = new Position(7, (long) kind << FeedKind.SHIFT);
    server.feeds =
        unused ->
            since ->
                CompletableFuture.completedFuture(
                    only.equals(since)
                        ? new Changes(only, only, List.of(), ageNanos, false)
                        : Changes.startAt(only));
    cell.join();
    time.pass(5 * SECOND);
  }

  private void inAnOutage(Runnable step) {
    ageNanos = 60 * SECOND;
    time.pass(2 * SECOND);
    step.run();
    ageNanos = 0;
    time.pass(3 * SECOND);
  }

  private void store(Aside aside, String key) {
    aside.store(Key.of(key), origin.value(key), server.host.nanos(), Lease.FOREVER);
  }
}
