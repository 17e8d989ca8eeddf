package io.tailblame.server.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds a backend by the bytes that start a key, without making a string of them. Immutable. */
public final class BackendTable {
  /** A key that points into a larger request is copied, as its fetch would keep it all alive. */
  private static final int MAX_SHARED_BYTES = 16 << 10;

  private static final int QUOTED_BYTES = 64;

  /** A backend, and its name with the colon that follows it. */
  private static final class Entry {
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

  /** Splits each key. */
  public Targets targets(Keys keys) {
    byte[] array = keys.array();
    Targets targets = new Targets(keys.count());
    for (int i = 0; i < targets.count(); i++) {
      int from = keys.offset(i);
      int to = from + keys.length(i);
      Entry entry = find(array, from, to);
      if (entry != null && to - from - entry.prefix.length <= Key.MAX_BYTES) {
        from += entry.prefix.length;
        Key key =
            array.length <= MAX_SHARED_BYTES
                ? Key.wrap(array, from, to - from)
                : Key.wrap(Arrays.copyOfRange(array, from, to));
        targets.set(i, entry.backend, key);
      }
    }
    return targets;
  }

  /** Returns the error of a key that has no target. */
  public String refusal(Keys keys, int index) {
    int from = keys.offset(index);
    if (find(keys.array(), from, from + keys.length(index)) != null) {
      return "TOOLARGE the key is over the limit of " + Key.MAX_BYTES + " bytes";
    }
    String text = quote(keys, index);
    return text.contains(":")
        ? "NOBACKEND no backend is named '" + text.substring(0, text.indexOf(':')) + "'"
        : "NOBACKEND a key starts with its backend's name and a colon, as in reviews:17";
  }

  /** Returns the start of a key, short enough to quote in an error. */
  static String quote(Keys keys, int index) {
    int length = Math.min(keys.length(index), QUOTED_BYTES);
    return new String(keys.array(), keys.offset(index), length, UTF_8);
  }

  /** Returns the backend whose name and a colon start the range, if there is one. */
  private @Nullable Entry find(byte[] array, int from, int to) {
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
