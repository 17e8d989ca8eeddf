package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What a server and its user need so that the binary log shows every write as rows. */
final class BinlogSettings {
  private static final String AS_ADMINISTRATOR =
      "; as an administrator, " + ChangeTable.RUN_THE_SQL;

  static final String NO_RIGHT_TO_DUMP = "the user lacks REPLICATION SLAVE" + AS_ADMINISTRATOR;

  private static final Pattern DUMP_GRANT =
      Pattern.compile(
          "GRANT .*(ALL PRIVILEGES|REPLICATION (SLAVE|REPLICA)\\b).* ON \\*\\.\\* TO .*");

  private static final String VARIABLES =
      "SELECT @@log_bin, @@global.binlog_format, /*!80000 @@gtid_mode */ /*M! 'ON' */";

  /** MySQL reworked how XA transactions commit in 8.0.30, and no earlier order is relied on. */
  private static final Pattern OLD_MYSQL =
      Pattern.compile("(5\\.\\d+\\.\\d+|8\\.0\\.[12]?\\d)\\b.*");

  private BinlogSettings() {}

  /** Returns each thing that is missing, with its fix. */
  static List<String> problems(Connection connection) throws SQLException {
    if (!MysqlPrimary.isMariaDb(connection)
        && OLD_MYSQL.matcher(connection.getMetaData().getDatabaseProductVersion()).matches()) {
      return List.of("the binary log is followed only in MySQL 8.0.30 or later");
    }
    List<String> problems = new ArrayList<>();
    List<String> variables = Jdbc.rows(connection, VARIABLES).get(0);
    if (variables.get(0).equals("0")) {
      problems.add("the server has no binary log; restart it with log_bin");
    }
    if (!variables.get(1).equals("ROW")) {
      problems.add("binlog_format is " + variables.get(1) + "; set binlog_format = ROW");
    }
    if (!variables.get(2).equals("ON")) {
      problems.add("gtid_mode is " + variables.get(2) + "; set gtid_mode = ON");
    }
    try {
      List<String> status = status(connection);
      if (!status.isEmpty() && !(status.get(2) + status.get(3)).isEmpty()) {
        problems.add(
            "binlog_do_db or binlog_ignore_db is set, which leaves out statements that are sent from another database; remove it");
      }
    } catch (SQLException e) {
      if (!MysqlLogin.isDenial(e)) {
        throw e;
      }
      problems.add("the user lacks REPLICATION CLIENT" + AS_ADMINISTRATOR);
    }
    if (MysqlPrimary.isMariaDb(connection) && !seesAllSessions(connection)) {
      problems.add("the user lacks PROCESS" + AS_ADMINISTRATOR);
    }
    if (!new DumpLoads(connection).hasRights()) {
      problems.add(
          "the user cannot read the tables of performance_schema that show a dump being loaded"
              + AS_ADMINISTRATOR);
    }
    return problems;
  }

  /**
   * The list of sessions would only be shorter, but InnoDB's tables refuse a user with no PROCESS.
   */
  private static boolean seesAllSessions(Connection connection) throws SQLException {
    try {
      var unused = Jdbc.ask(connection, "SELECT COUNT(*) FROM information_schema.INNODB_CMP");
      return true;
    } catch (SQLException e) {
      if (!MysqlLogin.isDenial(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Judges by the user's grants, so that one message can name this right with other problems. */
  static boolean seemsAllowedToDump(Connection connection) throws SQLException {
    return Jdbc.rows(connection, "SHOW GRANTS").stream()
        .anyMatch(row -> DUMP_GRANT.matcher(row.get(0)).matches());
  }

  static void requireRightToDump(Connection connection) throws SQLException, Refusal {
    if (!seemsAllowedToDump(connection)) {
      throw new Refusal(NO_RIGHT_TO_DUMP);
    }
  }

  /** Returns where the log ends, once the server has finished any write to it. */
  static long logEnd(Connection connection) throws SQLException, Refusal {
    List<String> status = status(connection);
    if (status.isEmpty()) {
      throw new Refusal("the server has turned its binary log off after an error; restart it");
    }
    return BinlogOffset.of(status.get(0), Long.parseLong(status.get(1)));
  }

  /** Returns the log's file, its end and its two filters, or nothing if there is no log. */
  private static List<String> status(Connection connection) throws SQLException {
    DatabaseMetaData server = connection.getMetaData();
    boolean renamed =
        !MysqlPrimary.isMariaDb(connection)
            && server.getDatabaseMajorVersion() * 100 + server.getDatabaseMinorVersion() >= 802;
    List<List<String>> rows =
        Jdbc.rows(connection, renamed ? "SHOW BINARY LOG STATUS" : "SHOW MASTER STATUS");
    return rows.isEmpty() ? List.of() : rows.get(0);
  }
}
