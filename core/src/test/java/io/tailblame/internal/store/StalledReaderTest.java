package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A reader stalls after finding its slot. Meanwhile the index's memory goes to values that hold
 * nothing but that slot's bytes, at each alignment in turn.
 */
class StalledReaderTest {
  private static final int CAPACITY_BYTES = 64 << 10;
  private static final Key KEY = Key.of("read");

  private final ByteBuffer arena =
      ByteBuffer.allocateDirect(CAPACITY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final Store store = Samples.storeIn(arena);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void countingItsUseAltersNoValue(int padding) {
    Partition closing = store.open("closing");
    Partition other = store.open("other");
    other.write(Key.of("so that its own index has memory"), Value.NOT_FOUND, 1, Tier.HOME);
    closing.write(KEY, Value.NOT_FOUND, 1, Tier.HOME);
    byte[] lookAlike = repeated(slotOfTheKey(), padding);
    List<Key> keys = IntStream.range(10, 14).mapToObj(i -> Key.of("k" + i)).toList();

    closing.read(
        KEY,
        stalling(
            () -> {
              closing.close();
              keys.forEach(key -> other.write(key, Value.wrap(lookAlike), 1, Tier.HOME));
            }));

    for (Key key : keys) {
      HeapSink sink = new HeapSink();
      assertThat(other.read(key, sink)).isNotEqualTo(Partition.ABSENT);
      assertThat(sink.value().bytes()).isEqualTo(lookAlike);
    }
  }

  private long slotOfTheKey() {
    return IntStream.range(0, CAPACITY_BYTES / Long.BYTES)
        .mapToLong(word -> arena.getLong(word * Long.BYTES))
        .filter(word -> Slot.isLive(word) && Slot.tag(word) == Slot.tag(KEY.hash()))
        .findFirst()
        .orElseThrow();
  }

  private static byte[] repeated(long word, int padding) {
    ByteBuffer bytes = ByteBuffer.allocate(2000).order(ByteOrder.LITTLE_ENDIAN).position(padding);
    while (bytes.remaining() >= Long.BYTES) {
      bytes.putLong(word);
    }
    return bytes.array();
  }

  private static ValueSink stalling(Runnable meanwhile) {
    return new ValueSink() {
      @Override
      public void notFound() {
        meanwhile.run();
      }

      @Override
      public void begin(int length, int sizeBytes) {}

      @Override
      public void append(ByteBuffer source, int offset, int length) {}
    };
  }
}
