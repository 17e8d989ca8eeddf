package io.tailblame.internal.freshness;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;

/**
 * Keeps a feed that polls a catalog from renewing what was fetched while it did not look. Such a
 * value may have been read under a policy, or from a table, that is gone by the feed's next look.
 */
public final class UnwatchedFetches {
  private UnwatchedFetches() {}

  /**
   * Returns the value, unrenewable if the feed's evidence was over a lease old as its fetch began.
   * Any less would keep a feed that is merely slow from renewing anything.
   */
  public static Evidenced screen(Evidenced fetched, FeedState feed, long beganNanos) {
    Position position = feed.position();
    boolean unwatched =
        Math.max(feed.firstNanos(), feed.evidenceNanos()) < beganNanos - Lease.NANOS
            && position != null
            && FeedKind.of(position) == FeedKind.POLLS_CATALOG;
    return unwatched ? fetched.unrenewable() : fetched;
  }
}
