package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.postgres.Transactions.Server;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /**
   * The server's own timeout usually comes first, which keeps the connection. If the request was
   * held up on its way, the connection is closed this long after its time is up, and the server
   * sees that within as long again. Its keys are sent again no sooner than 250 ms after.
   */
  private static final int GRACE_MILLIS = 100;

  private static final int LEAST_TCP_TIMEOUT_MILLIS = 1000;

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY;";
  private static final String RESET = BEGIN + "RESET ALL; SET LOCAL ROLE NONE;";
  private static final String WHOLE_STATE =
      Session.STATE + " || current_setting('" + Session.TEXT_SEARCH + "')";

  private static final String DEFAULTS = "SELECT " + Session.ROLE_DEFAULTS + ", %s;";

  static final String ACTIVE_SLOTS =
      "(SELECT string_agg(slot_name, ' ') FROM pg_get_replication_slots() WHERE active)";

  /** A replica's heartbeat follows this. It is read before the values, so they are no older. */
  private static final String SERVER =
      "SELECT %s, %s, pg_is_in_recovery(), %s, pg_conf_load_time()"
          .formatted(Session.ROLE_DEFAULTS, WHOLE_STATE, ACTIVE_SLOTS);

  /** The usual fetch has no other settings, and arrays of them would cost the driver more. */
  private static final String LIMITS =
      "SELECT set_config('statement_timeout', ?, true), set_config('tcp_user_timeout', ?, true)";

  private static final String DIRECT = BEGIN + LIMITS + "; EXECUTE tailblame_server;";
  private static final String KEPT =
      BEGIN + LIMITS + ", " + KeptPlan.ARGUMENTS + "; EXECUTE tailblame_server;";

  /**
   * Takes the settings, the sum or nothing, the caller's statements, the last statements, the test
   * of the {@link AppSettings}, and the query about the server.
   *
   * <p>Another client's temporary table would hide a real one, unless its schema comes last. The
   * sum asks for the path's schemas, which could make that one.
   */
  private static final String POOLED =
      RESET
          + "SELECT %5$s; %1$s; %6$s;"
          + " %2$s SELECT set_config('search_path', current_setting('search_path') || ', pg_temp', true);"
          + " %3$s\n; SELECT set_config('search_path', left(current_setting('search_path'), -9), true);"
          + " %4$s ROLLBACK";

  /** On a busy connection, the sum after one transaction serves as the sum before the next. */
  private static final long SUM_LASTS_NANOS = MILLISECONDS.toNanos(10);

  /** A pooler then opens another session in its place. */
  private static final String END_OUTDATED_SESSION =
      RESET + "SELECT pg_terminate_backend(pg_backend_pid()) WHERE %s; ROLLBACK";

  /** A new connection would be in another state, so nothing that this one has read counts. */
  static final class Outdated extends Exception {
    Outdated() {
      super(null, null, false, false);
    }
  }

  /** All that the text of a kept transaction depends on. */
  private record Form(String query, boolean sumsFirst, boolean listsOverlays) {}

  private final Map<Form, KeptPlan> plans = new HashMap<>();
  private final Connection connection;
  private final boolean pooled;
  private final String defaults;
  private final Settings settings;
  private final AppSettings appSettings;
  private final String state;
  private final String wholeState;
  private final String sumStatement;
  private final String overlaysStatement;
  private final String serverQuery;

  /** What dates its values, if it is to a replica. */
  private final @Nullable Heartbeat heartbeat;

  /** The {@link CatalogSum} that the last transaction ended with, if it held throughout. */
  private CatalogSum.@Nullable Taken lastSum;

  private long summedNanos;
  private String slotNames = "";
  private List<Slot> slots = List.of();
  private String loadTime;
  private boolean sawReload;

  FetchConnection(
      Connection connection,
      Session session,
      AppSettings appSettings,
      @Nullable Heartbeat heartbeat)
      throws SQLException, Outdated {
    this.heartbeat = heartbeat;
    serverQuery = heartbeat == null ? SERVER : SERVER + ", (" + HeartbeatRow.query(heartbeat) + ")";
    this.connection = connection;
    this.appSettings = appSettings;
    pooled = !Database.isDirect(connection);
    String sum = CatalogSum.statement(session.catalogSum());
    boolean sums = !session.catalogSum().equals(CatalogSum.NONE);
    sumStatement = !sums ? "" : pooled ? sum : "EXECUTE tailblame_sum;";
    overlaysStatement = pooled ? session.overlays() + ";" : "EXECUTE tailblame_overlays;";
    List<String> first =
        Jdbc.rows(connection, "SELECT pg_conf_load_time(), version(), " + Session.ROLE_DEFAULTS)
            .get(0);
    loadTime = first.get(0);
    defaults = first.get(2);
    if (pooled) {
      appSettings.update(connection);
    }
    // Some platforms refuse any value but 0.
    int checkMillis = first.get(1).contains("linux") ? GRACE_MILLIS : 0;
    settings =
        Settings.read(session, connection, pooled)
            .with("client_connection_check_interval", Integer.toString(checkMillis));
    List<String> states = tryOut("");
    state = states.get(0);
    wholeState = states.get(1);
    if (!pooled) {
      settings.pin(connection);
      Jdbc.execute(
          connection,
          "PREPARE tailblame_server AS %s; PREPARE tailblame_overlays AS %s; PREPARE tailblame_sum AS %s"
              .formatted(serverQuery, session.overlays(), sum));
    }
  }

  /** Checks the defaults, assigns the settings for a moment, and returns both kinds of state. */
  private List<String> tryOut(String first) throws SQLException, Outdated {
    String sql =
        first
            + RESET
            + DEFAULTS.formatted(keptDefault())
            + settings.statement(true)
            + ";SELECT %s, %s;ROLLBACK".formatted(Session.STATE, WHOLE_STATE);
    try (Results results = Results.of(connection, sql, settings.parameters())) {
      requireSameDefaults(results.nextRow());
      results.next();
      ResultSet states = results.nextRow();
      return List.of(states.getString(1), states.getString(2));
    }
  }

  /** After an error from the server, the connection is ready for the next transaction. */
  Transaction run(
      String statements, List<Object> parameters, int timeoutMillis, boolean listsOverlays)
      throws SQLException, Refusal, Outdated {
    List<Object> all = limits(timeoutMillis);
    all.addAll(parameters);
    long nowNanos = Clock.SYSTEM.nanos();
    CatalogSum.Taken before = recentSum(nowNanos);
    String sql = around(DIRECT, statements, before == null, listsOverlays);
    try {
      return ended(Results.of(connection, sql, all), before, nowNanos, listsOverlays);
    } catch (SQLException e) {
      throw rolledBack(e);
    }
  }

  /** Returns whether its session is its own, so that it can keep a plan. */
  boolean isDirect() {
    return !pooled;
  }

  /** Runs a query under a {@link KeptPlan}, which it makes if none meets the need. */
  Transaction runKept(
      String query,
      List<Object> arguments,
      KeptPlan.Need need,
      int timeoutMillis,
      boolean listsOverlays)
      throws SQLException, Refusal, Outdated {
    if (pooled) { // Its address led to the server itself until it connected again.
      return run(
              "SELECT " + KeptPlan.ARGUMENTS + ";" + query, arguments, timeoutMillis, listsOverlays)
          .afterFirstResult();
    }
    List<Object> all = limits(timeoutMillis);
    all.addAll(arguments);
    long nowNanos = Clock.SYSTEM.nanos();
    CatalogSum.Taken before = recentSum(nowNanos);
    Form form = new Form(query, before == null, listsOverlays);
    KeptPlan plan = plans.get(form);
    if (plan == null || !plan.meets(need, nowNanos)) {
      forgetPlan(form);
      plan = new KeptPlan(connection, around(KEPT, query, before == null, listsOverlays), need);
      plans.put(form, plan);
    }
    Transaction ended;
    try {
      ended = ended(plan.run(all), before, nowNanos, listsOverlays);
    } catch (SQLException e) {
      plan.spoil();
      throw rolledBack(e);
    }
    boolean steady = ended.server().steady() && plan.wasPlannedIn(ended.server().view());
    if (!steady) {
      plan.spoil();
    }
    return new Transaction(ended.server().plannedAt(plan.madeNanos, steady), ended.results());
  }

  private void forgetPlan(Form form) throws SQLException {
    KeptPlan old = plans.remove(form);
    if (old != null) {
      old.close();
    }
  }

  /** Sets the socket's limit, and returns the parameters up to those of the server's limits. */
  private List<Object> limits(int timeoutMillis) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    int serverMillis = timeoutMillis - timeoutMillis / 10;
    // No statement times out while it waits to send, as to a paused process, so TCP must.
    int tcpMillis = Math.max(LEAST_TCP_TIMEOUT_MILLIS, serverMillis);
    List<Object> all = new ArrayList<>(pooled ? settings.parameters() : List.of());
    all.add(Integer.toString(serverMillis));
    all.add(Integer.toString(tcpMillis));
    return all;
  }

  /** Returns null if the next transaction must begin with a sum. */
  private CatalogSum.@Nullable Taken recentSum(long nowNanos) {
    if (sumStatement.isEmpty()) {
      return CatalogSum.Taken.NONE;
    }
    return nowNanos - summedNanos < SUM_LASTS_NANOS ? lastSum : null;
  }

  private SQLException rolledBack(SQLException error) throws SQLException, Outdated {
    if (!connection.isClosed()) {
      rollBack();
    }
    return error;
  }

  /** Reads and checks what our own statements returned. */
  private Transaction ended(
      Results results, CatalogSum.@Nullable Taken recent, long nowNanos, boolean listsOverlays)
      throws SQLException, Refusal, Outdated {
    if (pooled && results.nextRow().getBoolean(1)) {
      endSession();
      throw new Outdated();
    }
    if (pooled) {
      results.next();
    }
    results.next();
    ResultSet serverRow = results.nextRow();
    List<Slot> slots = activeSlots(serverRow);
    CatalogSum.Taken before = recent == null ? CatalogSum.Taken.from(results.nextRow()) : recent;
    if (pooled) {
      results.next();
    }
    CatalogSum.Taken after =
        sumStatement.isEmpty() ? before : CatalogSum.Taken.from(results.lastRow());
    var overlays = listsOverlays ? Overlays.Found.from(results.lastRow()) : Overlays.Found.NONE;
    boolean steady = after.holdsSince(before);
    lastSum = steady ? after : null;
    summedNanos = nowNanos;
    var server =
        new Server(state + " " + after.sum(), steady, overlays, slots, asOfNanos(serverRow));
    return new Transaction(server, results);
  }

  private String around(
      String directOpening, String statements, boolean sumsFirst, boolean listsOverlays) {
    String sumBefore = sumsFirst ? sumStatement : "";
    String last = listsOverlays ? overlaysStatement + sumStatement : sumStatement;
    return pooled
        ? POOLED.formatted(
            settings.statement(true) + ";" + LIMITS,
            sumBefore,
            statements,
            last,
            keptAppSetting(),
            serverQuery)
        : directOpening + sumBefore + statements + "\n;" + last + "COMMIT";
  }

  private List<Slot> activeSlots(ResultSet row) throws SQLException, Refusal, Outdated {
    if (heartbeat == null && row.getBoolean(3)) {
      close(); // The next may find the primary.
      throw new Refusal(Database.STANDBY);
    }
    if (!hasSameDefaults(row) || !wholeState.equals(row.getString(2))) {
      throw new Outdated();
    }
    sawReload = !pooled && !loadTime.equals(row.getString(5));
    loadTime = row.getString(5);
    String names = heartbeat == null ? String.valueOf(row.getString(4)) : heartbeat.note();
    if (!names.equals(slotNames)) {
      slotNames = names;
      slots = Stream.of(names.split(" ")).flatMap(name -> Slot.parse(name).stream()).toList();
    }
    return slots;
  }

  /** A replica that was promoted may hold writes that the primary never had. */
  private long asOfNanos(ResultSet row) throws SQLException {
    if (heartbeat == null) {
      return Job.CURRENT;
    }
    Long beatNanos = row.getObject(6, Long.class);
    return beatNanos != null && row.getBoolean(3) ? beatNanos : Heartbeat.NEVER;
  }

  /** The error may have come of old defaults, as when a schema is dropped after a switch. */
  private void rollBack() throws SQLException, Outdated {
    try {
      tryOut("ROLLBACK;");
    } catch (SQLException e) {
      if (Database.isPassing(e)) {
        close(); // It may be in a failed transaction.
        throw e;
      }
      throw new Outdated(); // A default names something that is gone.
    }
  }

  private void requireSameDefaults(ResultSet row) throws SQLException, Outdated {
    if (!hasSameDefaults(row)) {
      throw new Outdated();
    }
    if (row.getBoolean(2)) {
      if (pooled) {
        endSession();
      }
      throw new Outdated();
    }
  }

  private String keptDefault() {
    return Settings.HAS_REMOVED_DEFAULT + " OR " + keptAppSetting();
  }

  /** A default may have come and gone while this was idle, seen only by other connections. */
  private String keptAppSetting() {
    return pooled ? appSettings.test() : AppSettings.NONE_KEPT;
  }

  private boolean hasSameDefaults(ResultSet row) throws SQLException {
    return Objects.requireNonNullElse(row.getString(1), "").equals(defaults);
  }

  private void endSession() throws SQLException {
    try {
      Jdbc.execute(connection, END_OUTDATED_SESSION.formatted(keptDefault()));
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

  boolean hearsKnock() throws SQLException {
    return new CancelKnock(connection).isHeard();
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
    Jdbc.closeQuietly(connection);
  }
}
