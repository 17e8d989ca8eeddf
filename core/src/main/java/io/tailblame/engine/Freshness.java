package io.tailblame.engine;

import io.tailblame.attribution.BackendRecorder;
import io.tailblame.attribution.Counter;
import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.store.Partition;
import io.tailblame.store.Tier;
import io.tailblame.time.Clock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one backend's entries, and so the keeper of promise 1.
 *
 * <p>The invariant: an entry that the current {@link FeedState} renews reflects every change up to
 * that state's position. A change takes renewal from its entry before the state that covers it is
 * published, and an arriving value is made renewable only if no change to its key has gone by since
 * the position at which it was good. One lock orders the two.
 *
 * <p>Readers take no lock. They read {@link #feed()} first and the entry second, so whoever sees a
 * newer state also sees the entries that it changed. Any thread may call any method.
 */
final class Freshness {
  private final Partition partition;
  private final BackendRecorder recorder;
  private final Refetcher refetcher;
  private final Clock clock;
  private final RecentKeys changedAtOffset = new RecentKeys();
  private final RecentKeys droppedAtNanos = new RecentKeys();
  private volatile FeedState feed = FeedState.NONE;
  private volatile long lastDropNanos = Long.MIN_VALUE;

  Freshness(Partition partition, BackendRecorder recorder, Refetcher refetcher, Clock clock) {
    this.refetcher = refetcher;
    this.partition = partition;
    this.recorder = recorder;
    this.clock = clock;
  }

  FeedState feed() {
    return feed;
  }

  /**
   * Stores a value that has just arrived, and returns it with the best evidence there now is.
   *
   * @param spanNanos how long after its evidence it may end unannounced, or {@link Lease#FOREVER}
   */
  synchronized Evidenced admit(Key key, Evidenced arrival, long spanNanos, Tier tier) {
    long stamp = Lease.stamp(arrival.evidenceNanos(), missedNoChange(key, arrival) ? spanNanos : 0);
    Evidenced best = feed.vouchFor(arrival.value(), stamp).noOlderThan(arrival.evidenceNanos());
    if (best.evidenceNanos() >= droppedAtNanos.latest(key)) {
      partition.write(key, arrival.value(), stamp, tier);
      refetcher.forget(key);
      recorder.filled(key.hash(), tier, arrival.value().sizeBytes());
    }
    return best;
  }

  private boolean missedNoChange(Key key, Evidenced arrival) {
    Position goodAt = arrival.goodAt();
    Position first = feed.first();
    Position position = feed.position();
    return goodAt != null
        && first != null
        && position != null
        && arrival.evidenceNanos() > feed.firstNanos()
        && goodAt.covers(first)
        && (goodAt.covers(position) || changedAtOffset.latest(key) <= goodAt.offset());
  }

  /** What an answer from the feed did. */
  enum Outcome {
    /** Another answer had already moved the position on. */
    IGNORED,
    APPLIED,
    RESTARTED
  }

  /** Applies the answer to a request for the changes after {@code asked}. */
  synchronized Outcome apply(@Nullable Position asked, long sentNanos, Changes changes) {
    FeedState before = feed;
    if (!Objects.equals(asked, before.position())) {
      return Outcome.IGNORED;
    }
    if (asked == null || !asked.equals(changes.from()) || !changes.to().covers(asked)) {
      changedAtOffset.clear();
      feed = FeedState.startingAt(changes.to(), clock.nanos());
      if (asked != null) {
        recorder.count(Counter.FEED_RESETS);
      }
      return Outcome.RESTARTED;
    }
    for (Key key : changes.keys()) {
      changedAtOffset.mark(key, changes.to().offset());
      partition.restamp(
          key,
          stamp -> {
            refetcher.changed(key);
            return Lease.stamp(before.evidenceFor(stamp), 0);
          });
      recorder.changed(key.hash());
    }
    feed = before.advancedTo(changes.to(), sentNanos - changes.ageNanos());
    return Outcome.APPLIED;
  }

  /** Removes the key's entry, and bars any value whose evidence is from before now. */
  synchronized void drop(Key key) {
    long nowNanos = clock.nanos();
    droppedAtNanos.mark(key, nowNanos);
    lastDropNanos = nowNanos;
    partition.remove(key);
    refetcher.forget(key);
  }

  /** Raises the oldest evidence that a miss will take to when its key was last dropped. */
  long oldestAfterDrops(Key key, long oldestNanos) {
    if (lastDropNanos <= oldestNanos) {
      return oldestNanos;
    }
    synchronized (this) {
      return Math.max(oldestNanos, droppedAtNanos.latest(key));
    }
  }
}
