package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.policy.Allocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real threads, reading while entries move, the index resizes and segments change hands. */
class ArenaStoreConcurrencyTest {
  private static final int BACKENDS = 3;
  private static final int WRITERS = 2;
  private static final int READERS = 3;
  private static final Executor NEW_THREAD = task -> new Thread(task).start();

  @ParameterizedTest(name = "{0} KB, {1} keys, sizes to 2^{2}")
  @CsvSource({"32, 200, 9", "256, 6000, 5", "1024, 300, 15"})
  void readsAreWholeAndCurrentWhileSharesMove(int kilobytes, int keys, int maxSizeShift) {
    Store store = new ArenaStore(kilobytes * 1024L);
    Partition[] partitions = new Partition[BACKENDS];
    Arrays.setAll(partitions, i -> store.open(Samples.backend(i)));
    // Each key has one writer. A stamp is a key's number and version, and determines the value.
    AtomicLongArray oldestAllowed = new AtomicLongArray(BACKENDS * keys);
    List<CompletableFuture<?>> writers = new ArrayList<>();
    LongAdder hits = new LongAdder();
    for (int w = 0; w < WRITERS; w++) {
      int writer = w;
      Runnable writing =
          () -> {
            SplittableRandom random = new SplittableRandom(writer);
            for (long version = 1; version < 150_000 || hits.sum() < 20_000; version++) {
              int id = random.nextInt(BACKENDS * keys / WRITERS) * WRITERS + writer;
              long stamp = version << 20 | id;
              Partition partition = partitions[id % BACKENDS];
              Key key = Samples.key(id / BACKENDS);
              if (random.nextInt(10) == 0) {
                partition.remove(key);
              } else {
                Tier tier = random.nextBoolean() ? Tier.HOME : Tier.COPY;
                partition.write(key, Samples.value(stamp, maxSizeShift), stamp, tier);
              }
              oldestAllowed.set(id, stamp);
              if (random.nextInt(1000) == 0) {
                store.allocate(Samples.allocation(random, BACKENDS));
              }
              if (version > 5_000_000) {
                throw new AssertionError("readers got only " + hits + " hits");
              }
            }
          };
      writers.add(CompletableFuture.runAsync(writing, NEW_THREAD));
    }
    alongside(
        writers,
        random -> {
          int id = random.nextInt(BACKENDS * keys);
          long oldest = oldestAllowed.get(id);
          HeapSink sink = new HeapSink();
          Key key = Samples.key(id / BACKENDS);
          store.warm(partitions, new Key[] {key, key, key}, BACKENDS);
          long stamp = partitions[id % BACKENDS].read(key, sink);
          if (stamp != Partition.ABSENT) {
            hits.increment();
            assertThat(stamp % (1 << 20)).isEqualTo(id);
            assertThat(stamp).isGreaterThanOrEqualTo(oldest);
            assertSame(sink.value(), Samples.value(stamp, maxSizeShift));
          }
          if (random.nextInt(1000) == 0) {
            Samples.assertWithinCapacity(store);
          }
        });
  }

  @Test
  void aKeyThatIsNeverRemovedIsNeverMissed() {
    Store store = new ArenaStore(8 << 20);
    Partition partition = store.open("backend");
    int steady = 50;
    Runnable rewriteSteadyKeys =
        () -> {
          for (int id = 0; id < steady; id++) {
            partition.write(Samples.key(id), Samples.value(id, 8), id, Tier.HOME);
          }
        };
    rewriteSteadyKeys.run();
    Runnable growAndShrink =
        () -> {
          for (int cycle = 0; cycle < 20; cycle++) {
            for (int step = 0; step < 16_000; step++) {
              int id = steady + step % 8000;
              if (step < 8000) {
                partition.write(Samples.key(id), Samples.value(id, 8), id, Tier.HOME);
              } else {
                partition.remove(Samples.key(id));
              }
              if (step % 500 == 0) {
                rewriteSteadyKeys.run();
              }
            }
          }
        };
    alongside(
        List.of(CompletableFuture.runAsync(growAndShrink, NEW_THREAD)),
        random -> {
          int id = random.nextInt(steady);
          HeapSink sink = new HeapSink();
          assertThat(partition.read(Samples.key(id), sink)).isEqualTo(id);
          assertSame(sink.value(), Samples.value(id, 8));
        });
    assertThat(store.usage().get("backend").evictions()).isZero();
  }

  /** Four buckets that are always nearly full, so that most writes move another key's slot. */
  @Test
  void aSlotThatIsDisplacedIsNeverTakenForItsSuccessor() {
    Store store = new ArenaStore(1 << 20);
    Partition partition = store.open("backend");
    int keys = 40;
    int held = 27;
    Runnable rotate =
        () -> {
          for (int step = 0; step < 1_000_000; step++) {
            int id = step % keys;
            partition.remove(Samples.key((id + keys - held) % keys));
            partition.write(Samples.key(id), Value.NOT_FOUND, id, Tier.HOME);
          }
        };
    alongside(
        List.of(CompletableFuture.runAsync(rotate, NEW_THREAD)),
        random -> {
          int id = random.nextInt(keys);
          long stamp = partition.read(Samples.key(id), new HeapSink());
          if (stamp != Partition.ABSENT && stamp != id) {
            throw new AssertionError("key " + id + " got the entry of key " + stamp);
          }
        });
  }

  @Test
  void aClosedPartitionNeverShowsItsSuccessorsBytes() {
    Store store = new ArenaStore(64 << 10);
    store.allocate(Allocation.SHARED);
    Partition[] generations = new Partition[3000];
    AtomicLongArray newest = new AtomicLongArray(1);
    generations[0] = store.open("backend");
    Runnable reopen =
        () -> {
          for (int generation = 1; generation < generations.length; generation++) {
            generations[generation - 1].close();
            generations[generation] = store.open("backend");
            newest.set(0, generation);
            for (int id = 0; id < 8; id++) {
              Value value = Samples.value(generation * 8L + id, 12);
              generations[generation].write(Samples.key(id), value, generation, Tier.HOME);
            }
          }
        };
    alongside(
        List.of(CompletableFuture.runAsync(reopen, NEW_THREAD)),
        random -> {
          int generation = (int) newest.get(0);
          int id = random.nextInt(8);
          HeapSink sink = new HeapSink();
          long stamp = generations[generation].read(Samples.key(id), sink);
          if (stamp != Partition.ABSENT) {
            assertThat(stamp).isEqualTo(generation);
            assertSame(sink.value(), Samples.value(generation * 8L + id, 12));
          }
        });
  }

  /** Repeats {@code read} on several threads until the writers end, and rethrows any failure. */
  private static void alongside(
      List<CompletableFuture<?>> writers, Consumer<SplittableRandom> read) {
    CompletableFuture<?> written =
        CompletableFuture.allOf(writers.toArray(CompletableFuture[]::new));
    List<CompletableFuture<?>> readers = new ArrayList<>();
    for (int r = 0; r < READERS; r++) {
      SplittableRandom random = new SplittableRandom(100 + r);
      Runnable reading =
          () -> {
            while (!written.isDone()) {
              read.accept(random);
            }
          };
      readers.add(CompletableFuture.runAsync(reading, NEW_THREAD));
    }
    readers.forEach(CompletableFuture::join);
    written.join();
  }

  private static void assertSame(Value actual, Value expected) {
    assertThat(actual.found()).isEqualTo(expected.found());
    assertThat(Arrays.mismatch(actual.bytes(), expected.bytes())).isEqualTo(-1);
  }
}
