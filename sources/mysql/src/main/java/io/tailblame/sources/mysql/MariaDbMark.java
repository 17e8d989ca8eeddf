package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * MariaDB commits in the log's order, and tells how far it has got. For one thread.
 *
 * <p>It also moves that mark when it starts a new file, and when it writes a checkpoint soon after.
 * The mark can then be past a group of transactions that has yet to commit, or even past the log's
 * end. So there the log's end stands in for the mark, once that group has had its turn.
 */
final class MariaDbMark implements CommitMark {
  /**
   * The statements that may be committing. A state is left out only if no commit can be in it, so
   * an unknown state costs a wait and never a stale value.
   */
  private static final String RUNNING =
      """
      SELECT ID, QUERY_ID, USER = 'system user' FROM information_schema.PROCESSLIST
      WHERE ID <> CONNECTION_ID() AND COMMAND NOT IN ('Sleep', 'Daemon', 'Binlog Dump', 'Slave_IO')
        AND COALESCE(STATE, '') NOT REGEXP CONCAT('^(Sending data|Creating sort index|copy to tmp table|altering table',
          '|Update|Updating|Searching rows for update|Reading file|Sorting result|Copying to tmp table.*',
          '|Statistics|Optimizing|Preparing|Executing|Init for update|System lock|Table lock|Sorting for .*|Creating tmp table',
          '|Removing duplicates|Checking table|(Updating|Deleting from) (main table|reference tables)|Waiting for (backup|stored .*) lock',
          '|Reading from net|Writing to net|User (sleep|lock)|Waiting for table .* lock',
          '|Slave has read all relay log.*|Waiting for work from SQL thread)$')
      """;

  private static final String STATUS =
      """
      SHOW GLOBAL STATUS WHERE Variable_name IN
        ('Binlog_snapshot_file', 'Binlog_snapshot_position', 'Binlog_commits')
      """;

  private record Status(long mark, long commits) {}

  private final Connection connection;
  private long steadyFile = -1;
  private long mark;

  /** The last end of the log before which everything was found to have committed. */
  private long settledEnd;

  MariaDbMark(Connection connection) {
    this.connection = connection;
  }

  /** No stream will show how the transactions before this place commit, so all are waited for. */
  @Override
  public long start() throws SQLException, Refusal, InterruptedException {
    settledEnd = BinlogSettings.logEnd(connection);
    Set<List<String>> suspects = new HashSet<>(Jdbc.rows(connection, RUNNING));
    CommitMark.await(() -> haveMovedOn(suspects));
    noteIfSteady();
    return settledEnd;
  }

  @Override
  public Places read() throws SQLException, Refusal, InterruptedException {
    mark = status().mark();
    if (BinlogOffset.fileOf(mark) != steadyFile) {
      settle();
      noteIfSteady();
      mark = settledEnd;
    }
    // The mark stands still if the server stops logging.
    return new Places(mark, BinlogSettings.logEnd(connection));
  }

  private void noteIfSteady() throws SQLException, Refusal {
    if (status().mark() <= BinlogSettings.logEnd(connection)) {
      steadyFile = BinlogOffset.fileOf(settledEnd);
    }
  }

  @Override
  public void confirm() throws SQLException, Refusal, InterruptedException {
    if (mark > settledEnd) {
      settle();
    }
  }

  /**
   * Once the server has told the log's end, at most one group before it has yet to commit. That
   * group is through when any commits, or when no statement that was running can be part of it.
   */
  private void settle() throws SQLException, Refusal, InterruptedException {
    long end = BinlogSettings.logEnd(connection);
    if (end != settledEnd) {
      long commits = status().commits();
      Set<List<String>> suspects = new HashSet<>(Jdbc.rows(connection, RUNNING));
      CommitMark.await(() -> status().commits() > commits || haveMovedOn(suspects));
      settledEnd = end;
    }
  }

  private boolean haveMovedOn(Set<List<String>> suspects) throws SQLException {
    if (!suspects.isEmpty()) {
      suspects.retainAll(new HashSet<>(Jdbc.rows(connection, RUNNING)));
    }
    return suspects.isEmpty();
  }

  private Status status() throws SQLException {
    Map<String, String> values = new HashMap<>();
    Jdbc.rows(connection, STATUS).forEach(row -> values.put(row.get(0), row.get(1)));
    return new Status(
        BinlogOffset.of(
            requireNonNull(values.get("Binlog_snapshot_file")),
            Long.parseLong(values.get("Binlog_snapshot_position"))),
        Long.parseLong(values.get("Binlog_commits")));
  }

  /** A prepared XA transaction commits in two steps, and the mark may pass it between them. */
  @Override
  public void awaitXa(Set<String> xids) throws SQLException, Refusal, InterruptedException {
    CommitMark.await(() -> xids.isEmpty() || Collections.disjoint(xids, prepared()));
  }

  /**
   * A transaction that has used an engine such as Aria is logged first, and the mark passes it
   * before InnoDB commits. What a replica applies is logged with its primary's thread.
   */
  @Override
  public void awaitThreads(Set<String> ids) throws SQLException, Refusal, InterruptedException {
    if (!ids.isEmpty()) {
      Set<List<String>> suspects = new HashSet<>(Jdbc.rows(connection, RUNNING));
      suspects.removeIf(row -> !ids.contains(row.get(0)) && row.get(2).equals("0"));
      CommitMark.await(() -> haveMovedOn(suspects));
    }
  }

  private Set<String> prepared() throws SQLException {
    Set<String> xids = new HashSet<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery("XA RECOVER");
      while (rows.next()) {
        xids.add(LoggedStatement.xid(rows.getInt(1), rows.getInt(2), rows.getBytes(4)));
      }
    }
    return xids;
  }
}
