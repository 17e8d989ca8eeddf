package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.spring.cache.AppFeeds.Watch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each cache that has {@code watch} a feed of the writes to its tables. Thread-safe. */
final class Watches implements AutoCloseable {
  final Namesakes namesakes;

  private final CacheableProperties properties;
  private final AppSources apps;
  private final AppDatabase database;
  private final AppFeeds opener;
  private final Map<String, OpenFeed> feeds = new ConcurrentHashMap<>();
  private final Map<String, Predicate<Object>> ids = new ConcurrentHashMap<>();

  /** Why, for each cache whose tables may also be behind another {@code DataSource}. */
  private final Map<String, String> copied = new ConcurrentHashMap<>();

  Watches(
      CacheableProperties properties,
      AppSources apps,
      AppDatabase database,
      OwnConnections connections,
      AppFeeds opener) {
    this.properties = properties;
    this.apps = apps;
    this.database = database;
    this.opener = opener;
    namesakes = new Namesakes(database, connections);
  }

  boolean has(String cache) {
    return properties.of(cache).enabled() && !properties.of(cache).watch().isEmpty();
  }

  /**
   * Opens the feeds. Any of the app's beans may make the watched tables, so this comes last.
   *
   * @param onNamesake is told of each cache for which a namesake has come or gone
   */
  void start(Consumer<String> onNamesake) throws SQLException {
    for (Watch watch : describe()) {
      String cache = watch.cache();
      feeds.put(cache, open(watch));
      try (Connection connection = KnownSettings.take(apps.primary.getConnection())) {
        ids.put(cache, WatchedIds.of(connection, properties.of(cache).watch()));
        for (String table : properties.of(cache).watch().keySet()) {
          if (database.dependsOnSession(connection, table)) {
            namesakes.add(connection, cache, table, database.resolve(connection, table));
          }
        }
      }
      String other = apps.otherSourceOf(properties.of(cache).watch().keySet());
      if (other != null) {
        copied.put(
            cache,
            "the DataSource %s may have its tables too, as a replica does, and only the primary's are watched"
                .formatted(other));
      }
    }
    namesakes.follow(onNamesake);
  }

  /** Returns why a cache's methods may read another table than the one that it watches, if so. */
  @Nullable String doubtOf(String cache) {
    String ambiguous = namesakes.ambiguousNameOf(cache);
    return ambiguous != null ? database.adviceOnNamesake(ambiguous) : copied.get(cache);
  }

  private OpenFeed open(Watch watch) throws SQLException {
    try {
      return opener.follow(watch);
    } catch (SQLException e) {
      throw new IllegalStateException(
          "the tables could not be watched (%s). Write a watched table with its schema. If the app's user may not make triggers, run this as the tables' owner:%n%s"
              .formatted(e.getMessage(), sql()));
    }
  }

  private List<Watch> describe() throws SQLException {
    List<Watch> watches = new ArrayList<>();
    for (String cache : properties.caches().keySet().stream().filter(this::has).toList()) {
      Map<String, String> keys = new LinkedHashMap<>();
      for (Map.Entry<String, String> watch : properties.of(cache).watch().entrySet()) {
        // The column names a group. On MySQL the word "exact" may come before it.
        String key = watch.getValue().strip().replaceFirst("^(exact )?([^*].*)", "$1{\\$$2}*");
        try (Connection connection = KnownSettings.take(apps.primary.getConnection())) {
          keys.put(database.resolve(connection, watch.getKey()), key);
        }
      }
      watches.add(new Watch(cache, keys));
    }
    return watches;
  }

  /** Returns what an owner must run, if the app's user may not. */
  String sql() throws SQLException {
    return opener.sql(describe());
  }

  /** Returns null before the start. A write's key is its column's value, as a group. */
  @Nullable OpenFeed feedOf(String cache) {
    return feeds.get(cache);
  }

  /** Returns the test of whether a cache's feed can name an id. */
  Predicate<Object> idsOf(String cache) {
    return requireNonNull(ids.get(cache));
  }

  @Override
  public void close() {
    namesakes.close();
  }
}
