-- For the backend catalog.
BEGIN;
LOCK prices, products IN SHARE ROW EXCLUSIVE MODE;
CREATE SCHEMA IF NOT EXISTS tailblame;

-- A writer that no trigger covers needs USAGE on the schema and INSERT (key) on this table.
CREATE TABLE IF NOT EXISTS tailblame.changes (
  key text NOT NULL,
  xid xid8 NOT NULL DEFAULT pg_current_xact_id()
) WITH (vacuum_truncate = off);
CREATE INDEX IF NOT EXISTS changes_xid ON tailblame.changes (xid);
ALTER TABLE tailblame.changes REPLICA IDENTITY FULL;

CREATE TABLE IF NOT EXISTS tailblame.changes_head (
  sole boolean PRIMARY KEY DEFAULT true CHECK (sole),
  run timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
  mark pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
  marked_at timestamptz NOT NULL DEFAULT now(),
  kept_since pg_snapshot NOT NULL DEFAULT pg_current_snapshot(),
  deleted_below xid8 NOT NULL DEFAULT '0',
  stamps int[] NOT NULL DEFAULT '{0}',
  stamped_at timestamptz NOT NULL DEFAULT 'epoch'
);
INSERT INTO tailblame.changes_head DEFAULT VALUES ON CONFLICT DO NOTHING;

-- Readers call this. It keeps the last 30 to 60 s of changes, and deletes some older ones.
CREATE OR REPLACE FUNCTION tailblame.changes_prune() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  head tailblame.changes_head;
  floor xid8;
BEGIN
  SELECT * INTO head FROM tailblame.changes_head FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN; END IF;
  PERFORM set_config('tailblame.pruning', 'on', true);
  IF abs(extract(epoch FROM now() - head.stamped_at)) > 1 THEN
    UPDATE tailblame.changes_head
    SET stamps = (trunc(random() * 65536)::int || stamps)[1:100], stamped_at = now();
  END IF;
  floor := pg_snapshot_xmax(head.kept_since);
  IF head.run <> pg_postmaster_start_time() THEN
    UPDATE tailblame.changes_head SET run = DEFAULT,
      mark = DEFAULT, marked_at = DEFAULT, kept_since = DEFAULT, deleted_below = DEFAULT;
  ELSIF head.deleted_below < floor THEN
    WITH gone AS (
      DELETE FROM tailblame.changes WHERE ctid = ANY(ARRAY(
        SELECT ctid FROM tailblame.changes WHERE xid >= head.deleted_below AND xid < floor
          AND pg_visible_in_snapshot(xid, head.kept_since)
        ORDER BY xid LIMIT 20000))
      RETURNING xid)
    UPDATE tailblame.changes_head
    SET deleted_below = coalesce((SELECT xid FROM gone ORDER BY xid OFFSET 19999), floor);
  ELSIF abs(extract(epoch FROM now() - head.marked_at)) > 30 THEN
    -- Deleting goes back for the transactions that it passed while they were running.
    UPDATE tailblame.changes_head SET kept_since = mark, mark = DEFAULT, marked_at = DEFAULT,
      deleted_below = least(deleted_below, (
        SELECT pg_snapshot_xip(kept_since) EXCEPT SELECT pg_snapshot_xip(mark) ORDER BY 1 LIMIT 1));
  END IF;
END $$;
REVOKE ALL ON FUNCTION tailblame.changes_prune FROM PUBLIC;

-- Rows that anyone else deletes may not have been read, so every key counts as changed.
CREATE OR REPLACE FUNCTION tailblame.changes_lost() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tailblame.changes (key) VALUES ('{}*');
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER lost AFTER DELETE OR UPDATE ON tailblame.changes
WHEN (current_setting('tailblame.pruning', true) IS DISTINCT FROM 'on')
EXECUTE FUNCTION tailblame.changes_lost();

GRANT USAGE ON SCHEMA tailblame TO "follower";
GRANT SELECT ON tailblame.changes, tailblame.changes_head TO "follower";
GRANT EXECUTE ON FUNCTION tailblame.changes_prune TO "follower";

DO $$ BEGIN PERFORM watched.product_id::text FROM prices watched LIMIT 0; END $$;
CREATE OR REPLACE FUNCTION tailblame.changes_ebb029a84e95f57d() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET DateStyle = ISO SET TimeZone = UTC SET IntervalStyle = postgres SET bytea_output = hex
SET extra_float_digits = 1 AS $$
DECLARE
  old_key text;
  new_key text;
BEGIN
  BEGIN
    old_key := OLD.product_id::text;
    new_key := NEW.product_id::text;
  EXCEPTION WHEN datatype_mismatch THEN
    EXECUTE $keys$ SELECT ($1).product_id::text, ($2).product_id::text $keys$ INTO old_key, new_key USING OLD, NEW;
  END;
  INSERT INTO tailblame.changes (key)
  SELECT k FROM (VALUES (old_key), (nullif(new_key, old_key))) keys(k) WHERE k IS NOT NULL;
  RETURN NULL;
END$$;
REVOKE ALL ON FUNCTION tailblame.changes_ebb029a84e95f57d FROM PUBLIC;
CREATE OR REPLACE TRIGGER tailblame_changes AFTER INSERT OR UPDATE OR DELETE ON prices
FOR EACH ROW EXECUTE FUNCTION tailblame.changes_ebb029a84e95f57d();
ALTER TABLE prices ENABLE ALWAYS TRIGGER tailblame_changes;

DO $$ BEGIN PERFORM watched.id::text FROM products watched LIMIT 0; END $$;
CREATE OR REPLACE FUNCTION tailblame.changes_42b4735646d0445c() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET DateStyle = ISO SET TimeZone = UTC SET IntervalStyle = postgres SET bytea_output = hex
SET extra_float_digits = 1 AS $$
DECLARE
  old_key text;
  new_key text;
BEGIN
  BEGIN
    old_key := OLD.id::text;
    new_key := NEW.id::text;
  EXCEPTION WHEN datatype_mismatch THEN
    EXECUTE $keys$ SELECT ($1).id::text, ($2).id::text $keys$ INTO old_key, new_key USING OLD, NEW;
  END;
  INSERT INTO tailblame.changes (key)
  SELECT k FROM (VALUES (old_key), (nullif(new_key, old_key))) keys(k) WHERE k IS NOT NULL;
  RETURN NULL;
END$$;
REVOKE ALL ON FUNCTION tailblame.changes_42b4735646d0445c FROM PUBLIC;
CREATE OR REPLACE TRIGGER tailblame_changes AFTER INSERT OR UPDATE OR DELETE ON products
FOR EACH ROW EXECUTE FUNCTION tailblame.changes_42b4735646d0445c();
ALTER TABLE products ENABLE ALWAYS TRIGGER tailblame_changes;

DO $setup$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
      WHERE tgname = 'tailblame_changes' AND (relkind = 'p' OR relhassubclass))
    OR EXISTS (SELECT xmin FROM pg_event_trigger WHERE evtname = 'tailblame_partitions' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  DROP SCHEMA IF EXISTS tailblame_partitions CASCADE;
  CREATE SCHEMA tailblame_partitions;
  CREATE TABLE tailblame_partitions.log (parent oid NOT NULL);
  GRANT USAGE ON SCHEMA tailblame_partitions TO PUBLIC;
  GRANT SELECT ON tailblame_partitions.log TO PUBLIC;
  CREATE FUNCTION tailblame_partitions.note() RETURNS event_trigger
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    INSERT INTO tailblame_partitions.log
    SELECT DISTINCT inhparent FROM pg_event_trigger_ddl_commands()
    JOIN pg_inherits ON objid IN (inhrelid, inhparent)
    JOIN pg_trigger ON tgrelid = inhparent AND starts_with(tgname, 'tailblame_');
  END $$;
  CREATE EVENT TRIGGER tailblame_partitions ON ddl_command_end
  EXECUTE FUNCTION tailblame_partitions.note();
  ALTER EVENT TRIGGER tailblame_partitions ENABLE ALWAYS;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE 'a watched table has partitions or children, which only an event trigger can follow; run this SQL as a superuser';
END $setup$;
COMMIT;
