package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.tailblame.data.Key;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.DatabaseIdentity.Survey;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a MySQL or MariaDB database's identity. It sees the tables on which its user has a right.
 *
 * <p>A table's mark has its time of creation and InnoDB's ids. For each kind of statement that
 * could restore the table and change neither, the mark also has the whole server's count.
 */
public final class MysqlIdentity implements DatabaseIdentity.Reader {
  private static final String TABLES =
      """
      SELECT table_name, table_type, UNIX_TIMESTAMP(create_time) FROM information_schema.tables
      WHERE table_schema = DATABASE() AND (? OR FIND_IN_SET(table_name, ?))
      """;

  /** To list its tables' own ids, MySQL would open every table. So it gives only their files'. */
  private static final String IDS =
      """
      SELECT SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1), NAME, %s
      WHERE CAST(REPLACE(SUBSTRING_INDEX(NAME, '/', 1), '@002d', '-') AS BINARY) = DATABASE()
      """;

  private static final String MARIADB_IDS =
      IDS.formatted("TABLE_ID FROM information_schema.INNODB_SYS_TABLES");
  private static final String MYSQL_IDS =
      IDS.formatted("SPACE FROM information_schema.INNODB_TABLESPACES_BRIEF");
  private static final int NEEDS_PROCESS = 1227;

  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_truncate', 'Com_alter_table', 'Com_rename_table', 'Com_create_table')";

  public MysqlIdentity() {}

  @Override
  public boolean takes(String url) {
    return url.matches("jdbc:(mysql|mariadb):.*");
  }

  @Override
  public DatabaseIdentity.Login at(
      String url, @Nullable String user, @Nullable Supplier<String> password) {
    MysqlPrimary primary =
        new MysqlPrimary(new MysqlLogin(MysqlLogin.checkUrl(url), user, password));
    return tables -> {
      MysqlPrimary.Reached reached = primary.connect();
      try (Connection connection = reached.connection) {
        return new Survey(
            DatabaseIdentity.serverOf(connection), reached.run, marks(connection, tables));
      }
    };
  }

  private static Map<String, String> marks(Connection connection, Set<String> asked)
      throws SQLException {
    boolean isMariaDb = MysqlPrimary.isMariaDb(connection);
    List<List<String>> tables =
        Jdbc.rows(connection, TABLES, asked.contains(Survey.ALL_TABLES), String.join(",", asked));
    Map<String, List<List<String>>> ids = idsByTable(connection, isMariaDb);
    Map<String, String> counts =
        Jdbc.rows(connection, COUNTS).stream().collect(toMap(row -> row.get(0), row -> row.get(1)));
    Map<String, Long> sums = new HashMap<>();
    for (List<String> table : tables) {
      List<List<String>> parts = ids.getOrDefault(table.get(0), List.of());
      List<String> counted = unseenStatements(table.get(1).equals("VIEW"), parts, isMariaDb);
      long mark =
          hash(List.of(table, counted.stream().map(counts::get).toList()))
              + parts.stream().mapToLong(MysqlIdentity::hash).sum();
      for (String name : asked) {
        if (name.equals(Survey.ALL_TABLES) || name.equalsIgnoreCase(table.get(0))) {
          sums.merge(name, mark, Long::sum);
        }
      }
    }
    return sums.keySet().stream().collect(toMap(name -> name, name -> "" + sums.get(name)));
  }

  private static Map<String, List<List<String>>> idsByTable(
      Connection connection, boolean isMariaDb) throws SQLException {
    try {
      return Jdbc.rows(connection, isMariaDb ? MARIADB_IDS : MYSQL_IDS).stream()
          .collect(groupingBy(row -> row.get(0)));
    } catch (SQLException e) {
      if (e.getErrorCode() == NEEDS_PROCESS) {
        return Map.of();
      }
      throw e;
    }
  }

  /**
   * The user may not see the tables behind a view. A file keeps its id when another is imported in
   * its place, and so does a table or a partition that is swapped out and back.
   */
  private static List<String> unseenStatements(
      boolean isView, List<List<String>> ids, boolean isMariaDb) {
    List<String> counted = new ArrayList<>(List.of("Com_rename_table"));
    if (!isMariaDb || ids.isEmpty() || ids.get(0).get(1).contains("#")) {
      counted.add("Com_alter_table");
    }
    if (ids.isEmpty()) {
      counted.add("Com_truncate");
    }
    if (isView) {
      counted.add("Com_create_table");
    }
    return counted;
  }

  private static long hash(List<?> facts) {
    return Key.of(facts.toString()).hash();
  }
}
