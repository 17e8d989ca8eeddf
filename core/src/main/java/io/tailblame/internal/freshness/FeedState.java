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
 * @param trust whether that evidence is given to entries
 * @param withholds whether the last process's entries may have missed drops, and so get none yet
 * @param previous the run before, as it ended. What it proved still holds, so its entries serve out
 *     their leases, and the hot ones are refreshed meanwhile.
 */
public record FeedState(
    @Nullable Position first,
    long firstNanos,
    @Nullable Position position,
    long evidenceNanos,
    Trust trust,
    boolean withholds,
    @Nullable FeedState previous) {
  static final FeedState NONE =
      new FeedState(null, Long.MAX_VALUE, null, Lease.NO_EVIDENCE, Trust.BELIEVED, false, null);

  /** Returns the start of a new run. */
  FeedState restartedAt(Position next, long nowNanos) {
    FeedState ended =
        new FeedState(first, firstNanos, position, evidenceNanos, trust, withholds, null);
    return new FeedState(next, nowNanos, next, Lease.NO_EVIDENCE, trust, withholds, ended);
  }

  FeedState advancedTo(Position next, long nextEvidenceNanos) {
    long bestNanos = Math.max(evidenceNanos, nextEvidenceNanos);
    return new FeedState(first, firstNanos, next, bestNanos, trust, withholds, previous);
  }

  /** Takes back the evidence after an instant. A later answer may give it again. */
  FeedState vouchingUpTo(long nanos) {
    long keptNanos = Math.min(evidenceNanos, Math.max(Lease.NO_EVIDENCE, nanos));
    FeedState ended = previous == null ? null : previous.vouchingUpTo(nanos);
    return new FeedState(first, firstNanos, position, keptNanos, trust, withholds, ended);
  }

  /** A feed that is believed again vouches for no entry from before, since it may have lied. */
  FeedState trusted(Trust next, long nowNanos) {
    long sinceNanos = next == Trust.BELIEVED ? Math.max(firstNanos, nowNanos) : firstNanos;
    return new FeedState(first, sinceNanos, position, evidenceNanos, next, withholds, null);
  }

  FeedState withholding(boolean now) {
    return new FeedState(first, firstNanos, position, evidenceNanos, trust, now, previous);
  }

  /** Returns whether a run that has begun has had no evidence for over half a lease. */
  boolean isSilent(long nowNanos, long leaseNanos) {
    return Math.max(firstNanos, evidenceNanos) < nowNanos - leaseNanos / 2;
  }

  /** Returns whether the feed says that the entry has not changed, believed or not. */
  boolean renews(long stamp) {
    return Lease.renewable(stamp)
        && Lease.evidenceNanos(stamp) > firstNanos
        && !(withholds && stamp == KeptEntries.GOOD);
  }

  /** Returns whether the entry was renewed until its run ended. */
  boolean lost(long stamp) {
    return Lease.renewable(stamp) && !renews(stamp);
  }

  /** Returns the best evidence for an entry that was read <em>after</em> this state was. */
  long evidenceFor(long stamp) {
    return evidenceFor(stamp, Lease.evidenceNanos(stamp));
  }

  /** Does the same for one whose own evidence may be older than its stamp says. */
  long evidenceFor(long stamp, long own) {
    if (!renews(stamp)) {
      return previous == null ? own : previous.evidenceFor(stamp, own);
    }
    return trust == Trust.BELIEVED
        ? Math.max(own, Math.min(evidenceNanos, Lease.renewalLimitNanos(stamp)))
        : own;
  }

  /** Attaches that evidence to the entry's value. */
  Evidenced vouchFor(Value value, long stamp, long bestNanos) {
    boolean everyChangeAnnounced = renews(stamp) && Lease.renewalLimitNanos(stamp) == Lease.FOREVER;
    Position goodAt = everyChangeAnnounced && trust == Trust.BELIEVED ? position : null;
    return new Evidenced(value, bestNanos, goodAt).doubtedIf(Lease.hasUsualLeaseOnly(stamp));
  }
}
