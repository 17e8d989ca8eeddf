package io.tailblame.sources.mysql;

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
 * <p>A table's mark has its time of creation, and the whole server's count of each kind of
 * statement that could restore the table and keep that time.
 */
public final class MysqlIdentity implements DatabaseIdentity.Reader {
  private static final String TABLES =
      """
      SELECT table_name, table_type, UNIX_TIMESTAMP(create_time) FROM information_schema.tables
      WHERE table_schema = DATABASE() AND (? OR FIND_IN_SET(table_name, ?))
      """;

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
    List<List<String>> tables =
        Jdbc.rows(connection, TABLES, asked.contains(Survey.ALL_TABLES), String.join(",", asked));
    Map<String, String> counts =
        Jdbc.rows(connection, COUNTS).stream().collect(toMap(row -> row.get(0), row -> row.get(1)));
    Map<String, Long> sums = new HashMap<>();
    for (List<String> table : tables) {
      List<String> counted =
          new ArrayList<>(List.of("Com_truncate", "Com_alter_table", "Com_rename_table"));
      if (table.get(1).equals("VIEW")) {
        counted.add("Com_create_table"); // The user may not see the tables behind a view.
      }
      long mark = Key.of(table.toString() + counted.stream().map(counts::get).toList()).hash();
      for (String name : asked) {
        if (name.equals(Survey.ALL_TABLES) || name.equalsIgnoreCase(table.get(0))) {
          sums.merge(name, mark, Long::sum);
        }
      }
    }
    return sums.keySet().stream().collect(toMap(name -> name, name -> "" + sums.get(name)));
  }
}
