package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnknownKindWatchTest {
  private long refusals;
  private long seconds;

  @Test
  void aRefusalIsShownForAMinute() {
    var watch = new UnknownKindWatch(() -> refusals, () -> SECONDS.toNanos(seconds));
    assertThat(watch.trouble()).isNull();
    refusals++;
    assertThat(watch.trouble()).contains("NOKIND");
    seconds = 59;
    assertThat(watch.trouble()).contains("NOKIND");
    seconds = 60;
    assertThat(watch.trouble()).isNull();
  }
}
