package io.tailblame.internal.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedKeysTest {
  private static final List<Key> EVERY_LENGTH =
      IntStream.rangeClosed(0, Key.MAX_BYTES).mapToObj(n -> Key.of("k".repeat(n))).toList();

  @Test
  void keysComeBackInAnyOrderFromAnyChunk() {
    PackedKeys packed = PackedKeys.of(EVERY_LENGTH);

    assertThat(packed.split()).hasSizeGreaterThan(1);
    assertThat(packed).containsExactlyElementsOf(EVERY_LENGTH);
    assertThat(List.of(packed.get(1000), packed.get(3)))
        .containsExactly(EVERY_LENGTH.get(1000), EVERY_LENGTH.get(3));
  }

  @Test
  void oneTooLongToLookUpIsLeftOut() {
    PackedKeys none = PackedKeys.of(List.of(Key.wrap(new byte[Key.MAX_BYTES + 1])));

    assertThat(PackedKeys.join(List.of(none, PackedKeys.of(EVERY_LENGTH), none)))
        .containsExactlyElementsOf(EVERY_LENGTH);
  }
}
