package io.tailblame.internal.peer;

/** The stages of a server's life in its cell, in order. */
public enum Phase {
  /** It is finding its peers and catching up with its feeds, and is home to nothing. */
  STARTING,

  /** It is taking over its keys from their holders, who are still asked for them. */
  FILLING,
  SERVING,

  /** It is still asked for its keys, while it hands them to their next homes. */
  LEAVING;

  /** Returns whether misses are sent to it. */
  boolean holds() {
    return this == SERVING || this == LEAVING;
  }

  /** Returns whether entries are placed on it. */
  boolean receives() {
    return this == FILLING || this == SERVING;
  }
}
