package io.tailblame.internal.store;

import io.tailblame.data.Value;
import java.nio.ByteBuffer;

/**
 * A value's encoding and version, as an entry and a peer's reply hold them. A plain value with no
 * version has no tag.
 *
 * <pre>
 * has a version 1 bit, encoding 7 bits | version 8 B, if it has one
 * </pre>
 */
public record ValueTag(int encoding, long version) {
  public static final int MAX_BYTES = 1 + Long.BYTES;

  private static final int VERSIONED = 0x80;

  /** Returns the length of the value's tag, which is 0 if it needs none. */
  public static int lengthOf(Value value) {
    if (value.version() != Value.NO_VERSION) {
      return MAX_BYTES;
    }
    return value.encoding() == Value.PLAIN ? 0 : 1;
  }

  /** Returns the length of a tag that starts with this byte. */
  static int lengthFrom(byte first) {
    return (first & VERSIONED) == 0 ? 1 : MAX_BYTES;
  }

  static int encodingFrom(byte first) {
    return first & Value.MAX_ENCODING;
  }

  public ByteBuffer write(ByteBuffer out) {
    return version == Value.NO_VERSION
        ? out.put((byte) encoding)
        : out.put((byte) (encoding | VERSIONED)).putLong(version);
  }

  /** Reads a tag. Any bytes will do, since a read of the store may be torn. */
  public static ValueTag read(ByteBuffer in) {
    byte first = in.get();
    return new ValueTag(
        encodingFrom(first),
        lengthFrom(first) == 1 ? Value.NO_VERSION : in.getLong() & Long.MAX_VALUE);
  }
}
