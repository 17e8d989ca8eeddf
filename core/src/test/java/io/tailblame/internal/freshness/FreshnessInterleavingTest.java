package io.tailblame.internal.freshness;

import static io.tailblame.Races.race;
import static io.tailblame.Races.require;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.pack.Repacker;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/**
 * Lincheck tries the orders in which a reader, arriving values, drops and the feed can interleave,
 * the same ones on every run.
 *
 * <p>The key's version 1 is written at 5 s. So version 0 must never have evidence from after then.
 */
class FreshnessInterleavingTest {
  private static final int SCHEDULES = Integer.getInteger("schedules", 100);
  private static final Key KEY = Key.of("key");
  private static final Position BEFORE = new Position(1, 10);
  private static final Position AFTER = new Position(1, 11);
  private static final Position OTHER_EPOCH = new Position(2, 0);
  private static final long WRITTEN_NANOS = SECONDS.toNanos(5);

  /** Shared, since Lincheck would trace the making of its tables in every schedule. */
  private static final BackendRecorder RECORDER = new Recorder(1).open("stock");

  @Test
  void aReaderNeverSeesTheFeedsNewEvidenceOnAChangedEntry() {
    check(
        cache -> {
          cache.admit(0, 1, BEFORE);
          race(cache::hearOfTheWrite, cache::read);
        });
  }

  @Test
  void aValueThatArrivesWithItsChangeIsNeverRenewed() {
    check(cache -> race(cache::hearOfTheWrite, () -> cache.admit(0, 1, BEFORE), cache::read));
  }

  @Test
  void aValueThatArrivesWithAResetIsNeverRenewed() {
    check(cache -> race(cache::missTheWrite, () -> cache.admit(0, 1, BEFORE), cache::read));
  }

  @Test
  void theNewerOfTwoValuesStays() {
    check(
        cache -> {
          race(
              () -> cache.admit(0, 1, BEFORE),
              () -> cache.admit(1, 6, BEFORE),
              cache::hearOfTheWrite);
          require(cache.read() == 1, "the older value stayed");
        });
  }

  @Test
  void noReadAfterADropSeesAValueFromBeforeIt() {
    check(
        cache -> {
          race(
              () -> cache.admit(0, 1, BEFORE),
              () -> {
                cache.freshness.drop(KEY);
                require(cache.read() != 0, "a read saw a dropped value");
              });
          require(cache.read() != 0, "a dropped value came back");
        });
  }

  /** The drop is so old that its times alone would bar no value from a peer. */
  @Test
  void aPeersValueThatWasCheckedBeforeADropIsNotServedAfterIt() {
    check(
        cache -> {
          Evidenced checked =
              new Evidenced(Value.wrap(new byte[] {0}), SECONDS.toNanos(7), BEFORE)
                  .checkedAgainst(cache.freshness.appliedDrops());
          race(
              () -> cache.freshness.admit(KEY, checked, Lease.FOREVER, Tier.COPY),
              () -> cache.freshness.droppedByPeer(KEY, WRITTEN_NANOS - 1, WRITTEN_NANOS - 1));
        });
  }

  /** Classes are initialised first, since Lincheck would trace that, and may take it for a hang. */
  private static void check(Consumer<Cache> scenario) {
    Runnable once =
        () -> {
          Cache cache = new Cache();
          scenario.accept(cache);
          cache.read();
        };
    var unused = WildcardHashes.of(KEY);
    once.run();
    Lincheck.runConcurrentTest(SCHEDULES, once);
  }

  private static final Chores CHORES = new Chores(() -> false);
  private static final Packer PACKER =
      new Packer(new Repacker(ZstdCompressor.INSTANCE, null, CHORES), new OneEntry(), RECORDER);

  private static final class Cache {
    private long nowNanos;
    final Freshness freshness =
        new Freshness(
            batch -> {},
            /* hasFeed= */ true,
            new OneEntry(),
            /* onDisk= */ null,
            PACKER,
            CHORES,
            keys -> {},
            RECORDER,
            new EntryListener() {},
            new SpotChecks("stock", RECORDER, 1),
            new MemoryBudget(1 << 20, 1 << 20),
            () -> nowNanos);

    Cache() {
      freshness.apply(null, 0, Changes.startAt(BEFORE));
      freshness.apply(BEFORE, SECONDS.toNanos(4), new Changes(BEFORE, BEFORE, List.of(), 0, false));
      nowNanos = SECONDS.toNanos(7);
    }

    void admit(int version, long fetchedAtSeconds, Position goodAt) {
      Value value = Value.wrap(new byte[] {(byte) version});
      Evidenced arrival = new Evidenced(value, SECONDS.toNanos(fetchedAtSeconds), goodAt);
      Evidenced best = freshness.admit(KEY, arrival, Lease.FOREVER, Tier.HOME);
      require(version == 1 || best.evidenceNanos() < WRITTEN_NANOS, "a waiter got a stale value");
    }

    void hearOfTheWrite() {
      freshness.apply(BEFORE, nowNanos, new Changes(BEFORE, AFTER, List.of(KEY), 0, false));
    }

    void missTheWrite() {
      freshness.apply(BEFORE, nowNanos, Changes.startAt(OTHER_EPOCH));
      freshness.apply(
          OTHER_EPOCH, nowNanos, new Changes(OTHER_EPOCH, OTHER_EPOCH, List.of(), 0, false));
    }

    /** Returns the version that is held, or -1. */
    int read() {
      HeapSink sink = new HeapSink();
      Reading entry = freshness.read(KEY, sink);
      int version = entry.present() ? sink.value().bytes()[0] : -1;
      require(
          version != 0 || !entry.satisfies(WRITTEN_NANOS, WRITTEN_NANOS),
          "a stale value was a hit");
      return version;
    }
  }

  /** Each call is atomic, as the store's are. The store's own tests check that. */
  private static final class OneEntry implements Partition {
    private byte version;
    private long stamp = ABSENT;

    @Override
    public synchronized long read(Key key, ValueSink sink) {
      sink.begin(1, 1);
      sink.append(ByteBuffer.wrap(new byte[] {version}), 0, 1);
      return stamp;
    }

    @Override
    public synchronized void write(Key key, Value value, long stamp, Tier tier) {
      this.version = value.bytes()[0];
      this.stamp = stamp;
    }

    @Override
    public synchronized void restamp(Key key, LongUnaryOperator change) {
      stamp = stamp == ABSENT ? ABSENT : change.applyAsLong(stamp);
    }

    @Override
    public synchronized void remove(Key key) {
      stamp = ABSENT;
    }

    @Override
    public void close() {}
  }
}
