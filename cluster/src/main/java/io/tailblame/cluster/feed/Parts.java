package io.tailblame.cluster.feed;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import java.util.ArrayList;
import java.util.List;

/** The keys that have come so far of an answer that is sent in parts. One thread at a time. */
final class Parts implements AutoCloseable {
  private final Tally tally;
  private final List<PackedKeys> parts = new ArrayList<>();
  private boolean refused;

  Parts(Allowance allowance) {
    tally = new Tally(allowance);
  }

  void add(List<Key> more) {
    PackedKeys packed = PackedKeys.of(more);
    if (!refused && tally.tryAdd(packed.weight())) {
      parts.add(packed);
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
    if (parts.isEmpty()) {
      return last;
    }
    parts.add(PackedKeys.of(last.keys()));
    return last.withKeys(PackedKeys.join(parts));
  }

  @Override
  public void close() {
    parts.clear();
    tally.clear();
  }
}
