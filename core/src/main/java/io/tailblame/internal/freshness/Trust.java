package io.tailblame.internal.freshness;

/** Whether a server believes that a feed names every change. */
public enum Trust {
  BELIEVED,

  /** This server or a peer has seen it omit one. */
  CAUGHT
}
