package io.tailblame.internal.watch;

import io.tailblame.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * One key, as one server sees it.
 *
 * @param key as the backend spells it
 * @param entry its entry in memory, if it has one
 * @param onDisk whether the disk's index has it, and the feed is current enough to serve from there
 * @param missCause why a lookup would miss in memory, or an empty text if it would hit
 * @param fetching whether a fetch of the key is under way
 */
public record KeyState(
    Key key,
    Place place,
    @Nullable Entry entry,
    boolean onDisk,
    String missCause,
    boolean fetching,
    FetchLog.@Nullable Fetch lastFetch) {

  /** What a server is to a key's misses. */
  public enum Place {
    /** It asks no peer, and no peer asks it. */
    ALONE,
    /** It asks the key's home. */
    AWAY,
    /** Its cell asks it, and it asks the key's home in another cell. */
    CELL_HOME,
    /** Misses go no further. */
    HOME
  }

  /**
   * An entry in memory.
   *
   * @param found false if it says that the backend has no such key
   * @param evidenceAgeNanos how long ago it was last known to be current, or -1 if nothing shows
   *     that
   * @param renewed whether the feed is answering, and its next answer would renew it
   */
  public record Entry(boolean found, int sizeBytes, long evidenceAgeNanos, boolean renewed) {}

  /** Returns whether a lookup would go straight to the backend, as it does just after a drop. */
  public boolean skipsCaches() {
    return missCause.equals("FRESH_READ");
  }

  public boolean wouldHit() {
    return missCause.isEmpty();
  }
}
