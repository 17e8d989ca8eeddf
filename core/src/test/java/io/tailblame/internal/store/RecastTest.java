package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry is read, packed with no lock held, and recast. Anything may come in between. */
class RecastTest {
  private static final Key KEY = Key.of("k");
  private static final Value PLAIN = Value.wrap(new byte[] {1, 1, 1}).withVersion(4);
  private static final Value PACKED = PLAIN.packedAs(1, new byte[] {3}, 1);

  private final Partition partition = new ArenaStore(1 << 20).open("b");
  private final HeapSink sink = new HeapSink();

  @BeforeEach
  void holdTheKey() {
    partition.write(KEY, PLAIN, 7, Tier.COPY);
  }

  @Test
  void theEntryKeepsItsTierAndItsLatestStamp() {
    partition.restamp(KEY, stamp -> 8);

    assertThat(partition.recast(KEY, PLAIN, PACKED)).isTrue();
    assertThat(partition.read(KEY, sink)).isEqualTo(8);
    assertThat(sink.value().bytes()).isEqualTo(PACKED.bytes());
    assertThat(partition.holdsCopy(KEY)).isTrue();
  }

  @Test
  void aRemovedEntryDoesNotComeBack() {
    partition.remove(KEY);

    assertThat(partition.recast(KEY, PLAIN, PACKED)).isFalse();
    assertThat(partition.read(KEY, sink)).isEqualTo(Partition.ABSENT);
  }

  @Test
  void otherBytesOrAnotherVersionUnderTheSameStampAreNotReplaced() {
    for (Value newer : new Value[] {Value.wrap(new byte[3]).withVersion(4), PLAIN.withVersion(5)}) {
      partition.write(KEY, newer, 7, Tier.COPY);

      assertThat(partition.recast(KEY, PLAIN, PACKED)).isFalse();
      partition.read(KEY, sink);
      assertThat(sink.value()).usingRecursiveComparison().isEqualTo(newer);
    }
  }
}
