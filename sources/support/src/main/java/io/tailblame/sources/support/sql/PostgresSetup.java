package io.tailblame.sources.support.sql;

import java.util.List;

/**
 * Writes the scripts that add tables of ours to a PostgreSQL database that is in use.
 *
 * <p>A script is one statement, so it is atomic by itself, and ends no transaction that it is run
 * in. It waits for its locks for less than {@code deadlock_timeout}, and then lets them all go and
 * tries again. So a writer waits only briefly, and is not aborted to end a deadlock.
 */
public final class PostgresSetup {
  /** A condition: each new logged table is sent to subscribers, which stop if they lack it. */
  public static final String PUBLISHES_ALL =
      "EXISTS (SELECT FROM pg_publication WHERE puballtables)";

  private static final String SCRIPT =
      """
      DO $setup$
      DECLARE
        callers_timeout text := current_setting('lock_timeout');
        deadlock_ms int := 1000 * extract(epoch FROM current_setting('deadlock_timeout')::interval);
        give_up_at timestamptz := clock_timestamp() + interval '30 s';
        longest_ms int := coalesce(nullif(current_setting('tailblame.lock_wait_ms', true), '')::int,
          least(deadlock_ms * 0.8, 800));
        wait_ms int := 25;
        let_go_at timestamptz;
        last_try boolean := false;
        locks regclass[];
        busy regclass;
        item record;
      BEGIN
        LOOP
          BEGIN
            wait_ms := least(2 * wait_ms, longest_ms);
            PERFORM set_config('lock_timeout', (deadlock_ms * 3 / 2)::text, true);
            PERFORM pg_advisory_xact_lock(hashtext('tailblame'));
            FOR item IN
      %1$s      LOOP
              RAISE '%%', item.fault;
            END LOOP;

            -- The table that was busy last time goes first, which finds the writers' own order.
            locks := ARRAY(SELECT id FROM (
      %2$s        ) wanted(id) WHERE id IS NOT NULL ORDER BY id = busy DESC, array_position(locks, id::regclass));
            FOREACH busy IN ARRAY locks LOOP -- This makes autovacuum yield, and holds up no writer.
              EXECUTE format('LOCK %%s IN SHARE UPDATE EXCLUSIVE MODE', busy);
            END LOOP;
            let_go_at := clock_timestamp() + wait_ms * interval '1 ms';
            PERFORM set_config('lock_timeout', wait_ms::text, true);
            FOREACH busy IN ARRAY locks LOOP
              EXECUTE format('LOCK %%s IN SHARE ROW EXCLUSIVE MODE', busy);
              PERFORM set_config('lock_timeout',
                greatest(1, 1000 * extract(epoch FROM let_go_at - clock_timestamp()))::int::text, true);
            END LOOP;

            IF to_regnamespace('%6$s') IS NULL THEN
              CREATE SCHEMA %6$s;
            END IF;
      %3$s
            -- Whoever could dump the database still can: its owner, and each role that reads every table.
            FOR item IN
              WITH theirs AS (SELECT * FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p')
                AND relpersistence <> 't' AND NOT starts_with(relnamespace::regnamespace::text, 'tailblame'))
              SELECT rolname, direct FROM pg_roles r, LATERAL (SELECT rolname = 'pg_database_owner' OR r.oid IN (
                SELECT relowner FROM theirs UNION SELECT (aclexplode(relacl)).grantee FROM theirs)) named(direct)
              WHERE rolname = 'pg_database_owner' OR NOT rolsuper AND r.oid >= 16384
                AND (direct OR r.oid IN (SELECT member FROM pg_auth_members) AND EXISTS (TABLE theirs))
                AND NOT EXISTS (SELECT FROM theirs t WHERE NOT has_table_privilege(r.oid, t.oid, 'SELECT')
                  OR relrowsecurity AND NOT rolbypassrls AND NOT pg_has_role(r.oid, relowner, 'USAGE'))
              ORDER BY direct DESC
            LOOP
              CONTINUE WHEN NOT item.direct AND has_table_privilege(item.rolname, '%5$s', 'SELECT');
              EXECUTE format('GRANT USAGE ON SCHEMA %6$s TO %%I', item.rolname);
              EXECUTE format('GRANT SELECT ON %4$s TO %%I', item.rolname);
            END LOOP;
            EXIT;
          EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            IF last_try THEN
              RAISE lock_not_available USING MESSAGE = 'a table is busy, and writers are waiting for an earlier'
                || ' lock of this transaction. Run the SQL of each backend in a transaction of its own';
            ELSIF EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))) THEN
              last_try := true; -- Only the caller's transaction can let those writers through.
              wait_ms := 1 + (longest_ms - wait_ms) / 2;
            ELSIF clock_timestamp() > give_up_at THEN
              RAISE lock_not_available USING MESSAGE = 'a table stayed busy for 30 s, so nothing was changed. Run this'
                || ' SQL again once any backup or long transaction has ended. If slow writes always overlap, let it'
                || ' hold them up for longer, as with SET tailblame.lock_wait_ms = 5000';
            ELSE
              PERFORM pg_sleep(wait_ms / 500.0);
            END IF;
          END;
        END LOOP;
        PERFORM set_config('lock_timeout', callers_timeout, true);
      END $setup$;
      """;

  /** A publisher cannot see its subscribers' tables. Debezium and our own slots need none. */
  private static final String UNREADY_SUBSCRIBERS =
      """
      SELECT 'a publication FOR ALL TABLES would send %1$s to the reader of the slot ' || slot_name
        || $$, and a subscriber stops at a table that it lacks. On each subscriber, run:
        CREATE SCHEMA IF NOT EXISTS tailblame; %2$s
        Then run this SQL again, after SET tailblame.subscribers_ready = on$$ AS fault
      FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid
      WHERE %3$s AND to_regclass('%1$s') IS NULL
        AND database = current_database() AND plugin = 'pgoutput' AND NOT temporary
        AND slot_name !~ '^(debezium|tailblame)' AND coalesce(application_name, '') !~ '^Debezium'
        AND current_setting('tailblame.subscribers_ready', true) IS DISTINCT FROM 'on'
      """;

  private PostgresSetup() {}

  /**
   * Returns a script.
   *
   * @param faults a query for reasons to change nothing, in a column named "fault"
   * @param locked a query for the OIDs of the tables whose writers must wait
   * @param steps PL/pgSQL statements, which may loop with the record {@code item}
   * @param tables the tables that the steps make, each with their one schema
   */
  public static String script(String faults, String locked, String steps, List<String> tables) {
    return SCRIPT
        .formatted(
            faults.indent(8),
            locked.indent(8),
            steps.indent(6),
            String.join(", ", tables),
            tables.get(0),
            tables.get(0).replaceFirst("\\..*", ""))
        .replaceAll("(?m)^ +$", "");
  }

  /** Returns a script that makes a table whose writes must be logged, and then takes more steps. */
  public static String loggedTable(String table, String columns, String steps) {
    String create = "CREATE TABLE IF NOT EXISTS %s (%s);".formatted(table, columns);
    return script(
        UNREADY_SUBSCRIBERS.formatted(table, create, PUBLISHES_ALL),
        "SELECT NULL::oid",
        create + "\n" + steps,
        List.of(table));
  }

  /** Quotes a name, with no dollar sign that could end the script. */
  public static String quoted(String name) {
    String quoted = '"' + name.replace("\"", "\"\"") + '"';
    return name.contains("$") ? "U&" + quoted.replace("\\", "\\\\").replace("$", "\\0024") : quoted;
  }
}
