package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tailblame.disk.DiskUsage.Origin;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The device's first sector, which says where the log starts and how far it is known to reach.
 * Without the second fact, damage to the last synced frames would look like a torn write, and
 * confirmed removals would be undone.
 *
 * <pre>
 * "tailblame-log-01" | salt 16 | sealed(device's size 8 | tail 8 | end 16) | CRC-32C of all that 4
 * </pre>
 *
 * @param tail the oldest region
 * @param end the tag of a frame that recovery must reach
 */
@SuppressWarnings("ArrayRecordComponent")
record Anchor(long tail, byte[] end) {
  /** The number changes with the format of any part of the device. */
  private static final byte[] FORMAT = "tailblame-log-01".getBytes(US_ASCII);

  private static final int SALT_BYTES = 16;
  private static final int PLAIN_BYTES = 2 * Long.BYTES + Seal.TAG_BYTES;
  private static final int CHECKED_BYTES = FORMAT.length + SALT_BYTES + Seal.OVERHEAD + PLAIN_BYTES;

  ByteBuffer write(Geometry geometry, DiskSettings settings) {
    byte[] salt = new byte[SALT_BYTES];
    settings.random().nextBytes(salt);
    ByteBuffer plain = ByteBuffer.allocate(PLAIN_BYTES);
    plain.putLong(geometry.sizeBytes()).putLong(tail).put(end).flip();
    ByteBuffer block = ByteBuffer.allocate(Device.BLOCK).put(FORMAT).put(salt);
    Seal.of(settings.secret(), "anchor", salt).seal(plain, FORMAT, settings.random(), block);
    return block.putInt(checksum(block)).clear();
  }

  /** Returns null unless the block is an anchor of this format, secret and size. */
  static @Nullable Anchor read(ByteBuffer block, Geometry geometry, byte[] secret) {
    ByteBuffer in = block.slice();
    byte[] format = new byte[FORMAT.length];
    byte[] salt = new byte[SALT_BYTES];
    in.get(format).get(salt);
    ByteBuffer plain =
        Seal.of(secret, "anchor", salt).open(in, Seal.OVERHEAD + PLAIN_BYTES, FORMAT);
    if (!Arrays.equals(format, FORMAT)
        || plain == null
        || plain.getLong() != geometry.sizeBytes()) {
      return null;
    }
    long tail = plain.getLong();
    byte[] end = new byte[Seal.TAG_BYTES];
    plain.get(end);
    return new Anchor(tail, end);
  }

  /** Says why a block could not be read. */
  static Origin diagnose(ByteBuffer block) {
    ByteBuffer in = block.slice();
    if (in.equals(ByteBuffer.allocate(Device.BLOCK))) {
      return Origin.NEW;
    }
    return in.getInt(CHECKED_BYTES) == checksum(in) ? Origin.FOREIGN : Origin.DAMAGED;
  }

  private static int checksum(ByteBuffer block) {
    CRC32C crc = new CRC32C();
    crc.update(block.slice(0, CHECKED_BYTES));
    return (int) crc.getValue();
  }
}
