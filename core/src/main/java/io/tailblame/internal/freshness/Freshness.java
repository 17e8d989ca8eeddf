package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one backend's entries, and so the keeper of promise 1.
 *
 * <p>The invariant: an entry that the current {@link FeedState} renews reflects every change up to
 * that state's position. A change takes renewal from its entry before the state that covers it is
 * published, and an arriving value is made renewable only if no change to its key has gone by since
 * the position at which it was good. One lock orders the two: a value is stored either before a
 * batch of changes is noted, and is then found by it, or after, and is then checked against it. The
 * slow part of a batch runs outside that lock, or a write storm would hold up every arriving value.
 *
 * <p>Readers take no lock. They read the feed's state first and the entry second, so whoever sees a
 * newer state also sees the entries that it changed. Any thread may call any method.
 */
public final class Freshness {
  /** Changed entries are found this many at a time, so that their waits for memory overlap. */
  private static final int KEYS_A_STEP = 32;

  private final Source source;
  private final Partition partition;
  private final Consumer<Key[]> warm;
  private final BackendRecorder recorder;
  private final EntryListener listener;
  private final Clock clock;
  private final RecentKeys changedAtOffset = new RecentKeys();
  private final RecentKeys changedAtNanos = new RecentKeys();
  private final RecentKeys droppedAtNanos = new RecentKeys();
  private final Object applying = new Object();
  private long notedOffset;
  private volatile FeedState feed = FeedState.NONE;
  private volatile long lastDropNanos = Long.MIN_VALUE;

  /** Takes what to tell of keys that are about to be looked for in the partition. */
  public Freshness(
      Source source,
      Partition partition,
      Consumer<Key[]> warm,
      BackendRecorder recorder,
      EntryListener listener,
      Clock clock) {
    this.source = source;
    this.listener = listener;
    this.warm = warm;
    this.partition = partition;
    this.recorder = recorder;
    this.clock = clock;
  }

  public FeedState feed() {
    return feed;
  }

  /** Reads the key's entry, and copies its value, however old, into {@code sink}. */
  public Reading read(Key key, ValueSink sink) {
    FeedState before = feed;
    return new Reading(before, partition.read(key, sink));
  }

  /**
   * Stores a value that has just arrived, and returns it with the best evidence there now is.
   *
   * @param spanNanos how long after its evidence it may end unannounced, or {@link Lease#FOREVER}
   */
  public synchronized Evidenced admit(Key key, Evidenced arrival, long spanNanos, Tier tier) {
    long stamp = Lease.stamp(arrival.evidenceNanos(), missedNoChange(key, arrival) ? spanNanos : 0);
    Evidenced best = feed.vouchFor(arrival.value(), stamp).noOlderThan(arrival.evidenceNanos());
    if (best.evidenceNanos() >= droppedAtNanos.latest(key)) {
      partition.write(key, arrival.value(), stamp, tier);
      listener.settled(key);
      recorder.filled(key.hash(), tier, arrival.value().sizeBytes());
    }
    return best;
  }

  private boolean missedNoChange(Key key, Evidenced arrival) {
    Position goodAt = arrival.goodAt();
    Position first = feed.first();
    if (goodAt == null || first == null || arrival.evidenceNanos() <= feed.firstNanos()) {
      return false;
    }
    if (goodAt.epoch() != first.epoch()) {
      // Only times can be compared. A write that the value misses came after its evidence, and so
      // is noted here later still.
      long quietSinceNanos = Math.max(feed.firstNanos(), changedAtNanos.latest(key));
      return source.sameHistory(goodAt.epoch(), first.epoch())
          && quietSinceNanos < arrival.evidenceNanos() - Lease.DRIFT_NANOS;
    }
    return goodAt.covers(first)
        && (goodAt.offset() >= notedOffset || changedAtOffset.latest(key) <= goodAt.offset());
  }

  /** What an answer from the feed did. */
  enum Outcome {
    /** Another answer had already moved the position on. */
    IGNORED,
    APPLIED,
    RESTARTED
  }

  /** Applies the answer to a request for the changes after {@code asked}. */
  Outcome apply(@Nullable Position asked, long sentNanos, Changes changes) {
    synchronized (applying) {
      FeedState before = feed;
      if (!Objects.equals(asked, before.position())) {
        return Outcome.IGNORED;
      }
      if (asked == null || !asked.equals(changes.from()) || !changes.to().covers(asked)) {
        restartAt(changes.to());
        if (asked != null) {
          recorder.count(Counter.FEED_RESETS);
        }
        return Outcome.RESTARTED;
      }
      note(changes);
      endRenewal(changes.keys(), before);
      feed = before.advancedTo(changes.to(), sentNanos - changes.ageNanos());
      return Outcome.APPLIED;
    }
  }

  private void endRenewal(List<Key> keys, FeedState before) {
    for (int from = 0; from < keys.size(); from += KEYS_A_STEP) {
      Key[] step =
          keys.subList(from, Math.min(from + KEYS_A_STEP, keys.size())).toArray(Key[]::new);
      warm.accept(step);
      for (Key key : step) {
        endRenewal(key, before);
      }
    }
  }

  private void endRenewal(Key key, FeedState before) {
    partition.restamp(
        key,
        stamp -> {
          listener.changed(key);
          return Lease.stamp(before.evidenceFor(stamp), 0);
        });
    listener.named(key);
    recorder.changed(key.hash());
  }

  private synchronized void restartAt(Position first) {
    changedAtOffset.clear();
    notedOffset = first.offset();
    feed = FeedState.startingAt(first, clock.nanos());
  }

  private synchronized void note(Changes changes) {
    notedOffset = changes.to().offset();
    long nowNanos = clock.nanos();
    for (Key key : changes.keys()) {
      changedAtOffset.mark(key, notedOffset);
      changedAtNanos.mark(key, nowNanos);
    }
  }

  /** Removes the key's entry, and bars any value whose evidence is from before now. */
  public synchronized void drop(Key key) {
    long nowNanos = clock.nanos();
    droppedAtNanos.mark(key, nowNanos);
    lastDropNanos = nowNanos;
    partition.remove(key);
    listener.settled(key);
  }

  /** Raises the oldest evidence that a miss will take to when its key was last dropped. */
  public long oldestAfterDrops(Key key, long oldestNanos) {
    if (lastDropNanos <= oldestNanos) {
      return oldestNanos;
    }
    synchronized (this) {
      return Math.max(oldestNanos, droppedAtNanos.latest(key));
    }
  }
}
