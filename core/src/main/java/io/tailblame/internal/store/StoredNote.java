package io.tailblame.internal.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A {@link Note} in one of two regions. Bytes are first written where no process would look, and
 * then take effect through one word of the partition's {@link Head}:
 *
 * <pre>
 * CRC-32C of the bytes 32 | region 1 | length 31
 * </pre>
 */
final class StoredNote implements Note {
  private final Head head;
  private final Topic topic;
  private final Region[] sides;
  private final CRC32C crc = new CRC32C();
  private int side;
  private int length;
  private boolean frozen;

  StoredNote(Memory memory, Head head, Topic topic) {
    this.head = head;
    this.topic = topic;
    this.sides =
        new Region[] {
          new Region(memory, head.ownerOfNote(topic, 0)),
          new Region(memory, head.ownerOfNote(topic, 1))
        };
  }

  /** Takes up what the last process left, and returns false if that is damaged. */
  synchronized boolean recover(Claims claims) {
    long word = head.note(topic);
    side = (int) word >>> 31;
    int written = (int) word & Integer.MAX_VALUE;
    length = (int) Math.min(written, sides[side].adopt(claims));
    sides[side].setLength(length);
    crc.update(read());
    return length == written && crc.getValue() == word >>> Integer.SIZE;
  }

  @Override
  public synchronized int length() {
    return length;
  }

  @Override
  public synchronized ByteBuffer read() {
    byte[] bytes = new byte[length];
    sides[side].get(0, bytes, length);
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public synchronized boolean append(ByteBuffer bytes) {
    if (!write(sides[side], length, bytes)) {
      return false;
    }
    commit(length + bytes.remaining(), bytes);
    return true;
  }

  @Override
  public synchronized boolean replace(ByteBuffer bytes) {
    if (!write(sides[1 - side], 0, bytes)) {
      return false;
    }
    side = 1 - side;
    crc.reset();
    commit(bytes.remaining(), bytes);
    sides[1 - side].setLength(0);
    return true;
  }

  @Override
  public void clear() {
    boolean unused = replace(ByteBuffer.allocate(0));
  }

  /** Makes it refuse every later change. */
  synchronized void freeze() {
    frozen = true;
  }

  /** Gives its room back for good, even if it is frozen. */
  synchronized void discard() {
    frozen = false;
    clear();
    frozen = true;
  }

  private boolean write(Region region, int position, ByteBuffer bytes) {
    if (frozen || !region.tryExtend((long) position + bytes.remaining(), topic.leavesSixteenths)) {
      return false;
    }
    region.put(position, bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    return true;
  }

  private void commit(int newLength, ByteBuffer added) {
    crc.update(added.duplicate());
    length = newLength;
    head.setNote(topic, crc.getValue() << Integer.SIZE | (long) side << 31 | length);
  }
}
