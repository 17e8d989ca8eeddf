package io.tailblame.sources.mysql;

/** A place in the binary log as one number. */
final class BinlogOffset {
  /** A file ends soon after 1 GB, but never inside a transaction. */
  private static final int BYTE_BITS = 36;

  private static final long MOST_FILES = 1L << 26;

  private BinlogOffset() {}

  /** Takes a file's name, such as {@code binlog.000017}, and a byte in it. */
  static long of(String file, long position) {
    long number = Long.parseLong(file.substring(file.lastIndexOf('.') + 1));
    if (number >= MOST_FILES || position >>> BYTE_BITS != 0) {
      throw new IllegalArgumentException("the binary log's " + file + " is numbered too high");
    }
    return of(number, position);
  }

  static long of(long file, long position) {
    return file << BYTE_BITS | position;
  }

  static long fileOf(long offset) {
    return offset >>> BYTE_BITS;
  }

  static long positionOf(long offset) {
    return offset & ((1L << BYTE_BITS) - 1);
  }

  /** Returns where an event ends, given the low 32 bits of that, which are all that it records. */
  static long after(long offset, long lowBits) {
    return offset + ((lowBits - offset) & 0xFFFF_FFFFL);
  }
}
