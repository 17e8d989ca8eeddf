package io.tailblame.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.engine.Backend;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds a backend by the bytes that start a key, without making a string of them. Immutable. */
final class BackendTable {
  /** A backend, and its name with the colon that follows it. */
  static final class Entry {
    final Backend backend;
    final byte[] prefix;

    Entry(Backend backend, byte[] prefix) {
      this.backend = backend;
      this.prefix = prefix;
    }

    private boolean starts(byte[] array, int from, int to) {
      return Arrays.equals(
          prefix, 0, prefix.length, array, from, Math.min(to, from + prefix.length));
    }
  }

  private final Collection<Backend> backends;
  private final @Nullable Entry[] slots;

  BackendTable(Collection<Backend> backends) {
    this.backends = backends;
    slots = new Entry[Integer.highestOneBit(8 * backends.size() + 1)];
    for (Backend backend : backends) {
      byte[] prefix = (backend.name() + ":").getBytes(UTF_8);
      int slot = firstSlot(prefix, 0, prefix.length);
      while (slots[slot] != null) {
        slot = nextSlot(slot);
      }
      slots[slot] = new Entry(backend, prefix);
    }
  }

  /** Returns whether it was made from this very list. */
  @SuppressWarnings("ReferenceEquality")
  boolean isOf(Collection<Backend> list) {
    return backends == list;
  }

  /** Returns the backend whose name and a colon start the range, if there is one. */
  @Nullable Entry find(byte[] array, int from, int to) {
    for (int slot = firstSlot(array, from, to); ; slot = nextSlot(slot)) {
      Entry entry = slots[slot];
      if (entry == null || entry.starts(array, from, to)) {
        return entry;
      }
    }
  }

  private int firstSlot(byte[] array, int from, int to) {
    int hash = 0;
    for (int at = from; at < to && array[at] != ':'; at++) {
      hash = 31 * hash + array[at];
    }
    return ((hash * 0x9E3779B9) >>> 16) & (slots.length - 1);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
