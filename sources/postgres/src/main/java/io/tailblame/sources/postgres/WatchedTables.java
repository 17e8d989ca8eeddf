package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Shows that the stream names the key of every changed row of the watched tables. Where it would
 * not, the refusal lists the statements to run, in an order that never fails the app's own writes.
 */
final class WatchedTables {
  private static final String FAMILY =
      """
      WITH RECURSIVE family(oid) AS (
        SELECT ?::text::regclass::oid
        UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid)
      SELECT oid FROM family
      """;

  /**
   * All tables at once, since PostgreSQL lists a publication's tables afresh for each statement.
   * Columns that later versions added are read by way of JSON.
   *
   * <p>Only the heap's writes are sure to be decoded. A table of Citus's is an empty heap that
   * depends on that extension.
   */
  private static final String TABLES =
      """
      WITH published AS MATERIALIZED (
        SELECT c.oid, to_jsonb(pt) ->> 'rowfilter' <> '' AS filtered
        FROM pg_publication_tables pt, pg_class c
        WHERE pubname = ?::name AND relname = tablename
          AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = schemaname)),
      watched AS MATERIALIZED (
        SELECT rel, col, rel || ARRAY(SELECT pg_partition_ancestors(rel)::oid) AS lineage
        FROM unnest(?::text[]::oid[], ?::text[]) given(rel, col))
      SELECT c.oid::regclass, key.attname, key.attnum,
        (WITH RECURSIVE key_type(oid) AS (SELECT key.atttypid UNION
          SELECT typbasetype FROM pg_type JOIN key_type USING (oid) WHERE typtype = 'd')
          SELECT typname FROM pg_type WHERE oid = ANY(ARRAY(TABLE key_type)) AND typtype <> 'd'),
        CASE
          WHEN relkind NOT IN ('r', 'p') OR relpersistence <> 'p' OR c.oid < 16384
            THEN 'is not an ordinary logged table, so its changes cannot be followed'
          WHEN store IS NOT NULL THEN format('is stored by %s, whose changes cannot be followed;'
            ' query an ordinary table, or remove watch', store)
          WHEN EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = ANY(lineage)) THEN ?
          WHEN lineage && ARRAY(SELECT oid FROM published WHERE filtered)
            THEN 'is published with a row filter, which would hide changes; remove it'
          WHEN col = '*' THEN NULL
          WHEN key.attname IS NULL THEN format('has no column %s', col)
          WHEN key.attgenerated <> '' THEN 'has a generated key column, which is not replicated'
          WHEN NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = key.attcollation)
            THEN 'has a key column whose collation gives one key several spellings'
        END,
        relkind = 'p' OR lineage && ARRAY(SELECT oid FROM published),
        relhassubclass,
        relreplident = 'f',
        (SELECT (indkey::int2[])[0 : indnkeyatts - 1] FROM pg_index
          WHERE indrelid = c.oid AND indisvalid AND indimmediate
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END),
        ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''
          AND NOT attisdropped AND current_setting('server_version_num')::int >= 180000),
        lineage && ARRAY(
          SELECT prrelid FROM pg_publication_rel r WHERE to_jsonb(r) ->> 'prattrs' IS NOT NULL),
        relkind = 'p', c.oid, lineage,
        EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisprimary AND indimmediate),
        (SELECT min(quote_ident(i.relname)) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
          WHERE indrelid = rel AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL
            AND indexprs IS NULL AND (col = '*' OR key.attnum = ANY((indkey::int2[])[0 : indnkeyatts - 1]))
            AND NOT EXISTS (SELECT FROM pg_attribute a WHERE a.attrelid = rel AND a.attnum = ANY(indkey)
              AND (NOT a.attnotnull OR a.attgenerated <> '')))
      FROM watched JOIN pg_class c ON c.oid = rel
        LEFT JOIN pg_attribute key ON attrelid = rel AND attnum > 0
          AND attname = CASE WHEN col <> '*' THEN (parse_ident(col))[1] END
        LEFT JOIN LATERAL (SELECT amname FROM pg_am
            WHERE oid = relam AND amhandler <> 'pg_catalog.heap_tableam_handler'::regproc
          UNION ALL SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
            WHERE classid = c.tableoid AND objid = rel AND refclassid = e.tableoid AND deptype = 'n'
          LIMIT 1) stores(store) ON true
      ORDER BY c.oid
      """;

  /** The column that a table is watched by, as the stream names it. Its number is 0 for "*". */
  record KeyColumn(String name, long number) {}

  /**
   * What the catalog says of one watched table.
   *
   * @param identity the columns of the index that is its replica identity, if it has one
   * @param generated the columns that version 18 and later do not allow in a replica identity
   * @param lineage its own OID, and those of the tables that it is a partition of, nearest first
   * @param keyIndex an index that holds the key and could be its replica identity, or empty
   */
  private record Table(
      String name,
      KeyColumn key,
      String keyType,
      String problem,
      boolean published,
      boolean hasChildren,
      boolean identityIsFull,
      List<Long> identity,
      List<Long> generated,
      boolean hasColumnList,
      boolean partitioned,
      long oid,
      List<Long> lineage,
      boolean hasPrimaryKey,
      String keyIndex) {
    static Table of(List<String> row) {
      return new Table(
          row.get(0),
          row.get(1).isEmpty()
              ? new KeyColumn(PostgresBackend.EVERY_KEY, 0)
              : new KeyColumn(row.get(1), Long.parseLong(row.get(2))),
          row.get(3),
          row.get(4),
          row.get(5).equals("t"),
          row.get(6).equals("t"),
          row.get(7).equals("t"),
          Database.numbers(row.get(8)),
          Database.numbers(row.get(9)),
          row.get(10).equals("t"),
          row.get(11).equals("t"),
          Long.parseLong(row.get(12)),
          Database.numbers(row.get(13)),
          row.get(14).equals("t"),
          row.get(15));
    }

    /** An update of a published table fails unless it has a replica identity that can be sent. */
    boolean canBePublished() {
      return identityIsFull
          ? generated.isEmpty()
          : !identity.isEmpty() && identity.stream().noneMatch(generated::contains);
    }

    boolean namesItsKey() {
      return key.number() == 0 || identityIsFull || identity.contains(key.number());
    }
  }

  private WatchedTables() {}

  /** Returns each watched column as it was written, by table, with partitions and children. */
  static Map<Long, String> resolve(Connection connection, Watch watch)
      throws SQLException, Refusal {
    Map<Long, String> columns = new TreeMap<>();
    for (Map.Entry<String, String> table : watch.keyColumns().entrySet()) {
      for (List<String> member : Jdbc.rows(connection, FAMILY, table.getKey())) {
        if (columns.put(Long.valueOf(member.get(0)), table.getValue()) != null) {
          throw new Refusal(table.getKey() + " is watched twice, perhaps as a partition");
        }
      }
    }
    return columns;
  }

  static Map<Long, KeyColumn> require(
      Connection connection, Map<Long, String> watched, String publication)
      throws SQLException, Refusal {
    List<String> problems = new ArrayList<>();
    List<String> steps = new ArrayList<>();
    Set<String> unpublished = new LinkedHashSet<>();
    Map<Long, KeyColumn> keyColumns = new HashMap<>();
    // From version 18, a generated column fails updates under a full identity unless it is
    // published.
    boolean fullIsRisky = connection.getMetaData().getDatabaseMajorVersion() >= 18;
    boolean exists = publicationExists(connection, publication);
    String[] oids = watched.keySet().stream().map(String::valueOf).toArray(String[]::new);
    String[] columns = watched.values().toArray(String[]::new);
    Map<Long, Table> tables = new TreeMap<>();
    Jdbc.rows(connection, TABLES, publication, oids, columns, Database.SUBSCRIBED).stream()
        .map(Table::of)
        .forEach(table -> tables.put(table.oid(), table));
    for (Table table : tables.values()) {
      requireFollowable(table);
      keyColumns.put(table.oid(), table.key());
      if (table.partitioned()) {
        continue; // It has no rows of its own.
      }
      if (!table.namesItsKey() || (!table.published() && !table.canBePublished())) {
        problems.add(table.name() + " would not say which row an update or delete is of");
        steps.add(identityStep(table, fullIsRisky));
      }
      if (!table.published()) {
        problems.add(table.name() + " is not in the publication");
        unpublished.add(nameToPublish(table, tables));
      }
    }
    if (!exists && unpublished.isEmpty()) {
      throw new Refusal("there is no publication; run CREATE PUBLICATION \"" + publication + '"');
    }
    if (!unpublished.isEmpty()) {
      steps.add(
          (exists
                  ? "ALTER PUBLICATION \"%s\" ADD TABLE %s"
                  : "CREATE PUBLICATION \"%s\" FOR TABLE %s"
                      + (fullIsRisky ? " WITH (publish_generated_columns = stored)" : ""))
              .formatted(publication, String.join(", ", unpublished)));
    }
    if (!steps.isEmpty()) {
      throw new Refusal(problems.get(0) + "; run " + String.join("; ", steps));
    }
    return keyColumns;
  }

  /**
   * A partitioned table brings its later partitions with it. Those would fail updates if it had no
   * primary key to hand down, so then each is named as it comes.
   */
  private static String nameToPublish(Table table, Map<Long, Table> watched) {
    String name = (table.hasChildren() ? "ONLY " : "") + table.name();
    for (long oid : table.lineage()) {
      Table parent = watched.get(oid);
      if (parent != null && parent.partitioned() && parent.hasPrimaryKey()) {
        name = parent.name();
      }
    }
    return name;
  }

  private static void requireFollowable(Table table) throws Refusal {
    if (!table.problem().isEmpty()) {
      throw new Refusal(table.name() + " " + table.problem());
    }
    if (table.key().number() != 0) {
      KeyType.named(table.keyType(), table.name() + "." + table.key().name());
    }
  }

  private static String identityStep(Table table, boolean fullIsRisky) throws Refusal {
    if (fullIsRisky && !table.keyIndex().isEmpty() && !table.hasColumnList()) {
      return "ALTER TABLE " + table.name() + " REPLICA IDENTITY USING INDEX " + table.keyIndex();
    }
    if (table.generated().isEmpty() && !table.hasColumnList()) {
      return "ALTER TABLE " + table.name() + " REPLICA IDENTITY FULL";
    }
    throw new Refusal(
        ("%s needs a replica identity%s, and a full one would fail its updates, since it has %s;"
                + " give it a unique index on NOT NULL columns that are published and not"
                + " generated, and make that its REPLICA IDENTITY USING INDEX")
            .formatted(
                table.name(),
                table.key().number() == 0 ? "" : " that holds " + table.key().name(),
                table.hasColumnList() ? "a column list in a publication" : "a generated column"));
  }

  private static boolean publicationExists(Connection connection, String name)
      throws SQLException, Refusal {
    String sql =
        "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot"
            + " FROM pg_publication WHERE pubname = ?";
    List<List<String>> found = Jdbc.rows(connection, sql, name);
    if (!found.isEmpty() && !found.get(0).get(0).equals("t")) {
      throw new Refusal(
          "the publication would hide changes; it must publish insert, update, delete and"
              + " truncate, without publish_via_partition_root");
    }
    return !found.isEmpty();
  }
}
