package io.tailblame.internal.stats;

/**
 * The hash table under a {@link KeySample}, which guards it. A slot's fields lie side by side, so a
 * use touches one cache line.
 */
final class SampledKeys {
  private static final int TAG = 0;
  private static final int USES = 1;
  private static final int BYTES = 2;

  /** The tick at which its value arrived, above a bit for whether the key has changed since. */
  private static final int STATE = 3;

  private static final int FIELDS = 4;

  private final int[] fields;

  /** Takes a power of two. */
  SampledKeys(int slots) {
    fields = new int[FIELDS * slots];
  }

  int slots() {
    return fields.length / FIELDS;
  }

  /** Returns the tag's slot, or the free one where it belongs. */
  int slot(int tag) {
    int mask = slots() - 1;
    int slot = tag & mask;
    while (tag(slot) != tag && tag(slot) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Returns 0 for a free slot. */
  int tag(int slot) {
    return fields[FIELDS * slot + TAG];
  }

  float uses(int slot) {
    return Float.intBitsToFloat(fields[FIELDS * slot + USES]);
  }

  /** Returns 0 until a value has arrived. */
  int bytes(int slot) {
    return fields[FIELDS * slot + BYTES];
  }

  boolean isChanged(int slot) {
    return (fields[FIELDS * slot + STATE] & 1) != 0;
  }

  int filledTick(int slot) {
    return fields[FIELDS * slot + STATE] >> 1;
  }

  void setFilledTick(int slot, int tick) {
    fields[FIELDS * slot + STATE] = tick << 1 | (isChanged(slot) ? 1 : 0);
  }

  void set(int slot, int tag, float uses, int bytes, boolean changed) {
    fields[FIELDS * slot + TAG] = tag;
    fields[FIELDS * slot + USES] = Float.floatToRawIntBits(uses);
    fields[FIELDS * slot + BYTES] = bytes;
    fields[FIELDS * slot + STATE] = filledTick(slot) << 1 | (changed ? 1 : 0);
  }
}
