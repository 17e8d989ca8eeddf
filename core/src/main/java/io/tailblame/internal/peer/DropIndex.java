package io.tailblame.internal.peer;

/**
 * The position in the {@link DropLog} of each hash's latest drop. An answer may be later than the
 * truth, but is never earlier. Guarded by the pool's lock.
 *
 * <p>It is a Bloom filter whose cells hold positions, so it has a fixed size and is never swept.
 * Asked about the last 1,000 drops, it wrongly names one hash in 11,000. For the last 10,000 that
 * is one in 20.
 */
final class DropIndex {
  private static final int SLOT_BITS = 16;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int PROBES = 3;
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Is empty until the first drop. */
  private long[] positions = {};

  /** Takes a position past every earlier one. */
  void add(long hash, long position) {
    if (positions.length == 0) {
      positions = new long[1 << SLOT_BITS];
    }
    for (int probe = 1; probe <= PROBES; probe++) {
      positions[slot(hash, probe)] = position;
    }
  }

  /** Returns 0 if the hash has had no drop. */
  long latest(long hash) {
    long position = positions.length == 0 ? 0 : Long.MAX_VALUE;
    for (int probe = 1; probe <= PROBES && position > 0; probe++) {
      position = Math.min(position, positions[slot(hash, probe)]);
    }
    return position;
  }

  private static int slot(long hash, int probe) {
    return (int) ((hash * ODD_MULTIPLIER) >>> (Long.SIZE - probe * SLOT_BITS)) & SLOT_MASK;
  }
}
