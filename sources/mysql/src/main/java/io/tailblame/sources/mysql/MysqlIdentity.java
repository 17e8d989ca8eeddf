package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a MySQL or MariaDB database's identity. It sees the tables on which its user has a right.
 */
public final class MysqlIdentity implements DatabaseIdentity.Reader {
  private static final String TABLES =
      """
      SELECT COUNT(*), SUM(CRC32(CONCAT_WS(' ', table_name, UNIX_TIMESTAMP(create_time)))), MAX(table_type = 'VIEW')
      FROM information_schema.tables
      WHERE table_schema = DATABASE() AND (? = '' OR FIND_IN_SET(table_name, ?))
      """;

  /** Only an administrator may see which table was emptied, or had its files replaced. */
  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_truncate', 'Com_alter_table', 'Com_rename_table'%s)";

  /** The user may not see the tables behind a view. */
  private static final String BEHIND_VIEWS = ", 'Com_create_table'";

  public MysqlIdentity() {}

  @Override
  public boolean takes(String url) {
    return url.matches("jdbc:(mysql|mariadb):.*");
  }

  @Override
  public Callable<DatabaseIdentity> at(
      String url, @Nullable String user, @Nullable Supplier<String> password, List<String> tables) {
    MysqlPrimary primary =
        new MysqlPrimary(new MysqlLogin(MysqlLogin.checkUrl(url), user, password));
    return () -> read(primary.connect(), tables);
  }

  private static DatabaseIdentity read(MysqlPrimary.Reached reached, List<String> tables)
      throws SQLException, Refusal {
    try (Connection connection = reached.connection) {
      String names = String.join(",", tables);
      List<String> row = Jdbc.rows(connection, TABLES, names, names).get(0);
      if (Integer.parseInt(row.get(0)) < Math.max(1, tables.size())) {
        throw new Refusal(
            "its user does not see the service's tables. Check their names, and grant SELECT on them");
      }
      List<List<String>> counts =
          Jdbc.rows(connection, COUNTS.formatted(row.get(2).equals("1") ? BEHIND_VIEWS : ""));
      return new DatabaseIdentity(
          DatabaseIdentity.serverOf(connection), reached.run + " " + row.get(1) + counts);
    }
  }
}
