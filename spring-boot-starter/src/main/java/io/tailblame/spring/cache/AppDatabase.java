package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableAutoConfiguration.require;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;

/** What differs between the databases that may hold an app's change tables. Immutable. */
interface AppDatabase {
  /** Learns how a pool reaches its database, from its settings and one of its connections. */
  static AppDatabase of(HikariDataSource pool, Connection connection) throws SQLException {
    if (pool.getJdbcUrl() == null) {
      throw new IllegalStateException("a change table needs the app's pool to have a JDBC URL");
    }
    JdbcUrl url = JdbcUrl.parse(pool.getJdbcUrl());
    if (url.address().matches("jdbc:(mysql|mariadb):.*")) {
      require("io.tailblame.sources.mysql.MysqlChangeTable", "tailblame-source-mysql");
      return new AppMysql(url, JdbcUrl.optionsOf(pool), connection);
    }
    require("io.tailblame.sources.postgres.PostgresChangeTable", "tailblame-source-postgres");
    return new AppPostgres(url, JdbcUrl.optionsOf(pool));
  }

  /** Returns a change table whose logins are as secure as the pool's. */
  ChangeTable changeTable(String name);

  /** Returns the name, in any session, of the table that the app's sessions know by this name. */
  String resolve(Connection apps, String table) throws SQLException;

  /** Returns whether PostgreSQL's search path, which the app may set, decides what a name means. */
  boolean followsSearchPath(Connection apps, String table) throws SQLException;

  /**
   * Returns a statement that inserts this many keys. It works under whatever role and database the
   * app has chosen on its connection, leaves those alone, and waits only briefly for the table.
   */
  String insertSql(ChangeTable table, int keys);

  /** Returns whether that statement gave up waiting. */
  boolean isLockTimeout(SQLException failure);

  /**
   * Holds a change table's {@link UnsentFlag} for a turn, unless another session does. It takes one
   * statement, so no pooler can be left with the lock.
   */
  void holdFlag(Connection connection, String table) throws SQLException;

  boolean isFlagHeld(Connection connection, String table) throws SQLException;

  /** Returns a change table's own insert, with this many rows. */
  static String plainInsert(ChangeTable table, int keys) {
    String sql = table.insertSql();
    return sql + sql.replaceFirst(".* VALUES", ",").repeat(keys - 1);
  }
}
