package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import org.jspecify.annotations.Nullable;

/** What a feed remembers from one connection to the next. For the feed's thread. */
final class Progress {
  static final String GAP =
      "the slot could not be shown to hold every change since it was last read";

  final Pairing pairing;
  final Rounds rounds = new Rounds();

  /** The limit on a stand-in for the relays, or null for any other reader. */
  @Nullable SpareSlots spare;

  /** The slot that was read last. */
  @Nullable Slot slot;

  /** The server process that streamed it to us. */
  int sender;

  /** How far the log has that slot's changes, or 0 if it has not started from that slot. */
  long publishedLsn;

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

  /** The last history in which the source was given time to settle. */
  String settledIn = "";

  Progress(Pairing pairing) {
    this.pairing = pairing;
  }

  /** Returns the position in the current slot of a commit that ends here. */
  Position position(long lsn) {
    return requireNonNull(slot).position(pairing, lsn);
  }

  /** Leaves the last slot for another. */
  void moveTo(Slot next) {
    slot = next;
    publishedLsn = 0;
    lastCommit = null;
    rounds.clear();
  }

  /** Gives the slot up, and returns the refusal that ends the session. */
  Refusal lose(String reason) {
    loss = reason;
    return new Refusal(reason);
  }
}
