package io.tailblame.internal.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The partition here only counts how far each pass has gone, so that it can be of any size. */
class ProofKeeperTest {
  private static final int TICKS_A_SECOND = 4;
  private static final int CHANGES_A_SECOND = 3000;

  private long nowNanos;
  private long leftInPass;
  private long passBeganNanos;

  /** Stamps show the changes up to this instant. */
  private long passedNanos;

  private int passes;

  @ParameterizedTest
  @CsvSource({
    "512, 4000000, 1000, 300",
    "512, 4000000, 300000, 300",
    "4096, 32000000, 100000, 300",
    "32768, 256000000, 300000, 1500"
  })
  void steadyChangesToGroupsCostNoOtherEntryInACrash(
      long cacheMegabytes, long entries, int groups, int seconds) {
    Note proof = new BoundedNote(1024);
    Note log = new BoundedNote((int) ArenaStore.annexBytes(cacheMegabytes << 20) * 3 / 4);
    ProofKeeper keeper =
        new ProofKeeper(partition(entries, proof, log), "data", Partition.Restamper.UNCHANGED);
    keeper.update(Position.of(1, 1, any -> 1), 0, new Verdict(0, 0));
    Map<Long, Long> changedNanos = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);

    for (int tick = 1; tick <= seconds * TICKS_A_SECOND; tick++) {
      for (int change = 0; change < CHANGES_A_SECOND / TICKS_A_SECOND; change++) {
        Key group = Wildcards.group("g" + random.nextInt(groups));
        // A drop that is heard late is dated before the changes that precede it in the log.
        long notedNanos = ++nowNanos - (change % 10 == 0 ? random.nextInt(1000) : 0);
        keeper.changed(List.of(group), notedNanos);
        changedNanos.merge(WildcardHashes.of(group), notedNanos, Math::max);
      }
      int passesBefore = passes;
      keeper.tick();

      assertThat(Proof.read(proof.read()).renewsAfterNanos()).isZero();
      if (passes != passesBefore || tick % 500 == 0) {
        assertThat(lacking(log, changedNanos)).isEmpty();
      }
    }
    assertThat(passes).isPositive();
  }

  /** Returns the groups whose last change is in neither the stamps nor the log. */
  private Map<Long, Long> lacking(Note log, Map<Long, Long> changedNanos) {
    Map<Long, Long> lacking = new HashMap<>(changedNanos);
    lacking.values().removeIf(nanos -> nanos <= passedNanos);
    for (ByteBuffer in = log.read(); in.hasRemaining(); ) {
      lacking.remove(in.getLong(), in.getLong());
    }
    return lacking;
  }

  private Partition partition(long entries, Note proof, Note log) {
    return (Partition)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Partition.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "note" -> arguments[0] == Note.Topic.PROOF ? proof : log;
                  case "restampNext" -> restampNext((int) arguments[0], entries);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private boolean restampNext(int count, long entries) {
    if (leftInPass <= 0) {
      leftInPass = entries;
      passBeganNanos = nowNanos;
    }
    leftInPass -= count;
    if (leftInPass <= 0) {
      passedNanos = passBeganNanos;
      passes++;
    }
    return leftInPass <= 0;
  }

  private static final class BoundedNote implements Note {
    private final ByteBuffer held;

    BoundedNote(int roomBytes) {
      held = ByteBuffer.allocate(roomBytes);
    }

    @Override
    public int length() {
      return held.position();
    }

    @Override
    public ByteBuffer read() {
      return ByteBuffer.allocate(length()).put(0, held, 0, length());
    }

    @Override
    public boolean append(ByteBuffer bytes) {
      boolean fits = bytes.remaining() <= held.remaining();
      if (fits) {
        held.put(bytes.duplicate());
      }
      return fits;
    }

    @Override
    public boolean replace(ByteBuffer bytes) {
      boolean fits = bytes.remaining() <= held.remaining();
      if (fits) {
        held.clear().put(bytes.duplicate());
      }
      return fits;
    }

    @Override
    public void clear() {
      held.clear();
    }
  }
}
