package io.tailblame.internal.peer;

import java.util.Arrays;

/**
 * What is known of one count at each value of another, where both only rise. It keeps recent steps
 * closely and older ones ever more thinly, so an answer may be too low but is never too high.
 */
final class Steps {
  private static final int MOST = 64;

  private long[] keys = new long[2];
  private long[] values = new long[2];
  private int size;

  /** Ignores a step that comes out of order. */
  void add(long key, long value) {
    if (size > 0 && (key < keys[size - 1] || value <= values[size - 1])) {
      return;
    }
    if (size > 0 && key == keys[size - 1]) {
      size--;
    } else if (size == MOST) {
      thin();
    } else if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    keys[size] = key;
    values[size++] = value;
  }

  /** Removes every other step of the older half. */
  private void thin() {
    size = 0;
    for (int from = 0; from < MOST; from += from < MOST / 2 ? 2 : 1) {
      keys[size] = keys[from];
      values[size++] = values[from];
    }
  }

  /** Returns the value at the last step that is not past a key, or 0. */
  long at(long key) {
    int index = size - 1;
    while (index >= 0 && keys[index] > key) {
      index--;
    }
    return index < 0 ? 0 : values[index];
  }
}
