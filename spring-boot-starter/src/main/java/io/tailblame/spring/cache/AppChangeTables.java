package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.NamedLogs;
import io.tailblame.sources.support.OpenFeed;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The change table in the app's own database, which all caches share for their evictions, and the
 * {@link Watches} beside it. Thread-safe.
 */
final class AppChangeTables implements AutoCloseable {
  final AppFeeds feeds;
  final Watches watches;
  final UnsentFlag flag;
  final OwnConnections connections;

  /** Whether the app's connections begin at that isolation level. */
  final boolean readsUncommitted;

  private final AppSources sources;
  private final RowWriter writer;
  private final EvictionQueue queue;
  private final OpenFeed feed;

  /** Makes the shared table if need be, and starts to read it. */
  AppChangeTables(CacheableProperties properties, AppSources sources) throws SQLException {
    this.sources = sources;
    String name = requireNonNull(properties.changeTable()).strip();
    AppDatabase database;
    AppLogin login;
    String address;
    try (Connection connection = KnownSettings.take(sources.primary.getConnection())) {
      database = AppDatabase.of(sources.pool, connection);
      readsUncommitted =
          connection.getTransactionIsolation() == Connection.TRANSACTION_READ_UNCOMMITTED;
      login = AppLogin.of(sources.pool, connection);
      address = RowWriter.addressOf(connection);
    }
    connections = new OwnConnections(sources.pool);
    try {
      feeds = database.feeds(name, login, properties, connections);
      writer = new RowWriter(sources, connections, database, feeds, address);
      queue =
          new EvictionQueue(
              evictions -> writer.commitApart(rowsOf(evictions, Eviction::signedRow)));
      watches = new Watches(properties, sources, database, connections, feeds);
      flag = new UnsentFlag(database, connections, name);
      install();
      feed = feeds.followEvictions();
      flag.start(queue::isOverdue);
    } catch (SQLException | RuntimeException e) {
      connections.close();
      throw e;
    }
  }

  private void install() throws SQLException {
    try {
      feeds.install();
      writer.checkMayInsert();
    } catch (SQLException e) {
      throw new IllegalStateException(
          "the change table could not be made or written (%s). If the app's user may not make it, run this as the tables' owner:%n%s"
              .formatted(e.getMessage(), watches.sql()));
    }
  }

  AppSources sources() {
    return sources;
  }

  /** An instance that has no watch for this cache evicts only through the shared table. */
  ChangeFeed feedOf(String cache) {
    return watches.has(cache) ? new NamedLogs(() -> logsOfWatcher(cache)) : feed;
  }

  private Map<String, OpenFeed> logsOfWatcher(String cache) {
    OpenFeed writes = watches.feedOf(cache);
    return writes == null ? Map.of("evictions", feed) : Map.of("evictions", feed, "writes", writes);
  }

  /** Returns whether the rows are now in the thread's transaction. See {@link RowWriter#join}. */
  boolean insertInTransaction(Collection<Eviction> evictions, boolean committed) {
    // Nothing but the row itself will tell this instance of what a hook writes after the commit.
    List<String> rows = rowsOf(evictions, committed ? Eviction::row : Eviction::signedRow);
    return sources.isOneDatabase && writer.join(rows, committed);
  }

  /**
   * Commits holds before the thread goes on, and returns true, or else shows the flag. With several
   * databases nothing relies on evictions, so the thread does not wait. See {@link RowWriter#show}
   * for the marks.
   */
  boolean insertAhead(Collection<Eviction> holds, Map<Connection, Runnable> marks) {
    if (!sources.isOneDatabase) {
      queue.add(holds);
    } else if (!queue.sendNow(holds)) {
      writer.show(flag, marks);
      return false;
    }
    return true;
  }

  /** Has the rows inserted soon, on another thread. */
  void insertLater(Collection<Eviction> evictions) {
    queue.add(evictions);
  }

  private static List<String> rowsOf(
      Collection<Eviction> evictions, Function<Eviction, String> row) {
    return evictions.stream().map(row).toList();
  }

  @Override
  public void close() {
    queue.close();
    flag.close();
    watches.close();
    connections.close();
    feeds.close();
  }
}
