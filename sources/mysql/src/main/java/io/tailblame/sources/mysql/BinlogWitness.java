package io.tailblame.sources.mysql;

import io.tailblame.internal.position.FeedKind;

/**
 * The last event that a position covers: where that event begins, and some bits of its hash.
 *
 * <p>A machine that goes back to a snapshot with its memory keeps its server's run, and writes
 * other events in the same places. So a feed's offset is a witness, and any reader can check an
 * offset by reading one event. All readers give an event the same offset, so a cache server can
 * move between relays.
 *
 * @param start a {@link BinlogOffset}
 */
record BinlogWitness(long start, int hash) {
  private static final int HASH_BITS = 13;

  /** A request for the log has no more. */
  private static final int BYTE_BITS = 32;

  /** The rest of a file's number is the lap, which is part of the epoch. */
  private static final int FILE_BITS = FeedKind.BINARY_LOG_SHIFT - BYTE_BITS - HASH_BITS;

  BinlogWitness {
    hash = (int) lowBits(hash, HASH_BITS);
  }

  /** Returns the witness that a feed's offset spells. */
  static BinlogWitness at(long lap, long offset) {
    long file = lap << FILE_BITS | lowBits(offset >>> (HASH_BITS + BYTE_BITS), FILE_BITS);
    return new BinlogWitness(
        BinlogOffset.of(file, lowBits(offset >>> HASH_BITS, BYTE_BITS)), (int) offset);
  }

  static long lapOf(long place) {
    return BinlogOffset.fileOf(place) >>> FILE_BITS;
  }

  /** Returns whether an offset of this lap can spell it. */
  boolean fits(long lap) {
    return lapOf(start) == lap && BinlogOffset.positionOf(start) >>> BYTE_BITS == 0;
  }

  long offset() {
    long file = lowBits(BinlogOffset.fileOf(start), FILE_BITS);
    long place = file << BYTE_BITS | BinlogOffset.positionOf(start);
    return 1L << FeedKind.BINARY_LOG_SHIFT | place << HASH_BITS | hash;
  }

  private static long lowBits(long number, int bits) {
    return number & ((1L << bits) - 1);
  }
}
