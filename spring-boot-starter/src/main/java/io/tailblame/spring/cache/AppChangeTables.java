package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableAutoConfiguration.require;
import static java.util.Objects.requireNonNull;
import static org.springframework.transaction.support.TransactionSynchronizationManager.hasResource;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.mysql.MysqlChangeTable;
import io.tailblame.sources.postgres.PostgresChangeTable;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.springframework.jdbc.CannotGetJdbcConnectionException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.util.StringUtils;

/**
 * The change tables in the app's own database. A cache that watches tables has one to itself, and
 * all the others share one. Thread-safe.
 */
final class AppChangeTables implements AutoCloseable {
  private static final int OWN_CONNECTIONS = 2;

  private record Followed(String insertSql, OpenFeed feed) {}

  private final DataSource appsPool;
  private final HikariDataSource settings;
  private final String user;
  private final boolean isInEveryTransaction;

  /** A thread that holds one of the app's connections could wait for ever for a second. */
  private final HikariDataSource ownPool = new HikariDataSource();

  private final Followed shared;
  private final Map<String, Followed> ofWatchers = new HashMap<>();

  /** Makes the tables and their triggers if need be, and starts to read them. */
  AppChangeTables(CacheableProperties properties, DataSource appsPool, boolean isInEveryTransaction)
      throws SQLException {
    if (!appsPool.isWrapperFor(HikariDataSource.class)) {
      throw new IllegalStateException("a change table needs the app's DataSource to be HikariCP's");
    }
    this.appsPool = appsPool;
    this.settings = appsPool.unwrap(HikariDataSource.class);
    this.isInEveryTransaction = isInEveryTransaction;
    try (Connection connection = appsPool.getConnection()) {
      // The user may be in the URL. MySQL's own driver adds the host to the name.
      user =
          StringUtils.hasText(settings.getUsername())
              ? settings.getUsername()
              : connection.getMetaData().getUserName().replaceFirst("@[^@]*$", "");
    }
    settings.copyStateTo(ownPool);
    ownPool.setPoolName("tailblame-evictions");
    ownPool.setMaximumPoolSize(OWN_CONNECTIONS);
    ownPool.setMinimumIdle(0);
    ownPool.setAutoCommit(true);
    ownPool.setReadOnly(false);

    String name = requireNonNull(properties.changeTable()).strip();
    ChangeTable common = describe(name, Map.of());
    Map<String, ChangeTable> others = new HashMap<>();
    properties
        .caches()
        .forEach(
            (cache, one) -> {
              if (!one.watch().isEmpty()) {
                others.put(
                    cache, describe("%s_%08x".formatted(name, cache.hashCode()), one.watch()));
              }
            });
    install(Stream.concat(Stream.of(common), others.values().stream()).toList());
    shared = follow(common);
    others.forEach((cache, table) -> ofWatchers.put(cache, follow(table)));
  }

  private ChangeTable describe(String name, Map<String, String> watch) {
    ChangeTable table =
        tableAt(settings.getJdbcUrl(), name)
            .user(user)
            .password(() -> Objects.toString(settings.getPassword(), ""));
    // The column names a group. On MySQL the word "exact" may come before it.
    watch.forEach(
        (watched, column) ->
            table.watch(watched, column.strip().replaceFirst("^(exact )?([^*].*)", "$1{\\$$2}*")));
    return table;
  }

  private void install(List<ChangeTable> tables) {
    try (Connection connection = ownPool.getConnection()) {
      for (ChangeTable table : tables) {
        table.install();
        try (PreparedStatement trial = connection.prepareStatement(table.insertSql())) {
          trial.setString(1, Eviction.prefixOf(""));
          trial.execute();
        }
      }
    } catch (SQLException e) {
      ownPool.close();
      throw new IllegalStateException(
          "the change tables could not be made or written (%s). Write a watched table with its schema. If the app's user may not make them, run this as the tables' owner, and then GRANT INSERT on each change table to that user:%n%s"
              .formatted(
                  e.getMessage(),
                  tables.stream().map(ChangeTable::sql).collect(Collectors.joining())));
    }
  }

  private static ChangeTable tableAt(String url, String name) {
    if (url.matches("jdbc:(mysql|mariadb):.*")) {
      require("io.tailblame.sources.mysql.MysqlChangeTable", "tailblame-source-mysql");
      return MysqlChangeTable.at(url, name);
    }
    require("io.tailblame.sources.postgres.PostgresChangeTable", "tailblame-source-postgres");
    return PostgresChangeTable.at(url, name);
  }

  private static Followed follow(ChangeTable table) {
    return new Followed(table.insertSql(), table.openFeed());
  }

  /** Returns whether each of the app's transactions is known to be in this database. */
  boolean isInEveryTransaction() {
    return isInEveryTransaction;
  }

  ChangeFeed feedOf(String cache) {
    return new CacheFeed(ofWatchers.getOrDefault(cache, shared).feed(), cache);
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
    for (Eviction eviction : evictions) {
      // During a deploy, other instances may not watch this cache's tables yet.
      database.update(shared.insertSql(), eviction.row());
      Followed own = ofWatchers.get(eviction.cache().getName());
      if (own != null) {
        database.update(own.insertSql(), eviction.row());
      }
    }
  }

  @Override
  public void close() {
    shared.feed().close();
    ofWatchers.values().forEach(table -> table.feed().close());
    ownPool.close();
  }
}
