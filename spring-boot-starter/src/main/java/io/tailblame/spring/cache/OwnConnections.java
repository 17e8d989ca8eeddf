package io.tailblame.spring.cache;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.pool.HikariPool;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.AbstractDataSource;

/**
 * Lends connections to tailblame's own threads. The app's pool may be busy, and a new login may be
 * refused, so one spare connection is kept open beside that pool. Thread-safe.
 */
final class OwnConnections implements AutoCloseable {
  private static final long IDLE_WAIT_MILLIS = 100;
  private static final long SPARE_WAIT_MILLIS = 500;
  private static final int SILENCE_MILLIS = 5000;

  private final HikariDataSource apps;
  private final HikariPool pool;
  private final HikariDataSource spare;

  /** Takes a pool that has started. */
  OwnConnections(HikariDataSource apps) {
    this.apps = apps;
    this.pool = (HikariPool) apps.getHikariPoolMXBean();
    HikariConfig settings = new HikariConfig();
    settings.setPoolName("tailblame-spare");
    settings.setDataSource(new PoolsLogin());
    settings.setConnectionInitSql(apps.getConnectionInitSql());
    settings.setMaxLifetime(apps.getMaxLifetime());
    settings.setMaximumPoolSize(1);
    settings.setConnectionTimeout(SPARE_WAIT_MILLIS);
    settings.setInitializationFailTimeout(-1);
    spare = new HikariDataSource(settings);
  }

  /** Returns whichever is free. The app's come first, since it moves those after a failover. */
  Connection any() throws SQLException {
    try {
      if (pool.getIdleConnections() > 0) {
        return KnownSettings.take(pool.getConnection(IDLE_WAIT_MILLIS));
      }
    } catch (SQLException justTaken) {
      // The spare is for this.
    }
    try {
      return spare();
    } catch (SQLException lost) {
      return KnownSettings.take(apps.getConnection());
    }
  }

  /** Takes one of the app's only if the spare is lost. */
  Connection spareOrAny() throws SQLException {
    try {
      return spare();
    } catch (SQLException lost) {
      return any();
    }
  }

  Connection spare() throws SQLException {
    Connection connection = spare.getConnection();
    try {
      connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
      return KnownSettings.take(connection);
    } catch (SQLException broken) {
      spare.evictConnection(connection);
      throw broken;
    }
  }

  @Override
  public void close() {
    spare.close();
  }

  /** Logs in as the app's pool now would, whose password may have been changed. */
  private final class PoolsLogin extends AbstractDataSource {
    @Override
    public Connection getConnection() throws SQLException {
      return getConnection(apps.getUsername(), apps.getPassword());
    }

    @Override
    public Connection getConnection(@Nullable String user, @Nullable String password)
        throws SQLException {
      DataSource driver = pool.getUnwrappedDataSource();
      return user == null ? driver.getConnection() : driver.getConnection(user, password);
    }

    /** The driver's timeout is the whole process's, so it stays the app's. */
    @Override
    public void setLoginTimeout(int seconds) {}
  }
}
