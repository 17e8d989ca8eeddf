package io.tailblame.spring.cache;

import static org.springframework.transaction.support.TransactionSynchronizationManager.hasResource;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.postgres.PostgresChangeTable;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Objects;
import javax.sql.DataSource;
import org.springframework.jdbc.CannotGetJdbcConnectionException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** The change table in the app's own database, which all its caches share. Thread-safe. */
final class AppChangeTable implements AutoCloseable {
  private static final int OWN_CONNECTIONS = 2;

  private final DataSource appsPool;
  private final boolean isInEveryTransaction;

  /** A thread that holds one of the app's connections could wait for ever for a second. */
  private final HikariDataSource ownPool = new HikariDataSource();

  private final WatchedColumns watched;
  private final String insertSql;
  private final OpenFeed feed;

  /** Makes the table and its triggers if need be, and starts to read it. */
  AppChangeTable(
      String name, DataSource appsPool, boolean isInEveryTransaction, WatchedColumns watched)
      throws SQLException {
    if (!appsPool.isWrapperFor(HikariDataSource.class)) {
      throw new IllegalStateException("a change table needs the app's DataSource to be HikariCP's");
    }
    HikariDataSource settings = appsPool.unwrap(HikariDataSource.class);
    ChangeTable table =
        PostgresChangeTable.at(settings.getJdbcUrl(), name)
            .user(settings.getUsername())
            .password(() -> Objects.toString(settings.getPassword(), ""));
    watched.templates().forEach(table::watch);
    try {
      table.install();
    } catch (SQLException e) {
      throw new IllegalStateException(
          "the change table could not be made (%s). If the app's user may not make it, run this as the tables' owner:%n%s"
              .formatted(e.getMessage(), table.sql()));
    }
    settings.copyStateTo(ownPool);
    ownPool.setPoolName("tailblame-evictions");
    ownPool.setMaximumPoolSize(OWN_CONNECTIONS);
    ownPool.setMinimumIdle(0);
    ownPool.setAutoCommit(true);
    ownPool.setReadOnly(false);
    this.appsPool = appsPool;
    this.isInEveryTransaction = isInEveryTransaction;
    this.watched = watched;
    this.insertSql = table.insertSql();
    this.feed = table.openFeed();
  }

  /** Returns whether each of the app's transactions is known to be in this database. */
  boolean isInEveryTransaction() {
    return isInEveryTransaction;
  }

  ChangeFeed feedOf(String cache) {
    return new CacheFeed(feed, cache, watched);
  }

  /** Inserts the rows in the thread's transaction, unless that may be in another database. */
  boolean insertInTransaction(Collection<Eviction> evictions) {
    if (!isInEveryTransaction || !hasResource(appsPool)) {
      return false;
    }
    insert(appsPool, evictions);
    return true;
  }

  /** Inserts and commits the rows now. */
  void insertApart(Collection<Eviction> evictions) {
    // Given the pool, Spring would keep the connection until the thread's scope ends.
    try (Connection connection = ownPool.getConnection()) {
      insert(new SingleConnectionDataSource(connection, /* suppressClose= */ true), evictions);
    } catch (SQLException e) {
      throw new CannotGetJdbcConnectionException("an eviction did not reach the change table", e);
    }
  }

  private void insert(DataSource pool, Collection<Eviction> evictions) {
    JdbcTemplate database = new JdbcTemplate(pool);
    evictions.forEach(eviction -> database.update(insertSql, eviction.row()));
  }

  @Override
  public void close() {
    feed.close();
    ownPool.close();
  }
}
