package io.tailblame.sources.kafka;

import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Password;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.sources.support.sql.PostgresSetup;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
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

  private static final String COLUMNS =
      "id int PRIMARY KEY, beat bigint NOT NULL, reader text NOT NULL, nanos bigint NOT NULL";

  private static final String FILL =
      """
      IF (SELECT relreplident <> 'f' FROM pg_class WHERE oid = '%1$s'::regclass) THEN
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
      END IF;
      INSERT INTO %1$s VALUES (1, 0, '', 0) ON CONFLICT DO NOTHING;
      GRANT USAGE ON SCHEMA tailblame TO %2$s;
      GRANT SELECT, UPDATE ON %1$s TO %2$s;
      """;

  /** The server gives up on a statement before the socket does, so no session is left behind. */
  private static final int STATEMENT_SECONDS = 4;

  private static final String WRITE =
      """
      UPDATE tailblame.debezium_probe SET beat = beat + 1, reader = ?, nanos = ? WHERE id = 1
      RETURNING txid_current()
      """;

  /** Debezium sends each change of a primary key as a delete and an insert. */
  private static final String TRIAL =
      """
      UPDATE tailblame.debezium_probe SET id = 2 WHERE id = 1;
      UPDATE tailblame.debezium_probe SET id = 1 WHERE id = 2;
      UPDATE tailblame.debezium_probe SET id = 1 WHERE id = 1;
      """;

  /** Two inserts, two deletes, an update that changes nothing, and the probe itself. */
  static final int TRIAL_EVENTS = 6;

  private static final String LOGS_OLD_ROWS =
      """
      WITH RECURSIVE parts(id) AS (SELECT to_regclass(name)::oid FROM unnest(?::text[]) name
        UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = id)
      SELECT FROM pg_class WHERE oid = ANY(ARRAY(TABLE parts)) AND relreplident = 'f' LIMIT 1
      """;

  /** A publication's tables and schemas each depend on it. An index is the replica identity. */
  private static final String VIEW =
      """
      WITH RECURSIVE asked(id) AS (SELECT to_regclass(name)::oid FROM unnest(?::text[]) name),
      above(id) AS (TABLE asked UNION SELECT inhparent FROM pg_inherits JOIN above ON inhrelid = id),
      below(id) AS (TABLE asked UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = id)
      SELECT txid_snapshot_xmax(seen), ARRAY(SELECT txid_snapshot_xip(seen)), md5(concat_ws('/',
        %3$s,
        ARRAY(SELECT concat(indexrelid, ':', xmin) FROM pg_index
          WHERE indrelid = ANY(ARRAY(TABLE below)) AND (indisprimary OR indisreplident) ORDER BY indexrelid),
        ARRAY(SELECT concat(oid, ':', xmin) FROM pg_publication ORDER BY oid),
        ARRAY(SELECT xmin FROM pg_publication_rel WHERE prrelid = ANY(ARRAY(TABLE above)) ORDER BY oid),
        ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_publication'::regclass
          AND classid <> 'pg_publication_rel'::regclass ORDER BY objid),
        %1$s)),
        pg_current_wal_lsn() - '0/0', slot_name, active_pid, restart_lsn - '0/0', %2$s, %4$s
      FROM txid_current_snapshot() seen LEFT JOIN pg_replication_slots
        ON database = current_database() AND NOT temporary AND slot_name !~ '^tailblame(_[0-9a-f]+){4}$'
      """
          .formatted(
              PostgresCatalog.version("ARRAY(TABLE asked)"),
              PostgresReloads.LOADED,
              PostgresCatalog.HISTORY,
              PostgresCatalog.surroundings("ARRAY(TABLE asked)"));

  /**
   * Gives the reasons why a table's events may not name every key that changes. It reads only the
   * catalog's tables, since {@code pg_partition_tree} and {@code pg_publication_tables} lock the
   * user's. Any publication that carries the probes may be the connector's, unless that is named.
   */
  private static final String CHECK =
      """
      WITH RECURSIVE asked(tab, columns, publication, probe) AS (
        SELECT to_regclass(?)::oid, ?::text[], ?::text, to_regclass('tailblame.debezium_probe')::oid),
      parts(id) AS (SELECT tab FROM asked UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = id),
      above(id) AS (SELECT tab FROM asked UNION SELECT inhparent FROM above, pg_inherits, pg_class
        WHERE inhrelid = id AND oid = id AND relispartition),
      keys AS (
        SELECT part.oid, relkind, relreplident, attnum, attname, atttypid, attgenerated
        FROM asked, pg_class part JOIN pg_attribute ON attrelid = part.oid
        WHERE part.oid = ANY(ARRAY(TABLE parts)) AND attname = ANY(columns)),
      listed(pub, id, filtered) AS (
        SELECT p.oid, c.oid, to_jsonb(r) ->> 'prqual' IS NOT NULL
        FROM asked JOIN pg_class c ON c.oid = ANY(ARRAY(TABLE above) || probe) CROSS JOIN pg_publication p
        LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid
        WHERE puballtables OR prrelid IS NOT NULL OR EXISTS (
          SELECT FROM pg_depend own JOIN pg_depend space USING (classid, objid)
          WHERE own.refclassid = 'pg_publication'::regclass AND own.refobjid = p.oid
            AND space.refclassid = 'pg_namespace'::regclass AND space.refobjid = relnamespace)),
      carriers(name, whole) AS (
        SELECT pubname, pubinsert AND pubdelete AND (
          SELECT bool_and(NOT filtered AND CASE WHEN pubviaroot THEN id = tab ELSE relkind <> 'p' END)
          FROM listed, pg_class c WHERE pub = p.oid AND id <> probe AND c.oid = tab)
        FROM asked, pg_publication p WHERE pubupdate AND pubname = coalesce(publication, pubname)
          AND (p.oid, probe) IN (SELECT pub, id FROM listed))
      SELECT 'does not exist' FROM asked WHERE tab IS NULL
      UNION ALL SELECT 'has tables that inherit from it, whose events go to other topics'
        FROM asked, pg_inherits, pg_class WHERE inhparent = tab AND oid = tab AND relkind <> 'p'
      UNION ALL SELECT 'has no column ' || name FROM asked, unnest(columns) name
        WHERE name NOT IN (SELECT attname FROM keys)
      UNION ALL SELECT format('has a key in %I, which Debezium may spell otherwise than lookups do. Use a column of type integer, text or uuid', attname)
        FROM keys WHERE atttypid <> ALL('{int2, int4, int8, text, varchar, uuid}'::regtype[])
      UNION ALL SELECT format('does not log the old value of %I. Run ALTER TABLE %s REPLICA IDENTITY USING INDEX, with a unique index that holds that column. REPLICA IDENTITY FULL will do too, but on PostgreSQL 18 or later it fails the updates of a table that has a generated column', attname, oid::regclass)
        FROM keys WHERE relreplident <> 'f' AND NOT EXISTS (
          SELECT FROM pg_index WHERE indrelid = keys.oid AND attnum = ANY(indkey[0 : indnkeyatts - 1])
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
      UNION ALL SELECT format('has a key in the virtual column %I, which is not logged', attname)
        FROM keys WHERE attgenerated = 'v'
      UNION ALL SELECT format('has a key in the generated column %I, which is not published. Spell the key from the columns behind it, or on PostgreSQL 18 set the publication''s publish_generated_columns', attname)
        FROM keys, carriers JOIN pg_publication p ON pubname = name
        WHERE attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' IS DISTINCT FROM 's'
      UNION ALL SELECT format('has rows in %s, which is unlogged or foreign, so its writes give no events', oid::regclass)
        FROM pg_class WHERE oid = ANY(ARRAY(TABLE parts)) AND (relpersistence <> 'p' OR relkind = 'f')
      UNION ALL SELECT 'may have updates that the connector skips. Run the SQL that ''tailblame sql'' prints again, so that the feed can test that'
        FROM asked, pg_class WHERE oid = probe AND relreplident <> 'f'
          AND EXISTS (SELECT FROM pg_class WHERE oid = ANY(ARRAY(TABLE parts)) AND relreplident = 'f')
      UNION ALL SELECT 'is not published whole, in one publication with tailblame.debezium_probe. Have the connector capture both'
        WHERE NOT EXISTS (TABLE carriers)
      UNION ALL SELECT format('is not published whole in %I. Have the connector capture it, or if the connector uses another publication, name that as the feed''s publication', name)
        FROM carriers WHERE whole IS NOT TRUE
      """;

  private static final Shared<ProbeWriter> WRITERS = new Shared<>();

  final ProbeWriter writer;
  private final DatabaseUrl url;
  private final String user;
  private final Password password;
  private final SortedMap<String, KeyPattern> watched;
  private final @Nullable String publication;

  ProbeTable(
      String url,
      String user,
      @Nullable Supplier<String> password,
      SortedMap<String, KeyPattern> watched,
      @Nullable String publication,
      NameWatch.Resolver resolver) {
    this.url = new DatabaseUrl(url, resolver);
    this.user = user;
    this.password = new Password(url.replaceFirst("\\?.*", ""), password);
    this.watched = watched;
    this.publication = publication;
    writer = WRITERS.get(url, ProbeWriter::new);
  }

  /** Returns a probe's reading of the clock, which is odd for a trial and never later than this. */
  static long stamp(long nanos, boolean trial) {
    return (nanos & ~1L) - (trial ? 1 : 0);
  }

  /** Returns whether a probe's transaction also makes each kind of write that may be skipped. */
  static boolean isTrial(long stamp) {
    return (stamp & 1) == 1;
  }

  static String sql(String user) {
    return PostgresSetup.loggedTable(
        NAME, COLUMNS, "true", FILL.formatted(NAME, PostgresSetup.quoted(user)));
  }

  Connection connect() throws SQLException, Refusal {
    String dialled = url.toDial();
    return password.use(
        secret -> logIn(dialled, secret),
        failure -> failure instanceof SQLException e && "28P01".equals(e.getSQLState()));
  }

  private Connection logIn(String dialled, @Nullable String secret) throws SQLException {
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
    // A pooler would mix up named statements. This follows the URL's options, and so outranks them.
    String unnamed = dialled + (dialled.contains("?") ? "&" : "?") + "prepareThreshold=0";
    // DriverManager.getConnection would quote the URL, with any secret in it.
    return DriverManager.getDriver(dialled).connect(unnamed, login);
  }

  /** Writes a probe, and returns its transaction. */
  int write(Connection connection, String reader, long nanos) throws SQLException, Refusal {
    try (PreparedStatement write = prepare(connection, isTrial(nanos) ? TRIAL + WRITE : WRITE)) {
      write.setString(1, reader);
      write.setLong(2, nanos);
      ResultSet row = rows(write);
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

  DatabaseView view(Connection connection, PostgresReloads reloads, int probeXid)
      throws SQLException, Refusal {
    try (PreparedStatement view = prepare(connection, VIEW)) {
      Object[] tables =
          Stream.concat(watched.keySet().stream(), Stream.of(NAME))
              .map(ProbeTable::quoted)
              .toArray();
      view.setArray(1, connection.createArrayOf("text", tables));
      ResultSet row = rows(view);
      row.next();
      String loaded = row.getString(8);
      reloads.require(connection, loaded);
      String surroundings = loaded + " " + row.getString(9);
      Set<Integer> running =
          Stream.of((Long[]) row.getArray(2).getArray())
              .map(Long::intValue)
              .collect(Collectors.toSet());
      String history = row.getString(3);
      int nextXid = (int) row.getLong(1);
      long logEnd = row.getLong(4);
      Map<String, DatabaseView.Slot> slots = new HashMap<>();
      for (boolean more = row.getString(5) != null; more; more = row.next()) {
        slots.put(row.getString(5), new DatabaseView.Slot(row.getLong(6), row.getLong(7)));
      }
      return new DatabaseView(history, surroundings, probeXid, nextXid, running, logEnd, slots);
    }
  }

  boolean logsOldRows(Connection connection) throws SQLException {
    try (PreparedStatement query = prepare(connection, LOGS_OLD_ROWS)) {
      query.setObject(1, watched.keySet().stream().map(ProbeTable::quoted).toArray(String[]::new));
      return rows(query).next();
    }
  }

  /** Refuses a watched table whose events may not name every key that changes. */
  void check(Connection connection) throws SQLException, Refusal {
    try (PreparedStatement check = prepare(connection, CHECK)) {
      for (var table : watched.entrySet()) {
        Object[] columns = table.getValue().fields().stream().map(field -> field.get(0)).toArray();
        check.setString(1, quoted(table.getKey()));
        check.setArray(2, connection.createArrayOf("text", columns));
        check.setString(3, publication);
        ResultSet reasons = rows(check);
        if (reasons.next()) {
          throw new Refusal("the table " + table.getKey() + " " + reasons.getString(1));
        }
      }
    }
  }

  private static PreparedStatement prepare(Connection connection, String query)
      throws SQLException {
    return connection.prepareStatement(PostgresCatalog.transaction(STATEMENT_SECONDS, query));
  }

  /** Runs a transaction, and returns the rows of its one query. */
  private static ResultSet rows(PreparedStatement transaction) throws SQLException {
    boolean isQuery = transaction.execute();
    while (!isQuery && transaction.getUpdateCount() != -1) {
      isQuery = transaction.getMoreResults();
    }
    return transaction.getResultSet();
  }

  private static String quoted(String table) {
    return '"' + table.replace(".", "\".\"") + '"';
  }
}
