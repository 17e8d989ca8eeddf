package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundsTest {
  /** The ticks run across a multiple of {@link Marker#TICKS}. */
  @ParameterizedTest
  @CsvSource({"510, true", "512, true", "514, true", "500, false", "520, false"})
  void anotherRelaysRoundIsAdmittedOnlyIfItsTimeFitsItsPlace(long tick, boolean admitted) {
    Rounds rounds = new Rounds();
    rounds.add(offset(1000, 511), 511);
    rounds.add(offset(3000, 513), 513);

    assertThat(rounds.admit(offset(2000, tick))).isEqualTo(admitted);
  }

  private static long offset(long lsn, long tick) {
    return new Marker(lsn, tick).offset(lsn * Slot.OFFSETS_PER_LSN);
  }
}
