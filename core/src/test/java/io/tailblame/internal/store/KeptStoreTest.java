package io.tailblame.internal.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptStoreTest {
  private static final int KEYS = 3000;
  private static final int MAX_SIZE_SHIFT = 12;

  private final HeapSink sink = new HeapSink();

  private static List<Partition> reopen(Store store) {
    return IntStream.range(0, 3).mapToObj(i -> store.reopen(Samples.backend(i))).toList();
  }

  /** Returns each entry's stamp, having checked that its value follows from it. */
  private Map<List<Integer>, Long> contents(List<Partition> partitions) {
    Map<List<Integer>, Long> stamps = new HashMap<>();
    for (int backend = 0; backend < partitions.size(); backend++) {
      for (int key = 0; key < KEYS; key++) {
        long stamp = partitions.get(backend).read(Samples.key(key), sink);
        if (stamp != Partition.ABSENT) {
          assertThat(sink.value().bytes()).isEqualTo(Samples.value(stamp, MAX_SIZE_SHIFT).bytes());
          stamps.put(List.of(backend, key), stamp);
        }
      }
    }
    return stamps;
  }

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 1 << 20, 8 << 20})
  void aStoreGoesOnWhereItStoppedAgainAndAgain(int capacityBytes) {
    SplittableRandom random = new SplittableRandom(capacityBytes);
    ArenaStore store = new ArenaStore(capacityBytes).successor();
    List<Partition> partitions = reopen(store);
    for (int restart = 0; restart < 8; restart++) {
      store.allocate(Samples.allocation(random, partitions.size()));
      for (int i = 0; i < 10_000; i++) {
        long stamp = random.nextLong(1L << 40);
        partitions
            .get(random.nextInt(partitions.size()))
            .write(
                Samples.key(random.nextInt(KEYS)),
                Samples.value(stamp, MAX_SIZE_SHIFT),
                stamp,
                random.nextBoolean() ? Tier.HOME : Tier.COPY);
      }
      Map<List<Integer>, Long> before = contents(partitions);
      long heldBytes = store.usage().values().stream().mapToLong(Usage::heldBytes).sum();
      partitions.get(0).note(Note.Topic.PROOF).replace(ByteBuffer.wrap(new byte[] {7}));
      partitions.forEach(Partition::keep);
      store.close();
      store = store.successor();
      assertThat(contents(partitions)).isEmpty();
      partitions = reopen(store);
      assertThat(contents(partitions)).isNotEmpty().isEqualTo(before);
      assertThat(partitions.get(0).note(Note.Topic.PROOF).read())
          .isEqualTo(ByteBuffer.wrap(new byte[] {7}));
      assertThat(store.usage().values().stream().mapToLong(Usage::heldBytes).sum())
          .isEqualTo(heldBytes);
    }
  }

  @Test
  void aNoteOfFetchesWhoseBytesTheLastReleaseFreedCostsNoEntry() {
    Machine machine = new Machine(1 << 20);
    Partition first = machine.start().open("prices");
    fill(first, 100);
    String fetches = "outstanding fetches";
    first.note(Note.Topic.FETCHES).replace(ByteBuffer.wrap(fetches.getBytes(ISO_8859_1)));
    String image = new String(machine.image(), ISO_8859_1);

    ArenaStore next =
        new Machine(image.replace(fetches, "x".repeat(fetches.length())).getBytes(ISO_8859_1))
            .start();

    assertThat(next.inheritance().entries()).isEqualTo(100);
    assertThat(next.reopen("prices").note(Note.Topic.FETCHES).length()).isZero();
  }

  @Test
  void entriesThatNobodyReopensGiveWay() {
    ArenaStore first = new ArenaStore(1 << 20).successor();
    Partition gone = first.open("gone");
    fill(gone, 2000);
    gone.keep();
    ArenaStore next = first.successor();
    Partition added = next.open("added");
    for (int round = 0; round < 30; round++) {
      fill(added, 800);
    }
    assertThat(next.usage()).containsOnlyKeys("added");
    assertThat(next.usage().get("added").entries()).isGreaterThan(700);
  }

  private void fill(Partition partition, int keys) {
    for (int key = 0; key < keys; key++) {
      if (partition.read(Samples.key(key), sink) == Partition.ABSENT) {
        partition.write(Samples.key(key), Value.wrap(new byte[1000]), 1, Tier.HOME);
      }
    }
  }
}
