package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The entries of one backend, tier and size class, packed with no gaps: the last entry moves into
 * the place of one that goes. So any entry can be evicted at the cost of one copy, and there is no
 * garbage to collect. An entry may span segments. It is laid out as
 *
 * <pre>
 * has a tag 1 bit, stamp 63 bits | key length 11 bits, size 21 bits | key | {@link ValueTag} | value
 * </pre>
 *
 * <p>The size is that of the tag and the value.
 *
 * <p>A slab of stand-ins is charged the same, but keeps a length byte and a token for the value.
 *
 * <p>Only the holder of the partition's lock may change it. Other threads may read any ordinal, and
 * must then check with the {@link Index} that what they read was not moving.
 */
final class Slab extends Region {
  static final int HEADER_BYTES = 12;
  static final int MAX_VALUE_BYTES = 2_000_000;

  private static final int STAND_IN_STRIDE_BYTES = 48;
  static final int MAX_STAND_IN_BYTES = STAND_IN_STRIDE_BYTES - HEADER_BYTES - 1;

  private static final long TAGGED = Long.MIN_VALUE;
  private static final int SIZE_BITS = 21;
  private static final int NOT_FOUND = (1 << SIZE_BITS) - 1;

  /** What each entry counts against capacity. */
  final int entryBytes;

  /** What it really takes, which differs only for a stand-in. */
  final int strideBytes;

  private final boolean standIns;
  private int count;

  Slab(Memory memory, int sizeClass, boolean standIns) {
    super(memory);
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
    int size = value.found() ? sizeBytes(value, standIns) : NOT_FOUND;
    int tagBytes = ValueTag.lengthOf(value);
    memory.setWord(address(start), tagBytes == 0 ? stamp : stamp | TAGGED);
    long lengths = address(start + Long.BYTES);
    memory.chunk(lengths).putInt(memory.offset(lengths), key.length() << SIZE_BITS | size);
    put(start + HEADER_BYTES, key.array(), key.offset(), key.length());
    long valueStart = start + HEADER_BYTES + key.length();
    if (tagBytes > 0) {
      ByteBuffer tag =
          new ValueTag(value.encoding(), value.version()).write(ByteBuffer.allocate(tagBytes));
      put(valueStart, tag.array(), 0, tagBytes);
      valueStart += tagBytes;
    }
    if (standIns) {
      long tokenLength = address(valueStart++);
      memory.chunk(tokenLength).put(memory.offset(tokenLength), (byte) bytes.length);
    }
    put(valueStart, bytes, 0, bytes.length);
    return count++;
  }

  void save(Layout out) {
    out.putInt(count);
    saveSegments(out);
  }

  void load(Layout in, BitSet unclaimed) {
    count = in.getCount(Slot.MAX_ORDINAL);
    loadSegments(in, start(count), unclaimed);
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

  void setStamp(int ordinal, long stamp) {
    long address = address(start(ordinal));
    memory.setWord(address, stamp | (memory.peek(address) & TAGGED));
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
    long address = address(start + Long.BYTES);
    return memory.chunk(address).getInt(memory.offset(address));
  }
}
