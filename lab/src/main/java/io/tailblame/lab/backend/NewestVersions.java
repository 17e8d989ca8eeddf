package io.tailblame.lab.backend;

/**
 * The newest version of each written key of one backend. For one thread. It is one flat array,
 * since it may hold millions, and collecting those would take time from the servers being measured.
 */
public final class NewestVersions {
  /** Pairs of id and version, by linear probing. Version 0 marks a free pair. */
  private long[] pairs = new long[64];

  private int count;

  /** Returns 0 for a key that has not been written. */
  public long of(long id) {
    return pairs[slot(id) + 1];
  }

  /** Takes a version, from 1 on, unless it has a newer one. */
  public void raise(long id, long version) {
    int slot = slot(id);
    count += pairs[slot + 1] == 0 ? 1 : 0;
    pairs[slot] = id;
    pairs[slot + 1] = Math.max(pairs[slot + 1], version);
    if (3 * count > pairs.length) {
      long[] old = pairs;
      pairs = new long[2 * old.length];
      count = 0;
      for (int at = 0; at < old.length; at += 2) {
        if (old[at + 1] != 0) {
          raise(old[at], old[at + 1]);
        }
      }
    }
  }

  private int slot(long id) {
    int mask = pairs.length - 2;
    int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> 32) & mask;
    while (pairs[slot + 1] != 0 && pairs[slot] != id) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }
}
