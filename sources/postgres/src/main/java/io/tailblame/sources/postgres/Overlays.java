package io.tailblame.sources.postgres;

import io.tailblame.source.Position;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a separate change-table feed has seen the policies and the hiding views that a fetch
 * was under. Any thread may call it.
 *
 * <p>Such an object can come and go between two of the feed's looks, and leave no trace. So each
 * fetch lists them, while its query's locks keep them in place. No object gets its OID back, so one
 * that was there at some fetch before the feed's look, and at this fetch after it, was there for
 * the look. Dropping it will then end the feed's epoch.
 *
 * <p>The feed sees nothing else that hides a watched table, so what is read from that is never
 * renewed.
 */
final class Overlays {
  private static final String SQL =
      """
      WITH RECURSIVE named AS (SELECT c.*, array_position(current_schemas(false), nspname) AS place
        FROM pg_namespace n, LATERAL (SELECT oid, relname FROM pg_class
          WHERE relname = ANY(%1$s) AND relnamespace = n.oid OFFSET 0) c
        WHERE nspname = ANY((SELECT current_schemas(false) || %1$s)::name[]) AND NOT starts_with(nspname, 'pg_')),
      reads(top, id) AS (SELECT oid, oid FROM named
        UNION SELECT top, unnest(ARRAY(SELECT refobjid FROM pg_depend
          WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
            AND objid = ANY(ARRAY(SELECT oid FROM pg_rewrite WHERE ev_class = id)))) FROM reads),
      hiding(top, id) AS (SELECT above.oid, below.oid FROM named above JOIN named below USING (relname)
        WHERE above.place < below.place AND (
          SELECT bool_and(tgrelid = below.oid) FROM pg_trigger
          WHERE tgrelid IN (above.oid, below.oid) AND starts_with(tgname, 'tailblame_') AND tgenabled <> 'D'))
      SELECT array_to_string(ARRAY(SELECT top FROM hiding
          UNION SELECT oid FROM pg_policy WHERE polrelid = ANY(ARRAY(SELECT id FROM reads)) ORDER BY 1), ' '),
        EXISTS (TABLE hiding EXCEPT TABLE reads), pg_current_snapshot()""";

  /**
   * What one fetch was under.
   *
   * @param objects the OIDs of the policies, and of whatever hides a watched table
   * @param hidden whether a watched table is hidden by anything but a view of it
   * @param snapshot one that saw those objects
   */
  record Found(String objects, boolean hidden, String snapshot) {
    static final Found NONE = new Found("", false, "");

    /** Reads the row of a {@link #query}. */
    static Found from(ResultSet row) throws SQLException {
      return new Found(row.getString(1), row.getBoolean(2), row.getString(3));
    }
  }

  private record Sighting(String objects, long epoch, Snapshot snapshot) {}

  private @Nullable Sighting first;

  /** Returns the query that lists them for the user's query. */
  static String query(String usersQuery) {
    return SQL.formatted(CatalogSum.words(usersQuery));
  }

  /** Takes where the feed was before the fetch began. */
  boolean wereSeenAt(Position feed, Found found) {
    return found.objects().isEmpty()
        || (!found.hidden() && Stamps.hasReached(feed.offset(), firstSighting(feed, found)));
  }

  /** Another epoch may count transactions from an earlier state of the database. */
  private synchronized Snapshot firstSighting(Position feed, Found found) {
    if (first == null
        || first.epoch() != feed.epoch()
        || !first.objects().equals(found.objects())) {
      first = new Sighting(found.objects(), feed.epoch(), Snapshot.parse(found.snapshot()));
    }
    return first.snapshot();
  }
}
