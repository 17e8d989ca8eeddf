package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RivalLogsTest {
  private final RivalLogs rivals = new RivalLogs();

  private void answer(long epoch, long sentSeconds, long receivedSeconds) {
    rivals.note(epoch, SECONDS.toNanos(sentSeconds), SECONDS.toNanos(receivedSeconds));
  }

  private boolean foundAt(long seconds) {
    return rivals.found(SECONDS.toNanos(seconds));
  }

  @Test
  void aLateAnswerFromBeforeARestartIsNoRival() {
    answer(1, 0, 1);
    answer(2, 3, 4);
    answer(1, 2, 5);
    answer(2, 6, 7);
    assertThat(foundAt(7)).isFalse();
  }

  @Test
  void doubtEndsSoonAfterABriefOverlapAndLaterAfterALongOne() {
    answer(1, 0, 1);
    answer(2, 2, 3);
    answer(1, 4, 5);
    assertThat(foundAt(5)).isTrue();
    answer(2, 29, 30);
    assertThat(foundAt(30)).isFalse();

    answer(1, 60, 61);
    assertThat(foundAt(120)).isTrue();
    assertThat(foundAt(400)).isFalse();
  }
}
