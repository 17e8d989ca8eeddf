package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Assignments to PostgreSQL's settings, in order. A null value is a reset. Immutable.
 *
 * <p>A session takes its user's defaults only as it starts, and a pooler's may be hours old. The
 * driver also overrides the default order of dates. So the defaults are read from the catalog, and
 * assigned like the rest of a {@link Session}.
 */
final class Settings {
  static final Settings NONE = new Settings(List.of());

  private static final String ASSIGN =
      "SELECT set_config(name, value, %s) FROM unnest(?::text[], ?::text[]) s(name, value)";

  /** The user's own default outranks the database's, and one for both outranks either. */
  static final String DEFAULTS =
      """
      (SELECT DISTINCT ON (1) lower(split_part(setting, '=', 1)),
        substr(setting, strpos(setting, '=') + 1)
      FROM %s, unnest(setconfig) setting ORDER BY 1, setrole DESC, setdatabase DESC)
      defaults(name, value)"""
          .formatted(Session.DEFAULT_ROWS);

  /**
   * A dotted name is the app's own, or a library's. Which it is shows only in a session that has
   * loaded the library, and then it may be for superusers alone. One whose default has just been
   * removed is left alone, since an assignment would leave its trace in a new session.
   */
  private static final String IF_ALLOWED =
      """
       WHERE strpos(name, '.') = 0 OR name IN (SELECT name FROM %s) AND coalesce(
        (SELECT bool_or(lower(p.name) = s.name AND context = 'user') FROM pg_settings p
          WHERE split_part(p.name, '.', 1) = split_part(s.name, '.', 1)),
        current_setting(name, true) IS DISTINCT FROM value)
      """
          .formatted(DEFAULTS);

  private static final String READ =
      """
      SELECT defaults.name, value, context, source
      FROM %s LEFT JOIN pg_settings ON lower(pg_settings.name) = defaults.name"""
          .formatted(DEFAULTS);

  /**
   * An expression for whether the session, once it is reset, has a default that has since been
   * removed. No assignment mends that, since an ordinary user cannot read the server's own value.
   */
  static final String HAS_REMOVED_DEFAULT =
      """
      EXISTS (SELECT FROM pg_settings
        WHERE source IN ('global', 'database', 'user', 'database user')
          AND lower(name) = ANY('{%s}') AND lower(name) NOT IN (SELECT name FROM %s))"""
          .formatted(String.join(",", Session.UNPINNED), DEFAULTS);

  private record Assignment(String name, @Nullable String value) {}

  private final List<Assignment> assignments;

  private Settings(List<Assignment> assignments) {
    this.assignments = assignments;
  }

  /** Returns what puts a connection that has just been opened, or reset, in this state. */
  static Settings read(Session session, Connection connection, boolean pooled) throws SQLException {
    Settings settings = NONE;
    String defaultRole = pooled ? "none" : null;
    // The server cannot say whether the URL's options gave an order, or only the driver a style.
    boolean urlOrdersDates =
        connection.getMetaData().getURL().toLowerCase(Locale.ROOT).contains("datestyle");
    for (List<String> row : Jdbc.rows(connection, READ)) {
      String name = row.get(0);
      String context = row.get(2);
      boolean fromUrl = name.equals("datestyle") ? urlOrdersDates : row.get(3).equals("client");
      // An unlisted setting is the app's own, or the role. A direct session has it right already.
      boolean assignable = context.isEmpty() ? pooled : context.equals("user") && !fromUrl;
      if (!assignable
          || !mayChangeResults(name)
          || !NONE.with(name, row.get(1)).isValid(connection)) {
        continue;
      }
      if (name.equals("role")) {
        defaultRole = row.get(1);
      } else {
        settings = settings.with(name, row.get(1));
      }
    }
    if (session.searchPath() != null) {
      settings = settings.with("search_path", session.searchPath());
    }
    return settings
        .with("client_encoding", "UTF8")
        .with("DateStyle", "ISO") // This keeps the order.
        .with("TimeZone", session.timeZone())
        .with("extra_float_digits", "1")
        .with("bytea_output", "hex")
        .with("gin_fuzzy_search_limit", "0")
        .with("jit", "off")
        .with("plan_cache_mode", "force_custom_plan")
        .with("default_transaction_isolation", "read committed")
        .with("role", session.role() == null ? defaultRole : session.role());
  }

  private static boolean mayChangeResults(String name) {
    return Session.UNPINNED.contains(name) || name.contains(".") || name.equals("role");
  }

  /** A login only warns of a default that names something which is gone, and passes it over. */
  private boolean isValid(Connection connection) throws SQLException {
    return Database.accepts(connection, statement(true), parameters().toArray());
  }

  Settings with(String name, @Nullable String value) {
    return then(new Settings(List.of(new Assignment(name, value))));
  }

  Settings then(Settings later) {
    List<Assignment> longer = new ArrayList<>(assignments);
    longer.addAll(later.assignments);
    return new Settings(longer);
  }

  /** Returns the query that assigns them, perhaps only for its transaction. */
  String statement(boolean local) {
    boolean anyDotted = assignments.stream().anyMatch(each -> each.name().contains("."));
    return ASSIGN.formatted(local) + (anyDotted ? IF_ALLOWED : "");
  }

  List<Object> parameters() {
    return List.of(
        assignments.stream().map(Assignment::name).toArray(String[]::new),
        assignments.stream().map(Assignment::value).toArray(String[]::new));
  }

  /** Assigns them for good, so the connection must not be a pooler's. */
  void pin(Connection connection) throws SQLException {
    Jdbc.rows(connection, statement(false), parameters().toArray());
  }
}
