package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks in other schemas, or MySQL's other databases, for the names that are watched with no
 * schema. The app may read such a table for a tenant, and no feed follows it. Thread-safe.
 */
final class Namesakes implements AutoCloseable {
  private static final long PAUSE_MILLIS = 500;

  private record Watch(String cache, String name, String fullName) {}

  private final AppDatabase database;
  private final OwnConnections connections;
  private final List<Watch> watches = new CopyOnWriteArrayList<>();
  private final Set<Watch> ambiguous = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Tasks.daemons("tailblame-namesakes"));

  Namesakes(AppDatabase database, OwnConnections connections) {
    this.database = database;
    this.connections = connections;
  }

  /** Adds a name that a cache watches, and looks for it at once. */
  void add(Connection connection, String cache, String name, String fullName) throws SQLException {
    Watch watch = new Watch(cache, name, fullName);
    watches.add(watch);
    var unused = update(connection, watch);
  }

  /** Goes on looking, and tells of each cache for which a namesake has come or gone. */
  void follow(Consumer<String> onChange) {
    if (!watches.isEmpty()) {
      var unused =
          Tasks.repeat(timer, PAUSE_MILLIS, PAUSE_MILLIS, MILLISECONDS, () -> look(onChange));
    }
  }

  private void look(Consumer<String> onChange) {
    try (Connection connection = connections.spareOrAny()) {
      for (Watch watch : watches) {
        if (update(connection, watch)) {
          onChange.accept(watch.cache());
        }
      }
    } catch (SQLException unreachable) {
      // The next look drops what is loaded meanwhile.
    }
  }

  /** Returns whether the answer has changed. */
  private boolean update(Connection connection, Watch watch) throws SQLException {
    return database.hasNamesake(connection, watch.fullName())
        ? ambiguous.add(watch)
        : ambiguous.remove(watch);
  }

  /** Returns a name that a cache watches, and by which the app may mean another table. */
  @Nullable String ambiguousNameOf(String cache) {
    return ambiguous.stream()
        .filter(watch -> watch.cache().equals(cache))
        .map(Watch::name)
        .findAny()
        .orElse(null);
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
