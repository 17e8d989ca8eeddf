package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTagTest {
  private static final Key KEY = Key.of("k");

  @ParameterizedTest
  @CsvSource({"0, -1", "0, 0", "127, -1", "5, 9223372036854775807"})
  void anEntryKeepsItsEncodingAndVersionThroughARestamp(int encoding, long version) {
    Partition partition = new ArenaStore(8 << 20).open("a");
    Value value = Value.wrap(new byte[] {1, 2, 3}).withEncoding(encoding).withVersion(version);
    HeapSink sink = new HeapSink();

    partition.write(KEY, value, Long.MAX_VALUE, Tier.HOME);
    partition.restamp(KEY, stamp -> stamp - 1);

    assertThat(partition.read(KEY, sink)).isEqualTo(Long.MAX_VALUE - 1);
    assertThat(sink.value()).usingRecursiveComparison().isEqualTo(value);
  }
}
