package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundsTest {
  private static final Slot SLOT = Slot.of("backend", "session", "run", "proof", 0);

  /** The ticks run across a multiple of {@link Marker#TICKS}. */
  @ParameterizedTest
  @CsvSource({"510, true", "512, true", "514, true", "500, false", "520, false"})
  void anotherRelaysRoundIsAdmittedOnlyIfItsTimeFitsItsPlace(long tick, boolean admitted) {
    Rounds rounds = new Rounds();
    rounds.add(new Marker(1000, 511).offset(SLOT), 511);
    rounds.add(new Marker(3000, 513).offset(SLOT), 513);

    assertThat(rounds.admit(new Marker(2000, tick).offset(SLOT))).isEqualTo(admitted);
  }
}
