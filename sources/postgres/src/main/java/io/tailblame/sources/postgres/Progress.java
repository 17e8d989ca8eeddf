package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Landmarks;
import io.tailblame.sources.support.Refusal;
import org.jspecify.annotations.Nullable;

/** What a feed remembers from one connection to the next. For the feed's thread. */
final class Progress {
  static final String GAP =
      "the slot could not be shown to hold every change since it was last read";

  /** Where the markers of this feed's relays are. */
  final Landmarks rounds = new Landmarks();

  /** The limit on a stand-in for the relays, or null for any other reader. */
  @Nullable SpareSlots spare;

  /** The slot that was read last. */
  @Nullable Slot slot;

  /** The server process that streamed it to us. */
  int sender;

  /** The last commit published from that slot. */
  Commit.@Nullable Id lastCommit;

  /** Why that slot cannot be read any further, if it cannot. */
  @Nullable String loss;

  /**
   * The last proof, good or flawed. It is reused, since each puts the query's tree in the server's
   * log.
   */
  @Nullable Proof proof;

  /** The history that it was made in. */
  @Nullable String provedIn;

  /** That of the last connection, which may have outlasted it. */
  @Nullable SlotSweeper sweeper;

  /** Gives the slot up, and returns the refusal that ends the session. */
  Refusal lose(String reason) {
    loss = reason;
    return new Refusal(reason);
  }
}
