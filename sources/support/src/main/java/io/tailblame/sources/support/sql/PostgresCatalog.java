package io.tailblame.sources.support.sql;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * What can change a value in PostgreSQL with no write to a watched row. None of it locks a user's
 * table.
 *
 * <p>Every feed's epoch rests on the {@link #HISTORY}. A feed that does not see its source's own
 * session adds one of the versions below, and {@link PostgresReloads}. It then gives that source
 * {@link ChangeTable#SETTLING} to leave an old primary.
 */
public final class PostgresCatalog {
  /**
   * An expression that names one unbroken history of the session's database. Recovery from a
   * backend's crash can undo commits that fetches have seen, and it resets the statistics. A copy
   * of the database can take over its name, with the same catalog.
   */
  public static final String HISTORY =
      """
      (SELECT extract(epoch FROM pg_postmaster_start_time())::text
          || (extract(epoch FROM stats_reset), d.oid)::text
        FROM pg_stat_archiver, pg_database d WHERE datname = current_database())""";

  /** A query may call any function but a trigger's, and nothing records what a function calls. */
  private static final String FUNCTIONS =
      """
      (SELECT sum(hashtextextended((oid, xmin)::text, 0)) FROM pg_proc
        WHERE oid >= 16384 AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
          AND pronamespace <> ALL(ARRAY(SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_temp_|tailblame(_|$))')))""";

  /** A partition that is attached and removed leaves a trace only in the statistics. */
  private static final String ATTACHMENTS =
      """
      (SELECT pg_stat_get_tuples_inserted('pg_inherits'::regclass)
        WHERE current_setting('server_version_num')::int >= 150000
          AND EXISTS (SELECT FROM pg_class WHERE oid = ANY(%s) AND (relkind = 'p' OR relhassubclass)))""";

  /**
   * It follows PostgreSQL's own record of dependencies, and so needs no list of kinds of DDL. Roles
   * decide values only under row security, and some sites make new ones all day. A table that a
   * view merely joins counts only by its definition, since reports truncate and refresh those. A
   * policy that is made and dropped leaves a trace only in the statistics.
   */
  private static final String VERSION =
      """
      (WITH RECURSIVE shown(id) AS (SELECT unnest(%s)
        UNION SELECT next FROM shown, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = id
          UNION ALL SELECT (SELECT oid FROM pg_class WHERE relkind = 'v' AND relpersistence <> 't'
              AND oid = (SELECT ev_class FROM pg_rewrite WHERE oid = objid))
            FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = id
              AND classid = 'pg_rewrite'::regclass OFFSET 0) above(next)),
      used(catalog, id) AS (SELECT 'pg_class'::regclass::oid, id FROM shown
        UNION SELECT below.* FROM used, LATERAL (
          SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = id
          UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = id
          UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = id
          UNION ALL SELECT 'pg_class'::regclass::oid, typrelid FROM pg_type
            WHERE oid = id AND typrelid <> 0 OFFSET 0) below),
      found(ids) AS MATERIALIZED (SELECT ARRAY(SELECT id FROM used WHERE id IS NOT NULL)),
      here AS (SELECT oid, xmin AS made FROM pg_database WHERE datname = current_database())
      SELECT encode(sha256(string_agg(part, ',' ORDER BY part COLLATE "C")::bytea), 'hex') FROM found, LATERAL (
        SELECT CASE WHEN relkind IN ('v', 'c') OR oid IN (TABLE shown) THEN (tableoid, oid, xmin)::text
            ELSE (oid, hashname(relname), relnamespace, relowner, relrowsecurity, relforcerowsecurity)::text END
          FROM pg_class WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, attrelid, xmin)::text FROM pg_attribute WHERE attrelid = ANY(ids) AND attnum > 0
        UNION ALL SELECT (tableoid, inhrelid, xmin)::text FROM pg_inherits WHERE inhrelid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_rewrite WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_policy WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_type WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_enum WHERE enumtypid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_proc WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_collation WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_ts_dict WHERE oid = ANY(ids)
        UNION ALL SELECT (tableoid, mapcfg, xmin)::text FROM pg_ts_config_map WHERE mapcfg = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_cast WHERE castsource = ANY(ids)
        UNION ALL SELECT (tableoid, oid, xmin)::text FROM pg_namespace
          WHERE oid = ANY(ids) AND nspname <> 'tailblame'
        UNION ALL SELECT here::text FROM here
        UNION ALL SELECT (tableoid, setrole, xmin)::text FROM pg_db_role_setting
          WHERE setdatabase IN (0, (SELECT oid FROM here))
            AND EXISTS (SELECT FROM unnest(setconfig) setting WHERE setting !~ '^(log_[a-z_]+|[a-z_]+_(timeout|mem))=')
        UNION ALL SELECT * FROM (SELECT (roleid, member, xmin)::text FROM pg_auth_members
            UNION ALL SELECT (oid, rolsuper, rolinherit, rolbypassrls)::text FROM pg_roles
              WHERE rolsuper OR rolbypassrls OR NOT rolinherit
            UNION ALL SELECT pg_stat_get_tuples_inserted('pg_policy'::regclass)::text
              WHERE current_setting('server_version_num')::int >= 150000) roles
          WHERE EXISTS (SELECT FROM pg_class WHERE oid = ANY(ids) AND relrowsecurity)) parts(part))""";

  /**
   * A session that waits for a lock does not notice that its client has gone, so the server must
   * end the wait. It does so before a user's statement could be aborted for a deadlock with ours.
   */
  private static final String TRANSACTION =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL role TO DEFAULT;
      SET LOCAL lock_timeout = '500ms'; SET LOCAL statement_timeout = '%ds';
      SET LOCAL synchronous_commit = local; SET LOCAL jit = off;
      %s; COMMIT
      """;

  private PostgresCatalog() {}

  /**
   * Returns an expression that changes with any DDL that could change what is read from some
   * tables, their partitions or their views.
   *
   * @param tables an expression for an array of their OIDs
   */
  public static String version(String tables) {
    return VERSION.formatted(tables);
  }

  /** Does the same for a query that the feed does not know, which may call functions. */
  public static String versionForAnyQuery(String tables) {
    return "concat(%s, %s)".formatted(version(tables), FUNCTIONS);
  }

  /**
   * Returns what a feed must watch beside the {@link #version}, if it has neither the query nor an
   * event trigger to show it each new partition. None of it bears on which writes the feed gets.
   */
  public static String surroundings(String tables) {
    return "concat(%s, '/', %s)".formatted(FUNCTIONS, ATTACHMENTS.formatted(tables));
  }

  /** Returns the {@link #HISTORY}. */
  public static String history(Connection connection) throws SQLException {
    return Jdbc.ask(connection, "SELECT " + HISTORY);
  }

  /**
   * Returns a transaction that is sent in one piece, so that a paused client holds nothing. It
   * waits for no standby.
   */
  public static String transaction(int limitSeconds, String statements) {
    return TRANSACTION.formatted(limitSeconds, statements);
  }
}
