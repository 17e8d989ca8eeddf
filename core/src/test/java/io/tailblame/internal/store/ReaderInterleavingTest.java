package io.tailblame.internal.store;

import static org.jetbrains.lincheck.datastructures.ManagedStrategyGuaranteeKt.forClasses;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jetbrains.lincheck.datastructures.ModelCheckingOptions;
import org.jetbrains.lincheck.datastructures.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A read that races a writer must give what it could have given before or after. Lincheck's model
 * checker picks the interleavings. It picks the same ones every time. It assumes sequential
 * consistency, so the fences are left to {@link ArenaStoreConcurrencyTest}.
 */
public class ReaderInterleavingTest {
  private static final int INTERLEAVINGS = 150;
  private static final int CAPACITY_BYTES = 16 << 10;

  /** The first is in the last bucket of a small index, so each split and merge moves it. */
  private static final List<Key> KEYS =
      IntStream.range(1000, 1200)
          .mapToObj(number -> Key.of("key-" + number))
          .dropWhile(key -> (key.hash() & 7) != 7)
          .toList();

  @ParameterizedTest
  @ValueSource(
      classes = {Rewrite.class, Removal.class, Move.class, Split.class, Merge.class, Close.class})
  void aReadIsLinearizable(Class<? extends Race> race) throws ReflectiveOperationException {
    race.getConstructor().newInstance().race(); // To Lincheck, a failed assertion is just a result.
    new ModelCheckingOptions()
        .threads(2)
        .actorsPerThread(1)
        .actorsBefore(0)
        .actorsAfter(0)
        .iterations(1)
        .invocationsPerIteration(INTERLEAVINGS)
        .loopBound(10_000)
        .loopIterationsBeforeThreadSwitch(1000)
        // Lincheck cannot look inside a VarHandle on bytes, so these count as one step each.
        .addGuarantee(
            forClasses(Memory.class.getName(), Slab.class.getName(), Key.class.getName())
                .methods("word", "setWord", "tryReplaceWord", "matches", "wrap")
                .treatAsAtomic())
        .minimizeFailedScenario(false)
        .check(race);
  }

  /** A partition with so many keys, and the one among them that is read. */
  public abstract static class Race {
    final Store store = Samples.storeIn(ByteBuffer.allocateDirect(CAPACITY_BYTES));
    final ArenaPartition partition;
    private final Key read;

    Race(int stored, int read) {
      this.partition = (ArenaPartition) store.open("stock");
      this.read = KEYS.get(read);
      for (int key = 0; key < stored; key++) {
        write(key, key);
      }
    }

    final void write(int key, long stamp) {
      byte[] bytes = new byte[8];
      Arrays.fill(bytes, (byte) stamp);
      partition.write(KEYS.get(key), Value.wrap(bytes), stamp, Tier.HOME);
    }

    @Operation(runOnce = true)
    public long read() {
      HeapSink sink = new HeapSink();
      long stamp = partition.read(read, sink);
      return stamp == Partition.ABSENT
          ? stamp
          : stamp << 32 ^ Arrays.hashCode(sink.value().bytes());
    }

    @Operation(runOnce = true)
    public void race() {
      change();
    }

    abstract void change();

    final void expectBuckets(int buckets) {
      if (partition.buckets() != buckets) {
        throw new AssertionError(partition.buckets() + " buckets, not " + buckets);
      }
    }
  }

  public static final class Rewrite extends Race {
    public Rewrite() {
      super(2, 0);
    }

    @Override
    void change() {
      write(0, 50);
    }
  }

  /** Another entry takes the place of the one that is read. */
  public static final class Removal extends Race {
    public Removal() {
      super(2, 0);
    }

    @Override
    void change() {
      partition.remove(KEYS.get(0));
    }
  }

  /** The entry that is read fills a hole, and a new one takes its old place. */
  public static final class Move extends Race {
    public Move() {
      super(2, 1);
    }

    @Override
    void change() {
      partition.remove(KEYS.get(0));
      write(2, 2);
    }
  }

  public static final class Split extends Race {
    public Split() {
      super(7, 0);
      expectBuckets(1);
    }

    @Override
    void change() {
      write(7, 7);
      expectBuckets(2);
    }
  }

  public static final class Merge extends Race {
    private static final int STORED = 40;
    private static final int LEFT = 21;

    public Merge() {
      super(STORED, 0);
      for (int key = STORED - 1; key >= LEFT; key--) {
        partition.remove(KEYS.get(key));
      }
      expectBuckets(8);
    }

    @Override
    void change() {
      partition.remove(KEYS.get(LEFT - 1));
      expectBuckets(4);
    }
  }

  /** The entry's memory goes to another backend. */
  public static final class Close extends Race {
    private final Partition other = store.open("other");

    public Close() {
      super(1, 0);
    }

    @Override
    void change() {
      partition.close();
      other.write(KEYS.get(0), Value.wrap(new byte[8]), 99, Tier.HOME);
    }
  }
}
