package io.tailblame.lab.baseline;

import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;

/** Converts between a simulated value, whose bytes are one long, and that long. For one thread. */
public final class Tokens {
  private final ByteBuffer scratch = ByteBuffer.allocate(Long.BYTES);

  public static Value value(long token, int sizeBytes) {
    return Value.standIn(ByteBuffer.allocate(Long.BYTES).putLong(token).array(), sizeBytes);
  }

  public static long of(Value value) {
    return ByteBuffer.wrap(value.bytes()).getLong();
  }

  void give(long token, int sizeBytes, ValueSink sink) {
    sink.begin(Long.BYTES, sizeBytes);
    sink.append(scratch.putLong(0, token), 0, Long.BYTES);
  }
}
