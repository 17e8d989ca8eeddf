package io.tailblame.cluster.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys in the form that they have on the wire. A relay packs each change once, and then only copies
 * bytes for each of its readers. Immutable; reading it as a list unpacks it.
 */
final class PackedKeys extends AbstractList<Key> {
  static final PackedKeys NONE = new PackedKeys(List.of());

  /** Whole keys, in at most about {@link FeedCodec#FULL_FRAME_BYTES}. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared or changed.
  private record Chunk(byte[] packed, int count) {}

  private final List<Chunk> chunks;
  private final int count;
  private final long bytes;
  private volatile @Nullable List<Key> unpacked;

  private PackedKeys(List<Chunk> chunks) {
    this.chunks = chunks;
    this.count = chunks.stream().mapToInt(Chunk::count).sum();
    this.bytes = chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
  }

  /** Packs keys. One too long to look up is left out, since no cache holds it. */
  static PackedKeys of(List<Key> keys) {
    if (keys instanceof PackedKeys packed) {
      return packed;
    }
    if (keys.isEmpty()) {
      return NONE;
    }
    List<Chunk> chunks = new ArrayList<>();
    ByteBuf out = Unpooled.buffer();
    for (Iterator<Key> rest = keys.iterator(); rest.hasNext(); out.clear()) {
      int count = 0;
      while (rest.hasNext() && out.readableBytes() < FeedCodec.FULL_FRAME_BYTES) {
        Key key = rest.next();
        if (key.length() <= Key.MAX_BYTES) {
          Wire.writeKey(out, key);
          count++;
        }
      }
      chunks.add(new Chunk(ByteBufUtil.getBytes(out), count));
    }
    return new PackedKeys(chunks);
  }

  /** Joins lists without copying their bytes. */
  static PackedKeys join(List<PackedKeys> parts) {
    return new PackedKeys(parts.stream().flatMap(part -> part.chunks.stream()).toList());
  }

  /** Returns lists that each fit a frame, without copying their bytes. */
  List<PackedKeys> split() {
    return chunks.stream().map(chunk -> new PackedKeys(List.of(chunk))).toList();
  }

  long bytes() {
    return bytes;
  }

  /** Writes what {@link Wire#writeList} would. */
  void write(ByteBuf out) {
    Wire.writeCount(out, count);
    chunks.forEach(chunk -> out.writeBytes(chunk.packed()));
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
