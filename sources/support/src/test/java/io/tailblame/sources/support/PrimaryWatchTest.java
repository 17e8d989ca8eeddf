package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PrimaryWatchTest implements PrimaryWatch.Login<String> {
  private final AtomicLong refusalsOfOurs = new AtomicLong();
  private final PrimaryWatch<String> watch = new PrimaryWatch<>(new Shared<>(), "address", this);

  PrimaryWatchTest() {
    watch.saw("old", Clock.SYSTEM.nanos() - 2 * Lookout.LASTS_NANOS);
  }

  @Test
  void aServerThatCountsOurRefusalsIsStillThePrimary() throws Exception {
    assertThat(watch.checkMovedFrom("old", refusalsOfOurs::get)).isFalse();
  }

  @Test
  void aServerThatDoesNotCountOurRefusalsIsNotRead() {
    assertThatThrownBy(() -> watch.checkMovedFrom("old", () -> 7L)).hasMessageContaining("full");
  }

  @Test
  @ExpectedToFail("a count that never stands still cannot show whose logins it counts")
  void anOldPrimaryThatRefusesOthersWithoutPauseIsNotRead() {
    assertThatThrownBy(() -> watch.checkMovedFrom("old", new AtomicLong()::incrementAndGet))
        .hasMessageContaining("full");
  }

  @Override
  public String look() throws IOException {
    refusalsOfOurs.incrementAndGet();
    throw new IOException("full");
  }

  @Override
  public boolean wasRefused(Exception failure) {
    return true;
  }
}
