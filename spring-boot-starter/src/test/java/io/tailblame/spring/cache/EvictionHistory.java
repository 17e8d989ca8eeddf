package io.tailblame.spring.cache;

/**
 * Keeps each eviction that commits on PostgreSQL, and its transaction, in the table {@code
 * history}. The change table is no such record. Even its first reader deletes rows, namely those
 * that an app wrote before that reader had connected.
 */
final class EvictionHistory {
  /** Run it before an app makes its change table. Running it again empties the history. */
  static final String SCHEMA =
      """
      DROP TABLE IF EXISTS history;
      CREATE TABLE history (key text, xid xid8, place serial);
      CREATE OR REPLACE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
        'BEGIN INSERT INTO public.history VALUES (NEW.key, NEW.xid); RETURN NULL; END';
      CREATE OR REPLACE FUNCTION begin_keeping() RETURNS event_trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF 'tailblame.evictions' IN (SELECT object_identity FROM pg_event_trigger_ddl_commands()) THEN
          CREATE TRIGGER keep AFTER INSERT ON tailblame.evictions
          FOR EACH ROW EXECUTE FUNCTION public.keep();
        END IF;
      END $$;
      DROP EVENT TRIGGER IF EXISTS begin_keeping;
      CREATE EVENT TRIGGER begin_keeping ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
      EXECUTE FUNCTION begin_keeping();
      """;

  private EvictionHistory() {}
}
