package io.tailblame.sources.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A value from a service that has lagged is only as new as the head that its fetch had to reach.
 */
class LaggedValueTest {
  private static final Position FEED = new Position(7, 5);
  private static final Position HEAD = new Position(7, 9);

  private long nowNanos;
  private CompletableFuture<Changes> relayed = new CompletableFuture<>();
  private final ServiceLog log =
      new ServiceLog(
          since -> completedFuture(Changes.startAt(HEAD)),
          /* readsPrimary= */ true,
          () -> nowNanos);

  private void answer(Position position) throws Refusal {
    log.check(position, nowNanos, log.floorAt(FEED), FEED);
  }

  private void lag() {
    assertThatThrownBy(() -> answer(new Position(7, 4))).isInstanceOf(Refusal.class);
  }

  private ChangeFeed follow() {
    return log.follow(since -> relayed);
  }

  private void poll(ChangeFeed feed, long sentMillis) {
    nowNanos = MILLISECONDS.toNanos(sentMillis);
    relayed = new CompletableFuture<>();
    var unused = feed.changesSince(FEED);
  }

  private void reply(long millis, long ageMillis) {
    nowNanos = MILLISECONDS.toNanos(millis);
    relayed.complete(new Changes(FEED, HEAD, List.of(), MILLISECONDS.toNanos(ageMillis), false));
  }

  private long asOfMillis(long fetchedMillis) {
    return log.asOfNanos(MILLISECONDS.toNanos(fetchedMillis)) / MILLISECONDS.toNanos(1);
  }

  @Test
  void aLaggedValueIsDatedByTheLastHeadBeforeItsFetch() {
    ChangeFeed feed = follow();
    poll(feed, 250);
    reply(260, 50);
    poll(feed, 500);
    reply(510, 50);
    assertThat(asOfMillis(1400)).as("no copy has lagged yet").isEqualTo(1400);

    lag();

    assertThat(asOfMillis(1400)).isEqualTo(450);
    assertThat(asOfMillis(509)).isEqualTo(200);
    assertThat(asOfMillis(259)).as("no head was known").isLessThan(-2000);
  }

  @Test
  void whileTheRelaysAreSilentThatIsTheServicesOwn() {
    ChangeFeed feed = follow();
    lag();
    for (long millis = 1000; millis <= 60_000; millis += 250) {
      poll(feed, millis);
    }

    assertThat(asOfMillis(60_100)).isEqualTo(60_000);
    assertThat(asOfMillis(58_100)).isEqualTo(58_000);
  }

  @Test
  void aRelayWithOlderEvidenceDoesNotSetItBack() {
    ChangeFeed feed = follow();
    lag();
    poll(feed, 1000);
    reply(1010, 900);

    assertThat(asOfMillis(1100)).isEqualTo(1000);
  }

  @Test
  void aFetchMustReachThatHeadThoughTheEngineHasYetToApplyIt() {
    poll(follow(), 250);
    reply(260, 0);

    assertThatThrownBy(() -> answer(FEED)).hasMessageContaining("does not cover");
  }

  @Test
  void withNoFeedFollowedItIsTakenToBeAsOldAsIsEverServed() {
    lag();

    assertThat(asOfMillis(2000)).isEqualTo(750);
  }
}
