package io.tailblame.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields that messages are made of. No reader allocates more than the frame's size justifies.
 * Malformed input throws {@link IllegalArgumentException} or {@link IndexOutOfBoundsException}.
 */
public final class Wire {
  /** The longest name, address or reason, in UTF-8. */
  public static final int MAX_TEXT_BYTES = 1024;

  private Wire() {}

  /** Writes a number that is not negative, seven bits to a byte. */
  public static void writeCount(ByteBuf out, int count) {
    int rest = count;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      out.writeByte(rest | 0x80);
    }
    out.writeByte(rest);
  }

  public static int readCount(ByteBuf in, int max) {
    long count = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = in.readByte();
      count |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        if (count > max) {
          throw new IllegalArgumentException("a count of " + count + " is over its limit, " + max);
        }
        return (int) count;
      }
    }
    throw new IllegalArgumentException("a count runs on past 32 bits");
  }

  public static void writeBytes(ByteBuf out, byte[] bytes) {
    writeCount(out, bytes.length);
    out.writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf in, int maxBytes) {
    byte[] bytes = new byte[readCount(in, Math.min(maxBytes, in.readableBytes()))];
    in.readBytes(bytes);
    return bytes;
  }

  public static void writeText(ByteBuf out, String text) {
    int length = ByteBufUtil.utf8Bytes(text);
    writeCount(out, length);
    ByteBufUtil.reserveAndWriteUtf8(out, text, length);
  }

  public static String readText(ByteBuf in) {
    return new String(readBytes(in, MAX_TEXT_BYTES), UTF_8);
  }

  public static void writeAddress(ByteBuf out, Address address) {
    writeText(out, address.host());
    out.writeShort(address.port());
  }

  public static Address readAddress(ByteBuf in) {
    return new Address(readText(in), in.readUnsignedShort());
  }

  public static void writeKey(ByteBuf out, Key key) {
    writeCount(out, key.length());
    out.writeBytes(key.array(), key.offset(), key.length());
  }

  public static Key readKey(ByteBuf in) {
    return Key.wrap(readBytes(in, Key.MAX_BYTES));
  }

  /** Reads what {@link ByteBuf#writeLong} wrote, and refuses it if it is negative. */
  public static long readNonNegative(ByteBuf in) {
    long number = in.readLong();
    if (number < 0) {
      throw new IllegalArgumentException("a field is negative");
    }
    return number;
  }

  public static <T> void writeOptional(ByteBuf out, @Nullable T item, BiConsumer<ByteBuf, T> how) {
    out.writeBoolean(item != null);
    if (item != null) {
      how.accept(out, item);
    }
  }

  public static <T> @Nullable T readOptional(ByteBuf in, Function<ByteBuf, T> how) {
    return in.readBoolean() ? how.apply(in) : null;
  }

  public static <T> void writeList(ByteBuf out, Collection<T> items, BiConsumer<ByteBuf, T> how) {
    writeCount(out, items.size());
    for (T item : items) {
      how.accept(out, item);
    }
  }

  public static <T> List<T> readList(ByteBuf in, int maxItems, Function<ByteBuf, T> how) {
    int count = readCount(in, Math.min(maxItems, in.readableBytes()));
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(how.apply(in));
    }
    return items;
  }
}
