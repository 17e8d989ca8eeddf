package io.tailblame.sources.http;

import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Gathers one value at a time, in one copy if its length is known. For one thread at a time.
 *
 * <p>Its memory comes out of the backend's allowance, so that a service that starts many replies
 * and finishes none cannot exhaust the heap. Small ones count too, since there may be thousands.
 */
final class Body {
  private static final byte[] EMPTY = {};

  private final Tally room;
  private byte[] bytes = EMPTY;
  private int length;
  private long headBytes;

  /** Takes what counts all its backend's bodies. */
  Body(Tally room) {
    this.room = room;
  }

  /** Makes room for this many bytes in all. A negative number, for "unknown", does nothing. */
  void expect(long sizeBytes) throws Refusal {
    if (sizeBytes > Value.MAX_BYTES) {
      throw new Refusal(Job.TOO_LARGE);
    }
    if (sizeBytes > bytes.length) {
      int capacity = (int) Math.min(Value.MAX_BYTES, Math.max(sizeBytes, 2L * length));
      charge(capacity, bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }

  /** Counts part of a response's head, which its connection has to keep until the rest comes. */
  void addHead(int moreBytes) throws Refusal {
    charge(moreBytes, 0);
    headBytes += moreBytes;
  }

  private void charge(long moreBytes, long fewerBytes) throws Refusal {
    synchronized (room) {
      if (!room.tryAdd(moreBytes)) {
        throw new Refusal(Allowance.NO_ROOM);
      }
      room.remove(fewerBytes);
    }
  }

  void add(ByteBuffer content) throws Refusal {
    int count = content.remaining();
    expect((long) length + count);
    content.get(bytes, length, count);
    length += count;
  }

  /** Returns what was gathered. It counts against the allowance until {@link #clear}. */
  byte[] bytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  void clear() {
    synchronized (room) {
      room.remove(bytes.length + headBytes);
    }
    headBytes = 0;
    bytes = EMPTY;
    length = 0;
  }
}
