package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the event that a stream took last, as the server's log has it now. For one thread.
 *
 * <p>A reset of the log is counted as it begins, and may then wait for writes. Nothing tells of its
 * end, and the new log can grow to the old one's length between two rounds.
 */
final class LastEvent {
  private final Connection connection;
  private @Nullable BinlogWitness taken;
  private String show = "";
  private List<List<String>> shown = List.of();

  LastEvent(Connection connection) {
    this.connection = connection;
  }

  /** Returns whether the log has had another event in this one's place since the last look. */
  boolean wasReplaced(BinlogWitness last) throws SQLException, Refusal {
    if (last.equals(taken)) {
      return !Jdbc.rows(connection, show).equals(shown);
    }
    taken = last;
    show =
        "SHOW BINLOG EVENTS IN %s FROM %s LIMIT 1"
            .formatted(
                MysqlText.asString(new BinlogFiles(connection).nameAt(last.start())),
                BinlogOffset.positionOf(last.start()));
    shown = Jdbc.rows(connection, show);
    return false;
  }
}
