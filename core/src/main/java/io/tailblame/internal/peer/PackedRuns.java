package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The form of {@link DropRun}s in a frame. A number with no size here takes 7 bits to the byte,
 * lowest first.
 *
 * <pre>
 * backend 8 | stream 8 | after | twice the count, and 1 after a loss | that loss's age in µs
 * for each drop: its key's length | the key | age in µs | span in ms
 * </pre>
 */
final class PackedRuns {
  private static final int MOST_NUMBER_BYTES = 9;
  private static final long AGE_NANOS = MICROSECONDS.toNanos(1);
  private static final long SPAN_NANOS = MILLISECONDS.toNanos(1);

  /** Leaves some slack in the 2 s, for the time between a write and its drop. */
  private static final long LEAST_SPAN_NANOS = MILLISECONDS.toNanos(250);

  private PackedRuns() {}

  /** A drop from before {@code wokeNanos} is older than its age shows. */
  static void write(DropRun run, Frame frame, long wokeNanos, long nowNanos) {
    ByteBuffer out = frame.room(2 * Long.BYTES + 3 * MOST_NUMBER_BYTES);
    put(out.putLong(run.backendId()).putLong(run.streamId()), run.after());
    put(out, 2L * run.drops().size() + (run.followsLoss() ? 1 : 0));
    if (run.followsLoss()) {
      putAge(out, run.lostNanos(), nowNanos);
    }
    for (Drop drop : run.drops()) {
      Key key = drop.key();
      out = frame.room(key.length() + 3 * MOST_NUMBER_BYTES);
      put(out, key.length());
      putAge(out.put(key.array(), key.offset(), key.length()), drop.madeNanos(), nowNanos);
      long spanNanos =
          drop.earliestNanos() <= wokeNanos ? Drop.LONGEST_SPAN_NANOS : drop.spanNanos();
      put(out, (spanNanos + AGE_NANOS + SPAN_NANOS - 1) / SPAN_NANOS);
    }
  }

  /** Reads the rest of a frame that was at most so long on its way. */
  static List<DropRun> readAll(ByteBuffer in, long wayNanos, long nowNanos) {
    List<DropRun> runs = new ArrayList<>();
    while (in.hasRemaining()) {
      runs.add(read(in, wayNanos, nowNanos));
    }
    return runs;
  }

  private static DropRun read(ByteBuffer in, long wayNanos, long nowNanos) {
    long backendId = in.getLong();
    long streamId = in.getLong();
    long after = get(in);
    long countAndLoss = get(in);
    boolean followsLoss = countAndLoss % 2 == 1;
    long lostNanos = followsLoss ? Drop.latestNanos(getAge(in), nowNanos) : Lease.NO_EVIDENCE;
    List<Drop> drops = new ArrayList<>(1);
    while (drops.size() < countAndLoss / 2) {
      int length = (int) Math.min(get(in), Integer.MAX_VALUE);
      Key key = Key.wrap(Frame.readBytes(in, length, Key.MAX_BYTES));
      long ageNanos = getAge(in);
      long spanNanos = Math.min(get(in), Integer.MAX_VALUE) * SPAN_NANOS;
      // The sender's clock may have run 1% fast or slow over that time.
      spanNanos += wayNanos + (2 * ageNanos + spanNanos) / 100;
      spanNanos = Math.max(LEAST_SPAN_NANOS, Math.min(spanNanos, Drop.LONGEST_SPAN_NANOS));
      long madeNanos = Drop.latestNanos(ageNanos, nowNanos);
      drops.add(new Drop(key, madeNanos - spanNanos, madeNanos));
    }
    return new DropRun(backendId, streamId, after, followsLoss, lostNanos, drops);
  }

  private static void putAge(ByteBuffer out, long nanos, long nowNanos) {
    put(out, Math.max(0, nowNanos - nanos) / AGE_NANOS);
  }

  private static long getAge(ByteBuffer in) {
    return Math.min(get(in), Long.MAX_VALUE / 4 / AGE_NANOS) * AGE_NANOS;
  }

  private static void put(ByteBuffer out, long number) {
    long rest = number;
    for (; rest > Byte.MAX_VALUE; rest >>>= 7) {
      out.put((byte) (rest | Byte.MIN_VALUE));
    }
    out.put((byte) rest);
  }

  private static long get(ByteBuffer in) {
    long number = 0;
    for (int index = 0; index < MOST_NUMBER_BYTES; index++) {
      byte next = in.get();
      number |= (long) (next & Byte.MAX_VALUE) << (7 * index);
      if (next >= 0) {
        return number;
      }
    }
    throw new IllegalArgumentException("a number in a run of drops is damaged");
  }
}
