package io.tailblame.cluster.feed;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import java.util.ArrayList;
import java.util.List;

/** The keys that have come so far of an answer that is sent in parts. One thread at a time. */
final class Parts implements AutoCloseable {
  private static final int KEY_OVERHEAD_BYTES = 64;

  private final Tally tally;
  private List<Key> keys = new ArrayList<>();
  private boolean refused;

  Parts(Allowance allowance) {
    tally = new Tally(allowance);
  }

  void add(List<Key> more) {
    long bytes = more.stream().mapToLong(key -> key.length() + KEY_OVERHEAD_BYTES).sum();
    if (!refused && tally.tryAdd(bytes)) {
      keys.addAll(more);
    } else {
      refused = true;
      close();
    }
  }

  /** Returns the whole answer, given its end, or a reset if there was no room for it. */
  Changes endWith(Changes last) {
    if (refused) {
      return Changes.startAt(
          last.to(), "more keys changed at once than fit in memory; spread out bulk writes");
    }
    if (keys.isEmpty()) {
      return last;
    }
    keys.addAll(last.keys());
    return last.withKeys(keys);
  }

  @Override
  public void close() {
    keys = new ArrayList<>();
    tally.clear();
  }
}
