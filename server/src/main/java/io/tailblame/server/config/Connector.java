package io.tailblame.server.config;

import io.tailblame.plugin.StandInRule;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;

/** Opens one configured backend. Neither method waits for it, or fails because it is down. */
public interface Connector {
  /**
   * Returns the most that the backend offers, which is also the default: no feed, one that only a
   * relay may read, or one that any server may read.
   */
  FeedRoute feed();

  /**
   * Returns the dataset that its source reads a feed for. Relays serve only those with the same.
   */
  default String dataset() {
    return "";
  }

  /** Returns whether its feed is a change table, which grows while nobody reads it. */
  default boolean feedGrowsUnread() {
    return false;
  }

  /** Returns when servers that stand in for the relays read its feed. */
  default StandInRule standIns() {
    return feed() == FeedRoute.DIRECT ? StandInRule.ON_DEMAND : StandInRule.NEVER;
  }

  /** Opens the path for fetches. Servers call this. */
  Source openSource(Wiring wiring);

  /**
   * Opens the backend's own feed. A relay or a stand-in calls this, or any server if the route is
   * direct.
   */
  ChangeFeed openFeed(Wiring wiring);
}
