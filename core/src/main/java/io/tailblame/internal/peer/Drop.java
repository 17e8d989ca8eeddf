package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.Lease;
import java.nio.ByteBuffer;

/**
 * One drop, and the span in which it was made. Its 2 s are counted from the start of that span.
 *
 * <p>Frames hold drops as {@link PackedRuns}. In notes, and for release 0.9.0, a drop is written as
 * its key, its age (8 bytes), its span in {@linkplain #HOP_NANOS hops} (1) and an unused byte.
 */
record Drop(Key key, long earliestNanos, long madeNanos) {
  /** What release 0.9.0 takes each wire to last. */
  static final long HOP_NANOS = MILLISECONDS.toNanos(250);

  /** This outlasts a lease, so the old value ends as soon as the drop is heard. */
  static final long LONGEST_SPAN_NANOS = Lease.USUAL_BOUND_NANOS;

  /** What {@link #write} adds to the key's bytes. */
  static final int WRITTEN_BYTES = Short.BYTES + Long.BYTES + 2;

  /** Returns a drop that may have been made at any time up to this one. */
  static Drop untimed(Key key, long madeNanos) {
    return new Drop(key, madeNanos - LONGEST_SPAN_NANOS, madeNanos);
  }

  /** Nothing shows how long ago it was written, so it is {@link #untimed}. */
  static Drop read(ByteBuffer in, long nowNanos) {
    Key key = Frame.readKey(in);
    long madeNanos = readLatest(in, nowNanos);
    short unusedHops = in.getShort();
    return untimed(key, madeNanos);
  }

  /** Reads an age, and returns the latest instant that it can mean, given that clocks drift. */
  static long readLatest(ByteBuffer in, long nowNanos) {
    return latestNanos(Math.max(0, in.getLong()), nowNanos);
  }

  static long latestNanos(long ageNanos, long nowNanos) {
    return nowNanos - ageNanos + ageNanos / 100;
  }

  void write(Frame frame, long nowNanos) {
    frame.putKey(key).putLong(nowNanos - madeNanos);
    frame.room(2).put((byte) ((spanNanos() + HOP_NANOS - 1) / HOP_NANOS)).put((byte) 0);
  }

  long spanNanos() {
    return madeNanos - earliestNanos;
  }

  void applyTo(Freshness freshness) {
    freshness.droppedByPeer(key, earliestNanos, madeNanos);
  }
}
