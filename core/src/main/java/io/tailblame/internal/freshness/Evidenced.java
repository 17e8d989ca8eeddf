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
 */
public record Evidenced(
    Value value,
    long evidenceNanos,
    @Nullable Position goodAt,
    long fetchedNanos,
    boolean doubtful) {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** Describes a value from a cache, which may have been fetched at any time. */
  public Evidenced(Value value, long evidenceNanos, @Nullable Position goodAt) {
    this(value, evidenceNanos, goodAt, UNKNOWN, /* doubtful= */ false);
  }

  /** Describes a value that has come straight from the backend. */
  public static Evidenced fetched(Value value, long beganNanos, @Nullable Position goodAt) {
    return new Evidenced(value, beganNanos, goodAt, beganNanos, /* doubtful= */ false);
  }

  public Evidenced doubtedIf(boolean doubt) {
    return doubt ? new Evidenced(value, evidenceNanos, goodAt, fetchedNanos, doubt) : this;
  }

  boolean isFromCache() {
    return fetchedNanos == UNKNOWN;
  }

  /** Adds what a feed says of the same value. */
  Evidenced with(Evidenced vouched) {
    long bestNanos = Math.max(evidenceNanos, vouched.evidenceNanos);
    return new Evidenced(value, bestNanos, vouched.goodAt, fetchedNanos, doubtful);
  }

  /** Takes back a cache's word for it past an instant. What its own fetch shows still holds. */
  public Evidenced upTo(long nanos) {
    long knownNanos = Math.max(fetchedNanos, Math.min(evidenceNanos, nanos));
    return new Evidenced(value, knownNanos, isFromCache() ? null : goodAt, fetchedNanos, doubtful);
  }

  /** Adds a peer's word on when its fetch began. */
  public Evidenced fetchedAt(long nanos) {
    return new Evidenced(value, evidenceNanos, goodAt, Math.min(nanos, evidenceNanos), doubtful);
  }

  /** Returns it as one that no feed may renew. */
  Evidenced unrenewable() {
    return new Evidenced(value, evidenceNanos, null, fetchedNanos, doubtful);
  }
}
