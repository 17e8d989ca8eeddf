package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNullElse;

import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * One event of the binary log.
 *
 * @param code the number of its type, which the library may not know
 * @param nextPosition the low 32 bits of where it ends, or 0 if it is not in the log's file
 * @param body what follows the header, up to any checksum. It can be read once.
 */
record BinlogEvent(int code, int flags, long nextPosition, int length, ByteArrayInputStream body) {
  static final int HEADER_BYTES = 19;

  static final int MARIADB_START_ENCRYPTION = 164;

  private static final int IGNORABLE = 0x80;

  /** Reads a header. The library's reader of those forgets the number of an unknown type. */
  static BinlogEvent read(InputStream bytes, int checksumBytes) throws IOException {
    ByteArrayInputStream in = new ByteArrayInputStream(bytes);
    var unusedTime = in.readInteger(4);
    int code = in.read();
    var unusedServer = in.readInteger(4);
    int length = in.readInteger(4);
    long nextPosition = in.readLong(4);
    int flags = in.readInteger(2);
    if (length < HEADER_BYTES + checksumBytes) {
      throw new IOException("an event is shorter than its header");
    }
    in.enterBlock(length - HEADER_BYTES - checksumBytes);
    return new BinlogEvent(code, flags, nextPosition, length, in);
  }

  EventType type() {
    return requireNonNullElse(EventType.byEventNumber(code), EventType.UNKNOWN);
  }

  boolean beginsTransaction() {
    return switch (type()) {
      case GTID, GTID_TAGGED, ANONYMOUS_GTID, MARIADB_GTID -> true;
      default -> false;
    };
  }

  /** Returns whether it can only come between transactions, so that a round may end before it. */
  boolean followsATransaction() {
    return switch (type()) {
      case PREVIOUS_GTIDS, MARIADB_GTID_LIST, BINLOG_CHECKPOINT -> true;
      default -> beginsTransaction();
    };
  }

  /** Returns whether the server says that a replica which does not know its type may skip it. */
  boolean isIgnorable() {
    return (flags & IGNORABLE) != 0;
  }
}
