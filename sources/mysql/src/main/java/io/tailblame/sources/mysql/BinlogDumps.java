package io.tailblame.sources.mysql;

import com.github.shyiko.mysql.binlog.event.EventType;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens streams of the log that have just taken an event, and so have a {@link BinlogWitness}. Each
 * stream closes the one before it. For one thread.
 */
final class BinlogDumps implements AutoCloseable {
  private static final long FIRST_EVENT = 4;
  private static final int COMMIT_BYTES = BinlogEvent.HEADER_BYTES + 8;
  private static final int CHECKSUM_BYTES = 4;

  /** Up to this far into a file, reading it all costs less than a wrong guess. */
  private static final long SHORT_BYTES = 1 << 20;

  private final MysqlPrimary primary;
  private final MysqlPrimary.Reached server;
  private final BinlogFiles files;
  private final long readerId;
  private @Nullable Connection streaming;

  BinlogDumps(MysqlPrimary primary, MysqlPrimary.Reached server, BinlogFiles files, long readerId) {
    this.primary = primary;
    this.server = server;
    this.files = files;
    this.readerId = readerId;
  }

  /** Returns a stream that has taken this event, or null if the log has another in its place. */
  @Nullable BinlogStream after(BinlogWitness witness) throws SQLException, IOException, Refusal {
    return tryFrom(witness.start(), (event, stream) -> witness.equals(stream.last()));
  }

  /**
   * Returns a stream that has taken the event before a place. The log cannot be read backwards, so
   * this starts from the nearest place at which an event is known, or very likely, to begin.
   *
   * @param earlier where the log ended a moment before
   */
  BinlogStream upTo(long end, long earlier) throws SQLException, IOException, Refusal {
    long from = Math.max(earlier, fileStart(end));
    if (from >= end) {
      BinlogStream guessed = BinlogOffset.positionOf(end) > SHORT_BYTES ? afterCommitAt(end) : null;
      if (guessed != null) {
        return guessed;
      }
      from = fileStart(end);
    }
    BinlogStream stream = open(from);
    while (stream.offset() < end) {
      var unused = stream.take();
    }
    return stream;
  }

  private static long fileStart(long place) {
    return BinlogOffset.of(BinlogOffset.fileOf(place), FIRST_EVENT);
  }

  /** Returns null unless the usual event, a commit, ends there. */
  private @Nullable BinlogStream afterCommitAt(long end) throws SQLException, IOException, Refusal {
    boolean plain = Jdbc.ask(server.connection, "SELECT @@global.binlog_checksum").equals("NONE");
    int length = COMMIT_BYTES + (plain ? 0 : CHECKSUM_BYTES);
    return tryFrom(
        end - length,
        (event, stream) ->
            event.type() == EventType.XID && event.length() == length && stream.offset() == end);
  }

  /** Returns null if no event begins there, or if that event fails the test. */
  private @Nullable BinlogStream tryFrom(long start, BiPredicate<BinlogEvent, BinlogStream> test)
      throws SQLException, IOException, Refusal {
    try {
      BinlogStream stream = open(start);
      return test.test(stream.take(), stream) ? stream : null;
    } catch (SQLException e) {
      if (e.getErrorCode() != BinlogStream.UNSENDABLE) {
        throw e;
      }
      return null;
    }
  }

  private BinlogStream open(long from) throws SQLException, IOException, Refusal {
    close();
    MysqlPrimary.Reached second = primary.connect();
    streaming = second.connection;
    if (!second.run.equals(server.run)) {
      throw new Refusal("new connections now reach another primary");
    }
    try {
      return new BinlogStream(second.connection, readerId, files.nameAt(from), from);
    } catch (SQLException e) {
      if (MysqlLogin.isDenial(e)) {
        throw new Refusal(BinlogSettings.NO_RIGHT_TO_DUMP);
      }
      throw e;
    }
  }

  @Override
  public void close() {
    Jdbc.closeQuietly(streaming);
    streaming = null;
  }
}
