package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one backend, tier and size class, packed with no gaps: the last entry moves into
 * the place of one that goes. So any entry can be evicted at the cost of one copy, and there is no
 * garbage to collect. An entry may span segments. It is laid out as
 *
 * <pre>
 * has a tag 1 bit, stamp 63 bits | key length 11 bits, size 21 bits | checksum 32 bits
 *   | key | {@link ValueTag} | value
 * </pre>
 *
 * <p>The size is that of the tag and the value. The checksum is for the next process, and is 0 if
 * there can be none. It is a CRC-32C of what follows it, mixed with what comes before, so that a
 * new stamp needs no pass over the value.
 *
 * <p>A slab of stand-ins is charged the same, but keeps a length byte and a token for the value.
 *
 * <p>Only the holder of the partition's lock may change it. Other threads may read any ordinal, and
 * must then check with the {@link Index} that what they read was not moving.
 */
final class Slab extends Region {
  static final int HEADER_BYTES = 16;
  static final int MAX_VALUE_BYTES = 2_000_000;

  private static final int STAND_IN_STRIDE_BYTES = 56;
  static final int MAX_STAND_IN_BYTES = STAND_IN_STRIDE_BYTES - HEADER_BYTES - 1;

  private static final long TAGGED = Long.MIN_VALUE;
  private static final int SIZE_BITS = 21;
  private static final int NOT_FOUND = (1 << SIZE_BITS) - 1;
  private static final int CHECKSUM_OFFSET = 12;

  /** What each entry counts against capacity. */
  final int entryBytes;

  /** What it really takes, which differs only for a stand-in. */
  final int strideBytes;

  private final boolean standIns;
  private final @Nullable CRC32C crc;
  private int count;

  Slab(Memory memory, int owner, int sizeClass, boolean standIns) {
    super(memory, owner);
    this.crc = owner == 0 ? null : new CRC32C();
    this.entryBytes = SizeClass.bytes(sizeClass);
    this.strideBytes = standIns ? STAND_IN_STRIDE_BYTES : entryBytes;
    this.standIns = standIns;
  }

  static int sizeBytes(Value value, boolean standIns) {
    return ValueTag.lengthOf(value) + (standIns ? value.sizeBytes() : value.bytes().length);
  }

  int count() {
    return count;
  }

  /** Returns the new entry's ordinal. */
  int append(Key key, Value value, long stamp) {
    long start = start(count);
    setLength(start + strideBytes);
    byte[] bytes = value.bytes();
    int tagBytes = ValueTag.lengthOf(value);
    long position = putSummed(start + HEADER_BYTES, key.array(), key.offset(), key.length());
    if (tagBytes > 0) {
      ByteBuffer tag =
          new ValueTag(value.encoding(), value.version()).write(ByteBuffer.allocate(tagBytes));
      position = putSummed(position, tag.array(), 0, tagBytes);
    }
    if (standIns) {
      position = putSummed(position, new byte[] {(byte) bytes.length}, 0, 1);
    }
    putSummed(position, bytes, 0, bytes.length);
    long stampWord = tagBytes == 0 ? stamp : stamp | TAGGED;
    int lengths =
        key.length() << SIZE_BITS | (value.found() ? sizeBytes(value, standIns) : NOT_FOUND);
    long checksum = crc == null ? 0 : finish(crc, stampWord, lengths);
    memory.setWord(address(start), stampWord);
    memory.setWord(
        address(start + Long.BYTES), checksum << Integer.SIZE | Integer.toUnsignedLong(lengths));
    return count++;
  }

  /** Returns the position after the bytes. */
  private long putSummed(long position, byte[] bytes, int offset, int length) {
    put(position, bytes, offset, length);
    if (crc != null) {
      crc.update(bytes, offset, length);
    }
    return position + length;
  }

  /** Returns an entry's checksum, and readies the CRC for the next. */
  private static int finish(CRC32C ofBody, long stampWord, int lengths) {
    int checksum = (int) ofBody.getValue() ^ mix(stampWord) ^ lengths;
    ofBody.reset();
    return checksum;
  }

  private static int mix(long stampWord) {
    return (int) (((stampWord ^ stampWord >>> 29) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  /** Checks entries whose bytes may be anything at all. Each thread needs its own. */
  final class Checker {
    private static final int PIECE_BYTES = 16 << 10;

    private final CRC32C sum = new CRC32C();
    private final byte[] first = new byte[Math.min(strideBytes, PIECE_BYTES)];
    private final byte[] rest = new byte[strideBytes > PIECE_BYTES ? PIECE_BYTES : 0];

    private int keyLength;

    /** Returns the hash of the key of the entry that was last found whole. */
    long keyHash() {
      return Key.wrap(first, 0, keyLength).hash();
    }

    boolean isWhole(int ordinal) {
      long start = start(ordinal);
      int lengths = lengths(start);
      keyLength = lengths >>> SIZE_BITS;
      int bodyBytes = standIns ? standInBodyBytes(start) : liveBytes(ordinal);
      if (keyLength > Key.MAX_BYTES || HEADER_BYTES + bodyBytes > strideBytes) {
        return false;
      }
      for (int done = 0; done < bodyBytes; done += PIECE_BYTES) {
        byte[] piece = done == 0 ? first : rest;
        int length = Math.min(PIECE_BYTES, bodyBytes - done);
        get(start + HEADER_BYTES + done, piece, length);
        sum.update(piece, 0, length);
      }
      return finish(sum, memory.peek(address(start)), lengths) == intAt(start + CHECKSUM_OFFSET);
    }

    private int standInBodyBytes(long start) {
      long afterKey = start + HEADER_BYTES + keyLength;
      int tagBytes = memory.peek(address(start)) < 0 ? ValueTag.lengthFrom(byteAt(afterKey)) : 0;
      return keyLength + tagBytes + 1 + lengthOf(afterKey + tagBytes, 0);
    }
  }

  /** Takes up as many of so many entries as the last process left room for. */
  void recover(Claims claims, int entries) {
    truncate((int) Math.min(entries, adopt(claims) / strideBytes));
  }

  /**
   * Spoils the last entry, which is about to go, so that not even a damaged slot could revive it.
   */
  void spoilLast() {
    if (crc != null) {
      memory.setWord(address(start(count - 1) + Long.BYTES), 0);
    }
  }

  void copyLastTo(int ordinal) {
    copy(start(count - 1), start(ordinal), strideBytes);
  }

  void truncate(int newCount) {
    count = newCount;
    setLength(start(count));
  }

  boolean hasKey(int ordinal, Key key) {
    long start = start(ordinal);
    return lengths(start) >>> SIZE_BITS == key.length()
        && matches(start + HEADER_BYTES, key.array(), key.offset(), key.length());
  }

  /** Gives the value to {@code sink}, and returns the stamp. */
  long read(int ordinal, int keyLength, ValueSink sink) {
    long start = start(ordinal);
    int size = lengths(start) & NOT_FOUND;
    long valueStart = start + HEADER_BYTES + keyLength;
    if (size > entryBytes) { // NOT_FOUND, or a torn read that the caller will discard.
      sink.notFound();
    } else if (memory.peek(address(start)) < 0) {
      readTagged(valueStart, size, sink);
    } else {
      int length = lengthOf(valueStart, size);
      sink.begin(length, size);
      appendTo(sink, standIns ? valueStart + 1 : valueStart, length);
    }
    return stamp(ordinal);
  }

  private void readTagged(long tagStart, int size, ValueSink sink) {
    // Its first byte gives its length, and is loaded once, since a writer may change it.
    byte first = byteAt(tagStart);
    byte[] tag = new byte[ValueTag.lengthFrom(first)];
    get(tagStart, tag, tag.length);
    tag[0] = first;
    long valueStart = tagStart + tag.length;
    int valueSize = Math.max(0, size - tag.length);
    int length = lengthOf(valueStart, valueSize);
    ValueTag read = ValueTag.read(ByteBuffer.wrap(tag));
    sink.beginTagged(length, valueSize, read.encoding(), read.version());
    appendTo(sink, standIns ? valueStart + 1 : valueStart, length);
  }

  /** Returns how many bytes are kept of a value of this size. */
  private int lengthOf(long valueStart, int size) {
    return standIns ? Byte.toUnsignedInt(byteAt(valueStart)) : size;
  }

  boolean isPlain(int ordinal) {
    long start = start(ordinal);
    return memory.peek(address(start)) >= 0
        || ValueTag.encodingFrom(byteAt(start + HEADER_BYTES + (lengths(start) >>> SIZE_BITS)))
            == Value.PLAIN;
  }

  private byte byteAt(long position) {
    long address = address(position);
    return memory.chunk(address).get(memory.offset(address));
  }

  long stamp(int ordinal) {
    return memory.word(address(start(ordinal))) & ~TAGGED;
  }

  /** A kill between its two writes costs the entry. */
  void setStamp(int ordinal, long stamp) {
    long address = address(start(ordinal));
    long before = memory.peek(address);
    long after = stamp | (before & TAGGED);
    memory.setWord(address, after);
    if (crc != null) {
      long second = address(start(ordinal) + Long.BYTES);
      memory.setWord(
          second, memory.peek(second) ^ (long) (mix(before) ^ mix(after)) << Integer.SIZE);
    }
  }

  long keyHash(int ordinal, byte[] scratch) {
    return key(ordinal, scratch).hash();
  }

  /** Returns a key that lasts until {@code scratch} is next written. */
  Key key(int ordinal, byte[] scratch) {
    long start = start(ordinal);
    int length = lengths(start) >>> SIZE_BITS;
    get(start + HEADER_BYTES, scratch, length);
    return Key.wrap(scratch, 0, length);
  }

  Key key(int ordinal) {
    long start = start(ordinal);
    byte[] bytes = new byte[lengths(start) >>> SIZE_BITS];
    get(start + HEADER_BYTES, bytes, bytes.length);
    return Key.wrap(bytes);
  }

  int valueBytes(int ordinal) {
    return valueBytesIn(lengths(start(ordinal)));
  }

  /** Returns the size of the entry's key and value. */
  int liveBytes(int ordinal) {
    int lengths = lengths(start(ordinal));
    return (lengths >>> SIZE_BITS) + valueBytesIn(lengths);
  }

  private static int valueBytesIn(int lengths) {
    int size = lengths & NOT_FOUND;
    return size == NOT_FOUND ? 0 : size;
  }

  long start(int ordinal) {
    return (long) ordinal * strideBytes;
  }

  private int lengths(long start) {
    return intAt(start + Long.BYTES);
  }

  private int intAt(long position) {
    long address = address(position);
    return memory.chunk(address).getInt(memory.offset(address));
  }
}
