package io.tailblame.sources.templates;

/**
 * Keys whose absence took long to prove. Each is next asked for apart from the keys that exist, so
 * that one empty reply settles it. A wrong guess costs only a request. Any thread may call it.
 */
final class SlowAbsences {
  private static final int SLOTS = 1 << 15;

  /** Each key has one slot, which it shares with others. A quick service needs none. */
  private short[] marks = {};

  synchronized void add(WantedKey key) {
    if (marks.length == 0) {
      marks = new short[SLOTS];
    }
    marks[slotOf(key)] = markOf(key);
  }

  synchronized void remove(WantedKey key) {
    if (contains(key)) {
      marks[slotOf(key)] = 0;
    }
  }

  synchronized boolean contains(WantedKey key) {
    return marks.length > 0 && marks[slotOf(key)] == markOf(key);
  }

  private static int slotOf(WantedKey key) {
    return Math.floorMod(key.item().key().hash(), SLOTS);
  }

  private static short markOf(WantedKey key) {
    return (short) ((key.item().key().hash() >> Short.SIZE) | 1);
  }
}
