package io.tailblame.internal.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds a backend by the id that peers know it by. Immutable. */
final class BackendTable {
  static final BackendTable EMPTY = new BackendTable(List.of());

  final List<PooledBackend> all;

  private final @Nullable PooledBackend[] slots;
  private final Map<Long, PooledBackend> byNameId = new HashMap<>();

  BackendTable(List<PooledBackend> backends) {
    all = List.copyOf(backends);
    slots = new PooledBackend[Integer.highestOneBit(4 * backends.size() + 1)];
    for (PooledBackend backend : backends) {
      slots[find(backend.id)] = backend;
      byNameId.put(backend.nameId, backend);
    }
  }

  @Nullable PooledBackend get(long id) {
    return slots[find(id)];
  }

  /** Finds the backend that drops are for, by its {@link PooledBackend#nameId}. */
  @Nullable PooledBackend forDrops(long nameId) {
    return byNameId.get(nameId);
  }

  /** Ends every value of these backends that may be from before an instant. */
  void missedDrops(long latestNanos) {
    all.forEach(backend -> backend.freshness.missedDrops(latestNanos));
  }

  private int find(long id) {
    for (int slot = (int) id; ; slot++) {
      PooledBackend backend = slots[slot & (slots.length - 1)];
      if (backend == null || backend.id == id) {
        return slot & (slots.length - 1);
      }
    }
  }
}
