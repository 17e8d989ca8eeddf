package io.tailblame.internal.freshness;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * A value with what is known of its freshness.
 *
 * @param evidenceNanos it reflects every write acknowledged before this instant, which may be known
 *     only on a feed's word
 * @param goodAt it reflects every change up to this feed position, if one is known
 * @param fetchedNanos its fetch began no earlier than this, whatever any feed says
 * @param doubtful whether it may end with no word from any feed, as a fault's answer does. Wherever
 *     it goes, it is not renewed, and no longer bound covers it.
 * @param checkedDrops for a peer's value, how many {@link AppliedDrops} it has been checked against
 */
public record Evidenced(
    Value value,
    long evidenceNanos,
    @Nullable Position goodAt,
    long fetchedNanos,
    boolean doubtful,
    long checkedDrops) {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** A value from this server's own fetch or disk is checked by its times alone. */
  private static final long NO_PEERS = Long.MAX_VALUE;

  /** Describes a value from a cache, which may have been fetched at any time. */
  public Evidenced(Value value, long evidenceNanos, @Nullable Position goodAt) {
    this(value, evidenceNanos, goodAt, UNKNOWN, /* doubtful= */ false, NO_PEERS);
  }

  /** Describes a value that has come straight from the backend. */
  public static Evidenced fetched(Value value, long beganNanos, @Nullable Position goodAt) {
    return new Evidenced(value, beganNanos, goodAt, beganNanos, /* doubtful= */ false, NO_PEERS);
  }

  public Evidenced doubtedIf(boolean doubt) {
    return doubt
        ? new Evidenced(value, evidenceNanos, goodAt, fetchedNanos, doubt, checkedDrops)
        : this;
  }

  /** Returns a peer's value as one that has been checked against so many drops. */
  public Evidenced checkedAgainst(long drops) {
    return new Evidenced(value, evidenceNanos, goodAt, fetchedNanos, doubtful, drops);
  }

  public boolean isFromPeer() {
    return checkedDrops != NO_PEERS;
  }

  boolean isFromCache() {
    return fetchedNanos == UNKNOWN;
  }

  /** Adds what a feed says of the same value. */
  Evidenced with(Evidenced vouched) {
    long bestNanos = Math.max(evidenceNanos, vouched.evidenceNanos);
    return new Evidenced(value, bestNanos, vouched.goodAt, fetchedNanos, doubtful, checkedDrops);
  }

  /** Takes back a cache's word for it past an instant. What its own fetch shows still holds. */
  public Evidenced upTo(long nanos) {
    long knownNanos = Math.max(fetchedNanos, Math.min(evidenceNanos, nanos));
    return new Evidenced(
        value, knownNanos, isFromCache() ? null : goodAt, fetchedNanos, doubtful, checkedDrops);
  }

  /** Adds a peer's word on when its fetch began. */
  public Evidenced fetchedAt(long nanos) {
    return new Evidenced(
        value, evidenceNanos, goodAt, Math.min(nanos, evidenceNanos), doubtful, checkedDrops);
  }

  /** Returns it as one that no feed may renew. */
  Evidenced unrenewable() {
    return new Evidenced(value, evidenceNanos, null, fetchedNanos, doubtful, checkedDrops);
  }
}
