package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.NamedLogs;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.util.StringUtils;

/**
 * The change tables in the app's own database. All caches share one for their evictions, and a
 * cache that watches tables has another for its triggers. Thread-safe.
 */
final class AppChangeTables implements AutoCloseable {
  private record Followed(ChangeTable table, OpenFeed feed) {}

  /** Whether the app's connections begin at that isolation level. */
  final boolean readsUncommitted;

  private final CacheableProperties properties;
  private final AppSources sources;
  private final HikariDataSource pool;
  private final AppDatabase database;
  private final String name;
  private final String user;
  private final OwnConnections connections;
  private final UnsentFlag flag;
  private final Namesakes namesakes;
  private final RowWriter writer;
  private final EvictionQueue queue;
  private final Followed shared;
  private final Map<String, Followed> ofWatchers = new ConcurrentHashMap<>();
  private final Map<String, Predicate<Object>> watchedIds = new ConcurrentHashMap<>();

  /** Makes the shared table if need be, and starts to read it. */
  AppChangeTables(CacheableProperties properties, AppSources sources) throws SQLException {
    this.properties = properties;
    this.sources = sources;
    pool = sources.pool;
    name = requireNonNull(properties.changeTable()).strip();
    try (Connection connection = sources.primary.getConnection()) {
      database = AppDatabase.of(pool, connection);
      readsUncommitted =
          connection.getTransactionIsolation() == Connection.TRANSACTION_READ_UNCOMMITTED;
      // The user may be in the URL. MySQL's own driver adds the host to the name.
      user =
          StringUtils.hasText(pool.getUsername())
              ? pool.getUsername()
              : connection.getMetaData().getUserName().replaceFirst("@[^@]*$", "");
      String address = RowWriter.addressOf(connection);
      connections = new OwnConnections(pool);
      writer = new RowWriter(sources, connections, database, address);
    }
    queue = new EvictionQueue(evictions -> writer.commitApart(rowsOf(evictions)));
    namesakes = new Namesakes(connections);
    flag = new UnsentFlag(database, connections, name);
    try {
      shared = follow(describe(name));
    } catch (SQLException | RuntimeException e) {
      connections.close();
      throw e;
    }
  }

  /** Runs a task each second for as long as some instance cannot send its evictions. */
  void whileEvictionsAreUnsent(Runnable dropAll) {
    flag.start(queue::isOverdue, dropAll);
  }

  /**
   * Puts triggers on the watched tables. Any of the app's beans may make those, so this is last.
   */
  void watch() throws SQLException {
    for (Map.Entry<String, ChangeTable> watcher : describeWatchers().entrySet()) {
      String cache = watcher.getKey();
      ofWatchers.put(cache, follow(watcher.getValue()));
      try (Connection connection = sources.primary.getConnection()) {
        watchedIds.put(cache, WatchedIds.of(connection, properties.of(cache).watch()));
        for (String table : properties.of(cache).watch().keySet()) {
          if (database.followsSearchPath(connection, table)) {
            namesakes.add(connection, cache, table, database.resolve(connection, table));
          }
        }
      }
    }
  }

  private ChangeTable describe(String table) {
    return database.changeTable(table).user(user).password(this::password);
  }

  private String password() {
    return Objects.toString(
        pool.getPassword(), pool.getDataSourceProperties().getProperty("password", ""));
  }

  private Map<String, ChangeTable> describeWatchers() throws SQLException {
    Map<String, ChangeTable> tables = new HashMap<>();
    for (String cache : properties.caches().keySet()) {
      for (Map.Entry<String, String> watch : properties.of(cache).watch().entrySet()) {
        // The column names a group. On MySQL the word "exact" may come before it.
        String key = watch.getValue().strip().replaceFirst("^(exact )?([^*].*)", "$1{\\$$2}*");
        try (Connection connection = sources.primary.getConnection()) {
          tables
              .computeIfAbsent(cache, it -> describe("%s_%08x".formatted(name, it.hashCode())))
              .watch(database.resolve(connection, watch.getKey()), key);
        }
      }
    }
    return tables;
  }

  private Followed follow(ChangeTable table) throws SQLException {
    try {
      table.install();
      writer.checkMayInsert(table);
    } catch (SQLException e) {
      throw new IllegalStateException(
          "the change tables could not be made or written (%s). Write a watched table with its schema. If the app's user may not make them, run this as the tables' owner, and then GRANT INSERT on each change table to that user:%n%s"
              .formatted(
                  e.getMessage(),
                  Stream.concat(Stream.of(describe(name)), describeWatchers().values().stream())
                      .map(ChangeTable::sql)
                      .collect(Collectors.joining())));
    }
    return new Followed(table, table.openFeed());
  }

  AppSources sources() {
    return sources;
  }

  Namesakes namesakes() {
    return namesakes;
  }

  /** Returns the test of whether a cache's triggers can name an id. */
  Predicate<Object> watchedIdsOf(String cache) {
    return requireNonNull(watchedIds.get(cache));
  }

  /** An instance that has no watch for this cache evicts only through the shared table. */
  ChangeFeed feedOf(String cache) {
    return properties.of(cache).watch().isEmpty()
        ? shared.feed()
        : new NamedLogs(() -> logsOfWatcher(cache));
  }

  private Map<String, OpenFeed> logsOfWatcher(String cache) {
    Followed own = ofWatchers.get(cache);
    return own == null
        ? Map.of("evictions", shared.feed())
        : Map.of("evictions", shared.feed(), "triggers", own.feed());
  }

  /** Returns whether the rows are now in the thread's transaction. See {@link RowWriter#join}. */
  boolean insertInTransaction(Collection<Eviction> evictions, boolean committed) {
    return sources.isOneDatabase && writer.join(rowsOf(evictions), committed);
  }

  /** Has the rows inserted soon, on another thread. */
  void insertLater(Collection<Eviction> evictions) {
    queue.add(evictions);
  }

  private Map<ChangeTable, List<String>> rowsOf(Collection<Eviction> evictions) {
    Map<ChangeTable, List<String>> rows = new LinkedHashMap<>();
    rows.put(shared.table(), evictions.stream().map(Eviction::row).toList());
    for (Eviction eviction : evictions) {
      // A fleet may still have instances of 0.7.0, whose watching caches read only their own table.
      Followed own = ofWatchers.get(eviction.cache().name());
      if (own != null) {
        rows.computeIfAbsent(own.table(), table -> new ArrayList<>()).add(eviction.row());
      }
    }
    return rows;
  }

  @Override
  public void close() {
    queue.close();
    flag.close();
    namesakes.close();
    connections.close();
    shared.feed().close();
    ofWatchers.values().forEach(table -> table.feed().close());
  }
}
