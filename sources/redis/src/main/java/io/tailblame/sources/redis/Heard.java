package io.tailblame.sources.redis;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The invalidations of one round, which are charged to the feed's allowance. For one thread. */
final class Heard {
  static final String TOO_MANY =
      "more keys changed at once than the heap has room to name. Load them more slowly, or outside"
          + " this backend's prefix";

  /** A key's objects here. The log is charged for its own. */
  private static final int KEY_OVERHEAD_BYTES = 96;

  private final Tally room;
  private Set<Key> keys = new HashSet<>();
  private @Nullable String gap;

  Heard(Allowance allowance) {
    room = new Tally(allowance);
  }

  void add(Key key) {
    if (gap != null || keys.contains(key)) {
      return;
    }
    if (room.tryAdd(key.length() + KEY_OVERHEAD_BYTES)) {
      keys.add(key);
    } else {
      addEverything(TOO_MANY);
    }
  }

  /** Says that any key may have changed, and why. */
  void addEverything(String reason) {
    gap = reason;
    release();
  }

  Set<Key> keys() {
    return keys;
  }

  /** Returns why the keys are not all that changed, or null if they are. */
  @Nullable String gap() {
    return gap;
  }

  void release() {
    keys = new HashSet<>();
    room.clear();
  }
}
