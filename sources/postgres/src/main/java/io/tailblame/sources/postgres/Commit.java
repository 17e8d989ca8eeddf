package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction changed.
 *
 * @param reset why any key may have changed, or null if only {@code keys} have
 */
record Commit(Id id, List<Key> keys, @Nullable String reset) {
  /** A commit record is at least 32 bytes long, so this many offsets are its own. */
  private static final int PIECES = 32 * Slot.OFFSETS_PER_LSN;

  static final int MAX_KEYS = PIECES * 4096;

  private static final long KEY_OVERHEAD_BYTES = 96;

  /** Tells a commit from any other, even in another history of the same database. */
  record Id(int xid, long endLsn, long timeMicros) {}

  /** Returns about how much of the heap a key takes while it is held. */
  static long weight(Key key) {
    return key.length() + KEY_OVERHEAD_BYTES;
  }

  boolean changesAnything() {
    return reset != null || !keys.isEmpty();
  }

  long keyBytes() {
    return keys.stream().mapToLong(Commit::weight).sum();
  }

  /**
   * A feed's answer can end only between offsets, so a transaction is spread over several. A key's
   * offset depends on the key alone, since two relays may differ in what else they name.
   */
  void publish(ChangeLog log, Position end) {
    if (reset != null) {
      log.restartAt(end, reset);
      return;
    }
    Map<Long, List<Key>> pieces =
        keys.stream()
            .collect(
                Collectors.groupingBy(
                    key -> end.offset() - Math.floorMod(key.hash(), PIECES),
                    TreeMap::new,
                    Collectors.toList()));
    pieces.forEach(log::append);
  }
}
