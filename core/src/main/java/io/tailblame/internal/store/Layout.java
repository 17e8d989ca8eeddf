package io.tailblame.internal.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The bytes that say what lies where in an arena, as they are written or read. They hold what a
 * store keeps on the heap, which with the arena is all that the next process needs. Reading throws
 * an {@link IllegalArgumentException} for anything that could not have been written.
 */
final class Layout {
  private ByteBuffer bytes;

  /** Starts to write. */
  Layout() {
    this(new byte[1 << 12]);
  }

  /** Starts to read. */
  Layout(byte[] saved) {
    bytes = ByteBuffer.wrap(saved).order(ByteOrder.LITTLE_ENDIAN);
  }

  static void require(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException("its layout is damaged");
    }
  }

  void putInt(int value) {
    makeRoom(Integer.BYTES).putInt(value);
  }

  void putLong(long value) {
    makeRoom(Long.BYTES).putLong(value);
  }

  void putFloats(float[] values) {
    for (float value : values) {
      makeRoom(Float.BYTES).putFloat(value);
    }
  }

  void putBytes(byte[] value) {
    putInt(value.length);
    makeRoom(value.length).put(value);
  }

  private ByteBuffer makeRoom(int more) {
    if (bytes.remaining() < more) {
      ByteBuffer larger = ByteBuffer.allocate(2 * (bytes.capacity() + more));
      bytes = larger.order(ByteOrder.LITTLE_ENDIAN).put(bytes.flip());
    }
    return bytes;
  }

  byte[] written() {
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  int getInt() {
    return next(Integer.BYTES).getInt();
  }

  /** Reads a number from 0 to {@code most}. */
  int getCount(long most) {
    int count = getInt();
    require(count >= 0 && count <= most);
    return count;
  }

  long getLong() {
    return next(Long.BYTES).getLong();
  }

  /** Reads numbers that are finite and above 0. */
  void getFloats(float[] values) {
    for (int i = 0; i < values.length; i++) {
      values[i] = next(Float.BYTES).getFloat();
      require(values[i] > 0 && Float.isFinite(values[i]));
    }
  }

  byte[] getBytes() {
    byte[] value = new byte[getCount(bytes.remaining())];
    next(value.length).get(value);
    return value;
  }

  boolean atEnd() {
    return !bytes.hasRemaining();
  }

  private ByteBuffer next(int wanted) {
    require(bytes.remaining() >= wanted);
    return bytes;
  }
}
