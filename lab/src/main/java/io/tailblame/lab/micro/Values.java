package io.tailblame.lab.micro;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Keys and values that follow from an id, so that every answer can be checked.
 *
 * @param meanBytes sizes are spread evenly from half of this to one and a half times it
 */
record Values(int meanBytes) {
  static final int KEY_BYTES = 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SCATTER = 0x9E3779B97F4A7C15L;
  private static final long KEY_PREFIX = 0x3A746375646F7270L; // "product:"

  static Key key(long id) {
    return Key.wrap(keyBytes(id));
  }

  static String text(long id) {
    return new String(keyBytes(id), ISO_8859_1);
  }

  private static byte[] keyBytes(long id) {
    byte[] bytes = new byte[KEY_BYTES];
    LONGS.set(bytes, 0, KEY_PREFIX);
    // Seven bits to a byte, so that the key is also text.
    long halves = (id & 0xFFFFFFFL) | ((id >>> 28) << 32);
    long quarters = (halves & 0x3FFF00003FFFL) | ((halves & 0xFFFC0000FFFC000L) << 2);
    LONGS.set(
        bytes,
        Long.BYTES,
        (quarters & 0x7F007F007F007FL) | ((quarters & 0x3F803F803F803F80L) << 1));
    return bytes;
  }

  static long idOf(Key key) {
    long id = 0;
    for (int i = KEY_BYTES - 1; i >= Long.BYTES; i--) {
      id = (id << 7) | key.array()[key.offset() + i];
    }
    return id;
  }

  int sizeBytes(long id) {
    return (meanBytes / 2 + (int) ((((id * SCATTER) >>> 32) * meanBytes) >>> 32) + 4) & -Long.BYTES;
  }

  byte[] make(long id) {
    byte[] bytes = new byte[sizeBytes(id)];
    for (int i = 0; i < bytes.length; i += Long.BYTES) {
      LONGS.set(bytes, i, id + i);
    }
    return bytes;
  }

  /** Reads every byte, as a caller would, and throws unless they are this id's. */
  void check(long id, byte[] bytes, int length) {
    check(id, Digest.of(bytes, length));
  }

  void check(long id, Digest digest) {
    int words = digest.length / Long.BYTES;
    if (digest.length != sizeBytes(id) || digest.sum != words * (id + 4L * (words - 1))) {
      throw new IllegalStateException("wrong value for key " + id);
    }
  }

  /** What a caller makes of a value by reading all of it. */
  record Digest(long sum, int length) {
    static Digest of(byte[] bytes, int length) {
      int words = length / Long.BYTES;
      long sum = 0;
      for (int i = 0; i < words; i++) {
        sum += (long) LONGS.get(bytes, i * Long.BYTES);
      }
      return new Digest(sum, length);
    }
  }
}
