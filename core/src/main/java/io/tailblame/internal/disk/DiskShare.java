package io.tailblame.internal.disk;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.Disk;
import io.tailblame.disk.Keeper;
import io.tailblame.disk.Shelf;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.policy.Terms;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One backend's part of the disk. It decides which values are worth their writes, and knows nothing
 * of freshness. Any thread may call it.
 *
 * <p>A value's <em>worth</em> is the cost that blame puts on a miss, times the value's expected
 * uses, over its size. A new key's uses are taken as the square of the backend's hit ratio, since a
 * few hot keys give even a backend that seldom repeats a key some hits.
 */
public final class DiskShare {
  /** What a value takes of the disk and its index, beyond its own bytes. */
  private static final int OVERHEAD_BYTES = 256;

  /** The counts of hits and fetches, and the cost of a miss, fade in about two minutes. */
  private static final double KEPT_A_TICK = 1 - 1 / 512.0;

  /** A key that has been used again is taken to have this many uses to come. */
  private static final double PROVEN_USES = 4;

  /** A spare, or another zone's entry, is needed only after a failure or to save a hop. */
  private static final double SPARE_DISCOUNT = 4;

  private static final double RESERVE_DISCOUNT = 8;

  /** A topic that no {@link Topic} has. */
  private static final int STARTS_TOPIC = 255;

  /** Why a value is offered. */
  public enum Reason {
    /** It has been fetched, and its key may never have been asked for before. */
    NEW,
    /** Its key has been asked for before. */
    PROVEN,
    /** Another server answers for it. */
    SPARE,
    /** It is needed only if all its key's homes are lost at once. */
    RESERVE
  }

  /** Knows the backend's entries. */
  public interface Entries {
    /** Returns false for a value on disk that can never be served again. */
    boolean isCurrent(Key key, long stamp);

    /** Returns whether memory has the key, so that the disk's reads say nothing of its use. */
    boolean isInMemory(Key key);

    /** Writes a key's entry, if memory has it and the disk does not. */
    void backUp(Key key, Reason reason);
  }

  /** A value as it was written. */
  public record Found(Value value, long stamp) {}

  private final DiskTier tier;
  private final Disk disk;
  private final Shelf shelf;
  private final BackendRecorder recorder;
  private final Map<Topic, ShelfNote> notes = new EnumMap<>(Topic.class);
  private volatile @Nullable Entries entries;
  private volatile boolean closed;
  private volatile double latestMissCost = Terms.MOST_COST;

  /** Blame moves within seconds, but a value stays on disk for hours. */
  private volatile double missCost = Terms.MOST_COST;

  private volatile double newUses = 0.25;

  // For the thread that ticks.
  private long countedHits;
  private long countedFetches;
  private double hits;
  private double fetches;

  DiskShare(DiskTier tier, Disk disk, String backend, BackendRecorder recorder) {
    this.tier = tier;
    this.disk = disk;
    this.recorder = recorder;
    this.shelf = disk.shelf(backend, new Judge());
    for (Topic topic : DiskTier.TOPICS) {
      notes.put(topic, new ShelfNote(shelf, topic));
    }
  }

  /** Until this is called, every value counts as current. */
  public void judgeBy(Entries judge) {
    entries = judge;
  }

  /** Takes the policy's word on the harm of one more fetch. */
  public void setMissCost(double cost) {
    latestMissCost = cost;
  }

  public Note note(Topic topic) {
    Note note = notes.get(topic);
    return note == null ? Note.NONE : note;
  }

  public boolean isEmpty() {
    return shelf.bytes() == 0;
  }

  public boolean mayHold(Key key) {
    return shelf.mayHold(key.hash());
  }

  /** See {@link Shelf#read}. */
  public boolean read(Key key, Consumer<@Nullable Found> done) {
    return shelf.read(
        key,
        found -> done.accept(found == null ? null : new Found(found.value(), read(found.stamp()))));
  }

  private static long read(byte[] stamp) {
    return ByteBuffer.wrap(stamp).getLong();
  }

  /** Returns whether such a value would be written now. */
  public boolean wants(int sizeBytes, Reason reason) {
    return tier.price.isMetBy(worth(sizeBytes, reason));
  }

  /** Does the same for a value that is at hand, and must be {@link #put} if so. */
  public boolean admits(int sizeBytes, Reason reason) {
    return tier.price.admits(worth(sizeBytes, reason), sizeBytes + OVERHEAD_BYTES);
  }

  private double worth(int sizeBytes, Reason reason) {
    double uses =
        switch (reason) {
          case NEW -> newUses;
          case PROVEN -> PROVEN_USES;
          case SPARE -> newUses / SPARE_DISCOUNT;
          case RESERVE -> newUses / RESERVE_DISCOUNT;
        };
    return missCost * uses / (sizeBytes + OVERHEAD_BYTES);
  }

  /** The key's older value is gone, even if the disk has no room for this one. */
  public void put(Key key, Value value, long stamp) {
    if (shelf.put(key, value, ByteBuffer.allocate(Long.BYTES).putLong(stamp).array())) {
      recorder.count(Counter.DISK_WRITES);
    }
  }

  public void remove(long keyHash) {
    shelf.remove(keyHash);
  }

  /** Removes every value. */
  public void clear() {
    shelf.clear();
  }

  /** See {@link Disk#sweep}. */
  public CompletableFuture<Void> sweep() {
    return disk.sweep();
  }

  /** Returns how many values the whole disk has, and so what a sweep costs. */
  public long valuesToSweep() {
    return disk.usage().values();
  }

  /** Starts at once to make all that has been done durable. */
  public void syncSoon() {
    tier.sync(() -> {});
  }

  /** Says that a drop has just removed values, and that no log would make it again. */
  public void requireSync() {
    tier.lineage.requireNextSync();
  }

  /** Returns a number that is higher than any earlier process got. */
  public long countStart() {
    ByteBuffer last = shelf.note(STARTS_TOPIC);
    long starts = (last.hasRemaining() ? last.getLong() : 0) + 1;
    if (!shelf.replaceNote(STARTS_TOPIC, ByteBuffer.allocate(Long.BYTES).putLong(starts).flip())) {
      close(); // With no proof, the next process will keep none of its values.
    }
    return starts;
  }

  /**
   * Removes its values and closes it, unless it has been closed. Its drops stay, since a peer that
   * is away may have yet to hear them.
   */
  public void discard() {
    if (!closed) {
      clear();
      note(Topic.PROOF).clear();
      note(Topic.GROUPS).clear();
      close();
    }
  }

  /** Makes its notes refuse every later change, and leaves its values to age. */
  public void close() {
    closed = true;
    entries = null;
    notes.values().forEach(ShelfNote::freeze);
    tier.closed(this);
  }

  void backUp(Key key, int sizeBytes, int uses) {
    Entries judge = entries;
    Reason reason = uses > 1 ? Reason.PROVEN : Reason.NEW;
    if (judge != null && !mayHold(key) && wants(sizeBytes, reason)) {
      judge.backUp(key, reason);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread ticks.
  void tick() {
    long allHits =
        recorder.total(Counter.HITS)
            + recorder.total(Counter.HOME_HITS)
            + recorder.total(Counter.DISK_HITS);
    long allFetches = recorder.total(Counter.FETCHES);
    hits = hits * KEPT_A_TICK + (double) (allHits - countedHits);
    fetches = fetches * KEPT_A_TICK + (double) (allFetches - countedFetches);
    countedHits = allHits;
    countedFetches = allFetches;
    missCost = missCost * KEPT_A_TICK + latestMissCost * (1 - KEPT_A_TICK);
    double hitRatio = (hits + 1) / (hits + fetches + 2);
    newUses = hitRatio * hitRatio;
  }

  /** Carries on the values that are in use, and any other that is better than its successors. */
  private final class Judge implements Keeper {
    @Override
    public double worth(Key key, byte[] stamp, int sizeBytes, int reads) {
      Entries judge = entries;
      boolean inUse = reads > 0 || (judge != null && judge.isInMemory(key));
      double worth = DiskShare.this.worth(sizeBytes, inUse ? Reason.PROVEN : Reason.SPARE);
      tier.price.displaced(worth, sizeBytes);
      return inUse || tier.price.beatsNewValues(worth) ? worth : 0;
    }

    @Override
    public boolean isCurrent(Key key, byte[] stamp) {
      Entries judge = entries;
      return judge == null || judge.isCurrent(key, read(stamp));
    }
  }
}
