package io.tailblame.disk;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A value on the device.
 *
 * <pre>
 * sealed length 4 | sealed(encoding 1 | version 8 | size 4 | stamp's length 1 | stamp | bytes)
 * </pre>
 *
 * The seal's context is the record's position, the shelf's name and the whole key, so a record
 * opens for no other. A stand-in takes the room of its size, but only its token is written.
 */
final class Records {
  private static final int HEADER_BYTES = 14;
  private static final byte NOT_FOUND = -1;

  private Records() {}

  static int sizeOf(Value value, byte[] stamp) {
    int bytes = Math.max(value.sizeBytes(), value.bytes().length);
    return Geometry.roundUp(
        Integer.BYTES + Seal.OVERHEAD + HEADER_BYTES + stamp.length + bytes, Geometry.UNIT);
  }

  static byte[] context(long position, byte[] shelfName, Key key) {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES + shelfName.length + key.length())
        .putLong(position)
        .putInt(shelfName.length)
        .put(shelfName)
        .put(key.array(), key.offset(), key.length())
        .array();
  }

  static void write(
      Shelf.Found found, Seal seal, byte[] context, RandomGenerator random, ByteBuffer out) {
    Value value = found.value();
    ByteBuffer plain =
        ByteBuffer.allocate(HEADER_BYTES + found.stamp().length + value.bytes().length);
    plain.put(value.found() ? (byte) value.encoding() : NOT_FOUND);
    plain.putLong(value.version()).putInt(value.sizeBytes());
    plain.put((byte) found.stamp().length).put(found.stamp()).put(value.bytes()).flip();
    seal.seal(plain, context, random, out.putInt(plain.remaining() + Seal.OVERHEAD));
  }

  /** Returns null unless the bytes are the record that was written with this seal and context. */
  static Shelf.@Nullable Found read(@Nullable ByteBuffer in, Seal seal, byte[] context) {
    ByteBuffer plain = in == null ? null : seal.open(in, in.getInt(), context);
    if (plain == null) {
      return null;
    }
    byte encoding = plain.get();
    long version = plain.getLong();
    int sizeBytes = plain.getInt();
    byte[] stamp = new byte[Byte.toUnsignedInt(plain.get())];
    byte[] bytes = new byte[plain.get(stamp).remaining()];
    plain.get(bytes);
    return new Shelf.Found(
        encoding == NOT_FOUND
            ? Value.NOT_FOUND
            : Value.standIn(bytes, sizeBytes).withEncoding(encoding).withVersion(version),
        stamp);
  }
}
