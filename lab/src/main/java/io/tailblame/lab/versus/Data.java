package io.tailblame.lab.versus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * The keys and values that every contender holds. Any thread may call it.
 *
 * <p>A key is a number, spread over 20 backends. Its value is that number and then a stretch of
 * fixed random bytes, so a client can check every byte without keeping a copy of the data.
 */
final class Data {
  static final int BACKENDS = 20;
  static final int KEY_BYTES = "backend00:0000000000".length();

  private static final int STARTS = 4093;
  private static final byte[] PREFIX = "backend".getBytes(US_ASCII);

  final int valueBytes;
  private final ByteBuffer noise;

  Data(int valueBytes) {
    this.valueBytes = valueBytes;
    byte[] bytes = new byte[valueBytes + STARTS];
    new SplittableRandom(1).nextBytes(bytes);
    this.noise = ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
  }

  static String backend(int number) {
    return (number < 10 ? "backend0" : "backend") + number;
  }

  static void putKey(ByteBuffer out, long id) {
    out.put(PREFIX);
    putDigits(out, id % BACKENDS, 2);
    out.put((byte) ':');
    putDigits(out, id, 10);
  }

  void putValue(ByteBuffer out, long id) {
    out.putLong(id).put(tail(id));
  }

  /** Returns whether {@code in} holds the key's value at its position, and moves past it. */
  boolean takeValue(ByteBuffer in, long id) {
    int at = in.position();
    in.position(at + valueBytes);
    return in.getLong(at) == id
        && in.slice(at + Long.BYTES, valueBytes - Long.BYTES).equals(tail(id));
  }

  private ByteBuffer tail(long id) {
    return noise.slice((int) (id % STARTS), valueBytes - Long.BYTES);
  }

  private static void putDigits(ByteBuffer out, long number, int digits) {
    int at = out.position();
    long rest = number;
    for (int i = digits - 1; i >= 0; i--) {
      out.put(at + i, (byte) ('0' + rest % 10));
      rest /= 10;
    }
    out.position(at + digits);
  }
}
