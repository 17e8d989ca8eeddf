package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** One change, as a region's {@link Summary} has it. Its first byte gives its kind. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Entry {
  int length();

  void write(ByteBuffer out);

  /**
   * A value, whose {@link Records record} comes next, going down from the end of the region.
   *
   * <pre>1 | shelf 8 | record's size 4 | key's length 2 | key | stamp's length 1 | stamp</pre>
   */
  record Stored(long shelf, int recordBytes, Key key, byte[] stamp) implements Entry {
    @Override
    public int length() {
      return 16 + key.length() + stamp.length;
    }

    @Override
    public void write(ByteBuffer out) {
      out.put((byte) 1).putLong(shelf).putInt(recordBytes);
      out.putShort((short) key.length()).put(key.array(), key.offset(), key.length());
      out.put((byte) stamp.length).put(stamp);
    }
  }

  /** The end of one value: {@code 2 | its hash in the index 8}. */
  record Removal(long hash) implements Entry {
    @Override
    public int length() {
      return 9;
    }

    @Override
    public void write(ByteBuffer out) {
      out.put((byte) 2).putLong(hash);
    }
  }

  /** The end of a shelf's values: {@code 3 | shelf 8}. */
  record Clearing(long shelf) implements Entry {
    @Override
    public int length() {
      return 9;
    }

    @Override
    public void write(ByteBuffer out) {
      out.put((byte) 3).putLong(shelf);
    }
  }

  /**
   * A whole note, of kind 4, or more of one, of kind 5.
   *
   * <pre>kind | topic 1 | name's length 2 | shelf's name | length 4 | bytes</pre>
   */
  record Noting(Notes.Id id, boolean replaces, byte[] bytes) implements Entry {
    @Override
    public int length() {
      return 8 + id.shelf().getBytes(UTF_8).length + bytes.length;
    }

    @Override
    public void write(ByteBuffer out) {
      byte[] name = id.shelf().getBytes(UTF_8);
      out.put((byte) (replaces ? 4 : 5)).put((byte) id.topic());
      out.putShort((short) name.length).put(name).putInt(bytes.length).put(bytes);
    }
  }

  /**
   * Reads the next entry.
   *
   * @throws BufferUnderflowException if it is cut short
   * @throws IllegalArgumentException if it makes no sense
   */
  static Entry read(ByteBuffer in) {
    int kind = in.get();
    return switch (kind) {
      case 1 ->
          new Stored(
              in.getLong(),
              in.getInt(),
              Key.wrap(take(in, Short.toUnsignedInt(in.getShort()))),
              take(in, Byte.toUnsignedInt(in.get())));
      case 2 -> new Removal(in.getLong());
      case 3 -> new Clearing(in.getLong());
      case 4, 5 -> {
        int topic = Byte.toUnsignedInt(in.get());
        String shelf = new String(take(in, Short.toUnsignedInt(in.getShort())), UTF_8);
        yield new Noting(new Notes.Id(shelf, topic), kind == 4, take(in, in.getInt()));
      }
      default -> throw new IllegalArgumentException("there is no entry of kind " + kind);
    };
  }

  private static byte[] take(ByteBuffer in, int length) {
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
