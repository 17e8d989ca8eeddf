package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Notices when a default goes for a setting of the app's own, such as {@code shop.tier}. PostgreSQL
 * does not say which sessions still have one of those, so every session from before then may. For
 * one backend; any thread may call it.
 */
final class AppSettings {
  /** The test for a session that can have kept none. */
  static final String NONE_KEPT = "false";

  private static final String READ =
      """
      SELECT extract(epoch FROM clock_timestamp()), string_agg(name, ' ')
      FROM %s WHERE strpos(name, '.') > 0"""
          .formatted(Settings.DEFAULTS);

  private static final String BEGAN_BEFORE =
      "(SELECT extract(epoch FROM backend_start) < %s FROM pg_stat_get_activity(pg_backend_pid()))";

  private Set<String> names = Set.of();

  /** When the last removal was seen, by the server's clock, or 0. */
  private volatile double removedSeconds;

  /** Returns a test, by what is known now, of whether a session with no role set is outdated. */
  String test() {
    double seconds = removedSeconds;
    return seconds == 0 ? NONE_KEPT : BEGAN_BEFORE.formatted(seconds);
  }

  /** Reads the defaults, and notes whether any has gone. */
  void update(Connection connection) throws SQLException {
    List<String> row = Jdbc.rows(connection, READ).get(0);
    Set<String> now = row.get(1).isEmpty() ? Set.of() : Set.copyOf(List.of(row.get(1).split(" ")));
    double nowSeconds = Double.parseDouble(row.get(0));
    synchronized (this) {
      // After a failover the clock may be behind, and every new session would then seem too old.
      if (!now.containsAll(names) || nowSeconds < removedSeconds) {
        removedSeconds = nowSeconds;
      }
      names = now;
    }
  }
}
