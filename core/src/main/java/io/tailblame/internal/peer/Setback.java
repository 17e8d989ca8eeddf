package io.tailblame.internal.peer;

import io.tailblame.internal.fetch.Dispatch;

/** Why the peer that a search was waiting for has given it no value. */
enum Setback {
  /** The peer has none that will do, and will not fetch. */
  DECLINED,

  /** The peer has stopped answering. */
  SILENT,

  /**
   * The peer is not at fault, and may be asked again: the ask or its reply took a route that has
   * since been given up, or the search followed another whose answer will not do for it.
   */
  REROUTED,

  /** The backend gave the peer an error, which is now the search's {@link Search#firstError}. */
  FAILED,

  /** The search has only just time left for a fetch of its own. */
  OVERDUE;

  /** Decides what a search does next. */
  @FunctionalInterface
  interface Listener {
    void after(Setback setback, Search search, Peer peer, long nowNanos, Dispatch dispatch);
  }
}
