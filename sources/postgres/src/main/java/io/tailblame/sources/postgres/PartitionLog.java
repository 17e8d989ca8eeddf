package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A record of each partition or child that a watched table has had.
 *
 * <p>One that is attached and removed between two rounds fires no row's trigger, and leaves nothing
 * in the catalog. Only an event trigger sees it. That runs in everyone's DDL, so all that it uses
 * is in a schema that only a superuser can change.
 */
final class PartitionLog {
  private static final String NEEDS_SUPERUSER =
      "a watched table has partitions or children, which only an event trigger can follow";

  private static final String SQL =
      """

      IF EXISTS (SELECT FROM pg_class WHERE oid = ANY(%s) AND (relkind = 'p' OR relhassubclass))
        AND NOT EXISTS (%s)
      THEN BEGIN
        DROP SCHEMA IF EXISTS tailblame_partitions CASCADE;
        CREATE SCHEMA tailblame_partitions;
        CREATE UNLOGGED TABLE tailblame_partitions.log (parent oid NOT NULL);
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
        RAISE '%s; run this SQL as a superuser';
      END; END IF;
      """;

  private static final String TRIGGER =
      "SELECT xmin FROM pg_event_trigger WHERE evtname = 'tailblame_partitions' AND evtenabled = 'A'";

  private static final String COUNT =
      "SELECT count(*) FROM tailblame_partitions.log WHERE parent = ANY(?::text[]::oid[])";

  private PartitionLog() {}

  /** Returns what makes the record, if any table in this array of OIDs needs it. */
  static String sql(String tables) {
    return SQL.formatted(tables, TRIGGER, NEEDS_SUPERUSER);
  }

  /** Returns text that changes whenever one of these tables, by OID, gains a partition. */
  static String version(Connection connection, List<String> parents) throws SQLException, Refusal {
    List<List<String>> trigger = Jdbc.rows(connection, TRIGGER);
    if (trigger.isEmpty()) {
      throw new Refusal(NEEDS_SUPERUSER + "; as a superuser, " + ChangeSchema.FIX);
    }
    return trigger + Jdbc.ask(connection, COUNT, (Object) parents.toArray(String[]::new));
  }
}
