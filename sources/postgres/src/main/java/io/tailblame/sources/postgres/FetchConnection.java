package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.postgres.Transactions.Server;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection that is set up for the user's defaults as they were when it opened. Each transaction
 * checks that they still are. For one thread at a time.
 *
 * <p>A session of our own is set up once. A pooler may put each transaction on another, so there
 * each sets all that it needs and is rolled back: other clients neither affect it nor notice it.
 */
final class FetchConnection {
  /** Lets the server's own timeout arrive first, which keeps the connection. */
  private static final int GRACE_MILLIS = 1000;

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY;";
  private static final String RESET = BEGIN + "RESET ALL;";

  private static final String DEFAULTS =
      "SELECT %s, %s;".formatted(Session.ROLE_DEFAULTS, Settings.HAS_REMOVED_DEFAULT);

  private static final String SERVER =
      """
      SELECT %s, %s, pg_is_in_recovery(),
        (SELECT string_agg(slot_name, ' ') FROM pg_get_replication_slots() WHERE active),
        pg_conf_load_time()
      """
          .formatted(Session.ROLE_DEFAULTS, Session.STATE);

  /**
   * These take the settings, the catalog's sum or nothing, the caller's statements, and the sum.
   */
  private static final String DIRECT = BEGIN + "%s; EXECUTE tailblame_server; %s %s\n; %s COMMIT";

  /**
   * Another client's temporary table would hide a real one, unless its schema comes last. The sum
   * asks for the path's schemas, which could make that one.
   */
  private static final String POOLED =
      RESET
          + "%s;"
          + SERVER
          + "; %s SELECT set_config('search_path', current_setting('search_path') || ', pg_temp', true);"
          + " %s\n; SELECT set_config('search_path', left(current_setting('search_path'), -9), true);"
          + " %s ROLLBACK";

  /** On a busy connection, the sum after one transaction serves as the sum before the next. */
  private static final long SUM_LASTS_NANOS = MILLISECONDS.toNanos(10);

  /** A pooler then opens another session in its place. */
  private static final String END_OUTDATED_SESSION =
      RESET
          + "SET LOCAL ROLE NONE; SELECT pg_terminate_backend(pg_backend_pid()) WHERE "
          + Settings.HAS_REMOVED_DEFAULT
          + ";ROLLBACK";

  /** A new connection would be in another state, so nothing that this one has read counts. */
  static final class Outdated extends Exception {
    Outdated() {
      super(null, null, false, false);
    }
  }

  private final Connection connection;
  private final boolean pooled;
  private final String defaults;
  private final Settings settings;
  private final String state;
  private final String sumStatement;

  /** The {@link CatalogSum} that the last transaction ended with, if it also began with it. */
  private @Nullable String steadySum;

  private long summedNanos;
  private String loadTime;
  private boolean sawReload;

  FetchConnection(Connection connection, Session session) throws SQLException, Outdated {
    this.connection = connection;
    pooled = !Database.isDirect(connection);
    String sum = "SELECT " + session.catalogSum() + ";";
    sumStatement = pooled ? sum : "EXECUTE tailblame_sum;";
    List<String> first =
        Database.rows(connection, "SELECT pg_conf_load_time(), " + Session.ROLE_DEFAULTS).get(0);
    loadTime = first.get(0);
    defaults = first.get(1);
    settings = Settings.read(session, connection, pooled);
    String trial =
        RESET + DEFAULTS + settings.statement(true) + ";SELECT " + Session.STATE + ";ROLLBACK";
    try (Results results = Results.of(connection, trial, settings.parameters())) {
      requireSameDefaults(results.nextRow());
      results.next();
      state = results.nextRow().getString(1);
    }
    if (!pooled) {
      settings.pin(connection);
      Database.execute(
          connection,
          "PREPARE tailblame_server AS " + SERVER + "; PREPARE tailblame_sum AS " + sum);
    }
  }

  /** After an error from the server, the connection is ready for the next transaction. */
  Transaction run(String statements, List<Object> parameters, int timeoutMillis)
      throws SQLException, Refusal, Outdated {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    int serverMillis = timeoutMillis - timeoutMillis / 10;
    // No statement times out while it waits to send, as to a paused process, so TCP must.
    Settings local =
        (pooled ? settings : Settings.NONE)
            .with("statement_timeout", Integer.toString(serverMillis))
            .with("tcp_user_timeout", Integer.toString(Math.max(GRACE_MILLIS, serverMillis)));
    List<Object> all = new ArrayList<>(local.parameters());
    all.addAll(parameters);
    long nowNanos = Clock.SYSTEM.nanos();
    String before = nowNanos - summedNanos < SUM_LASTS_NANOS ? steadySum : null;
    Results results;
    try {
      results =
          Results.of(
              connection,
              (pooled ? POOLED : DIRECT)
                  .formatted(
                      local.statement(true),
                      before == null ? sumStatement : "",
                      statements,
                      sumStatement),
              all);
    } catch (SQLException e) {
      if (!connection.isClosed()) {
        rollBack();
      }
      throw e;
    }
    results.next();
    List<Slot> slots = activeSlots(results.nextRow());
    before = before == null ? results.nextRow().getString(1) : before;
    if (pooled) {
      results.next();
    }
    String after = results.lastRow().getString(1);
    steadySum = after.equals(before) ? after : null;
    summedNanos = nowNanos;
    // If the catalog changed meanwhile, there is no telling what the statements saw.
    var server = new Server(state + " " + after, steadySum == null ? List.of() : slots);
    return new Transaction(server, results);
  }

  private List<Slot> activeSlots(ResultSet row) throws SQLException, Refusal, Outdated {
    if (row.getBoolean(3)) {
      close(); // The next may find the primary.
      throw new Refusal(Database.STANDBY);
    }
    if (!hasSameDefaults(row) || !state.equals(row.getString(2))) {
      throw new Outdated();
    }
    sawReload = !pooled && !loadTime.equals(row.getString(5));
    loadTime = row.getString(5);
    Stream<String> slots = Stream.of(String.valueOf(row.getString(4)).split(" "));
    return slots.flatMap(name -> Slot.parse(name).stream()).toList();
  }

  /** The error may have come of old defaults, as when a schema is dropped after a switch. */
  private void rollBack() throws SQLException, Outdated {
    String sql = "ROLLBACK;" + RESET + DEFAULTS + "ROLLBACK";
    try (Results results = Results.of(connection, sql, List.of())) {
      requireSameDefaults(results.nextRow());
    }
  }

  private void requireSameDefaults(ResultSet row) throws SQLException, Outdated {
    boolean hasRemovedDefault = row.getBoolean(2);
    if (hasRemovedDefault && pooled) {
      endSession();
    }
    if (hasRemovedDefault || !hasSameDefaults(row)) {
      throw new Outdated();
    }
  }

  private boolean hasSameDefaults(ResultSet row) throws SQLException {
    return Objects.requireNonNullElse(row.getString(1), "").equals(defaults);
  }

  private void endSession() throws SQLException {
    try {
      Database.execute(connection, END_OUTDATED_SESSION);
    } catch (SQLException e) {
      if (!connection.isClosed()) {
        throw e;
      }
    }
  }

  /** Returns whether our own session read the server's files again before its last transaction. */
  boolean sawReload() {
    return sawReload;
  }

  boolean alive() {
    try {
      return connection.isValid(1);
    } catch (SQLException e) {
      return false;
    }
  }

  boolean isClosed() throws SQLException {
    return connection.isClosed();
  }

  void close() {
    Database.closeQuietly(connection);
  }
}
