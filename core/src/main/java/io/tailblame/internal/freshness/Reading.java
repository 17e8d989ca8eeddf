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
 * @param checkedNanos that evidence is from a primary only up to this instant
 */
public record Reading(FeedState feed, long stamp, long evidenceNanos, long checkedNanos) {
  Reading(FeedState feed, long stamp) {
    this(feed, stamp, feed.evidenceFor(stamp), Long.MAX_VALUE);
  }

  public boolean present() {
    return stamp != Partition.ABSENT;
  }

  /**
   * Returns whether there is an entry that a reader may use. Every reader of an entry asks this.
   *
   * @param oldestNanos the oldest evidence that the reader's own bound allows
   * @param untilNanos how long the value must stay fresh
   */
  public boolean satisfies(long oldestNanos, long untilNanos) {
    return present()
        && Math.min(evidenceNanos, checkedNanos) >= neededNanos(oldestNanos, untilNanos);
  }

  /** Returns the evidence with which this entry {@link #satisfies} a reader. */
  public long neededNanos(long oldestNanos, long untilNanos) {
    long usualNanos = untilNanos - Lease.NANOS;
    return oldestNanos >= usualNanos || unchallenged() ? oldestNanos : usualNanos;
  }

  /**
   * Returns whether nothing that this server has heard speaks against the entry. A longer bound is
   * for want of knowing, so it covers only such entries.
   */
  public boolean unchallenged() {
    return feed.trust() == Trust.BELIEVED
        && (feed.first() == null ? !Lease.hasUsualLeaseOnly(stamp) : feed.renews(stamp));
  }

  /** Returns whether there is an entry, and the feed's next answer would renew it. */
  public boolean renewed() {
    return present() && feed.renews(stamp);
  }

  /** Returns whether there is an entry, and the feed renewed it until it was reset. */
  public boolean lost() {
    return present() && feed.position() != null && feed.lost(stamp);
  }

  /** Returns whether no server may renew the entry's value, or give it a longer bound. */
  public boolean doubtful() {
    return Lease.hasUsualLeaseOnly(stamp);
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
