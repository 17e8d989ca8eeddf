package io.tailblame.data;

import java.nio.ByteBuffer;

/**
 * Takes a copy of a cached value, straight from the store's memory, on the thread that looks it up.
 *
 * <p>The store copies first and validates afterwards, so a sink may be given torn or expired bytes,
 * and may be started several times for one lookup. What it holds is an answer only once the lookup
 * has reported a hit.
 */
public interface ValueSink {
  /** Keeps nothing. */
  ValueSink DISCARD =
      new ValueSink() {
        @Override
        public void begin(int lengthBytes, int sizeBytes) {}

        @Override
        public void append(ByteBuffer source, int offset, int length) {}

        @Override
        public void notFound() {}
      };

  /**
   * Starts a value, dropping anything given earlier in the same lookup.
   *
   * @param lengthBytes how many bytes will be appended
   * @param sizeBytes the value's {@link Value#sizeBytes()}, which differs only for a stand-in
   */
  void begin(int lengthBytes, int sizeBytes);

  /**
   * Starts a value that has a version or is packed. A page's sink is given only {@link Value#PLAIN}
   * values.
   */
  default void beginTagged(int lengthBytes, int sizeBytes, int encoding, long version) {
    begin(lengthBytes, sizeBytes);
  }

  /** Returns false if it would refuse a value this long, which may then be begun but not given. */
  default boolean hasRoomFor(int lengthBytes) {
    return true;
  }

  /** Copies the next part of the value. It must not keep {@code source} or move its position. */
  void append(ByteBuffer source, int offset, int length);

  /** Takes "not found" as the value, dropping anything given earlier in the same lookup. */
  void notFound();

  /** Takes a whole value, which it may keep, dropping anything given earlier in the same lookup. */
  default void accept(Value value) {
    if (!value.found()) {
      notFound();
      return;
    }
    int length = value.bytes().length;
    if (value.encoding() == Value.PLAIN && value.version() == Value.NO_VERSION) {
      begin(length, value.sizeBytes());
    } else {
      beginTagged(length, value.sizeBytes(), value.encoding(), value.version());
    }
    append(ByteBuffer.wrap(value.bytes()), 0, length);
  }
}
