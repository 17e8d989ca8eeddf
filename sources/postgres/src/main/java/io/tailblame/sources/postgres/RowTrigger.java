package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.KeyTemplate;
import java.util.stream.Stream;

/** The trigger that logs a watched table's keys. It runs in users' writes, and must fail none. */
final class RowTrigger {
  /** Whoever adds a partition needs EXECUTE. Without USAGE on the schema, that allows no more. */
  private static final String SQL =
      """

      CREATE OR REPLACE FUNCTION %2$s() RETURNS trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
      SET DateStyle = ISO SET TimeZone = UTC SET IntervalStyle = postgres SET bytea_output = hex
      SET extra_float_digits = 1 AS $$%3$s$$;
      GRANT EXECUTE ON FUNCTION %2$s TO PUBLIC;
      CREATE OR REPLACE TRIGGER "%4$s" AFTER INSERT OR UPDATE OR DELETE ON %1$s
      FOR EACH ROW EXECUTE FUNCTION %2$s();
      ALTER TABLE %1$s ENABLE ALWAYS TRIGGER "%4$s";
      """;

  /** A writer's session keeps its plan when a column changes its type, and that plan then fails. */
  private static final String BODY =
      """

      DECLARE
        old_key text;
        new_key text;
        sampled boolean := date_part('microseconds', clock_timestamp())::int %% 4093 = 0;
      BEGIN%6$s
        -- With no reader to delete old rows, writers do. A subscriber's copy of this trigger has none.
        IF current_setting('%1$s_unread', true) = pg_current_xact_id()::text THEN
          RETURN NULL;
        ELSIF sampled OR current_setting('session_replication_role') = 'replica' THEN
          IF NOT EXISTS (SELECT FROM %1$s_head
              WHERE run = pg_postmaster_start_time() AND stamped_at > now() - %7$s) THEN
            PERFORM set_config('%1$s_unread', pg_current_xact_id()::text, true);
            IF (sampled OR hashtext(pg_current_xact_id()::text) %% 64 = 0)
                AND current_setting('transaction_isolation') = 'read committed' THEN
              DELETE FROM %1$s WHERE ctid = ANY(ARRAY(
                SELECT ctid FROM %1$s ORDER BY xid LIMIT 20000 FOR UPDATE SKIP LOCKED));
            END IF;
            INSERT INTO %1$s (key) VALUES ('{}*');
            RETURN NULL;
          END IF;
        END IF;
        BEGIN
          old_key := %2$s;
          new_key := %3$s;
        EXCEPTION WHEN datatype_mismatch OR undefined_column THEN
          BEGIN
            EXECUTE $keys$ SELECT %4$s,
              %5$s $keys$ INTO old_key, new_key USING OLD, NEW;
          EXCEPTION WHEN undefined_column THEN
            new_key := '{}*';
          END;
        END;
        INSERT INTO %1$s (key)
        SELECT k FROM (VALUES (old_key), (nullif(new_key, old_key))) keys(k) WHERE k IS NOT NULL;
        RETURN NULL;
      END""";

  /** The function outlives a change table whose schema is dropped, and so do its triggers. */
  private static final String UNLESS_DROPPED =
      "\n  IF to_regclass('%s') IS NULL THEN RETURN NULL; END IF;";

  /**
   * Lets rows wait for readers whose machines have lost power, if a new reader could take them all
   * at once.
   */
  static final String WAIT_FOR_READERS =
      "interval '1 minute' * CASE WHEN pg_relation_size('%s') < 32e6 THEN 15 ELSE 1 END";

  /** Unlike {@code IF NOT EXISTS}, this needs no right to make a schema once there is one. */
  private static final String SCHEMA =
      "\nIF to_regnamespace('%1$s') IS NULL THEN CREATE SCHEMA %1$s; END IF;";

  /** A dump that has the change table could not drop its schema if that gained a function. */
  private static final String SHARED_IF_MADE_WITH_TABLE =
      """

      IF table_is_new OR EXISTS (SELECT FROM pg_trigger
        WHERE tgrelid = to_regclass(%s) AND tgfoid = to_regproc('%s'))
      THEN%sELSE%sEND IF;
      """;

  /**
   * Gives what PostgreSQL's own casts to text give, which for three types is not what is printed. A
   * cast of the column itself could be a function of the table's owner, and would run with our
   * function's rights. The coalesce sees through a domain.
   */
  private static final String TEXT =
      """
      CASE CASE WHEN num_nulls(%1$s) = 0 THEN pg_typeof(coalesce(%1$s, NULL))::oid ELSE 0 END
              WHEN 0 THEN NULL WHEN 'bool'::regtype THEN concat(%1$s)::bool::text
              WHEN 'inet'::regtype THEN concat(%1$s)::inet::text
              WHEN 'bpchar'::regtype THEN rtrim(concat(%1$s)) ELSE concat(%1$s) END""";

  private static final String OTHER_PATH =
      ". If you have, it may have had another search path, so name the table with its schema";

  private RowTrigger() {}

  static String sql(ChangeSchema schema, String table, KeyTemplate key) {
    // A restore drops a function by its name, and cannot drop one that a newer table shares.
    String text =
        String.join(" || ", key.pieces(SqlText::literal, column -> "row." + column + "::text"));
    String function = schema.function(hash(table + " " + text));
    String apart =
        SCHEMA.formatted(function.replaceFirst("\\..*", ""))
            + SQL.formatted(table, function, body(schema, key, true), schema.trigger());
    if (schema.hasOwnSchema()) {
      return apart;
    }
    String shared = schema.sharedFunction(hash(text));
    return SHARED_IF_MADE_WITH_TABLE.formatted(
        SqlText.literal(table),
        shared,
        SQL.formatted(table, shared, body(schema, key, false), schema.trigger()),
        apart);
  }

  private static String hash(String text) {
    return "%016x".formatted(Key.of(text).hash());
  }

  /** Refuses a table's trigger unless its function has the right body. */
  static void check(ChangeSchema schema, String table, KeyTemplate key, String body)
      throws Refusal {
    if (Stream.of(true, schema.hasOwnSchema())
        .noneMatch(apart -> squeezed(body).equals(squeezed(body(schema, key, apart))))) {
      String fault =
          body.contains("WHEN datatype_mismatch THEN")
              ? "is from tailblame 0.7.0 or earlier, and can fail your writes, backups and migrations"
              : "is missing, disabled or outdated";
      throw new Refusal(
          "the trigger on " + table + " " + fault + "; " + ChangeSchema.FIX + OTHER_PATH);
    }
  }

  /** Takes whether the function is apart from the change table, in a schema of its own. */
  private static String body(ChangeSchema schema, KeyTemplate key, boolean apart) {
    return BODY.formatted(
        schema.table(),
        spell(key, "OLD"),
        spell(key, "NEW"),
        spell(key, "($1)"),
        spell(key, "($2)"),
        apart ? UNLESS_DROPPED.formatted(schema.table()) : "",
        schema.hasOwnSchema() ? WAIT_FOR_READERS.formatted(schema.table()) : "interval '1 minute'");
  }

  /** Returns an expression for a row's key, which is null if any of its columns is. */
  private static String spell(KeyTemplate key, String row) {
    return String.join(
        " || ", key.pieces(SqlText::literal, column -> TEXT.formatted(row + "." + column)));
  }

  /** A migration's file may be indented, or saved with other line ends or without comments. */
  private static String squeezed(String body) {
    return body.replaceAll("(?m)^\\s*--.*", "").strip().replaceAll("\\s*\\R\\s*", "\n");
  }
}
