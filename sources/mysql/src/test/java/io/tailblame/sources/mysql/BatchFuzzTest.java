package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class BatchFuzzTest {
  @Test
  void aBatchGivesOnlyKeysThatItHoldsWhole() {
    Fuzzer.ofText("\0\1a\0\0\0\3sku")
        .run(
            input -> {
              ByteBuffer again = ByteBuffer.allocate(input.length);
              SealReader.unpack(input)
                  .forEach(key -> again.putChar((char) key.length()).put(key.toBytes()));
              assertThat(again.flip()).isEqualTo(ByteBuffer.wrap(input, 0, again.limit()));
            });
  }
}
