package io.tailblame.internal.freshness;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * How far a server has followed a backend's feed without a gap.
 *
 * @param first where this unbroken run began, or null before the feed's first answer
 * @param firstNanos when it began. No entry with evidence from then or earlier is renewed, which is
 *     how a gap discards every entry at once.
 * @param position the changes up to here have been applied
 * @param evidenceNanos every write acknowledged before this instant is at or before the position
 */
public record FeedState(
    @Nullable Position first, long firstNanos, @Nullable Position position, long evidenceNanos) {
  static final FeedState NONE = new FeedState(null, Long.MAX_VALUE, null, Lease.NO_EVIDENCE);

  static FeedState startingAt(Position first, long nowNanos) {
    return new FeedState(first, nowNanos, first, Lease.NO_EVIDENCE);
  }

  FeedState advancedTo(Position next, long nextEvidenceNanos) {
    return new FeedState(first, firstNanos, next, Math.max(evidenceNanos, nextEvidenceNanos));
  }

  boolean renews(long stamp) {
    return Lease.renewable(stamp) && Lease.evidenceNanos(stamp) > firstNanos;
  }

  /** Returns the best evidence for an entry that was read <em>after</em> this state was. */
  long evidenceFor(long stamp) {
    long own = Lease.evidenceNanos(stamp);
    return renews(stamp)
        ? Math.max(own, Math.min(evidenceNanos, Lease.renewalLimitNanos(stamp)))
        : own;
  }

  /** Attaches that evidence to the entry's value. */
  Evidenced vouchFor(Value value, long stamp) {
    boolean everyChangeAnnounced = renews(stamp) && Lease.renewalLimitNanos(stamp) == Lease.FOREVER;
    return new Evidenced(value, evidenceFor(stamp), everyChangeAnnounced ? position : null);
  }
}
