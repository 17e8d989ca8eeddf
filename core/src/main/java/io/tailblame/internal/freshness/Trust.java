package io.tailblame.internal.freshness;

/** Whether a server believes that a feed names every change. */
public enum Trust {
  BELIEVED,

  /** A peer has stopped believing it. This is not passed on, so it ends when that peer relents. */
  CAUGHT_BY_PEER,

  /** This server has stopped believing it, and tells its peers so. */
  CAUGHT_HERE
}
