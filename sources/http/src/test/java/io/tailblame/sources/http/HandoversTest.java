package io.tailblame.sources.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

class HandoversTest {
  private final Handovers handovers = new Handovers();
  private long nowNanos;
  private final ServiceLog service = new ServiceLog(null, /* readsPrimary= */ true, () -> nowNanos);

  @ParameterizedTest
  @CsvSource({"2, 1, true", "2, 13, true", "2, 15, false", "1, 1, false"})
  void onlyAPeerThatRenewsInTheNewLogTooSoonCounts(long epoch, long second, boolean counts) {
    pollAt(0, new Position(1, 0));
    pollAt(0, Positions.handoverFrom(1));
    nowNanos = SECONDS.toNanos(second);
    service.peerIsIn(epoch);

    assertThat(service.hasRivals("reviews.internal")).isEqualTo(counts);
  }

  @Test
  void aServerThatStartsDuringAHandoverWaitsItOutWithNoAlarm() {
    pollAt(5, Positions.handoverFrom(1));
    pollAt(14, Positions.handoverFrom(1));
    service.peerIsIn(2);
    pollAt(15, new Position(2, 0));

    assertThat(service.hasRivals("reviews.internal")).isFalse();
    assertThat(service.incompleteUntilNanos()).isEqualTo(SECONDS.toNanos(5 + 19));
  }

  @Test
  void aServerThatWasAwayAsAHandoverBeganWaitsWithNoAlarm() {
    pollAt(0, new Position(1, 0));
    pollAt(5, Positions.handoverFrom(1));
    pollAt(14, Positions.handoverFrom(1));
    pollAt(15, new Position(2, 0));

    assertThat(service.hasRivals("reviews.internal")).isFalse();
    assertThat(service.incompleteUntilNanos()).isEqualTo(SECONDS.toNanos(14 + 19));
  }

  private void pollAt(long second, Position at) {
    nowNanos = SECONDS.toNanos(second);
    Changes answer =
        Positions.isInNoLog(at)
            ? Changes.startAt(at, "")
            : new Changes(at, at, List.of(), 0, false);
    service.follow(since -> completedFuture(answer)).changesSince(at).join();
  }

  @Test
  @StdIo
  void aServerThatStopsBelievingTheFeedLogsWhy(StdErr log) {
    pollAt(0, new Position(1, 0));
    pollAt(0, Positions.handoverFrom(1));
    pollAt(0, new Position(2, 0));

    assertThat(service.hasRivals("reviews.internal")).isTrue();
    assertThat(log.capturedString()).contains("reviews.internal", "started during a deploy");
  }

  @Test
  void aRelaysWordOfRivalLogsHoldsFor15Seconds() {
    handovers.noteFeedAt(Positions.RIVALRY, 0);
    assertThat(handovers.isIgnored(0)).isTrue();

    handovers.noteFeedAt(new Position(1, 0), 1);

    assertThat(handovers.isIgnored(SECONDS.toNanos(14))).isTrue();
    assertThat(handovers.isIgnored(SECONDS.toNanos(15))).isFalse();
  }
}
