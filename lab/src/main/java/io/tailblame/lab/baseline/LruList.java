package io.tailblame.lab.baseline;

import static io.tailblame.lab.baseline.LruNodes.NONE;

/** The entries of one tier of one partition, in order of last use. */
final class LruList {
  private final LruNodes nodes;
  private final LruIndex index;
  private final boolean copies;
  private int oldest = NONE;
  private int newest = NONE;
  long heldBytes;
  long targetBytes;
  long evictions;

  LruList(LruNodes nodes, LruIndex index, boolean copies) {
    this.nodes = nodes;
    this.index = index;
    this.copies = copies;
  }

  boolean holdsCopies() {
    return copies;
  }

  boolean isEmpty() {
    return oldest == NONE;
  }

  /** Returns when the next victim was last used, or the end of time if there is none. */
  long oldestUse() {
    return isEmpty() ? Long.MAX_VALUE : nodes.lastUse(oldest);
  }

  void add(int node) {
    index.add(node);
    append(node);
    heldBytes += nodes.sizeBytes(node);
  }

  void use(int node) {
    unlink(node);
    append(node);
  }

  /** Drops an entry, and returns the bytes that this frees. */
  int remove(int node) {
    int sizeBytes = nodes.sizeBytes(node);
    index.remove(node);
    unlink(node);
    nodes.release(node);
    heldBytes -= sizeBytes;
    return sizeBytes;
  }

  int evictOldest() {
    evictions++;
    return remove(oldest);
  }

  private void append(int node) {
    nodes.use(node);
    nodes.link(node, newest, NONE);
    if (newest == NONE) {
      oldest = node;
    } else {
      nodes.link(newest, nodes.older(newest), node);
    }
    newest = node;
  }

  private void unlink(int node) {
    int older = nodes.older(node);
    int newer = nodes.newer(node);
    if (older == NONE) {
      oldest = newer;
    } else {
      nodes.link(older, nodes.older(older), newer);
    }
    if (newer == NONE) {
      newest = older;
    } else {
      nodes.link(newer, older, nodes.newer(newer));
    }
  }
}
