package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.PostgresSetup;
import java.util.List;

/** The SQL that makes a change table, or brings an earlier one up to date. */
final class ChangeScript {
  /**
   * Each row gets the id of its transaction, by which a snapshot tells whether it sees the row. The
   * tables are unlogged, which keeps them out of publications. That loses their rows only in a
   * crash or a failover, which starts an epoch anyway.
   *
   * <p>The head has no unique key, since a dump of rows alone brings a second head row. Its
   * constraint keeps the name of the key that it once was, which older dumps drop. The trigger on
   * inserts has the name that 0.9.0's script replaces along with the function.
   */
  private static final String TABLES =
      """
      -- A writer that no trigger covers needs USAGE on the schema and INSERT (key) on this table.
      IF to_regclass('%1$s') IS NULL THEN
        CREATE UNLOGGED TABLE %1$s (
          key text NOT NULL,
          xid xid8 NOT NULL DEFAULT pg_current_xact_id()
        ) WITH (vacuum_truncate = off);
        CREATE INDEX %6$s_xid ON %1$s (xid);
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
      END IF;
      CREATE UNLOGGED TABLE IF NOT EXISTS %1$s_head (
        sole boolean NOT NULL DEFAULT true CONSTRAINT %6$s_head_pkey CHECK (sole),
        run timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
        mark pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
        marked_at timestamptz NOT NULL DEFAULT now(),
        kept_since pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
        deleted_below xid8 NOT NULL DEFAULT '0',
        stamps int[] NOT NULL DEFAULT '{0}',
        stamped_at timestamptz NOT NULL DEFAULT 'epoch'
      );
      IF to_regclass('%1$s_head_pkey') IS NOT NULL THEN BEGIN
        ALTER TABLE %1$s_head REPLICA IDENTITY FULL, DROP CONSTRAINT %6$s_head_pkey,
          ADD CONSTRAINT %6$s_head_pkey CHECK (sole);
      EXCEPTION WHEN lock_not_available THEN
        RAISE WARNING 'a backup is reading %1$s_head. Run this SQL again later, or a dump of rows alone will not load';
      END; END IF;

      -- Readers call this. It keeps the last 30 to 60 s of changes, and deletes some older ones.
      CREATE OR REPLACE FUNCTION %1$s_prune() RETURNS void
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        head %1$s_head;
        floor xid8;
      BEGIN
        IF (SELECT count(*) FROM %1$s_head) <> 1 THEN
          PERFORM pg_advisory_xact_lock(hashtext('%1$s'));
          IF (SELECT count(*) FROM %1$s_head) <> 1 THEN
            DELETE FROM %1$s_head;
            INSERT INTO %1$s_head DEFAULT VALUES;
          END IF;
        END IF;
        SELECT * INTO head FROM %1$s_head FOR UPDATE SKIP LOCKED;
        IF NOT FOUND THEN RETURN; END IF;
        PERFORM set_config('tailblame.pruning', 'on', true);
        -- After a time with no reader, the other readers get as long as ever to come back.
        IF now() - head.stamped_at > make_interval(secs => %2$d) THEN
          UPDATE %1$s_head SET marked_at = DEFAULT RETURNING marked_at INTO head.marked_at;
        END IF;
        IF abs(extract(epoch FROM now() - head.stamped_at)) > 1 THEN
          UPDATE %1$s_head
          SET stamps = (trunc(random() * %4$d)::int || stamps)[1:%5$d], stamped_at = now();
        END IF;
        floor := pg_snapshot_xmax(head.kept_since);
        IF head.run <> pg_postmaster_start_time() THEN
          UPDATE %1$s_head SET run = DEFAULT,
            mark = DEFAULT, marked_at = DEFAULT, kept_since = DEFAULT, deleted_below = DEFAULT;
        ELSIF head.deleted_below < floor THEN
          WITH gone AS (
            DELETE FROM %1$s WHERE ctid = ANY(ARRAY(
              SELECT ctid FROM %1$s WHERE xid >= head.deleted_below AND xid < floor
                AND pg_visible_in_snapshot(xid, head.kept_since)
              ORDER BY xid LIMIT 20000))
            RETURNING xid)
          UPDATE %1$s_head
          SET deleted_below = coalesce((SELECT xid FROM gone ORDER BY xid OFFSET 19999), floor);
        ELSIF abs(extract(epoch FROM now() - head.marked_at)) > %2$d THEN
          -- Deleting goes back for the transactions that it passed while they were running.
          UPDATE %1$s_head SET kept_since = mark, mark = DEFAULT, marked_at = DEFAULT,
            deleted_below = least(deleted_below, (
              SELECT pg_snapshot_xip(kept_since) EXCEPT SELECT pg_snapshot_xip(mark) ORDER BY 1 LIMIT 1));
        END IF;
      END $$;
      REVOKE ALL ON FUNCTION %1$s_prune FROM PUBLIC;

      -- Rows that anyone else deletes may not have been read, so every key counts as changed.
      -- With no reader, writers delete them. That could fail a serializable transaction later.
      CREATE OR REPLACE FUNCTION %1$s_lost() RETURNS trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF TG_OP <> 'INSERT' THEN
          INSERT INTO %1$s (key) VALUES ('{}*');
        ELSIF current_setting('transaction_isolation') <> 'serializable' AND NOT EXISTS (
          SELECT FROM %1$s_head WHERE run = pg_postmaster_start_time() AND stamped_at > now() - %8$s)
        THEN BEGIN
          DELETE FROM %1$s WHERE ctid = ANY(ARRAY(
            SELECT ctid FROM %1$s ORDER BY xid LIMIT 20000 FOR UPDATE SKIP LOCKED));
        EXCEPTION WHEN serialization_failure THEN NULL; END; END IF;
        RETURN NULL;
      END $$;
      REVOKE ALL ON FUNCTION %1$s_lost FROM PUBLIC;
      CREATE OR REPLACE TRIGGER lost AFTER INSERT ON %1$s FOR EACH ROW
      WHEN (date_part('microseconds', clock_timestamp())::int %% 4093 = 0 AND NEW.key <> '{}*')
      EXECUTE FUNCTION %1$s_lost();
      CREATE OR REPLACE TRIGGER tampered AFTER DELETE OR UPDATE ON %1$s
      WHEN (current_setting('tailblame.pruning', true) IS DISTINCT FROM 'on')
      EXECUTE FUNCTION %1$s_lost();

      GRANT USAGE ON SCHEMA %7$s TO %3$s;
      GRANT SELECT ON %1$s, %1$s_head TO %3$s;
      GRANT EXECUTE ON FUNCTION %1$s_prune TO %3$s;
      """;

  private static final String UNWATCHED =
      "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '%s' AND tgparentid = 0 AND tgrelid <> ALL(%s)";

  /** A table cannot be attached to a watched one while it has a trigger of the same name. */
  private static final String IF_ATTACHABLE =
      """
       AND EXISTS (SELECT FROM pg_class parent WHERE parent.oid = ANY(%s) AND relkind = 'p' AND NOT EXISTS (
        SELECT attname FROM pg_attribute WHERE attrelid = parent.oid AND NOT attisdropped
        EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = tgrelid))""";

  /**
   * The functions run as their owner. Whoever owns the tables or their schema could have them run
   * other code, so they get no more rights than that role has.
   *
   * <p>An older dump from {@code pg_dump --clean} drops each trigger and function that it has, and
   * fails if one is gone. So those stay until nothing is watched.
   */
  private static final String TIDY =
      """

      FOR item IN %3$s LOOP
        EXECUTE format(CASE WHEN item.tgrelid IN (%9$s) THEN 'DROP TRIGGER "%5$s" ON %%s'
          ELSE 'ALTER TABLE %%s DISABLE TRIGGER "%5$s"' END, item.tgrelid);
      END LOOP;

      DECLARE
        tables regclass[] := ARRAY['%1$s', '%1$s_head'];
        keeper regrole := (SELECT CASE WHEN pg_has_role(relowner, nspowner, 'USAGE') THEN nspowner ELSE relowner END
          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = tables[1]);
      BEGIN
        FOR item IN SELECT id::regclass FROM unnest(%2$s) id
          WHERE NOT has_table_privilege(keeper, id, 'TRIGGER')
        LOOP
          RAISE 'the change table belongs to %%, so first run GRANT TRIGGER ON %% TO %%', keeper, item.id, keeper;
        END LOOP;
        FOR item IN SELECT oid::regclass FROM pg_class WHERE oid = ANY(tables) AND relowner <> keeper LOOP
          EXECUTE format('ALTER TABLE %%s OWNER TO %%s', item.oid, keeper);
        END LOOP;
        FOR item IN SELECT oid FROM pg_namespace WHERE nspname || '.note' ~ '^(%7$s)$' AND nspowner <> keeper
          AND pg_has_role(nspowner, 'USAGE')
        LOOP
          EXECUTE format('ALTER SCHEMA %%s OWNER TO %%s', item.oid::regnamespace, keeper);
        END LOOP;
        FOR item IN SELECT oid::regprocedure, proowner, pronamespace::regnamespace,
            %8$s AND prorettype = 'trigger'::regtype AND oid NOT IN (SELECT tgfoid FROM pg_trigger) AS unused
          FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace || '.' || proname ~ '^(%7$s)$'
            AND pg_has_role(proowner, 'USAGE')
        LOOP
          IF item.unused THEN
            EXECUTE format('DROP FUNCTION %%s', item.oid);
            IF item.pronamespace <> '%6$s'::regnamespace THEN
              EXECUTE format('DROP SCHEMA %%s', item.pronamespace);
            END IF;
          ELSIF item.proowner <> keeper THEN
            EXECUTE format('ALTER FUNCTION %%s OWNER TO %%s', item.oid, keeper);
          END IF;
        END LOOP;

        -- Tables that are logged leave a publication FOR ALL TABLES.
        FOR item IN SELECT oid::regclass FROM pg_class
          WHERE oid = ANY(tables || to_regclass('tailblame_partitions.log')) AND relpersistence = 'p'
            AND pg_has_role(relowner, 'USAGE') AND oid NOT IN (SELECT prrelid FROM pg_publication_rel)
            AND %4$s
        LOOP
          EXECUTE format('TRUNCATE %%1$s; ALTER TABLE %%1$s SET UNLOGGED', item.oid);
        END LOOP;
      END;
      """;

  private ChangeScript() {}

  /** Returns a script that makes it all for this reader. Running it again does no harm. */
  static String of(ChangeSchema schema, String reader) {
    String unwatched = UNWATCHED.formatted(schema.trigger(), schema.watchedIds());
    String losingTrigger =
        unwatched
            + (schema.watched().isEmpty() ? "" : IF_ATTACHABLE.formatted(schema.watchedIds()));
    StringBuilder steps =
        new StringBuilder(
            TABLES.formatted(
                schema.table(),
                ChangeSchema.MARK_SECONDS,
                PostgresSetup.quoted(reader),
                1 << Stamps.BITS,
                Stamps.KEPT,
                schema.bareName(),
                schema.schemaName(),
                RowTrigger.WAIT_FOR_READERS.formatted(schema.table())));
    schema.watched().forEach((table, key) -> steps.append(RowTrigger.sql(schema, table, key)));
    if (!schema.watched().isEmpty()) {
      steps.append(PartitionLog.sql(schema.watchedIds()));
    }
    String hash = "[0-9a-f]{16}";
    String functions =
        String.join(
            "|",
            schema.table() + "_(prune|lost)",
            schema.sharedFunction(hash),
            schema.function(hash));
    steps.append(
        TIDY.formatted(
            schema.table(),
            schema.watchedIds(),
            unwatched,
            PostgresSetup.PUBLISHES_ALL,
            schema.trigger(),
            schema.schemaName(),
            functions.replace(".", "[.]"),
            schema.watched().isEmpty(),
            losingTrigger));
    return PostgresSetup.script(
        schema.faults(),
        "SELECT unnest(%s)\nUNION ALL %s\nUNION ALL SELECT to_regclass('%s')"
            .formatted(schema.watchedIds(), unwatched, schema.table()),
        losingTrigger,
        steps.toString(),
        List.of(schema.table(), schema.table() + "_head"));
  }
}
