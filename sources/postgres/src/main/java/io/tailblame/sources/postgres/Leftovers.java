package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds the settings that a pooler's session has, and a new one may not, among those with dotted
 * names. For one backend; any thread may call it.
 *
 * <p>No reset removes a setting of the app's own, such as {@code shop.tier}. A session keeps a
 * removed default, or an empty string once any client has set it, and PostgreSQL neither lists
 * these nor says where they came from. So a fetch counts only if each one that its query can read
 * is unset, or has a default.
 */
final class Leftovers {
  /** When the session began. A role other than the user may not see that. */
  static final String SESSION_BEGAN =
      "(SELECT extract(epoch FROM backend_start) FROM pg_stat_get_activity(pg_backend_pid()))";

  /**
   * Takes {@link #parameters}. A library's settings are listed, with their source, once it is
   * loaded, so this must follow the query.
   */
  static final String FIND =
      """
      SELECT name, extract(epoch FROM clock_timestamp()), concat_ws(' ', pg_postmaster_start_time(),
        pg_stat_get_tuples_updated('pg_db_role_setting'::regclass),
        pg_stat_get_tuples_deleted('pg_db_role_setting'::regclass))
      FROM (SELECT name FROM unnest(?::text[]) name
          WHERE CASE current_setting(name, true) WHEN '' THEN name <> ALL(?::text[])
              ELSE current_setting(name, true) IS NOT NULL END
            AND name NOT IN (SELECT lower(name) FROM pg_settings)
        UNION ALL SELECT lower(name) FROM pg_settings
          WHERE strpos(name, '.') > 0 AND context = 'user' AND %s) found
      WHERE name NOT IN (SELECT name FROM %s) LIMIT 1;
      """
          .formatted(Settings.FROM_A_DEFAULT, Settings.DEFAULTS);

  private static final String ADVICE =
      "the pooler's sessions have a value for %1$s that no default gives, so the query may not"
          + " return what it would in a new one; give it one with ALTER ROLE ... SET %1$s = '...',"
          + " or connect directly";

  private final String query;
  private final Set<String> seenWithDefaults = ConcurrentHashMap.newKeySet();

  /** Stands for the server's run, and the changes to its defaults so far. */
  private String changes = "";

  /** When a leftover was first found since the last such change, by the server's clock. */
  private double foundSeconds;

  Leftovers(String query) {
    this.query = query;
  }

  String query() {
    return query;
  }

  void noteDefaults(Settings assigned) {
    seenWithDefaults.addAll(assigned.dottedNames());
  }

  List<Object> parameters(QueryCode code) {
    Stream<String> others = code.worksOutNames() ? seenWithDefaults.stream() : Stream.empty();
    return List.of(
        Stream.concat(code.quoted().stream(), others).toArray(String[]::new),
        code.nullIfEmpty().toArray(String[]::new));
  }

  /**
   * Takes what {@link #FIND} returned. If that is a leftover, returns a test for the sessions to
   * end, so that the pooler opens others.
   *
   * @throws Refusal if this session began after that was first tried, so that it is of no use
   */
  Optional<String> sessionsToEnd(ResultSet found, double beganSeconds)
      throws SQLException, Refusal {
    if (!found.next()) {
      return Optional.empty();
    }
    String name = found.getString(1);
    double sinceSeconds = firstFound(found.getString(3), found.getDouble(2));
    if (beganSeconds >= sinceSeconds) {
      throw new Refusal(ADVICE.formatted(name));
    }
    return Optional.of(
        "current_setting('%s', true) IS NOT NULL AND %s < %s"
            .formatted(name, SESSION_BEGAN, sinceSeconds));
  }

  private synchronized double firstFound(String changesNow, double nowSeconds) {
    if (!changesNow.equals(changes)) {
      changes = changesNow;
      foundSeconds = nowSeconds;
    }
    return foundSeconds;
  }
}
