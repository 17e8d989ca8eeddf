package io.tailblame.sources.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The session state that the query runs in, which is the same for every server's fetches and for
 * the feed. What the driver would take from the machine is pinned, and the rest is what a new
 * session of the user would get.
 *
 * @param role what to run as, or null for the user who logs in
 * @param searchPath the URL's {@code currentSchema}, which a pooler may have applied with SET
 * @param catalogSum the expression for the query's {@link CatalogSum}
 * @param overlays the query for its {@link Overlays}
 */
record Session(
    String timeZone,
    @Nullable String role,
    @Nullable String searchPath,
    String catalogSum,
    String overlays) {
  /** Makes one for a session that runs no query of the user's. */
  Session(String timeZone, @Nullable String role, @Nullable String searchPath, String catalogSum) {
    this(timeZone, role, searchPath, catalogSum, Overlays.query(""));
  }

  /** The unpinned settings that can change what a proved query returns. */
  private static final List<String> PROVED =
      List.of(
          """
          search_path datestyle intervalstyle timezone_abbreviations lc_monetary lc_numeric lc_time
          xmlbinary xmloption array_nulls transform_null_equals row_security
          standard_conforming_strings quote_all_identifiers
          """
              .split("\\s"));

  /** One that only a query with no feed can read. */
  static final String TEXT_SEARCH = "default_text_search_config";

  static final List<String> UNPINNED =
      Stream.concat(PROVED.stream(), Stream.of(TEXT_SEARCH)).toList();

  /** An expression for all the state that can change what a proved query returns. */
  static final String STATE =
      PROVED.stream()
          .map(name -> "current_setting('" + name + "')")
          .collect(
              joining(
                  ", ",
                  "replace(concat_ws(' ', current_database(), current_user, ",
                  "), ', pg_temp', '')"));

  /** The rows in which ALTER ROLE and ALTER DATABASE keep the defaults of this session's user. */
  static final String DEFAULT_ROWS =
      """
      (SELECT * FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, quote_ident(session_user)::regrole)) default_rows""";

  /** An expression that changes whenever those defaults do. */
  static final String ROLE_DEFAULTS =
      "(SELECT string_agg(setconfig::text, '' ORDER BY setdatabase, setrole) FROM %s)"
          .formatted(DEFAULT_ROWS);

  /**
   * Returns an expression for all that a fetch and its feed must see alike, if it is to be renewed.
   */
  String view() {
    return "concat_ws(' ', " + STATE + ", " + catalogSum + ")";
  }

  /** Returns what resolves names as a new session would, whatever a pooler's other clients set. */
  Settings naming(Connection connection) throws SQLException {
    return Settings.NONE
        .with("search_path", null)
        .then(Settings.read(this, connection, !Database.isDirect(connection)));
  }

  /** Pins the state of a feed's connection for good, so that must not be a pooler's. */
  void pin(Connection connection) throws SQLException {
    Settings.read(this, connection, false)
        .with("plan_cache_mode", "force_generic_plan") // It asks the same things in each round.
        .pin(connection);
  }
}
