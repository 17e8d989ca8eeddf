package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableAutoConfiguration.require;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;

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

  /** Returns feeds whose logins are as secure as the pool's. Takes the evictions' table. */
  AppFeeds feeds(
      String name, AppLogin login, CacheableProperties properties, OwnConnections connections);

  /** Returns the name, in any session, of the table that the app's sessions know by this name. */
  String resolve(Connection apps, String table) throws SQLException;

  /**
   * Returns whether a session's search path or database, which the app may set, decides what a name
   * means.
   */
  boolean dependsOnSession(Connection apps, String table) throws SQLException;

  /**
   * Returns whether the login can read another table of that name. Takes a {@link #resolve
   * resolved} name.
   */
  boolean hasNamesake(Connection connection, String fullName) throws SQLException;

  String adviceOnNamesake(String table);

  /** Returns whether {@link AppFeeds#insert} gave up waiting. */
  boolean isLockTimeout(SQLException failure);

  /**
   * Holds a change table's {@link UnsentFlag} while a task runs, or returns false if another
   * session has the lock. The connection is in a transaction, so no pooler is left with the lock.
   */
  boolean holdFlag(Connection connection, String table, Runnable meanwhile) throws SQLException;

  boolean isFlagHeld(Connection connection, String table) throws SQLException;

  /**
   * Names what other sessions are doing that may yet commit. A name lasts until that work has ended
   * and its writes can be read.
   */
  Set<String> workUnderWay(Connection connection) throws SQLException;

  /**
   * Makes a connection's transaction show in {@link #workUnderWay}, even between its statements.
   * Returns what to run once that transaction has ended.
   */
  Runnable markTransaction(Connection connection) throws SQLException;
}
