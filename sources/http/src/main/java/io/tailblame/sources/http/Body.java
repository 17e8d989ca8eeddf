package io.tailblame.sources.http;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Gathers up to {@link Value#MAX_BYTES}, in one copy if the length is known. For one thread. */
final class Body {
  private byte[] bytes;
  private int length;

  /** The expected length is negative if it is not known. */
  Body(long expectedBytes) throws Refusal {
    bytes = new byte[checked(Math.max(0, expectedBytes))];
  }

  void add(ByteBuffer content) throws Refusal {
    int count = content.remaining();
    int needed = checked((long) length + count);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(Value.MAX_BYTES, Math.max(needed, 2 * length)));
    }
    content.get(bytes, length, count);
    length = needed;
  }

  byte[] bytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  private static int checked(long sizeBytes) throws Refusal {
    if (sizeBytes > Value.MAX_BYTES) {
      throw new Refusal(Job.TOO_LARGE);
    }
    return (int) sizeBytes;
  }
}
