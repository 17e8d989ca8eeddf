package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.policy.Allocation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A store whose process is killed in the middle of a call. More seeds: {@code -Dseed.count=N}. */
class KilledStoreTest {
  private static final int BACKENDS = 2;
  private static final int KEYS = 400;
  private static final int MAX_SIZE_SHIFT = 11;
  private static final int KILLS = 150;

  /** A stamp's low bits change when it is restamped, and the rest decide the value. */
  private static final int RESTAMP_BITS = 16;

  private final HeapSink sink = new HeapSink();
  private SplittableRandom random = new SplittableRandom(1);
  private Machine machine = new Machine(1 << 20);
  private ArenaStore store;
  private List<Partition> partitions;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seed.count", 6));
  }

  private void start() {
    store = machine.start();
    partitions =
        IntStream.range(0, BACKENDS).mapToObj(i -> store.reopen(Samples.backend(i))).toList();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theNextProcessFindsEachEntryAndNoteAsItWasBeforeTheCallOrAfter(long seed) {
    random = new SplittableRandom(seed);
    machine = new Machine((32 << 10) << (seed % 3 * 2));
    start();
    for (int kills = 0; kills < KILLS; ) {
      IntStream.range(0, random.nextInt(60)).forEach(unused -> anyCall());
      Map<Object, Object> before = contents();
      machine.killAfter(random.nextLong(1L << random.nextInt(2, 11)), () -> {});
      anyCall();
      if (machine.wasKilled()) {
        kills++;
        Map<Object, Object> after = contents();
        recoverThoughKilledAgain();
        assertBetween(before, contents(), after);
        Samples.assertWithinCapacity(store);
      }
    }
    partitions.forEach(Partition::close);
    assertThat(fill(store.open("last")))
        .as("no space has leaked")
        .isEqualTo(fill(emptyOfSameSize()));
  }

  private Partition emptyOfSameSize() {
    return new ArenaStore(store.capacityBytes()).open("last");
  }

  /** Returns how many entries fit before any is evicted. */
  private int fill(Partition partition) {
    store.allocate(Allocation.SHARED);
    int keys = 0;
    while (!partition.isFull()) {
      partition.write(Key.of("fill" + keys++), Value.wrap(new byte[200]), 1, Tier.HOME);
    }
    return keys;
  }

  private void recoverThoughKilledAgain() {
    if (random.nextInt(3) == 0) {
      machine.killAfter(random.nextLong(40_000), () -> {});
      machine.start();
      machine.wasKilled();
    }
    start();
    assertThat(store.inheritance().losses()).isEmpty();
    store.passTrial();
  }

  /** Only a stamp that was being replaced may cost an entry that the call would have left. */
  private static void assertBetween(
      Map<Object, Object> before, Map<Object, Object> found, Map<Object, Object> after) {
    found.forEach(
        (name, held) -> assertThat(held).as("%s", name).isIn(before.get(name), after.get(name)));
    List<Object> lost =
        before.keySet().stream()
            .filter(after::containsKey)
            .filter(it -> !found.containsKey(it))
            .toList();
    assertThat(lost).hasSizeLessThan(2).noneMatch(name -> before.get(name).equals(after.get(name)));
  }

  private void anyCall() {
    Partition partition = partitions.get(random.nextInt(BACKENDS));
    Key key = Samples.key(random.nextInt(KEYS));
    int kind = random.nextInt(1000);
    if (kind < 600) {
      long stamp = random.nextLong(1L << 40) << RESTAMP_BITS;
      partition.write(key, valueOf(stamp), stamp, random.nextBoolean() ? Tier.HOME : Tier.COPY);
    } else if (kind < 750) {
      partition.remove(key);
    } else if (kind < 850) {
      partition.restamp(key, stamp -> stamp + 1);
    } else if (kind < 870) {
      partition.restampNext(20, (stamp, unused) -> stamp + 1);
    } else if (kind < 990) {
      changeNote(partition.note(Topic.DROPS));
    } else if (kind < 999) {
      store.allocate(Samples.allocation(random, BACKENDS));
    } else {
      partition.clear();
    }
  }

  private void changeNote(Note note) {
    byte[] bytes = new byte[random.nextInt(1500)];
    random.nextBytes(bytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    assertThat(random.nextInt(3) == 0 ? note.replace(buffer) : note.append(buffer)).isTrue();
  }

  private static Value valueOf(long stamp) {
    return Samples.value(stamp >>> RESTAMP_BITS, MAX_SIZE_SHIFT);
  }

  /** Returns each note, and each entry's stamp, having checked that its value follows from it. */
  private Map<Object, Object> contents() {
    Map<Object, Object> contents = new HashMap<>();
    for (int backend = 0; backend < BACKENDS; backend++) {
      Partition partition = partitions.get(backend);
      long entries = 0;
      for (int key = 0; key < KEYS; key++) {
        long stamp = partition.peek(Samples.key(key), sink);
        if (stamp != Partition.ABSENT) {
          assertThat(Arrays.equals(sink.value().bytes(), valueOf(stamp).bytes())).isTrue();
          contents.put(List.of(backend, key), stamp);
          entries++;
        }
      }
      assertThat(store.usage().get(Samples.backend(backend)).entries()).isEqualTo(entries);
      contents.put(backend, partition.note(Topic.DROPS).read());
    }
    return contents;
  }

  private void writeOne() {
    partitions.get(0).write(Samples.key(1), valueOf(0), 0, Tier.HOME);
    partitions.get(0).note(Topic.DROPS).append(ByteBuffer.allocate(5));
  }

  @Test
  void entriesThatTwoProcessesInARowSoonCrashedWithAreDiscardedButNotTheirDrops() {
    start();
    writeOne();
    start();
    start();
    assertThat(store.inheritance().entries()).isOne();

    start();

    assertThat(store.inheritance().entries()).isZero();
    assertThat(store.inheritance().losses()).singleElement().asString().contains("soon crashed");
    assertThat(partitions.get(0).note(Topic.DROPS).length()).isEqualTo(5);
    writeOne();
    start();
    assertThat(store.inheritance().entries()).as("the new entries are not to blame").isOne();
  }

  @Test
  void crashesThatAreFarApartDiscardNothing() {
    start();
    writeOne();
    for (int crash = 0; crash < 5; crash++) {
      start();
      store.passTrial();
    }
    assertThat(store.inheritance().entries()).isOne();
  }

  @Test
  void aBackendThatALongRunNeverOpenedIsNotTakenUpAfterIt() {
    start();
    writeOne();
    machine.start().passTrial();

    assertThat(machine.start().inheritance().entries()).isZero();
  }

  @Test
  void aPassMeetsEveryEntryThoughOthersComeAndGo() {
    start();
    Partition partition = partitions.get(0);
    Value plain = Value.wrap(new byte[300]);
    Value packed = Value.wrap(new byte[20]);
    IntStream.range(0, KEYS).forEach(key -> partition.write(Samples.key(key), plain, 1, Tier.HOME));

    while (!partition.restampNext(3, (stamp, key) -> 2)) {
      partition.remove(Samples.key(random.nextInt(KEYS)));
      partition.recast(Samples.key(random.nextInt(KEYS)), plain, packed);
    }

    assertThat(IntStream.range(0, KEYS).mapToLong(key -> partition.stamp(Samples.key(key))))
        .containsOnly(2L, Partition.ABSENT);
  }
}
