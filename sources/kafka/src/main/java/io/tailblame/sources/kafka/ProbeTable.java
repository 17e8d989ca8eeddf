package io.tailblame.sources.kafka;

import io.tailblame.sources.support.Password;
import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one row through which probes enter Debezium's stream, and the checks on the database around
 * it. Any thread may call it.
 */
final class ProbeTable {
  static final String NAME = "tailblame.debezium_probe";

  private static final String MAKE =
      """
      BEGIN;
      CREATE SCHEMA IF NOT EXISTS tailblame;
      CREATE TABLE IF NOT EXISTS %1$s (
        id int PRIMARY KEY, beat bigint NOT NULL, reader text NOT NULL, nanos bigint NOT NULL);
      INSERT INTO %1$s VALUES (1, 0, '', 0) ON CONFLICT DO NOTHING;
      GRANT USAGE ON SCHEMA tailblame TO %2$s;
      GRANT SELECT, UPDATE ON %1$s TO %2$s;
      COMMIT;
      """;

  /** Is one statement that waits for no standby, so no reader holds the row for long. */
  private static final String WRITE =
      """
      UPDATE tailblame.debezium_probe SET beat = beat + 1, reader = ?, nanos = ? WHERE id = 1
      RETURNING txid_current(), set_config('synchronous_commit', 'local', true)
      """;

  /**
   * A crash resets the statistics. TRUNCATE, ALTER and new partitions rewrite the catalog's rows.
   */
  private static final String VIEW =
      """
      WITH RECURSIVE parts(id) AS (
        SELECT unnest(ARRAY(SELECT relid FROM pg_partition_tree(to_regclass(name))) || to_regclass(name))::oid
        FROM unnest(?::text[]) name),
      shown(id) AS (TABLE parts UNION SELECT ev_class FROM shown, pg_depend, pg_rewrite
        WHERE refclassid = 'pg_class'::regclass AND refobjid = id AND classid = 'pg_rewrite'::regclass AND oid = objid),
      types(id) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = ANY(ARRAY(TABLE parts))
        UNION SELECT greatest(typelem, typbasetype) FROM types, pg_type WHERE oid = id)
      SELECT txid_snapshot_xmax(seen), ARRAY(SELECT txid_snapshot_xip(seen)), md5(concat_ws('/',
        extract(epoch FROM pg_postmaster_start_time()),
        (SELECT extract(epoch FROM stats_reset) FROM pg_stat_bgwriter),
        ARRAY(SELECT concat(oid, ':', xmin) FROM pg_publication ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = ANY(ARRAY(TABLE shown)) ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = ANY(ARRAY(TABLE shown)) ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = ANY(ARRAY(TABLE types)) ORDER BY oid),
        ARRAY(
          SELECT concat_ws(':', part.oid, part.relfilenode, part.xmin,
            ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = part.oid ORDER BY attnum),
            ARRAY(SELECT xmin FROM pg_publication_rel WHERE prrelid = part.oid ORDER BY oid))
          FROM pg_class part WHERE part.oid = ANY(ARRAY(TABLE parts)) ORDER BY part.oid)))
      FROM txid_current_snapshot() seen
      """;

  /** Gives the reasons why a table's events may not name every key that changes. */
  private static final String CHECK =
      """
      WITH asked(tab, columns) AS (SELECT to_regclass(?), ?::text[]),
      keys AS (
        SELECT part.oid, relkind, relreplident, attnum, attname, atttypid
        FROM asked, pg_class part JOIN pg_attribute ON attrelid = part.oid
        WHERE part.oid = ANY(ARRAY(SELECT relid FROM pg_partition_tree(tab)) || tab) AND attname = ANY(columns))
      SELECT 'does not exist' FROM asked WHERE tab IS NULL
      UNION ALL SELECT 'has no column ' || name FROM asked, unnest(columns) name
        WHERE name NOT IN (SELECT attname FROM keys)
      UNION ALL SELECT format('has a key in %I, which Debezium may spell otherwise than lookups do. Use a column of type integer, text or uuid', attname)
        FROM keys WHERE atttypid <> ALL('{int2, int4, int8, text, varchar, uuid}'::regtype[])
      UNION ALL SELECT format('does not log the old value of %I. Run ALTER TABLE %s REPLICA IDENTITY FULL', attname, oid::regclass)
        FROM keys WHERE relreplident <> 'f' AND NOT EXISTS (
          SELECT FROM pg_index WHERE indrelid = keys.oid AND attnum = ANY(indkey[0 : indnkeyatts - 1])
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
      UNION ALL SELECT 'has tables that inherit from it, whose events go to other topics'
        FROM asked, pg_inherits, pg_class WHERE inhparent = tab AND oid = tab AND relkind <> 'p'
      UNION ALL SELECT 'is not published whole, in one publication with tailblame.debezium_probe. Have the connector capture both'
        FROM asked WHERE NOT EXISTS (
          SELECT FROM pg_publication JOIN pg_publication_tables own USING (pubname) JOIN pg_publication_tables probe USING (pubname)
          WHERE pubinsert AND pubupdate AND pubdelete AND to_jsonb(own) ->> 'rowfilter' IS NULL
            AND (own.schemaname, own.tablename) = (
              SELECT nspname, relname FROM pg_class JOIN pg_namespace space ON space.oid = relnamespace WHERE pg_class.oid = tab)
            AND (probe.schemaname, probe.tablename) = ('tailblame', 'debezium_probe'))
      """;

  private final String url;
  private final String user;
  private final Password password;
  private final SortedMap<String, KeyPattern> watched;

  ProbeTable(
      String url,
      String user,
      @Nullable Supplier<String> password,
      SortedMap<String, KeyPattern> watched) {
    this.url = url;
    this.user = user;
    this.password = new Password(url.replaceFirst("\\?.*", ""), password);
    this.watched = watched;
  }

  static String sql(String user) {
    return MAKE.formatted(NAME, '"' + user.replace("\"", "\"\"") + '"');
  }

  Connection connect() throws SQLException {
    return password.use(
        this::logIn,
        failure -> failure instanceof SQLException e && "28P01".equals(e.getSQLState()));
  }

  private Connection logIn(@Nullable String secret) throws SQLException {
    Properties login = new Properties();
    login.putAll(
        Map.of(
            "user",
            user,
            "ApplicationName",
            "tailblame",
            "targetServerType",
            "primary",
            "connectTimeout",
            "2",
            "socketTimeout",
            "5"));
    if (secret != null) {
      login.setProperty("password", secret);
    }
    // DriverManager.getConnection would quote the URL, with any secret in it.
    return DriverManager.getDriver(url).connect(url, login);
  }

  /** Writes a probe, and returns its transaction. */
  int write(Connection connection, String reader, long nanos) throws SQLException, Refusal {
    try (PreparedStatement write = connection.prepareStatement(WRITE)) {
      write.setQueryTimeout(3);
      write.setString(1, reader);
      write.setLong(2, nanos);
      ResultSet row = write.executeQuery();
      if (row.next()) {
        return (int) row.getLong(1);
      }
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).startsWith("42")) { // Missing, or not granted.
        throw e;
      }
    }
    throw new Refusal("cannot write to " + NAME + ". Run the SQL that 'tailblame sql' prints");
  }

  DatabaseView view(Connection connection, int probeXid) throws SQLException {
    try (PreparedStatement view = connection.prepareStatement(VIEW)) {
      Object[] tables =
          Stream.concat(watched.keySet().stream(), Stream.of(NAME))
              .map(ProbeTable::quoted)
              .toArray();
      view.setArray(1, connection.createArrayOf("text", tables));
      ResultSet row = view.executeQuery();
      row.next();
      Set<Integer> running =
          Stream.of((Long[]) row.getArray(2).getArray())
              .map(Long::intValue)
              .collect(Collectors.toSet());
      return new DatabaseView(row.getString(3), probeXid, (int) row.getLong(1), running);
    }
  }

  /** Refuses a watched table whose events may not name every key that changes. */
  void check(Connection connection) throws SQLException, Refusal {
    try (PreparedStatement check = connection.prepareStatement(CHECK)) {
      for (var table : watched.entrySet()) {
        Object[] columns = table.getValue().fields().stream().map(field -> field.get(0)).toArray();
        check.setString(1, quoted(table.getKey()));
        check.setArray(2, connection.createArrayOf("text", columns));
        ResultSet reasons = check.executeQuery();
        if (reasons.next()) {
          throw new Refusal("the table " + table.getKey() + " " + reasons.getString(1));
        }
      }
    }
  }

  private static String quoted(String table) {
    return '"' + table.replace(".", "\".\"") + '"';
  }
}
