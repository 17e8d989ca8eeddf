package io.tailblame.cluster.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys in the form that they have on the wire. A relay packs each change once, and then only copies
 * bytes for each of its readers. Immutable; reading it as a list unpacks it.
 */
final class PackedKeys extends AbstractList<Key> {
  static final PackedKeys NONE = new PackedKeys(List.of(), 0, 0);

  private final List<byte[]> chunks;
  private final int count;
  private final long bytes;
  private volatile @Nullable List<Key> unpacked;

  private PackedKeys(List<byte[]> chunks, int count, long bytes) {
    this.chunks = chunks;
    this.count = count;
    this.bytes = bytes;
  }

  /** Packs keys. One too long to look up is left out, since no cache holds it. */
  static PackedKeys of(List<Key> keys) {
    if (keys instanceof PackedKeys packed) {
      return packed;
    }
    if (keys.isEmpty()) {
      return NONE;
    }
    ByteBuf out = Unpooled.buffer();
    int count = 0;
    for (Key key : keys) {
      if (key.length() <= Key.MAX_BYTES) {
        Wire.writeKey(out, key);
        count++;
      }
    }
    return new PackedKeys(List.of(ByteBufUtil.getBytes(out)), count, out.readableBytes());
  }

  /** Joins lists without copying their bytes. */
  static PackedKeys join(List<PackedKeys> parts) {
    List<byte[]> chunks = new ArrayList<>(parts.size());
    int count = 0;
    long bytes = 0;
    for (PackedKeys part : parts) {
      chunks.addAll(part.chunks);
      count += part.count;
      bytes += part.bytes;
    }
    return new PackedKeys(chunks, count, bytes);
  }

  long bytes() {
    return bytes;
  }

  /** Writes what {@link Wire#writeList} would. */
  void write(ByteBuf out) {
    Wire.writeCount(out, count);
    chunks.forEach(out::writeBytes);
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public Key get(int index) {
    List<Key> keys = unpacked;
    if (keys == null) {
      ByteBuf in = Unpooled.buffer();
      write(in);
      keys = Wire.readList(in, count, Wire::readKey);
      unpacked = keys;
    }
    return keys.get(index);
  }
}
