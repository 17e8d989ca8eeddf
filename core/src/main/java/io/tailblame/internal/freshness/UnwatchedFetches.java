package io.tailblame.internal.freshness;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;

/**
 * Keeps some feeds from renewing what was fetched while they did not look. Such a value may have
 * come from a policy, a table or a write that is gone without trace by the feed's next look.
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
            && FeedKind.missesWhatIsUndone(position);
    return unwatched ? fetched.unrenewable() : fetched;
  }
}
