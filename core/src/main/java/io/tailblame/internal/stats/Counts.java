package io.tailblame.internal.stats;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable row of counts, none of them negative.
 *
 * <p>A controller holds two reports of every server, and reads them all each round. So a row stays
 * as it is on the wire, an eighth of the size: without the zeros at either end, and seven bits to a
 * byte. It is quick to read in order, and slow to read by index. The rows of one report share its
 * bytes.
 */
public final class Counts {
  public static final Counts NONE = new Counts(0, 0, new byte[0], 0, 0);

  private final int from;
  private final int to;
  private final byte[] bytes;
  private final int start;
  private final int end;

  /** Takes whole numbers, from {@code start} to {@code end} of bytes that never change. */
  Counts(int from, int to, byte[] bytes, int start, int end) {
    this.from = from;
    this.to = to;
    this.bytes = bytes;
    this.start = start;
    this.end = end;
  }

  public static Counts of(long... all) {
    int from = 0;
    int to = all.length;
    while (to > 0 && all[to - 1] == 0) {
      to--;
    }
    while (from < to && all[from] == 0) {
      from++;
    }
    if (from == to) {
      return NONE;
    }
    ByteBuffer out = ByteBuffer.allocate(MeasurementsCodec.MAX_NUMBER_BYTES * (to - from));
    for (int i = from; i < to; i++) {
      MeasurementsCodec.put(out, all[i]);
    }
    return new Counts(from, to, Arrays.copyOf(out.array(), out.position()), 0, out.position());
  }

  /** Returns the first index whose count may not be zero. */
  public int from() {
    return from;
  }

  /** Returns the index from which every count is zero. */
  public int to() {
    return to;
  }

  /** Returns the counts at the indexes under {@code length}. */
  Counts first(int length) {
    return to <= length ? this : of(all(length));
  }

  ByteBuffer packed() {
    return ByteBuffer.wrap(bytes, start, end - start);
  }

  public long get(int index) {
    return index < from ? 0 : new Cursor(this).skip(index - from).next();
  }

  /**
   * Adds to {@code sums} how much each count has grown since {@code earlier}, times a weight, and
   * returns the total added.
   */
  public double addGrowthTo(double[] sums, Counts earlier, double weight) {
    Cursor now = new Cursor(this);
    Cursor before = new Cursor(earlier).skip(from - earlier.from);
    long total = 0;
    for (int i = from; i < to; i++) {
      long growth = Math.max(0, now.next() - (i < earlier.from ? 0 : before.next()));
      sums[i] += growth * weight;
      total += growth;
    }
    return total * weight;
  }

  /** Returns the counts at the indexes under {@code length}, in one pass. */
  public long[] all(int length) {
    long[] all = new long[length];
    Cursor cursor = new Cursor(this);
    for (int index = from; index < Math.min(to, length); index++) {
      all[index] = cursor.next();
    }
    return all;
  }

  public long sum() {
    return Arrays.stream(values()).sum();
  }

  /** Returns the counts from {@link #from} up to {@link #to}. */
  long[] values() {
    Cursor cursor = new Cursor(this);
    return IntStream.range(from, to).mapToLong(index -> cursor.next()).toArray();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Counts counts
        && from == counts.from
        && Arrays.equals(values(), counts.values());
  }

  @Override
  public int hashCode() {
    return 31 * from + Arrays.hashCode(values());
  }

  @Override
  public String toString() {
    return from + ":" + Arrays.toString(values());
  }

  /** Reads numbers in turn, and zeros after the last. */
  private static final class Cursor {
    private final byte[] bytes;
    private final int end;
    private int at;

    Cursor(Counts counts) {
      bytes = counts.bytes;
      at = counts.start;
      end = counts.end;
    }

    Cursor skip(int numbers) {
      for (int left = numbers; left > 0; left--) {
        next();
      }
      return this;
    }

    long next() {
      if (at == end) {
        return 0;
      }
      byte next = bytes[at++];
      long number = next & 0x7f;
      for (int shift = 7; next < 0; shift += 7) {
        next = bytes[at++];
        number |= (next & 0x7fL) << shift;
      }
      return number & Long.MAX_VALUE; // A damaged one may be too long.
    }
  }
}
