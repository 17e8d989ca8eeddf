package io.tailblame.sources.mysql;

import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.deserialization.FormatDescriptionEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidTaggedEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.RotateEventDataDeserializer;
import io.tailblame.sources.support.sql.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The events of a binary log in order, and the place after the last one taken. For one thread. */
final class BinlogStream {
  /** The server cannot send its log from the place that was asked for. */
  static final int UNSENDABLE = 1236;

  /** Only events that the log is known to have are waited for. */
  private static final int SILENCE_MILLIS = 3000;

  /**
   * The reader takes checksums and MariaDB's GTIDs. The server's heartbeats end its side of a
   * connection whose reader has gone. No acknowledgement is offered, so no commit waits for one.
   */
  private static final String SESSION =
      """
      SET @master_binlog_checksum = @@global.binlog_checksum, @source_binlog_checksum = @@global.binlog_checksum,
        @mariadb_slave_capability = 4, @master_heartbeat_period = 30000000000, @source_heartbeat_period = 30000000000
      """;

  private final BinlogPackets packets;
  private long offset;
  private int checksumBytes;
  private @Nullable BinlogEvent next;
  private @Nullable MySqlGtid nextGtid;
  private int nextFingerprint;
  private @Nullable BinlogWitness last;

  /** Takes over a connection. The reader's id must be no replica's, or that would be cut off. */
  BinlogStream(Connection connection, long readerId, String file, long offset)
      throws SQLException, IOException {
    this.offset = offset;
    Jdbc.execute(connection, SESSION);
    connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
    packets = BinlogPackets.dump(connection, readerId, file, BinlogOffset.positionOf(offset));
    packets.nextEvent(); // The server accepts the request by naming the file.
  }

  long offset() {
    return offset;
  }

  /** Returns the last event that was taken. */
  @Nullable BinlogWitness last() {
    return last;
  }

  /** Waits for the next event, and returns that same event until it is {@linkplain #take taken}. */
  BinlogEvent peek() throws SQLException, IOException {
    while (next == null) {
      packets.nextEvent();
      nextFingerprint = packets.fingerprint();
      BinlogEvent event = BinlogEvent.read(packets, checksumBytes);
      switch (event.type()) {
        case HEARTBEAT, HEARTBEAT_V2 -> {}
        case FORMAT_DESCRIPTION -> describe(event);
        case ROTATE -> {
          var rotation = new RotateEventDataDeserializer().deserialize(event.body());
          offset = BinlogOffset.of(rotation.getBinlogFilename(), rotation.getBinlogPosition());
        }
        default -> {
          // An encrypted log sends its first events again, wherever the stream starts.
          if (event.code() != BinlogEvent.MARIADB_START_ENCRYPTION || event.nextPosition() != 0) {
            nextGtid = gtidOf(event);
            next = event;
          }
        }
      }
    }
    return next;
  }

  /** Returns MySQL's id for the transaction that the next event begins, if it has one. */
  @Nullable MySqlGtid peekGtid() {
    return nextGtid;
  }

  /** Moves past the next event, whose body can be read until another is peeked at. */
  BinlogEvent take() throws SQLException, IOException {
    BinlogEvent event = peek();
    next = null;
    if (event.nextPosition() != 0) {
      offset = BinlogOffset.after(offset, event.nextPosition());
      last = new BinlogWitness(offset - event.length(), nextFingerprint);
    }
    return event;
  }

  /** A file's first event says whether the rest have checksums, and always has room for one. */
  private void describe(BinlogEvent event) throws IOException {
    event.body().enterBlock(event.length() - BinlogEvent.HEADER_BYTES);
    var format = new FormatDescriptionEventDataDeserializer().deserialize(event.body());
    checksumBytes = format.getChecksumType().getLength();
  }

  private static @Nullable MySqlGtid gtidOf(BinlogEvent event) throws IOException {
    return switch (event.type()) {
      case GTID -> new GtidEventDataDeserializer().deserialize(event.body()).getMySqlGtid();
      case GTID_TAGGED ->
          new GtidTaggedEventDataDeserializer().deserialize(event.body()).getMySqlGtid();
      default -> null;
    };
  }
}
