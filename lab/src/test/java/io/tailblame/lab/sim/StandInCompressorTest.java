package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.data.Value;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.scenario.Scenario.Content;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandInCompressorTest {
  @ParameterizedTest
  @ValueSource(ints = {400, 3000, 23_000, 190_000, 700_000})
  void aStandInShrinksAsRealJsonDoesAndComesBack(int size) {
    StandInCompressor compressor = StandInCompressor.of(Content.JSON);

    Value packed = compressor.pack(Tokens.value(7, size).withVersion(3));
    Value plain = compressor.unpack(packed);

    assertThat(packed.sizeBytes())
        .isCloseTo(StandInCompressor.meanPackedBytes(Content.JSON, size), withinPercentage(3));
    assertThat(plain.sizeBytes()).isCloseTo(size, within(2));
    assertThat(Tokens.of(plain)).isEqualTo(7);
    assertThat(plain.version()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 23_000, 700_000})
  void randomContentSavesUnderTheQuarterThatIsWorthKeeping(int size) {
    assertThat(StandInCompressor.meanPackedBytes(Content.RANDOM, size)).isGreaterThan(size * 4 / 5);
  }
}
