package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Freshness;
import java.nio.ByteBuffer;

/**
 * One drop. It is written as its key, its age (8 bytes), its hops (1) and an unused byte.
 *
 * @param madeNanos it was made no later than this. An age leaves out the time on the wire.
 * @param hops how many wires it has crossed
 */
record Drop(Key key, long madeNanos, int hops) {
  /** What each hop is taken to last. See {@link DropNews} for a hop that lasts longer. */
  static final long HOP_NANOS = MILLISECONDS.toNanos(250);

  /** This many outlast a lease, so the old value ends as soon as the drop is heard. */
  static final int MAX_HOPS = 8;

  /** What {@link #write} adds to the key's bytes. */
  static final int WRITTEN_BYTES = Short.BYTES + Long.BYTES + 2;

  /** Reads a drop that has crossed so many more wires. */
  static Drop read(ByteBuffer in, int moreHops, long nowNanos) {
    Key key = Frame.readKey(in);
    long madeNanos = readLatest(in, nowNanos);
    int hops = Math.min(Byte.toUnsignedInt(in.get()) + moreHops, MAX_HOPS);
    byte unused = in.get();
    return new Drop(key, madeNanos, hops);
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
    frame.room(2).put((byte) hops).put((byte) 0);
  }

  /** Returns the instant from which its 2 s are counted. */
  long earliestNanos() {
    return madeNanos - hops * HOP_NANOS;
  }

  void applyTo(Freshness freshness) {
    freshness.droppedByPeer(key, earliestNanos(), madeNanos);
  }
}
