package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aRelaysWordOfRivalLogsHoldsFor15Seconds() {
    handovers.noteFeedAt(Positions.RIVALRY, 0);
    assertThat(handovers.isIgnored(0)).isTrue();

    handovers.noteFeedAt(new Position(1, 0), 1);

    assertThat(handovers.isIgnored(SECONDS.toNanos(14))).isTrue();
    assertThat(handovers.isIgnored(SECONDS.toNanos(15))).isFalse();
  }
}
