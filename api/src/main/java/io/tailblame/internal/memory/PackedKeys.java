package io.tailblame.internal.memory;

import io.tailblame.data.Key;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keys in the form that they have on a link: each one's length, seven bits to a byte, and then its
 * bytes. Millions fit where their objects would not, and a relay only copies bytes for each of its
 * readers. Immutable; reading it as a list unpacks a chunk at a time, so read it in order.
 */
public final class PackedKeys extends AbstractList<Key> {
  public static final PackedKeys NONE = new PackedKeys(List.of());

  private static final int CHUNK_BYTES = 1 << 18;

  /** What a server takes to note that a key has changed. */
  private static final int NOTE_BYTES = 16;

  /** Whole keys, in at most about {@link #CHUNK_BYTES}. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared or changed.
  private record Chunk(byte[] packed, int count) {
    List<Key> unpack() {
      List<Key> keys = new ArrayList<>(count);
      for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
        int low = in.get();
        byte[] key = new byte[low >= 0 ? low : (low & 0x7f) | in.get() << 7];
        in.get(key);
        keys.add(Key.wrap(key));
      }
      return keys;
    }
  }

  private record Unpacked(int firstIndex, List<Key> keys) {
    boolean has(int index) {
      return index >= firstIndex && index - firstIndex < keys.size();
    }
  }

  private final List<Chunk> chunks;
  private final int count;
  private final long bytes;
  private volatile @Nullable Unpacked lastRead;

  private PackedKeys(List<Chunk> chunks) {
    this.chunks = chunks;
    this.count = chunks.stream().mapToInt(Chunk::count).sum();
    this.bytes = chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
  }

  /** Packs keys. One too long to look up is left out, since no cache holds it. */
  public static PackedKeys of(Collection<Key> keys) {
    if (keys instanceof PackedKeys packed) {
      return packed;
    }
    if (keys.isEmpty()) {
      return NONE;
    }
    List<Chunk> chunks = new ArrayList<>();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (Iterator<Key> rest = keys.iterator(); rest.hasNext(); out.reset()) {
      int count = 0;
      while (rest.hasNext() && out.size() < CHUNK_BYTES) {
        Key key = rest.next();
        if (key.length() <= Key.MAX_BYTES) {
          pack(key, out);
          count++;
        }
      }
      chunks.add(new Chunk(out.toByteArray(), count));
    }
    return new PackedKeys(chunks);
  }

  private static void pack(Key key, ByteArrayOutputStream out) {
    int length = key.length();
    if (length > 0x7f) {
      out.write(length | 0x80);
      length >>>= 7;
    }
    out.write(length);
    out.write(key.array(), key.offset(), key.length());
  }

  /** Joins lists without copying their bytes. */
  public static PackedKeys join(List<PackedKeys> parts) {
    return new PackedKeys(parts.stream().flatMap(part -> part.chunks.stream()).toList());
  }

  /** Returns lists that each fit a frame, without copying their bytes. */
  public List<PackedKeys> split() {
    return chunks.stream().map(chunk -> new PackedKeys(List.of(chunk))).toList();
  }

  public long bytes() {
    return bytes;
  }

  /** Returns what to charge a budget for holding them, and then for applying them to a cache. */
  public long weight() {
    return bytes + (long) NOTE_BYTES * count;
  }

  /** Gives its bytes, in order. They must not be changed. */
  public void writeTo(Consumer<byte[]> out) {
    chunks.forEach(chunk -> out.accept(chunk.packed()));
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public Key get(int index) {
    Unpacked some = lastRead;
    if (some == null || !some.has(index)) {
      some = unpackAround(Objects.checkIndex(index, count));
      lastRead = some;
    }
    Key key = some.keys().get(index - some.firstIndex());
    if (index == count - 1) {
      lastRead = null; // A log may keep this list long after it was read.
    }
    return key;
  }

  private Unpacked unpackAround(int index) {
    int firstIndex = 0;
    int at = 0;
    while (firstIndex + chunks.get(at).count() <= index) {
      firstIndex += chunks.get(at++).count();
    }
    return new Unpacked(firstIndex, chunks.get(at).unpack());
  }
}
