package io.tailblame.internal.pack;

/**
 * Says whether most of one backend's recent fetches took longer than packing their values would. If
 * they did not, it is quicker to evict a value and fetch it again. It is only a hint, so races on
 * it are harmless.
 */
final class FetchCost {
  private static final int PACKING_NANOS_A_BYTE = 3;

  /** What packing costs beside its bytes, with the unpacking that comes of it. */
  private static final int PACKING_NANOS = 20_000;

  /** A pause makes every fetch in flight look slow, and must not carry the vote. */
  private static final int LONGEST_LEAD = 256;

  /** How many more of the recent fetches were dear than cheap. Few backends are cheap. */
  private int lead = 16;

  void fetched(int sizeBytes, long tookNanos) {
    boolean dear = tookNanos > PACKING_NANOS + (long) PACKING_NANOS_A_BYTE * sizeBytes;
    int next = lead + (dear ? 1 : -1);
    if (Math.abs(next) <= LONGEST_LEAD) {
      lead = next;
    }
  }

  boolean isDearerThanPacking() {
    return lead >= 0;
  }
}
