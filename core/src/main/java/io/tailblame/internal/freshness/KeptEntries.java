package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskShare;
import io.tailblame.internal.disk.MirroredNote;
import io.tailblame.internal.disk.Quarantine;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Usage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Takes up one backend's entries from the last process, whether that stopped or was killed.
 *
 * <p>No time is carried over, only the feed's position. An entry that the last {@link Proof} covers
 * is stamped as renewable and too old to serve, so it can be a hit only once the feed has been
 * replayed to the present without naming its key. Every other entry is stamped as never renewable.
 * Even then it is a miss until the {@link Quarantine} releases it.
 *
 * <p>The disk has a proof of its own, which is a moment older. The feed is replayed from the
 * earlier of the two, and the values on disk wait for that as the entries do.
 *
 * <p>The samples behind its miss curves go with them. They remember keys that were evicted too, and
 * without those every backend would seem to have all the space that it can use.
 *
 * <p>No entry is kept of a source that names no dataset, such as an app's loader with no version:
 * the next process may be a deploy that changes what it gives. Drops are carried over even where
 * entries are not, since peers may have yet to hear them.
 */
public final class KeptEntries implements Quarantine.Kept {
  static final long GOOD = Lease.stamp(Lease.NO_EVIDENCE + MILLISECONDS.toNanos(1), Lease.FOREVER);
  private static final long SPENT = Lease.stamp(Lease.NO_EVIDENCE, 0);

  /** A feed that takes longer than this to replay is not waited for. */
  private static final long REPLAY_WAIT_NANOS = SECONDS.toNanos(5);

  // What eviction and the samples have learned is saved this often, and sooner in a young process.
  private static final long SAVE_EVERY_NANOS = SECONDS.toNanos(60);
  private static final long FIRST_SAVE_NANOS = SECONDS.toNanos(10);

  /** A process that crashes sooner than this may have its cache to blame. */
  private static final long TRIAL_NANOS = MINUTES.toNanos(10);

  private final Opened opened;
  private final Partition partition;
  private final Freshness freshness;
  private final BackendRecorder recorder;
  private final long openedNanos;
  private long savedNanos;

  /** A backend's partition, whose entries all have stamps that mean the same in any process. */
  public static final class Opened {
    private final Store store;
    private final Partition partition;
    private final @Nullable DiskShare disk;

    /** That of the tier whose position is the earlier. */
    private final @Nullable Proof proof;

    private final Verdict verdict;
    private final long goodEntries;
    private final boolean hadEntries;
    private final boolean lostEntries;
    private final boolean foundInMemory;
    private final boolean foundOnDisk;

    private Opened(
        Store store, @Nullable DiskShare disk, String backend, String dataset, boolean hasFeed) {
      this.store = store;
      this.disk = disk;
      partition = store.reopen(backend);
      Usage held = store.usage().get(backend);
      hadEntries = held != null && held.entries() > 0;
      Proof left = Proof.read(partition.note(Topic.PROOF).read());
      goodEntries = left == null ? 0 : restamp(left);
      Proof usable = hasFeed ? ofDataset(left, dataset) : null;
      lostEntries = usable == null && goodEntries > 0;
      Proof inMemory = usable != null && (goodEntries > 0 || usable.hasVerdict()) ? usable : null;
      foundInMemory = inMemory != null;
      if (!foundInMemory) {
        partition.note(Topic.PROOF).clear();
        partition.note(Topic.SAMPLES).clear();
        partition.clear();
      }
      partition.note(Topic.GROUPS).clear();

      Proof onDisk = disk == null ? null : openDisk(disk, hasFeed ? dataset : "", usable);
      foundOnDisk = onDisk != null;
      proof = foundOnDisk ? onDisk : inMemory;
      Proof latest = inMemory == null ? onDisk : inMemory;
      verdict = latest == null ? new Verdict(0, 0) : latest.verdict();
    }

    private static @Nullable Proof ofDataset(@Nullable Proof proof, String dataset) {
      return proof != null && proof.datasetHash() == Proof.hashOf(dataset) ? proof : null;
    }

    /**
     * Empties the disk unless its proof holds, and returns that proof if it is of any use.
     *
     * @param later the proof in memory, which may know of a reset that never reached the disk
     */
    private static @Nullable Proof openDisk(DiskShare disk, String dataset, @Nullable Proof later) {
      Proof left = ofDataset(Proof.read(disk.note(Topic.PROOF).read()), dataset);
      boolean holds =
          left != null
              && !disk.isEmpty()
              && left.renewsAfterNanos() != Long.MAX_VALUE
              && (later == null || later.continues(left));
      if (holds) {
        return left;
      }
      disk.clear();
      disk.note(Topic.PROOF).clear();
      disk.note(Topic.GROUPS).clear();
      return left != null && later == null && left.hasVerdict() ? left : null;
    }

    /** Under the old proof a new stamp is good only if it was so before, so this may be killed. */
    private long restamp(Proof left) {
      GroupLog groups = new GroupLog(partition.note(Topic.GROUPS).read());
      LongAdder good = new LongAdder();
      partition.restampAll(
          (stamp, key) -> {
            if (!left.covers(stamp) || groups.ends(stamp, key)) {
              return SPENT;
            }
            good.increment();
            return GOOD;
          });
      return good.sum();
    }

    public Partition partition() {
      return partition;
    }
  }

  /**
   * Opens a backend's partition, with the last process's entries if they came from this dataset.
   */
  public static Opened open(
      Store store, @Nullable DiskShare disk, String backend, String dataset, boolean hasFeed) {
    return new Opened(store, disk, backend, dataset, hasFeed);
  }

  /** Puts the feed back where the partition's last process left it, before it is first asked. */
  public KeptEntries(Opened opened, Freshness freshness, BackendRecorder recorder, long nowNanos) {
    this.opened = opened;
    this.partition = opened.partition;
    this.freshness = freshness;
    this.recorder = recorder;
    this.openedNanos = nowNanos;
    this.savedNanos = nowNanos;
    if (opened.proof != null) {
      freshness.checks().resume(opened.verdict, nowNanos);
      freshness.resumeAt(opened.proof.position());
      recorder.add(Counter.REATTACHED, opened.goodEntries);
      Note samples = partition.note(Topic.SAMPLES);
      if (samples.length() > 0) {
        recorder.loadSamples(samples.read());
      }
    }
  }

  /** Returns whether the last process left any. */
  public boolean wereFound() {
    return opened.proof != null;
  }

  public boolean areWithheld() {
    return freshness.feed().withholds();
  }

  @Override
  public void release() {
    if (wereFound()) {
      freshness.run().releaseKept();
    }
  }

  @Override
  public void discard() {
    if (wereFound()) {
      freshness.run().discardKept();
    }
  }

  /** Takes note of a drop that has been applied, and is in no log. */
  public void droppedUnlogged() {
    if (opened.disk != null) {
      opened.disk.requireSync();
    }
  }

  /** Returns whether the next process could take up any. */
  public boolean areKept() {
    return partition.note(Topic.PROOF).length() > 0 || opened.disk != null;
  }

  /** Returns the place for the drops that its entries have heard. */
  public Note drops() {
    Note inMemory = partition.note(Topic.DROPS);
    return opened.disk == null
        ? inMemory
        : new MirroredNote(inMemory, opened.disk.note(Topic.DROPS));
  }

  /**
   * Returns what that place has for each tier, the disk first. A tier with neither entries nor
   * drops is left out, unless the other is too.
   */
  public List<ByteBuffer> dropsOfEachTier() {
    Note onDisk = opened.disk == null ? Note.NONE : opened.disk.note(Topic.DROPS);
    Note inMemory = partition.note(Topic.DROPS);
    List<ByteBuffer> notes = new ArrayList<>();
    if (opened.foundOnDisk || onDisk.length() > 0) {
      notes.add(onDisk.read());
    }
    if (opened.foundInMemory || inMemory.length() > 0 || notes.isEmpty()) {
      notes.add(inMemory.read());
    }
    return notes;
  }

  /** Returns whether the server has lost entries that its peers should first give back. */
  public boolean needRefilling() {
    FeedState feed = freshness.feed();
    return opened.lostEntries
        || (opened.hadEntries && freshness.lastsWithNoFeed())
        || (wereFound() && feed.firstNanos() != Lease.NO_EVIDENCE);
  }

  /** Returns whether entries are waiting for a replay that should soon end. */
  public boolean isReplaying(long nowNanos) {
    return wereFound()
        && freshness.feed().evidenceNanos() < openedNanos
        && nowNanos - openedNanos < REPLAY_WAIT_NANOS;
  }

  /** Call it a few times a second. */
  public synchronized void tick(long nowNanos) {
    long everyNanos = Math.min(SAVE_EVERY_NANOS, FIRST_SAVE_NANOS + savedNanos - openedNanos);
    if (nowNanos - savedNanos >= everyNanos) {
      savedNanos = nowNanos;
      saveWhatWasLearned();
      if (nowNanos - openedNanos >= TRIAL_NANOS) {
        opened.store.passTrial();
      }
    }
  }

  private void saveWhatWasLearned() {
    if (areKept()) {
      partition.saveDemand();
      Note samples = partition.note(Topic.SAMPLES);
      samples.clear(); // There may be no room for two.
      samples.append(recorder.saveSamples());
    }
  }

  /** Closes the partition. The next process finds it as a crash would leave it, but up to date. */
  public synchronized void keep() {
    freshness.run().bringProofUpToDate();
    saveWhatWasLearned();
    partition.keep();
    freshness.secondTier().keep();
    if (opened.disk != null) {
      opened.disk.close();
    }
  }
}
