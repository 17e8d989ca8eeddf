package io.tailblame.lab.baseline;

import java.util.Arrays;

/**
 * The entries of one {@link LruStore}, five longs each, so that a hundred million of them cost the
 * collector nothing. A node is a number. For one thread.
 */
final class LruNodes {
  static final int NONE = -1;

  private static final int ID = 0;
  private static final int STAMP = 1;
  private static final int TOKEN = 2;
  private static final int LINKS = 3;
  private static final int USE_AND_SIZE = 4;
  private static final int LONGS = 5;
  private static final int CHUNK_SHIFT = 12;
  private static final int CHUNK_MASK = (1 << CHUNK_SHIFT) - 1;

  /** The low bits of a use hold the size, and below it whether the entry is a copy. */
  private static final int USE_SHIFT = 26;

  private long[][] chunks = new long[16][];
  private int made;
  private int free = NONE;
  private long uses;

  int create(long id, long stamp, long token, int sizeBytes, boolean copy) {
    int node = free;
    if (node != NONE) {
      free = newer(node);
    } else {
      node = made++;
      int chunk = node >>> CHUNK_SHIFT;
      if (chunk == chunks.length) {
        chunks = Arrays.copyOf(chunks, 2 * chunk);
      }
      if ((node & CHUNK_MASK) == 0) {
        chunks[chunk] = new long[LONGS << CHUNK_SHIFT];
      }
    }
    set(node, ID, id);
    set(node, STAMP, stamp);
    set(node, TOKEN, token);
    set(node, USE_AND_SIZE, (long) sizeBytes << 1 | (copy ? 1 : 0));
    return node;
  }

  void release(int node) {
    link(node, NONE, free);
    free = node;
  }

  long id(int node) {
    return get(node, ID);
  }

  long stamp(int node) {
    return get(node, STAMP);
  }

  void restamp(int node, long stamp) {
    set(node, STAMP, stamp);
  }

  long token(int node) {
    return get(node, TOKEN);
  }

  int sizeBytes(int node) {
    return ((int) get(node, USE_AND_SIZE) & ((1 << USE_SHIFT) - 1)) >>> 1;
  }

  boolean isCopy(int node) {
    return (get(node, USE_AND_SIZE) & 1) != 0;
  }

  /** Returns a number that is higher for a node that was used later. */
  long lastUse(int node) {
    return get(node, USE_AND_SIZE) >>> USE_SHIFT;
  }

  void use(int node) {
    set(
        node,
        USE_AND_SIZE,
        ++uses << USE_SHIFT | (get(node, USE_AND_SIZE) & ((1 << USE_SHIFT) - 1)));
  }

  int older(int node) {
    return (int) (get(node, LINKS) >> 32);
  }

  int newer(int node) {
    return (int) get(node, LINKS);
  }

  void link(int node, int older, int newer) {
    set(node, LINKS, (long) older << 32 | Integer.toUnsignedLong(newer));
  }

  private long get(int node, int field) {
    return chunks[node >>> CHUNK_SHIFT][(node & CHUNK_MASK) * LONGS + field];
  }

  private void set(int node, int field, long value) {
    chunks[node >>> CHUNK_SHIFT][(node & CHUNK_MASK) * LONGS + field] = value;
  }
}
