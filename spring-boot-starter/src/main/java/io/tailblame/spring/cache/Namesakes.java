package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.sql.Jdbc;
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
 * Looks in PostgreSQL's other schemas for the names that are watched with no schema. The app may
 * read such a table for a tenant, and it has no trigger. Thread-safe.
 */
final class Namesakes implements AutoCloseable {
  private static final long PAUSE_MILLIS = 500;

  /** It starts from each table's grants, since a login may be able to take thousands of roles. */
  private static final String QUERY =
      """
      SELECT 1 FROM pg_class found JOIN pg_class other USING (relname)
      WHERE found.oid = to_regclass(?) AND other.oid <> found.oid
        AND other.relkind IN ('r', 'p') AND other.relpersistence <> 't'
        AND (has_table_privilege(session_user, other.oid, 'SELECT')
          OR EXISTS (
            SELECT FROM aclexplode(coalesce(other.relacl, acldefault('r', other.relowner)))
            WHERE privilege_type = 'SELECT' AND pg_has_role(session_user, grantee, 'MEMBER'))
          OR EXISTS (
            SELECT FROM pg_roles WHERE (rolsuper OR rolname = 'pg_read_all_data')
              AND pg_has_role(session_user, oid, 'MEMBER')))
      LIMIT 1
      """;

  private record Watch(String cache, String name, String fullName) {}

  private final OwnConnections connections;
  private final List<Watch> watches = new CopyOnWriteArrayList<>();
  private final Set<Watch> ambiguous = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Tasks.daemons("tailblame-namesakes"));

  Namesakes(OwnConnections connections) {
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
    return Jdbc.rows(connection, QUERY, watch.fullName()).isEmpty()
        ? ambiguous.remove(watch)
        : ambiguous.add(watch);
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
