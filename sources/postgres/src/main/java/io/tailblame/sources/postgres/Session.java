package io.tailblame.sources.postgres;

import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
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
      concat_ws(' ', current_database(), current_user, current_setting('search_path'),
        current_setting('DateStyle'), current_setting('IntervalStyle'),
        current_setting('timezone_abbreviations'), current_setting('lc_monetary'),
        current_setting('lc_numeric'), current_setting('lc_time'), current_setting('xmlbinary'),
        current_setting('xmloption'), current_setting('array_nulls'),
        current_setting('transform_null_equals'), current_setting('row_security'),
        current_setting('standard_conforming_strings'))""";

  /** An expression for the defaults that a new session would get from ALTER ROLE or DATABASE. */
  static final String ROLE_DEFAULTS =
      """
      (SELECT string_agg(setconfig::text, '' ORDER BY setdatabase, setrole) FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, quote_ident(session_user)::regrole))""";

  /** A null value sets the default. Another client's temporary table must not hide a real one. */
  private static final String PINS =
      """
      set_config('client_encoding', 'UTF8', %1$s), set_config('DateStyle', 'ISO', %1$s),
        set_config('extra_float_digits', '1', %1$s), set_config('bytea_output', 'hex', %1$s),
        set_config('gin_fuzzy_search_limit', '0', %1$s), set_config('jit', 'off', %1$s),
        set_config('plan_cache_mode', 'force_generic_plan', %1$s),
        set_config('TimeZone', ?, %1$s), set_config('role', ?, %1$s),
        set_config('search_path', concat_ws(', ',
          nullif(coalesce(?, current_setting('search_path')), ''), 'pg_temp'), %1$s)""";

  /** No statement times out while it waits to send, as to a paused process, so TCP must. */
  private static final String BEGIN =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; RESET ALL;
      SELECT %s, pg_is_in_recovery(),
        (SELECT string_agg(slot_name, ' ') FROM pg_get_replication_slots() WHERE active)
      FROM (SELECT %s, set_config('statement_timeout', ?, true),
        set_config('tcp_user_timeout', ?, true) OFFSET 0) pinned;
      """
          .formatted(STATE, PINS.formatted(true));

  /** Lets the server's own timeout arrive first, which keeps the connection. */
  private static final int GRACE_MILLIS = 1000;

  /** Where a transaction ran: its {@link #STATE}, and our slots that were being read there. */
  record Server(String state, List<Slot> activeSlots) {
    boolean isFollowedAt(Position feed) {
      return activeSlots.stream().anyMatch(slot -> slot.vouchesFor(feed, state));
    }
  }

  /**
   * Wraps statements in a transaction that sets all the state that they need, and is rolled back.
   * So a pooler may put it on any session, whose other clients neither affect it nor notice it. It
   * takes one round trip, so no lock is held while this process is paused.
   */
  static PreparedStatement transaction(Connection connection, String statements)
      throws SQLException {
    return connection.prepareStatement(BEGIN + statements + ";ROLLBACK");
  }

  /**
   * Runs a {@link #transaction}, whose results are then read with {@link #nextResult}. After an
   * error from the server, the connection is ready for the next.
   */
  Server run(PreparedStatement transaction, int timeoutMillis, Object... parameters)
      throws SQLException, Refusal {
    Connection connection = transaction.getConnection();
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    int serverMillis = timeoutMillis - timeoutMillis / 10;
    transaction.setString(1, timeZone);
    transaction.setString(2, role);
    transaction.setString(3, searchPath);
    transaction.setString(4, Integer.toString(serverMillis));
    transaction.setString(5, Integer.toString(Math.max(GRACE_MILLIS, serverMillis)));
    for (int i = 0; i < parameters.length; i++) {
      transaction.setObject(6 + i, parameters[i]);
    }
    try {
      transaction.execute();
    } catch (SQLException e) {
      if (!connection.isClosed()) {
        Database.execute(connection, "ROLLBACK");
      }
      throw e;
    }
    ResultSet server = nextResult(transaction);
    server.next();
    if (server.getBoolean(2)) {
      throw new Refusal(Database.STANDBY);
    }
    Stream<String> slots = Stream.of(String.valueOf(server.getString(3)).split(" "));
    return new Server(
        server.getString(1), slots.flatMap(name -> Slot.parse(name).stream()).toList());
  }

  /** Skips the statements that return no rows. */
  static ResultSet nextResult(PreparedStatement transaction) throws SQLException {
    while (!transaction.getMoreResults()) {
      if (transaction.getUpdateCount() == -1) {
        throw new SQLException("a transaction returned too few results");
      }
    }
    return transaction.getResultSet();
  }

  /** Pins the state for good, so the connection must not be a pooler's. */
  void pin(Connection connection) throws SQLException {
    Database.rows(connection, "SELECT " + PINS.formatted(false), timeZone, role, searchPath);
  }
}
