package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Turns a backend's values into the bytes that are cached, and back. Any thread may call it.
 * Servers read from each other, so a new encoding needs a new {@link BackendBuilder#version}.
 *
 * @param <V> the type of the values
 */
public interface Codec<V> {
  /** Returns the bytes of a value that a loader gave. Nothing may change them afterwards. */
  byte[] encode(V value);

  /** Returns the value that {@code bytes} hold. The array is the codec's to keep. */
  V decode(byte[] bytes);

  /**
   * Returns the value that the first {@code length} bytes of {@code buffer} hold. The buffer is
   * only lent: it must not be changed, nor used once this returns. A codec that parses its bytes
   * should override this, which spares a hit an array of the value's size.
   */
  default V decodeBorrowed(byte[] buffer, int length) {
    return decode(Arrays.copyOf(buffer, length));
  }

  /** Returns the codec that leaves bytes as they are. */
  static Codec<byte[]> bytes() {
    return of(bytes -> bytes, bytes -> bytes);
  }

  /** Returns the codec for text in UTF-8. */
  static Codec<String> utf8() {
    return borrowing(
        text -> text.getBytes(UTF_8), (buffer, length) -> new String(buffer, 0, length, UTF_8));
  }

  /** Returns the codec made of two functions, of which the second is {@link #decodeBorrowed}. */
  static <V> Codec<V> borrowing(
      Function<V, byte[]> encoder, BiFunction<byte[], Integer, V> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(V value) {
        return encoder.apply(value);
      }

      @Override
      public V decode(byte[] bytes) {
        return decodeBorrowed(bytes, bytes.length);
      }

      @Override
      public V decodeBorrowed(byte[] buffer, int length) {
        return decoder.apply(buffer, length);
      }
    };
  }

  /** Returns the codec made of two functions. */
  static <V> Codec<V> of(Function<V, byte[]> encoder, Function<byte[], V> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(V value) {
        return encoder.apply(value);
      }

      @Override
      public V decode(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }
}
