package io.tailblame.internal.freshness;

import io.tailblame.data.Value;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one key found: its entry's stamp, with the feed's state from just before.
 *
 * @param stamp is {@link Partition#ABSENT} if there was no entry
 * @param evidenceNanos the best evidence for an entry that is present
 */
public record Reading(FeedState feed, long stamp, long evidenceNanos) {
  Reading(FeedState feed, long stamp) {
    this(feed, stamp, feed.evidenceFor(stamp));
  }

  public boolean present() {
    return stamp != Partition.ABSENT;
  }

  /** Returns whether there is an entry, and its evidence is no older than this. */
  public boolean satisfies(long oldestNanos) {
    return present() && evidenceNanos >= oldestNanos;
  }

  /** Returns whether there is an entry, and the feed's next answer would renew it. */
  public boolean renewed() {
    return present() && feed.renews(stamp);
  }

  /** Returns whether there is an entry, and the feed renewed it until it was reset. */
  public boolean lost() {
    return present() && feed.position() != null && feed.lost(stamp);
  }

  /** Attaches that evidence to the entry's value. */
  public Evidenced vouchFor(Value value) {
    return feed.vouchFor(value, stamp, evidenceNanos);
  }

  /** Returns a feed position up to which the entry reflects every change, if one is known. */
  public @Nullable Position goodAt() {
    return vouchFor(Value.NOT_FOUND).goodAt();
  }
}
