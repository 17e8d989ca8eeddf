package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /** Returns the codec that leaves bytes as they are. */
  static Codec<byte[]> bytes() {
    return of(bytes -> bytes, bytes -> bytes);
  }

  /** Returns the codec for text in UTF-8. */
  static Codec<String> utf8() {
    return of(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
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
