package io.tailblame.spring.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.tailblame.sources.postgres.PostgresChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** An app's PostgreSQL. */
final class AppPostgres implements AppDatabase {
  /** The default role is the one that the session had as it logged in. */
  private static final String AS_AT_LOGIN =
      """
      SELECT set_config('tailblame.apps_role', current_setting('role'), true),
        set_config('tailblame.apps_wait', current_setting('lock_timeout'), true);
      SET LOCAL role TO DEFAULT;
      SET LOCAL lock_timeout = '100ms';
      %s;
      SELECT set_config('role', current_setting('tailblame.apps_role'), true),
        set_config('lock_timeout', current_setting('tailblame.apps_wait'), true)
      """;

  private static final String FULL_NAME =
      """
      SELECT coalesce((SELECT format('%s.%I', relnamespace::regnamespace, relname)
        FROM pg_class WHERE oid = to_regclass(?)), ?)
      """;

  /**
   * Every transaction locks its virtual id, which any user can see. A procedure may run many
   * transactions in one statement. Autovacuum has no user.
   */
  private static final String UNDER_WAY =
      """
      WITH others AS (SELECT pid, state, query_start FROM pg_stat_activity
        WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid())
      SELECT pid || ' in ' || virtualxid FROM others JOIN pg_locks USING (pid)
      WHERE virtualxid = virtualtransaction
      UNION ALL SELECT pid || ' since ' || extract(epoch FROM query_start) FROM others
      WHERE state = 'active' AND query_start IS NOT NULL
      """;

  /**
   * PostgreSQL itself says whether a role may read a table. A login may be able to take thousands
   * of roles, so only some are asked about: any other has its rights through one of these.
   */
  private static final String NAMESAKE =
      """
      WITH everywhere(id) AS MATERIALIZED (SELECT oid FROM pg_roles
        WHERE (rolname = session_user OR rolsuper OR oid < 16384) AND pg_has_role(session_user, oid, 'MEMBER'))
      SELECT 1 FROM pg_class found JOIN pg_class other USING (relname)
      WHERE found.oid = to_regclass(?) AND other.oid <> found.oid
        AND other.relkind IN ('r', 'p', 'f', 'm') AND other.relpersistence <> 't'
        AND EXISTS (
          SELECT FROM (TABLE everywhere UNION ALL SELECT refobjid FROM pg_shdepend
            WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND classid = other.tableoid AND objid = other.oid
              AND refclassid = 'pg_authid'::regclass
              AND pg_has_role(session_user, refobjid, 'MEMBER')) roles
          WHERE has_any_column_privilege(id, other.oid, 'SELECT'))
      LIMIT 1
      """;

  /** The first half of the key of our advisory locks, which spells "tail". */
  static final int LOCKS = 0x7461696c;

  private final String url;

  AppPostgres(JdbcUrl apps, Map<String, String> poolsOptions) {
    Map<String, String> options = new LinkedHashMap<>(apps.options());
    poolsOptions.forEach(
        (name, value) -> options.putIfAbsent(name, URLEncoder.encode(value, UTF_8)));
    url = new JdbcUrl(apps.address(), options).text();
  }

  @Override
  public AppFeeds feeds(
      String name, AppLogin login, CacheableProperties properties, OwnConnections connections) {
    return new TriggerFeeds(
        name, table -> login.into(PostgresChangeTable.at(url, table)), AS_AT_LOGIN::formatted);
  }

  @Override
  public String resolve(Connection apps, String table) throws SQLException {
    return Jdbc.ask(apps, FULL_NAME, table, table);
  }

  @Override
  public boolean dependsOnSession(Connection apps, String table) throws SQLException {
    return Jdbc.ask(apps, "SELECT cardinality(parse_ident(?))", table).equals("1");
  }

  @Override
  public boolean hasNamesake(Connection connection, String fullName) throws SQLException {
    return !Jdbc.rows(connection, NAMESAKE, fullName).isEmpty();
  }

  @Override
  public String adviceOnNamesake(String table) {
    return "several schemas have a table %1$s. Watch it in each schema that the app reads, as in watch.[public.%1$s]"
        .formatted(table);
  }

  @Override
  public boolean holdFlag(Connection connection, String table, Runnable meanwhile)
      throws SQLException {
    Jdbc.execute(connection, "SAVEPOINT tailblame");
    try {
      String lock = "SELECT 1 WHERE pg_try_advisory_xact_lock(?, ?)";
      if (Jdbc.rows(connection, lock, LOCKS, table.hashCode()).isEmpty()) {
        return false;
      }
      meanwhile.run();
      return true;
    } finally {
      Jdbc.execute(connection, "ROLLBACK TO SAVEPOINT tailblame; RELEASE SAVEPOINT tailblame");
    }
  }

  @Override
  public boolean isFlagHeld(Connection connection, String table) throws SQLException {
    return Jdbc.rows(
            connection,
            "SELECT 1 WHERE pg_try_advisory_xact_lock_shared(?, ?)",
            LOCKS,
            table.hashCode())
        .isEmpty();
  }

  @Override
  public Set<String> workUnderWay(Connection connection) throws SQLException {
    return Jdbc.rows(connection, UNDER_WAY).stream().map(row -> row.get(0)).collect(toSet());
  }

  /** The driver begins the transaction with its first statement. */
  @Override
  public Runnable markTransaction(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SELECT 1");
    return () -> {};
  }

  @Override
  public boolean isLockTimeout(SQLException failure) {
    return "55P03".equals(failure.getSQLState());
  }
}
