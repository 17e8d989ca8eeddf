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
        table_is_new boolean;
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
              -- To strengthen this lock later would deadlock with a reader that goes on to write.
              EXECUTE format('LOCK %%s IN %%s EXCLUSIVE MODE', busy,
                CASE WHEN busy::oid IN (%8$s) THEN 'ACCESS' ELSE 'SHARE ROW' END);
              PERFORM set_config('lock_timeout',
                greatest(1, 1000 * extract(epoch FROM let_go_at - clock_timestamp()))::int::text, true);
            END LOOP;

            IF to_regnamespace('%6$s') IS NULL THEN
              CREATE SCHEMA %6$s;
              -- Whoever could restore the database still can: the role that owns every table.
              FOR item IN SELECT min(relowner)::regrole AS heir FROM (%7$s) theirs
                WHERE oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
                HAVING count(DISTINCT relowner) = 1 AND pg_has_role(min(relowner), 'USAGE')
              LOOP BEGIN
                EXECUTE format('ALTER SCHEMA %6$s OWNER TO %%s', item.heir);
              EXCEPTION WHEN insufficient_privilege THEN NULL; END; END LOOP;
            END IF;
            table_is_new := to_regclass('%5$s') IS NULL;
      %3$s
            -- Whoever could dump the database still can: its owner, and each role that reads every table.
            FOR item IN
              WITH theirs AS (%7$s)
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

  private static final String USERS_TABLES =
      "SELECT * FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't'"
          + " AND NOT starts_with(relnamespace::regnamespace::text, 'tailblame')";

  /**
   * A dump of rows alone brings rows that the table still has, so a trigger skips those. A restore
   * that disables triggers still runs checks, so a check then deletes the table's copy. It also
   * rewrites the table's row in the catalog, by which feeds see that the rows have gone back. The
   * functions have a schema of their own, which an older dump leaves alone.
   */
  private static final String TAKE_RESTORED_ROWS =
      """
      IF to_regnamespace('%2$s') IS NULL THEN CREATE SCHEMA %2$s; END IF;
      CREATE OR REPLACE FUNCTION %2$s.skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RETURN CASE WHEN NOT EXISTS (SELECT FROM %1$s WHERE id = NEW.id) THEN NEW END;
      END $$;
      CREATE OR REPLACE TRIGGER restored BEFORE INSERT ON %1$s
      FOR EACH ROW WHEN (%3$s) EXECUTE FUNCTION %2$s.skip();
      ALTER TABLE %1$s ENABLE ALWAYS TRIGGER restored;
      CREATE OR REPLACE FUNCTION %2$s.make_room(bigint) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('session_replication_role') <> 'replica' AND EXISTS (SELECT FROM pg_trigger
          WHERE tgrelid = to_regclass('%1$s') AND tgname = 'restored' AND tgenabled = 'D')
        THEN
          DELETE FROM %1$s WHERE id = $1;
          REVOKE GRANT OPTION FOR SELECT ON %1$s FROM PUBLIC; -- This changes no right.
        END IF;
        RETURN true;
      END $$;
      GRANT EXECUTE ON FUNCTION %2$s.make_room TO PUBLIC;
      IF EXISTS (%5$s) THEN -- NOT VALID keeps the function out of the CREATE TABLE in a dump.
        ALTER TABLE %1$s ADD CONSTRAINT restored CHECK (NOT (%4$s) OR %2$s.make_room(id)) NOT VALID;
      END IF;
      FOR item IN SELECT nspowner::regrole, nspowner = relowner AS owns
        FROM pg_namespace n JOIN pg_class c ON n.oid = relnamespace
        WHERE c.oid = '%1$s'::regclass AND pg_has_role(nspowner, 'USAGE')
      LOOP
        EXECUTE format('ALTER SCHEMA %2$s OWNER TO %%1$s; ALTER FUNCTION %2$s.skip OWNER TO %%1$s', item.nspowner);
        EXECUTE format('ALTER FUNCTION %2$s.make_room OWNER TO %%s', item.nspowner);
        CONTINUE WHEN item.owns;
        EXECUTE format('ALTER TABLE %1$s OWNER TO %%s', item.nspowner);
      END LOOP;
      """;

  private static final String LACKS_CHECK =
      "SELECT oid FROM pg_class c WHERE oid = to_regclass('%s')"
          + " AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conname = 'restored')";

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
   * @param closed a query for the OIDs of those whose readers must wait too
   * @param steps PL/pgSQL statements, which may loop with the record {@code item}, and ask {@code
   *     table_is_new} of the first table
   * @param tables the tables that the steps make, each with their one schema
   */
  public static String script(
      String faults, String locked, String closed, String steps, List<String> tables) {
    return SCRIPT
        .formatted(
            faults.indent(8),
            locked.indent(8),
            steps.indent(6),
            String.join(", ", tables),
            tables.get(0),
            tables.get(0).replaceFirst("\\..*", ""),
            USERS_TABLES,
            closed)
        .replaceAll("(?m)^ +$", "");
  }

  /**
   * Returns a script that makes a table whose writes must be logged, and then takes more steps.
   *
   * @param columns these have the key {@code id}
   * @param restored a condition on a {@code NEW} row, which is true if that is from a dump
   */
  public static String loggedTable(String table, String columns, String restored, String steps) {
    String functionSchema = table.replaceFirst("\\._?", "_restored_");
    String create = "CREATE TABLE IF NOT EXISTS %s (%s);".formatted(table, columns);
    String lacksCheck = LACKS_CHECK.formatted(table);
    String takeRestoredRows =
        TAKE_RESTORED_ROWS.formatted(
            table, functionSchema, restored, restored.replace("NEW.", ""), lacksCheck);
    return script(
        UNREADY_SUBSCRIBERS.formatted(table, create, PUBLISHES_ALL),
        "SELECT to_regclass('%s')::oid".formatted(table),
        lacksCheck,
        create + "\n" + takeRestoredRows + steps,
        List.of(table));
  }

  /** Quotes a name, with no dollar sign that could end the script. */
  public static String quoted(String name) {
    String quoted = '"' + name.replace("\"", "\"\"") + '"';
    return name.contains("$") ? "U&" + quoted.replace("\\", "\\\\").replace("$", "\\0024") : quoted;
  }
}
