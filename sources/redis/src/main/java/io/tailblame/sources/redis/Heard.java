package io.tailblame.sources.redis;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The invalidations of one round, which are charged to the feed's allowance. For one thread.
 *
 * <p>A feed that falls behind gets all that Redis has buffered for it in one round. So the keys are
 * packed as they come, and take about as much room here as they did there.
 */
final class Heard {
  static final String TOO_MANY =
      "more keys changed at once than the heap has room to name. Load them more slowly, or outside"
          + " this backend's prefix";

  /** A key's objects, until it is packed. */
  private static final int KEY_OVERHEAD_BYTES = 96;

  private final Tally room;
  private final List<PackedKeys> packed = new ArrayList<>();
  private long packedBytes;
  private Set<Key> latest = new HashSet<>();
  private @Nullable String gap;

  Heard(Allowance allowance) {
    room = new Tally(allowance);
  }

  void add(Key key) {
    if (gap == null && latest.add(key)) {
      charge(key.length() + KEY_OVERHEAD_BYTES);
    }
    if (latest.size() == Changes.MAX_KEYS) {
      PackedKeys more = PackedKeys.of(latest);
      packed.add(more);
      latest.clear();
      room.remove(room.bytes() - packedBytes);
      packedBytes += more.weight();
      charge(more.weight());
    }
  }

  private void charge(long bytes) {
    if (!room.tryAdd(bytes)) {
      addEverything(TOO_MANY);
    }
  }

  /** Says that any key may have changed, and why. */
  void addEverything(String reason) {
    gap = reason;
    release();
  }

  /** Returns its keys and the next round's so far. After that it can only be released. */
  Collection<Key> keysWith(Heard next) {
    latest.addAll(next.latest);
    packed.addAll(next.packed);
    if (packed.isEmpty()) {
      return latest;
    }
    packed.add(PackedKeys.of(latest));
    return PackedKeys.join(packed);
  }

  /** Returns why the keys are not all that changed, or null if they are. */
  @Nullable String gap() {
    return gap;
  }

  void release() {
    latest = new HashSet<>();
    packed.clear();
    packedBytes = 0;
    room.clear();
  }
}
