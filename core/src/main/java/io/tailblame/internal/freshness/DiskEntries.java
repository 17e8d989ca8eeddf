package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.disk.DiskShare;
import io.tailblame.internal.disk.DiskShare.Found;
import io.tailblame.internal.disk.DiskShare.Reason;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one backend's values on disk fresh. Any thread may call it. Its lock is taken after the
 * notices'.
 *
 * <p>The invariant is that of {@link Freshness}, with no times in it: every value on disk reflects
 * every change up to the feed's position, and every drop that has been heard. So only a value that
 * the feed renews for good is written. A change or drop removes it before that is published, and a
 * new run of the feed removes them all. A value then has the feed's own evidence, as of the state
 * from before its read.
 *
 * <p>A value may be packed later, by a helper. Until it is put it waits in {@link #unwritten},
 * which it enters under the notices' lock. Whatever would remove it from the disk removes it from
 * there, so it is put only if the disk would still have had it.
 *
 * <p>The disk keeps those calls in order with the notes. So a {@link Proof} that the next process
 * finds is true of the values that it finds, however much a power cut has lost.
 *
 * <p>A value's stamp only counts the writes, so that {@link DiskGroups} can tell which came before
 * a change. Its upper bits count the processes.
 */
final class DiskEntries implements SecondTier, DiskShare.Entries {
  private static final int WRITE_BITS = 38;

  /** A proof that only advances is written this seldom. A restart replays that much more. */
  private static final long PROOF_EVERY_NANOS = SECONDS.toNanos(2);

  // A sweep reads every key on the disk, so it waits for a number of changes that is worth it.
  private static final int VALUES_A_CHANGE = 32;
  private static final int LEAST_CHANGES = 256;
  private static final int MOST_CHANGES = 32 << 10;

  private final DiskShare share;
  private final Freshness freshness;
  private final Partition partition;
  private final Packer packer;
  private final Chores chores;
  private final BackendRecorder recorder;
  private final Clock clock;
  private final String dataset;
  private final Note proof;
  private final DiskGroups groups;

  /** Every stamp of an earlier process is below this. */
  private final long firstStamp;

  // Guarded by this.
  private final Map<Long, Write> unwritten = new HashMap<>();
  private long stamp;
  private FeedState run = FeedState.NONE;
  private boolean mayHaveValues;
  private @Nullable Proof latest;
  private @Nullable Proof written;
  private long writtenNanos;
  private boolean closed;

  DiskEntries(
      DiskShare share,
      Freshness freshness,
      Partition partition,
      Chores chores,
      BackendRecorder recorder,
      Allowance allowance,
      Clock clock) {
    this.share = share;
    this.freshness = freshness;
    this.partition = partition;
    this.chores = chores;
    this.packer = freshness.packer();
    this.recorder = recorder;
    this.clock = clock;
    this.dataset = freshness.source().dataset();
    this.proof = share.note(Topic.PROOF);
    this.groups = new DiskGroups(share.note(Topic.GROUPS), allowance);
    this.firstStamp = share.countStart() << WRITE_BITS;
    this.stamp = firstStamp;
    this.mayHaveValues = !share.isEmpty();
  }

  @Override
  public boolean mayHold(Key key) {
    return share.mayHold(key);
  }

  @Override
  public boolean exists() {
    return true;
  }

  @Override
  public boolean wants(int sizeBytes, Reason reason) {
    return share.wants(sizeBytes, reason);
  }

  @Override
  public boolean read(Key key, long oldestNanos, Consumer<@Nullable Evidenced> then) {
    // The state comes first, then the groups, and then the value: each is changed in reverse order.
    FeedState before = freshness.feed();
    if (before.trust() != Trust.BELIEVED || before.evidenceNanos() < oldestNanos) {
      return false;
    }
    long endedUpTo = groups.endedUpTo(key);
    return share.read(key, found -> then.accept(vouchFor(key, found, before, endedUpTo)));
  }

  private @Nullable Evidenced vouchFor(
      Key key, @Nullable Found found, FeedState before, long endedUpTo) {
    if (found == null || (before.withholds() && found.stamp() < firstStamp)) {
      return null;
    }
    if (found.stamp() <= endedUpTo) {
      remove(key.hash());
      return null;
    }
    Value value = packer.fromDisk(key, found.value());
    if (value == null) {
      remove(key.hash());
      return null;
    }
    recorder.count(Counter.DISK_HITS);
    return new Evidenced(value, before.evidenceNanos(), before.position());
  }

  @Override
  public void offer(Key key, Evidenced arrival, Reason reason) {
    if (!mayHold(key) && share.wants(arrival.value().sizeBytes(), reason)) {
      freshness.admission().ifRenewable(key, arrival, () -> write(key, arrival, reason));
    }
  }

  @Override
  public void backUp(Key key, Reason reason) {
    if (!partition.holdsCopy(key)) {
      freshness.admission().withRenewedEntry(key, entry -> write(key, entry, reason));
    }
  }

  /** A value from a cache is no better than the one that the disk has, which it may well be. */
  @Override
  public void arrived(Key key, Evidenced arrival, long earned, Tier tier) {
    if (!arrival.isFromCache()) {
      remove(key.hash());
    }
    if (tier == Tier.HOME && Lease.renewalLimitNanos(earned) == Lease.FOREVER && !mayHold(key)) {
      boolean proven = partition.remembers(key);
      write(
          key, arrival, proven ? Reason.PROVEN : arrival.isFromCache() ? Reason.SPARE : Reason.NEW);
    }
  }

  /** Hold the notices' lock. */
  private void write(Key key, Evidenced arrival, Reason reason) {
    Value value = arrival.value();
    if (!share.admits(value.sizeBytes(), reason)) {
      return;
    }
    Write write = new Write(key, value);
    synchronized (this) {
      // The next run may have begun since the caller read the feed's state.
      if (arrival.evidenceNanos() <= run.firstNanos()
          || unwritten.putIfAbsent(key.hash(), write) != null) {
        return;
      }
    }
    if (!chores.handOver(value.sizeBytes(), write)) {
      write.run();
    }
  }

  /** A value on its way to the disk. */
  private final class Write implements Runnable {
    private final Key key;
    private final Value value;

    Write(Key key, Value value) {
      this.key = key;
      this.value = value;
    }

    @Override
    public void run() {
      Value standalone = null;
      try {
        standalone = packer.forDisk(key, value);
      } finally {
        end(standalone);
      }
    }

    private void end(@Nullable Value standalone) {
      synchronized (DiskEntries.this) {
        if (unwritten.remove(key.hash(), this) && standalone != null && !closed) {
          mayHaveValues = true;
          share.put(key, standalone, ++stamp);
        }
      }
    }
  }

  private static boolean isOneRun(FeedState one, FeedState other) {
    return one.firstNanos() == other.firstNanos() && Objects.equals(one.first(), other.first());
  }

  @Override
  public synchronized void remove(long keyHash) {
    unwritten.remove(keyHash);
    if (!closed) {
      share.remove(keyHash);
    }
  }

  @Override
  public synchronized void changeGroups(List<Key> wildcards) {
    if (wildcards.isEmpty()) {
      return;
    }
    unwritten.clear();
    if (closed || !mayHaveValues) {
      return;
    }
    if (wildcards.contains(Wildcards.EVERYTHING)) {
      clear();
      return;
    }
    groups.add(wildcards, stamp);
    if (!groups.areAllLogged()) {
      writeProof();
    }
  }

  private void clear() {
    unwritten.clear();
    if (mayHaveValues) {
      mayHaveValues = false;
      share.clear();
    }
  }

  @Override
  public synchronized void willPublish(FeedState next) {
    boolean resumes = run.first() == null && next.firstNanos() == Lease.NO_EVIDENCE;
    if (!closed && !resumes && !isOneRun(run, next)) {
      clear();
      latest = null; // The old position says nothing of the new run's values.
      writeProof();
    }
    run = next;
  }

  @Override
  public synchronized void update(FeedState state, long afterNanos, Verdict verdict) {
    Position position = state.position();
    if (closed || position == null || dataset.isEmpty()) {
      return;
    }
    // Times are not kept, so what ends some of the values ends them all.
    long coveredNanos = afterNanos == state.firstNanos() ? afterNanos : Long.MAX_VALUE;
    latest = new Proof(Proof.hashOf(dataset), position, coveredNanos, verdict);
    if (isNews(latest) || clock.nanos() - writtenNanos >= PROOF_EVERY_NANOS) {
      writeProof();
    }
  }

  /**
   * Returns whether a proof says more than that the feed has moved on, which a replay would show.
   */
  private boolean isNews(@Nullable Proof next) {
    Proof last = written;
    return (last == null || next == null)
        ? !Objects.equals(last, next)
        : next.renewsAfterNanos() != last.renewsAfterNanos()
            || next.verdict().mark() != last.verdict().mark();
  }

  private void writeProof() {
    Proof next = latest;
    if (next != null && !groups.areAllLogged()) {
      next = new Proof(next.datasetHash(), next.position(), Long.MAX_VALUE, next.verdict());
    }
    if (next == null || (!next.equals(written) && !proof.replace(next.write()))) {
      proof.clear();
      next = null;
    }
    if (isNews(next)) {
      share.syncSoon();
    }
    written = next;
    writtenNanos = clock.nanos();
  }

  @Override
  public void tick() {
    long worthwhile =
        Math.max(LEAST_CHANGES, Math.min(MOST_CHANGES, share.valuesToSweep() / VALUES_A_CHANGE));
    synchronized (this) {
      if (closed || groups.awaitingSweep() < (groups.areAllLogged() ? worthwhile : 1)) {
        return;
      }
      groups.beginSweep();
    }
    var unused = share.sweep().thenRun(this::endSweep);
  }

  private synchronized void endSweep() {
    if (!closed) {
      groups.endSweep();
    }
  }

  @Override
  public boolean isCurrent(Key key, long valueStamp) {
    return valueStamp > groups.endedUpTo(key);
  }

  @Override
  public boolean isInMemory(Key key) {
    return partition.stamp(key) != Partition.ABSENT;
  }

  @Override
  public synchronized void keep() {
    if (!closed) {
      if (latest != null) {
        writeProof();
      }
      share.close();
      closed = true;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    groups.close();
  }
}
