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

  @ParameterizedTest
  @CsvSource({"2, 1, true", "2, 13, true", "2, 15, false", "1, 1, false"})
  void onlyAPeerThatRenewsInTheNewLogTooSoonCounts(long epoch, long second, boolean counts) {
    handovers.noteFeedAt(Positions.handoverFrom(1), 0);
    handovers.noteVouching(epoch, SECONDS.toNanos(second));

    assertThat(handovers.isIgnored(SECONDS.toNanos(second))).isEqualTo(counts);
  }

  @Test
  @StdIo
  void aServerThatStopsBelievingTheFeedLogsWhy(StdErr log) {
    ServiceLog service = new ServiceLog(null, () -> 0);
    for (Position at : List.of(Positions.handoverFrom(1), new Position(2, 0))) {
      service.follow(since -> completedFuture(Changes.startAt(at, ""))).changesSince(null).join();
    }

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
