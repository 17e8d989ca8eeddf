package io.tailblame.data;

import org.jspecify.annotations.Nullable;

/** What a backend holds for a key: bytes that nobody may change, or "not found". */
public final class Value {
  /** The longest value that can be served. */
  public static final int MAX_BYTES = 16 << 20;

  /** The version of a value whose source gives none. */
  public static final long NO_VERSION = -1;

  /** The encoding of a backend's own bytes. */
  public static final int PLAIN = 0;

  /** The highest number that an encoding may have. */
  public static final int MAX_ENCODING = 127;

  /** The backend has no such key. This is cached like any other answer. */
  public static final Value NOT_FOUND = new Value(new byte[0], 0, PLAIN, NO_VERSION);

  private final byte[] bytes;
  private final int sizeBytes;
  private final int encoding;
  private final long version;
  private final @Nullable Value original;

  private Value(byte[] bytes, int sizeBytes, int encoding, long version) {
    this(bytes, sizeBytes, encoding, version, null);
  }

  private Value(byte[] bytes, int sizeBytes, int encoding, long version, @Nullable Value original) {
    this.original = original;
    this.bytes = bytes;
    this.sizeBytes = sizeBytes;
    this.encoding = encoding;
    this.version = version;
  }

  /** Wraps {@code bytes} without copying them. */
  public static Value wrap(byte[] bytes) {
    return standIn(bytes, bytes.length);
  }

  /**
   * Returns a value that takes {@code sizeBytes} of a cache's capacity but carries only {@code
   * token}, so that a simulation can run caches far larger than its own memory.
   */
  public static Value standIn(byte[] token, int sizeBytes) {
    return new Value(token, sizeBytes, PLAIN, NO_VERSION);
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

  /**
   * Returns the same bytes with a version, which lets a feed {@linkplain
   * io.tailblame.source.CarriedValue carry} the key's later values. Each write to a key must have a
   * higher version than all before it, even across a deletion. "Not found" has no version, and is
   * returned as it is.
   */
  public Value withVersion(long version) {
    if (version < NO_VERSION) {
      throw new IllegalArgumentException("a version cannot be negative");
    }
    return found() ? new Value(bytes, sizeBytes, encoding, version) : this;
  }

  /** Returns its version, or {@link #NO_VERSION}. */
  public long version() {
    return version;
  }

  /**
   * Returns the same bytes, marked as packed by the cache. A source gives only {@link #PLAIN}
   * values.
   */
  public Value withEncoding(int encoding) {
    if (encoding < PLAIN || encoding > MAX_ENCODING) {
      throw new IllegalArgumentException("there is no encoding " + encoding);
    }
    return found() ? new Value(bytes, sizeBytes, encoding, version) : this;
  }

  /** Returns a packed form of this value, with the same version. It is for the cache's own use. */
  public Value packedAs(int encoding, byte[] packed, int packedSizeBytes) {
    return new Value(packed, packedSizeBytes, encoding, version, this);
  }

  /** Returns the value whose {@link #packedAs} made this one, if any did. */
  public @Nullable Value original() {
    return original;
  }

  /** Returns how its bytes are packed. */
  public int encoding() {
    return encoding;
  }

  /** Gives the size only, so that a value cannot reach a log. */
  @Override
  public String toString() {
    return found() ? "Value[" + sizeBytes + " bytes]" : "Value[not found]";
  }
}
