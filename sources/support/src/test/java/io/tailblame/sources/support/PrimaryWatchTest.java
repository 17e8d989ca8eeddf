package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.time.Clock;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PrimaryWatchTest implements PrimaryWatch.Login<String> {
  private final PrimaryWatch<String> watch = new PrimaryWatch<>(new Shared<>(), "address", this);

  PrimaryWatchTest() {
    watch.saw("old", Clock.SYSTEM.nanos() - 2 * Lookout.LASTS_NANOS);
  }

  @Test
  void aServerThatRefusesLoginsButHearsOurKnockIsStillThePrimary() throws Exception {
    assertThat(watch.checkMovedFrom("old", Job.NO_FRESH_READ, () -> true)).isFalse();
  }

  @Test
  void aServerThatDoesNotHearOurKnockIsNotRead() {
    assertThatThrownBy(() -> watch.checkMovedFrom("old", Job.NO_FRESH_READ, () -> false))
        .hasMessageContaining("full");
  }

  @Test
  void aFreshReadIsNotContentWithAnEarlierKnock() throws Exception {
    assertThat(watch.checkMovedFrom("old", Job.NO_FRESH_READ, () -> true)).isFalse();

    assertThatThrownBy(() -> watch.checkMovedFrom("old", Clock.SYSTEM.nanos(), () -> false))
        .hasMessageContaining("full");
  }

  @Override
  public String look() throws IOException {
    throw new IOException("full");
  }

  @Override
  public boolean wasRefused(Exception failure) {
    return true;
  }
}
