package io.tailblame.sources.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The session state that the query runs in, which is the same for every server's fetches and for
 * the feed. What the driver would take from the machine is pinned, and the rest is the role's
 * defaults.
 *
 * @param role what to run as, or null for the user who logs in
 * @param searchPath the URL's {@code currentSchema}, which a pooler may have applied with SET
 */
record Session(String timeZone, @Nullable String role, @Nullable String searchPath) {
  /** An expression for the unpinned state that can change what a proved query returns. */
  static final String STATE =
      """
      concat_ws(' ', current_database(), current_user,
        replace(current_setting('search_path'), ', pg_temp', ''),
        current_setting('DateStyle'), current_setting('IntervalStyle'),
        current_setting('timezone_abbreviations'), current_setting('lc_monetary'),
        current_setting('lc_numeric'), current_setting('lc_time'), current_setting('xmlbinary'),
        current_setting('xmloption'), current_setting('array_nulls'),
        current_setting('transform_null_equals'), current_setting('row_security'),
        current_setting('standard_conforming_strings'), current_setting('quote_all_identifiers'))""";

  /** An expression for the defaults that a new session would get from ALTER ROLE or DATABASE. */
  static final String ROLE_DEFAULTS =
      """
      (SELECT string_agg(setconfig::text, '' ORDER BY setdatabase, setrole) FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, quote_ident(session_user)::regrole))""";

  /** A select list that takes the zone and the role. Its argument says whether it is local. */
  static final String PINS =
      """
      set_config('client_encoding', 'UTF8', %1$s), set_config('DateStyle', 'ISO', %1$s),
        set_config('extra_float_digits', '1', %1$s), set_config('bytea_output', 'hex', %1$s),
        set_config('gin_fuzzy_search_limit', '0', %1$s), set_config('jit', 'off', %1$s),
        set_config('plan_cache_mode', 'force_generic_plan', %1$s),
        set_config('default_transaction_isolation', 'read committed', %1$s),
        set_config('TimeZone', ?, %1$s), set_config('role', ?, %1$s)""";

  /** Pins the state for good, so the connection must not be a pooler's. */
  void pin(Connection connection) throws SQLException {
    Database.rows(connection, "SELECT " + PINS.formatted(false), timeZone, role);
    if (searchPath != null) { // The feed may have a URL of its own.
      Database.rows(connection, "SELECT set_config('search_path', ?, false)", searchPath);
    }
  }
}
