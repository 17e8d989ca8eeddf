package io.tailblame.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key within one backend: a run of bytes that nobody may change. Safe to share among threads. */
public final class Key implements Comparable<Key> {
  /** The longest key that can be looked up. */
  public static final int MAX_BYTES = 1024;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final byte[] array;
  private final int offset;
  private final int length;
  private final long hash;

  private Key(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
    this.hash = HASHER.hashBytesToLong(array, offset, length);
  }

  /** Returns the key whose bytes are {@code text} in UTF-8. */
  public static Key of(String text) {
    return wrap(text.getBytes(UTF_8));
  }

  /** Wraps {@code bytes} without copying them. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes, 0, bytes.length);
  }

  /** Wraps part of {@code array} without copying it. */
  public static Key wrap(byte[] array, int offset, int length) {
    return new Key(array, offset, length);
  }

  /** Returns the array that holds the key, from {@link #offset()} on. */
  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** Returns a hash that is the same on every server and in every release, since it picks homes. */
  public long hash() {
    return hash;
  }

  /** Returns a copy of the key's bytes. */
  public byte[] toBytes() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && compareTo(key) == 0;
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /** Returns the bytes read as UTF-8. Distinct keys that are not valid UTF-8 may print alike. */
  @Override
  public String toString() {
    return new String(array, offset, length, UTF_8);
  }
}
