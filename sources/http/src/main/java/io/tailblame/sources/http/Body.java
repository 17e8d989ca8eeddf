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

  private final Allowance large;
  private final Tally small;
  private byte[] bytes = EMPTY;
  private int length;
  private long headBytes;

  /** Takes what counts all its backend's large buffers, and what counts the small ones. */
  Body(Allowance large, Tally small) {
    this.large = large;
    this.small = small;
  }

  /** Makes room for this many bytes in all. A negative number, for "unknown", does nothing. */
  void expect(long sizeBytes) throws Refusal {
    if (sizeBytes > Value.MAX_BYTES) {
      throw new Refusal(Job.TOO_LARGE);
    }
    if (sizeBytes > bytes.length) {
      int capacity = (int) Math.min(Value.MAX_BYTES, Math.max(sizeBytes, 2L * length));
      take(capacity);
      giveBack(bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }

  /** Counts part of a response's head, which its connection has to keep until the rest comes. */
  void addHead(int moreBytes) throws Refusal {
    takeSmall(moreBytes);
    headBytes += moreBytes;
  }

  private void take(int capacity) throws Refusal {
    if (capacity <= Allowance.SMALL_BYTES) {
      takeSmall(capacity);
    } else if (!large.tryTake(capacity)) {
      throw new Refusal(Allowance.NO_ROOM);
    }
  }

  private void takeSmall(int moreBytes) throws Refusal {
    synchronized (small) {
      if (!small.tryAdd(moreBytes)) {
        throw new Refusal(Allowance.NO_ROOM);
      }
    }
  }

  private void giveBack(int capacity) {
    if (capacity <= Allowance.SMALL_BYTES) {
      giveBackSmall(capacity);
    } else {
      large.giveBack(capacity);
    }
  }

  private void giveBackSmall(long fewerBytes) {
    synchronized (small) {
      small.remove(fewerBytes);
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

  /** Returns the array whose first {@link #length} bytes were gathered, with no copy. */
  byte[] array() {
    return bytes;
  }

  int length() {
    return length;
  }

  void clear() {
    giveBack(bytes.length);
    giveBackSmall(headBytes);
    headBytes = 0;
    bytes = EMPTY;
    length = 0;
  }
}
