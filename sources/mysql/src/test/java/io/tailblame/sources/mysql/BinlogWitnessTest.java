package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinlogWitnessTest {
  @ParameterizedTest
  @CsvSource({"1, 4, 0", "65535, 4294967295, -1", "65536, 126, 77", "67108863, 900, 8191"})
  void anOffsetSpellsItsEventAndItsKindOfFeed(long file, long position, int hash) {
    BinlogWitness witness = new BinlogWitness(BinlogOffset.of(file, position), hash);
    long lap = BinlogWitness.lapOf(witness.start());

    assertThat(witness.fits(lap)).isTrue();
    assertThat(BinlogWitness.at(lap, witness.offset())).isEqualTo(witness);
    assertThat(FeedKind.missesWhatIsUndone(new Position(1, witness.offset()))).isTrue();
  }

  @Test
  void anEventOfTheNextLapOrPastFourGigabytesHasNoOffset() {
    assertThat(new BinlogWitness(BinlogOffset.of(65536, 4), 0).fits(0)).isFalse();
    assertThat(new BinlogWitness(BinlogOffset.of(1, 1L << 32), 0).fits(0)).isFalse();
  }
}
