package io.tailblame.lab.baseline;

import static io.tailblame.lab.baseline.LruNodes.NONE;

/** Finds a partition's node by key id: linear probing over slots of a hash and a node. */
final class LruIndex {
  private final LruNodes nodes;
  private long[] slots = new long[16];
  private int size;

  LruIndex(LruNodes nodes) {
    this.nodes = nodes;
  }

  int size() {
    return size;
  }

  int find(long id) {
    int hash = hash(id);
    for (int at = home(hash); slots[at] != 0; at = after(at)) {
      if (hashIn(slots[at]) == hash && nodes.id(nodeIn(slots[at])) == id) {
        return nodeIn(slots[at]);
      }
    }
    return NONE;
  }

  long touch(long id) {
    return slots[home(hash(id))];
  }

  void add(int node) {
    if (++size > slots.length / 4 * 3) {
      long[] before = slots;
      slots = new long[before.length / 2 * 3];
      for (long slot : before) {
        if (slot != 0) {
          place(slot);
        }
      }
    }
    place((long) hash(nodes.id(node)) << 32 | (node + 1));
  }

  /** Removes a node, and moves later slots back so that no search stops short at the hole. */
  void remove(int node) {
    int hole = home(hash(nodes.id(node)));
    while (nodeIn(slots[hole]) != node) {
      hole = after(hole);
    }
    for (int at = after(hole); slots[at] != 0; at = after(at)) {
      if (distance(home(hashIn(slots[at])), at) >= distance(hole, at)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
    size--;
  }

  private void place(long slot) {
    int at = home(hashIn(slot));
    while (slots[at] != 0) {
      at = after(at);
    }
    slots[at] = slot;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to + slots.length - from;
  }

  private int after(int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private int home(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> 32);
  }

  private static int hash(long id) {
    return (int) ((id * 0x9E3779B97F4A7C15L) >>> 32);
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> 32);
  }

  private static int nodeIn(long slot) {
    return (int) slot - 1;
  }
}
