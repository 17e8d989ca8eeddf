package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.KeyTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * What a change table consists of in the database: the SQL that makes it, and a check of it.
 *
 * @param watched how each table that has a trigger spells its keys
 */
record ChangeSchema(String name, SortedMap<String, KeyTemplate> watched) {
  static final String FIX = ChangeTable.RUN_THE_SQL;

  /** Each row gets the id of its transaction, by which a snapshot tells whether it sees the row. */
  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS tailblame;

      -- A writer that no trigger covers needs USAGE on the schema and INSERT (key) on this table.
      CREATE TABLE IF NOT EXISTS tailblame.%1$s (
        key text NOT NULL,
        xid xid8 NOT NULL DEFAULT pg_current_xact_id()
      ) WITH (vacuum_truncate = off);
      CREATE INDEX IF NOT EXISTS %1$s_xid ON tailblame.%1$s (xid);
      ALTER TABLE tailblame.%1$s REPLICA IDENTITY FULL;

      CREATE TABLE IF NOT EXISTS tailblame.%1$s_head (
        sole boolean PRIMARY KEY DEFAULT true CHECK (sole),
        run timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
        mark pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
        marked_at timestamptz NOT NULL DEFAULT now(),
        kept_since pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
        deleted_below xid8 NOT NULL DEFAULT '0',
        stamps int[] NOT NULL DEFAULT '{0}',
        stamped_at timestamptz NOT NULL DEFAULT 'epoch'
      );
      INSERT INTO tailblame.%1$s_head DEFAULT VALUES ON CONFLICT DO NOTHING;

      -- Readers call this. It keeps the last 30 to 60 s of changes, and deletes some older ones.
      CREATE OR REPLACE FUNCTION tailblame.%1$s_prune() RETURNS void
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        head tailblame.%1$s_head;
        floor xid8;
      BEGIN
        SELECT * INTO head FROM tailblame.%1$s_head FOR UPDATE SKIP LOCKED;
        IF NOT FOUND THEN RETURN; END IF;
        PERFORM set_config('tailblame.pruning', 'on', true);
        IF abs(extract(epoch FROM now() - head.stamped_at)) > 1 THEN
          UPDATE tailblame.%1$s_head
          SET stamps = (trunc(random() * %4$d)::int || stamps)[1:%5$d], stamped_at = now();
        END IF;
        floor := pg_snapshot_xmax(head.kept_since);
        IF head.run <> pg_postmaster_start_time() THEN
          UPDATE tailblame.%1$s_head SET run = DEFAULT,
            mark = DEFAULT, marked_at = DEFAULT, kept_since = DEFAULT, deleted_below = DEFAULT;
        ELSIF head.deleted_below < floor THEN
          WITH gone AS (
            DELETE FROM tailblame.%1$s WHERE ctid = ANY(ARRAY(
              SELECT ctid FROM tailblame.%1$s WHERE xid >= head.deleted_below AND xid < floor
                AND pg_visible_in_snapshot(xid, head.kept_since)
              ORDER BY xid LIMIT 20000))
            RETURNING xid)
          UPDATE tailblame.%1$s_head
          SET deleted_below = coalesce((SELECT xid FROM gone ORDER BY xid OFFSET 19999), floor);
        ELSIF abs(extract(epoch FROM now() - head.marked_at)) > %2$d THEN
          -- Deleting goes back for the transactions that it passed while they were running.
          UPDATE tailblame.%1$s_head SET kept_since = mark, mark = DEFAULT, marked_at = DEFAULT,
            deleted_below = least(deleted_below, (
              SELECT pg_snapshot_xip(kept_since) EXCEPT SELECT pg_snapshot_xip(mark) ORDER BY 1 LIMIT 1));
        END IF;
      END $$;
      REVOKE ALL ON FUNCTION tailblame.%1$s_prune FROM PUBLIC;

      -- Rows that anyone else deletes may not have been read, so every key counts as changed.
      CREATE OR REPLACE FUNCTION tailblame.%1$s_lost() RETURNS trigger
      LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO tailblame.%1$s (key) VALUES ('{}*');
        RETURN NULL;
      END $$;
      CREATE OR REPLACE TRIGGER lost AFTER DELETE OR UPDATE ON tailblame.%1$s
      WHEN (current_setting('tailblame.pruning', true) IS DISTINCT FROM 'on')
      EXECUTE FUNCTION tailblame.%1$s_lost();

      GRANT USAGE ON SCHEMA tailblame TO %3$s;
      GRANT SELECT ON tailblame.%1$s, tailblame.%1$s_head TO %3$s;
      GRANT EXECUTE ON FUNCTION tailblame.%1$s_prune TO %3$s;
      """;

  /** The first statement finds a misspelt column now, and not in every later write. */
  private static final String TRIGGER =
      """

      DO $$ BEGIN PERFORM %4$s FROM %1$s watched LIMIT 0; END $$;
      CREATE OR REPLACE FUNCTION tailblame.%2$s() RETURNS trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
      SET DateStyle = ISO SET TimeZone = UTC SET IntervalStyle = postgres SET bytea_output = hex
      SET extra_float_digits = 1 AS $$%3$s$$;
      REVOKE ALL ON FUNCTION tailblame.%2$s FROM PUBLIC;
      CREATE OR REPLACE TRIGGER %5$s AFTER INSERT OR UPDATE OR DELETE ON %1$s
      FOR EACH ROW EXECUTE FUNCTION tailblame.%2$s();
      ALTER TABLE %1$s ENABLE ALWAYS TRIGGER %5$s;
      """;

  /** A writer's session keeps its plan when a column changes its type, and that plan then fails. */
  private static final String BODY =
      """

      DECLARE
        old_key text;
        new_key text;
      BEGIN
        BEGIN
          old_key := %2$s;
          new_key := %3$s;
        EXCEPTION WHEN datatype_mismatch THEN
          EXECUTE $keys$ SELECT %4$s, %5$s $keys$ INTO old_key, new_key USING OLD, NEW;
        END;
        INSERT INTO tailblame.%1$s (key)
        SELECT k FROM (VALUES (old_key), (nullif(new_key, old_key))) keys(k) WHERE k IS NOT NULL;
        RETURN NULL;
      END""";

  /**
   * A row for each table and partition: its name as it was given, the versions of its catalog rows
   * and of the views, policies and enums around it, whether it is sound, and its trigger's body if
   * that runs after every write of a row.
   */
  private static final String CATALOG =
      """
      SELECT set_config('jit', 'off', true);
      WITH RECURSIVE family(given, id) AS (
        SELECT given, to_regclass(given)::oid FROM unnest(?::text[]) given
        UNION ALL SELECT given, inhrelid FROM pg_inherits JOIN family ON inhparent = id),
      shown(id) AS (SELECT id FROM family
        UNION SELECT (SELECT ev_class FROM pg_rewrite WHERE oid = rule) FROM shown, unnest(ARRAY(
          SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = id
            AND classid = 'pg_rewrite'::regclass)) rule),
      typed(id) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = ANY(ARRAY(SELECT id FROM family))
        UNION SELECT (SELECT greatest(typelem, typbasetype) FROM pg_type WHERE oid = id) FROM typed),
      around(versions) AS MATERIALIZED (SELECT md5((
        ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = ANY(ARRAY(TABLE shown)) ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = ANY(ARRAY(TABLE shown)) ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = ANY(ARRAY(TABLE typed)) ORDER BY oid),
        (SELECT xmin FROM pg_database WHERE datname = current_database()))::text))
      SELECT given, (c.oid, c.xmin, t.oid, t.xmin, p.xmin, (TABLE around),
          (SELECT xmin FROM pg_namespace WHERE oid = relnamespace AND nspname <> 'tailblame'),
          ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = id ORDER BY attnum))::text,
        relpersistence = 'p' AND relkind <> 'f' AND (given <> ? OR NOT relrowsecurity
          AND id NOT IN (SELECT srrelid FROM pg_subscription_rel)),
        prosrc, id::regclass, CASE WHEN relkind = 'p' OR relhassubclass THEN id END
      FROM family LEFT JOIN pg_class c ON c.oid = id
      LEFT JOIN pg_trigger t ON tgrelid = id AND tgname = ? AND tgenabled = 'A' AND tgtype = 29
        AND tgqual IS NULL AND tgattr = ''
      LEFT JOIN pg_proc p ON p.oid = tgfoid ORDER BY id NULLS FIRST, given
      """;

  /** How often the start of what is kept moves on. */
  static final int MARK_SECONDS = 30;

  /** Is {@link Database#refusal}, with the fix for a missing table or right. */
  static Refusal refusal(SQLException error) throws SQLException {
    return String.valueOf(error.getSQLState()).matches("42.*|3F000")
        ? new Refusal(Database.reasonFor(error) + "; " + FIX)
        : Database.refusal(error);
  }

  String table() {
    return "tailblame." + name;
  }

  /** Returns a script that makes it all for this reader. Running it again does no harm. */
  String sql(String reader) {
    StringBuilder sql = new StringBuilder("BEGIN;\n");
    if (!watched.isEmpty()) { // Writers lock these first too, so there is no deadlock with them.
      sql.append(
          "LOCK %s IN SHARE ROW EXCLUSIVE MODE;\n".formatted(String.join(", ", watched.keySet())));
    }
    sql.append(
        TABLES.formatted(
            name, MARK_SECONDS, SqlText.quoted(reader), 1 << Stamps.BITS, Stamps.KEPT));
    watched.forEach(
        (table, key) -> {
          String function = "%s_%016x".formatted(name, Key.of(SqlText.key(key, "row")).hash());
          sql.append(
              TRIGGER.formatted(
                  table, function, body(key), SqlText.key(key, "watched"), trigger()));
        });
    if (!watched.isEmpty()) {
      sql.append(PartitionLog.sql(trigger()));
    }
    return sql.append("COMMIT;\n").toString();
  }

  private String trigger() {
    return "tailblame_" + name;
  }

  private String body(KeyTemplate key) {
    return BODY.formatted(
        name,
        SqlText.key(key, "OLD"),
        SqlText.key(key, "NEW"),
        SqlText.key(key, "($1)"),
        SqlText.key(key, "($2)"));
  }

  /**
   * Checks that every write to a watched table is logged. Returns text that changes with any DDL or
   * TRUNCATE of these tables, since those change values and fire no trigger.
   */
  String check(Connection connection) throws SQLException, Refusal {
    String[] tables =
        Stream.concat(Stream.of(table()), watched.keySet().stream()).toArray(String[]::new);
    StringBuilder versions = new StringBuilder();
    List<String> parents = new ArrayList<>();
    List<List<String>> rows;
    try (Results results = Results.of(connection, CATALOG, List.of(tables, table(), trigger()))) {
      results.next(); // JIT is off, since compiling the query takes far longer than running it.
      rows = Jdbc.rows(results.next());
    }
    for (List<String> row : rows) {
      KeyTemplate key = watched.get(row.get(0));
      String found = row.get(4);
      if (found.isEmpty()) {
        throw new Refusal(
            "there is no table "
                + row.get(0)
                + "; "
                + (key == null ? FIX : "check its name and schema"));
      }
      if (!row.get(2).equals("t")) {
        throw new Refusal(
            found
                + (key == null
                    ? " must be logged, with no row security and no subscription to fill it"
                    : " is unlogged or foreign, so it can change with no trigger"));
      }
      if (key != null && !squeezed(row.get(3)).equals(squeezed(body(key)))) {
        throw new Refusal("the trigger on " + found + " is missing, disabled or outdated; " + FIX);
      }
      versions.append(row.get(1));
      if (!row.get(5).isEmpty()) {
        parents.add(row.get(5));
      }
    }
    return versions + (parents.isEmpty() ? "" : PartitionLog.version(connection, parents));
  }

  /** A migration's file may be indented, or saved with other line ends. */
  private static String squeezed(String body) {
    return body.strip().replaceAll("\\s*\\R\\s*", "\n");
  }
}
