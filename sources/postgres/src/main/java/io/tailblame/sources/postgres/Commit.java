package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import java.util.List;

/**
 * What one transaction changed.
 *
 * @param endLsn where its commit record ends, which is the same for every reader
 * @param everything whether any key may have changed
 * @param marker whether it is the marker that this reader sent
 */
record Commit(int xid, long endLsn, List<Key> keys, boolean everything, boolean marker) {
  private static final int KEYS_PER_OFFSET = 4096;

  /** A commit record is over 24 bytes long, so it has an offset to spare for each of 16 pieces. */
  static final int MAX_KEYS = 16 * KEYS_PER_OFFSET;

  /**
   * A feed's answer can end only between offsets, so a large transaction takes several.
   *
   * @param origin the position of LSN 0
   */
  void publish(ChangeLog log, Position origin) {
    long endOffset = origin.offset() + endLsn;
    if (everything) {
      log.restartAt(new Position(origin.epoch(), endOffset));
      return;
    }
    int pieces = Math.max(1, (keys.size() + KEYS_PER_OFFSET - 1) / KEYS_PER_OFFSET);
    for (int piece = 0; piece < pieces; piece++) {
      int from = piece * KEYS_PER_OFFSET;
      log.append(
          endOffset - (pieces - 1 - piece),
          keys.subList(from, Math.min(keys.size(), from + KEYS_PER_OFFSET)));
    }
  }
}
