package io.tailblame.lab.baseline;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cache of so many bytes under S3-FIFO (Yang and others, SOSP 2023). A new entry waits in a small
 * queue, and joins the main queue if it is used meanwhile, or was lately turned out. For one
 * thread.
 */
final class S3Fifo<V> {
  private static final double SMALL_PART = 0.1;
  private static final int MOST_USES = 3;

  private final class Entry {
    final long key;
    final int bytes;
    final V value;
    int uses;

    Entry(long key, int bytes, V value) {
      this.key = key;
      this.bytes = bytes;
      this.value = value;
    }
  }

  private final long capacityBytes;
  private final Map<Long, Entry> entries = new HashMap<>();
  private final ArrayDeque<Entry> small = new ArrayDeque<>();
  private final ArrayDeque<Entry> main = new ArrayDeque<>();

  /** The sizes of the keys that were turned out of the small queue, oldest first. */
  private final Map<Long, Integer> ghosts = new LinkedHashMap<>();

  private long heldBytes;
  private long smallBytes;
  private long ghostBytes;

  S3Fifo(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a key's value, and counts no use. */
  @Nullable V peek(long key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.value;
  }

  @Nullable V use(long key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.uses = Math.min(MOST_USES, entry.uses + 1);
    return entry.value;
  }

  /** Adds a key that it does not hold. */
  void add(long key, int bytes, V value) {
    Entry entry = new Entry(key, bytes, value);
    entries.put(key, entry);
    heldBytes += bytes;
    if (ghosts.remove(key) != null) {
      ghostBytes -= bytes;
      main.add(entry);
    } else {
      smallBytes += bytes;
      small.add(entry);
    }
    while (heldBytes > capacityBytes) {
      if (smallBytes > SMALL_PART * capacityBytes || main.isEmpty()) {
        judgeOldestSmall();
      } else {
        judgeOldestMain();
      }
    }
  }

  private void judgeOldestSmall() {
    Entry oldest = small.remove();
    smallBytes -= oldest.bytes;
    if (oldest.uses > 0) {
      oldest.uses = 0;
      main.add(oldest);
      return;
    }
    evict(oldest);
    ghosts.put(oldest.key, oldest.bytes);
    ghostBytes += oldest.bytes;
    var sizes = ghosts.values().iterator();
    while (ghostBytes > (1 - SMALL_PART) * capacityBytes) {
      ghostBytes -= sizes.next();
      sizes.remove();
    }
  }

  private void judgeOldestMain() {
    Entry oldest = main.remove();
    if (oldest.uses > 0) {
      oldest.uses--;
      main.add(oldest);
    } else {
      evict(oldest);
    }
  }

  private void evict(Entry entry) {
    entries.remove(entry.key);
    heldBytes -= entry.bytes;
  }
}
