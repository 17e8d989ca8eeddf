package io.tailblame.data;

/** What a backend holds for a key: bytes that nobody may change, or "not found". */
public final class Value {
  /** The longest value that can be served. */
  public static final int MAX_BYTES = 16 << 20;

  /** The backend has no such key. This is cached like any other answer. */
  public static final Value NOT_FOUND = new Value(new byte[0], 0);

  private final byte[] bytes;
  private final int sizeBytes;

  private Value(byte[] bytes, int sizeBytes) {
    this.bytes = bytes;
    this.sizeBytes = sizeBytes;
  }

  /** Wraps {@code bytes} without copying them. */
  public static Value wrap(byte[] bytes) {
    return new Value(bytes, bytes.length);
  }

  /**
   * Returns a value that takes {@code sizeBytes} of a cache's capacity but carries only {@code
   * token}, so that a simulation can run caches far larger than its own memory.
   */
  public static Value standIn(byte[] token, int sizeBytes) {
    return new Value(token, sizeBytes);
  }

  @SuppressWarnings("ReferenceEquality") // NOT_FOUND differs from an empty value by identity alone.
  public boolean found() {
    return this != NOT_FOUND;
  }

  /** Returns the bytes themselves, not a copy. They are empty for {@link #NOT_FOUND}. */
  public byte[] bytes() {
    return bytes;
  }

  /** Returns the size that counts against capacity. */
  public int sizeBytes() {
    return sizeBytes;
  }

  /** Gives the size only, so that a value cannot reach a log. */
  @Override
  public String toString() {
    return found() ? "Value[" + sizeBytes + " bytes]" : "Value[not found]";
  }
}
