package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;

/** A message being written. One is used again and again, under the pool's lock. */
public final class Frame {
  /** Room for the longest value, and as much again. */
  public static final int MAX_BYTES = 2 * Value.MAX_BYTES;

  /** The most keys in one frame. */
  static final int MAX_KEYS = 1024;

  private static final int FIRST_BYTES = 16 << 10;

  /** A buffer that has grown past this is let go after use. */
  private static final int KEPT_BYTES = 2 << 20;

  private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BYTES);
  private MessageKind kind = MessageKind.PING;
  private long standInBytes;
  private boolean repeat;
  private boolean lastChance;

  public MessageKind kind() {
    return kind;
  }

  /** Returns whether it asks again for what never came, so that it should take the plainest way. */
  public boolean isRepeat() {
    return repeat;
  }

  void setRepeat(boolean again) {
    repeat = again;
  }

  /**
   * Returns whether there would be no time to make up for its loss, so it should take every way.
   */
  public boolean isLastChance() {
    return lastChance;
  }

  void setLastChance(boolean last) {
    lastChance = last;
  }

  /** Returns the array that starts with the frame. */
  public byte[] array() {
    return buffer.array();
  }

  public int length() {
    return buffer.position();
  }

  /** Returns how long it would be if each stand-in were the value that it stands for. */
  public long sizeBytes() {
    return length() + standInBytes;
  }

  /** Starts a message, and returns the buffer with room for a heading. */
  ByteBuffer begin(MessageKind next) {
    if (buffer.capacity() > KEPT_BYTES) {
      buffer = ByteBuffer.allocate(FIRST_BYTES);
    }
    kind = next;
    standInBytes = 0;
    repeat = false;
    lastChance = false;
    return buffer.clear().put(next.code());
  }

  /** Returns the buffer, which may be a new one, with room for this many more bytes. */
  ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + bytes);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }

  void addStandInBytes(long bytes) {
    standInBytes += bytes;
  }

  /** Writes a backend and a key, and returns the buffer with room for one more number. */
  ByteBuffer putKey(long backendId, Key key) {
    room(Long.BYTES).putLong(backendId);
    return putKey(key);
  }

  /** Does the same for a key alone. */
  ByteBuffer putKey(Key key) {
    return room(Long.BYTES + Short.BYTES + key.length())
        .putShort((short) key.length())
        .put(key.array(), key.offset(), key.length());
  }

  static Key readKey(ByteBuffer in) {
    return Key.wrap(readBytes(in, in.getShort(), Key.MAX_BYTES));
  }

  static byte[] readBytes(ByteBuffer in, int length, int maxBytes) {
    if (length < 0 || length > Math.min(maxBytes, in.remaining())) {
      throw new IllegalArgumentException("a field of " + length + " bytes does not fit");
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  /** Refuses a frame that goes on after the last key that it may have. */
  static void checkCount(int keysRead) {
    if (keysRead == MAX_KEYS) {
      throw new IllegalArgumentException("a frame has over " + MAX_KEYS + " keys");
    }
  }
}
