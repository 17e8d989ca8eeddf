package io.tailblame.server.http;

import io.tailblame.server.http.JsonCheck.Verdict;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers which values have passed the {@link JsonCheck}, by a fingerprint of their bytes. Taking
 * that costs a small part of what the check does, and most values are served many times. Any thread
 * may call it. See journal/pages-over-http.md.
 *
 * <p>A value that had another's fingerprint would go unchecked. So the fingerprint is keyed with
 * random numbers that never leave the process, and 63 bits of it must match, besides those that
 * choose the slot. Each block is summed as UMAC's NH does, and is then stirred into a 128-bit
 * state.
 */
final class KnownJson {
  static final KnownJson SHARED = new KnownJson(1 << 20);

  /** A shorter value is checked sooner than its slot is fetched from memory. */
  private static final int LEAST_BYTES = 48;

  private static final int STEP_BYTES = 2 * Long.BYTES;
  private static final int BLOCK_BYTES = 1024;
  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;
  private static final long SEVERAL_LINES = 1;

  /** A word for each of a block's, then two for a value's last bytes, and six for stirring. */
  private final long[] key = new SecureRandom().longs(BLOCK_WORDS + 8).toArray();

  /** Each holds the newest fingerprint that chose it, with the verdict in the lowest bit. */
  private final AtomicLongArray slots;

  /** Takes a power of two. */
  KnownJson(int slotCount) {
    slots = new AtomicLongArray(slotCount);
  }

  /** Returns what {@link JsonCheck#of} would. */
  Verdict verdict(ByteBuffer in, int from, int to) {
    if (to - from < LEAST_BYTES) {
      return JsonCheck.of(in, from, to);
    }
    // Whole steps may leave some bytes over, so the last sixteen are taken first.
    long left = in.getLong(to - STEP_BYTES) + key[BLOCK_WORDS];
    long right = in.getLong(to - Long.BYTES) + key[BLOCK_WORDS + 1];
    long low = left * right;
    long high = Math.multiplyHigh(left, right);
    for (int block = from; block < to; block += BLOCK_BYTES) {
      int words = Math.min(BLOCK_BYTES, to - block) / STEP_BYTES * 2;
      for (int word = 0; word < words; word += 2) {
        left = in.getLong(block + word * Long.BYTES) + key[word];
        right = in.getLong(block + word * Long.BYTES + Long.BYTES) + key[word + 1];
        low += left * right;
        high += Math.multiplyHigh(left, right);
      }
      low ^= stir(high, BLOCK_WORDS + 2);
      high ^= stir(low, BLOCK_WORDS + 4) + (to - from);
      low ^= stir(high, BLOCK_WORDS + 6);
    }
    int slot = (int) high & (slots.length() - 1);
    long known = slots.getOpaque(slot);
    if (((known ^ low) & ~SEVERAL_LINES) == 0) {
      return (known & SEVERAL_LINES) == 0 ? Verdict.ONE_LINE : Verdict.SEVERAL_LINES;
    }
    Verdict verdict = JsonCheck.of(in, from, to);
    if (verdict != Verdict.NOT_JSON) {
      slots.setOpaque(
          slot, verdict == Verdict.ONE_LINE ? low & ~SEVERAL_LINES : low | SEVERAL_LINES);
    }
    return verdict;
  }

  private long stir(long half, int keyAt) {
    long keyed = half + key[keyAt];
    return (keyed * key[keyAt + 1]) ^ Math.multiplyHigh(keyed, key[keyAt + 1]);
  }
}
