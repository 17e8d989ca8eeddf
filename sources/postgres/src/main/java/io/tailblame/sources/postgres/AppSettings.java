package io.tailblame.sources.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a pooler's session still has a removed default for a setting of the app's own, such as
 * {@code shop.tier}. For one backend; any thread may call it.
 *
 * <p>PostgreSQL does not list those, so their names are taken from the defaults that have been
 * seen, and from the calls of {@code current_setting} in the query and the catalog. Nor does it say
 * where a value came from. So one that no default accounts for is taken for the server's own only
 * once a session that began after it was first met has it too.
 */
final class AppSettings {
  /** The expression for a session that can have no such value. */
  static final String NONE = "''";

  /**
   * An assignment that has ended leaves an empty string, where a new session has null. That counts
   * only for the second list of names, which we have assigned ourselves.
   */
  private static final String VALUES =
      """
      (SELECT coalesce(string_agg(name || '=' || value, ' '), '')
        FROM unnest('{%s}'::text[]) name, current_setting(name, true) value
        WHERE value <> '' OR (value = '' AND name = ANY('{%s}')))""";

  /** A stored tree has a call by its function's OID, and a text constant as a length and bytes. */
  private static final String NAMES_READ =
      """
      WITH text(sql) AS (SELECT ?::text UNION ALL SELECT prosrc FROM pg_proc WHERE oid >= 16384),
      tree(nodes) AS (SELECT polqual::text FROM pg_policy
        UNION ALL SELECT prosqlbody::text FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT ev_action::text FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
          JOIN pg_namespace n ON n.oid = relnamespace
          WHERE r.oid >= 16384 AND (nspname = ANY(current_schemas(false))
            OR strpos(lower(?), lower(nspname)) > 0))
      SELECT lower(call[1]) FROM text, regexp_matches(sql, ?, 'gi') call
      UNION SELECT (SELECT lower(string_agg(chr(byte::int), '' ORDER BY place))
          FROM unnest(string_to_array(trim(call[1]), ' ')) WITH ORDINALITY bytes(byte, place))
        FROM tree, regexp_matches(nodes, ?, 'g') call
      """;

  private static final String CALL_IN_TEXT = "current_setting\\s*\\(\\s*'([^']+)'";
  private static final String CALL_IN_TREE =
      ":funcid (?:2077|3294) [^[]*\\[ \\d+ \\d+ 0 0((?: [1-9]\\d*)+) ]";

  private static final String NAME = "[\\w$]+(\\.[\\w$]+)+";

  private final String query;
  private final Set<String> names = new TreeSet<>();
  private final Set<String> onceDefaults = new TreeSet<>();
  private final Map<String, Double> firstMetAt = new HashMap<>();
  private final Set<String> serversOwn = new HashSet<>(Set.of(""));
  private @Nullable String lastDefaults;

  AppSettings(String query) {
    this.query = query;
  }

  /**
   * Returns an expression for a session's values that these defaults do not account for, which is
   * an empty string if it has none.
   */
  String unexplained(Connection connection, String defaults) throws SQLException {
    List<String> given = namesFrom(connection, "SELECT name FROM " + Settings.DEFAULTS);
    List<String> read =
        hasMet(defaults)
            ? List.of()
            : namesFrom(connection, NAMES_READ, query, query, CALL_IN_TEXT, CALL_IN_TREE);
    List<String> suspects = learn(defaults, given, read);
    if (suspects.isEmpty() || Database.accepts(connection, "SELECT " + valuesOf(suspects))) {
      return valuesOf(suspects);
    }
    // A library may have a setting that only a superuser can read.
    List<String> readable = new ArrayList<>();
    for (String name : suspects) {
      if (Database.accepts(connection, "SELECT " + valuesOf(List.of(name)))) {
        readable.add(name);
      }
    }
    return valuesOf(readable);
  }

  /** Returns the known names that have no default now. */
  private synchronized List<String> learn(String defaults, List<String> given, List<String> read) {
    if (!hasMet(defaults)) {
      firstMetAt.clear();
      serversOwn.retainAll(Set.of(""));
    }
    lastDefaults = defaults;
    onceDefaults.addAll(given);
    names.addAll(given);
    names.addAll(read);
    return names.stream().filter(name -> !given.contains(name)).toList();
  }

  private synchronized String valuesOf(List<String> suspects) {
    return suspects.isEmpty()
        ? NONE
        : VALUES.formatted(String.join(",", suspects), String.join(",", onceDefaults));
  }

  private synchronized boolean hasMet(String defaults) {
    return defaults.equals(lastDefaults);
  }

  private static List<String> namesFrom(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return Database.rows(connection, sql, parameters).stream()
        .map(row -> row.get(0))
        .filter(name -> name.matches(NAME))
        .toList();
  }

  /** Returns whether such values are known to be what a new session gets. */
  synchronized boolean areServersOwn(String values) {
    return serversOwn.contains(values);
  }

  /** Takes a session's values, with its start and the present time by the server's clock. */
  synchronized void meet(String values, double startedAt, double now) {
    if (startedAt > firstMetAt.computeIfAbsent(values, unused -> now)) {
      serversOwn.add(values);
    }
  }
}
