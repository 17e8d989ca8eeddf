package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Proof that the stream will name every key whose value changes, for as long as the catalog stays
 * as it was.
 *
 * <p>DDL is not in the stream, so the catalog rows that the proof rests on are summed up in a
 * fingerprint, to be compared in each round. It is made of row versions, so a change that was
 * undone between two rounds shows too.
 *
 * @param keyColumns by table OID, partitions included
 * @param relations the OIDs that the fingerprint covers, as an array literal
 */
record Schema(Map<Long, String> keyColumns, String relations, String fingerprint) {
  /** An expression that takes the relations and the publication's name. */
  static final String FINGERPRINT =
      """
      (WITH p AS (SELECT ?::text::oid[] AS rels, ?::text AS pub)
       SELECT md5(string_agg(part, ',' ORDER BY part COLLATE "C")) FROM (
         SELECT 'c' || oid || '.' || xmin FROM p, pg_class WHERE oid = ANY(rels)
         UNION ALL SELECT 'a' || attrelid || '.' || attnum || '.' || xmin FROM p, pg_attribute
           WHERE attrelid = ANY(rels) AND attnum > 0
         UNION ALL SELECT 'x' || indexrelid || '.' || xmin FROM p, pg_index
           WHERE indrelid = ANY(rels) AND (indisprimary OR indisreplident)
         UNION ALL SELECT 'i' || inhrelid || '.' || xmin FROM p, pg_inherits
           WHERE inhparent = ANY(rels)
         UNION ALL SELECT 'v' || oid || '.' || xmin FROM p, pg_rewrite WHERE ev_class = ANY(rels)
         UNION ALL SELECT 's' || oid || '.' || xmin FROM p, pg_policy WHERE polrelid = ANY(rels)
         UNION ALL SELECT 'p' || oid || '.' || xmin FROM p, pg_publication WHERE pubname = pub
         UNION ALL SELECT 'r' || oid || '.' || xmin FROM p, pg_publication_rel
           WHERE prrelid = ANY(rels)
           AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = pub)
       ) parts(part))
      """;

  private static final String FAMILY =
      """
      WITH RECURSIVE family(oid) AS (
        SELECT ?::text::regclass::oid
        UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid)
      SELECT oid::text FROM family
      """;

  private static final String PROBLEM =
      """
      SELECT c.oid::regclass::text, a.attname::text, t.typname::text, CASE
        WHEN c.relkind NOT IN ('r', 'p') OR c.relpersistence <> 'p'
          THEN 'is not an ordinary logged table, so its changes cannot be followed'
        WHEN c.relkind = 'r' AND published IS NULL THEN format(
          'is not in the publication; run ALTER PUBLICATION %I ADD TABLE %s', pub, c.oid::regclass)
        WHEN published ->> 'rowfilter' IS NOT NULL
          THEN 'is published with a row filter, which would hide changes; remove it'
        WHEN col = '*' THEN NULL
        WHEN a.attname IS NULL THEN format('has no column %s', col)
        WHEN a.attgenerated <> '' THEN 'has a generated key column, which is not replicated'
        WHEN NOT o.collisdeterministic
          THEN 'has a key column whose collation gives one key several spellings'
        WHEN c.relkind = 'r' AND c.relreplident <> 'f' AND NOT EXISTS (
          SELECT FROM pg_index i WHERE i.indrelid = c.oid
            AND a.attnum = ANY((i.indkey::int2[])[0 : i.indnkeyatts - 1])
            AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
          THEN format('would not say which key a delete removes; run ALTER TABLE %s'
            || ' REPLICA IDENTITY FULL', c.oid::regclass)
        END
      FROM (SELECT ?::text::oid AS rel, ?::text AS col, ?::text AS pub) p
      JOIN pg_class c ON c.oid = rel
      LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND NOT a.attisdropped
        AND a.attname = CASE WHEN col <> '*' THEN (parse_ident(col))[1] END
      LEFT JOIN pg_type t ON t.oid = a.atttypid
      LEFT JOIN pg_collation o ON o.oid = a.attcollation
      LEFT JOIN LATERAL (
        SELECT to_jsonb(pt) FROM pg_publication_tables pt JOIN pg_namespace n ON nspname = schemaname
        WHERE pubname = pub AND tablename = c.relname AND n.oid = c.relnamespace
      ) x(published) ON true
      """;

  static Schema inspect(Connection connection, Watch watch) throws SQLException, Refusal {
    checkServer(connection);
    QueryShape shape = QueryShape.of(connection, watch.query());
    Map<String, String> asked = columnsByTable(connection, watch);
    Set<String> oids = new TreeSet<>(asked.keySet());
    shape.relations().forEach(relation -> oids.add(relation.oid()));
    String relations = "{" + String.join(",", oids) + "}";
    String fingerprint =
        Database.rows(connection, "SELECT " + FINGERPRINT, relations, watch.publication())
            .get(0)
            .get(0);

    // Whatever changes from here on changes the fingerprint too.
    if (!asked.equals(columnsByTable(connection, watch))) {
      throw new Refusal("a watched table's partitions have just changed");
    }
    if (!shape.equals(QueryShape.of(connection, watch.query()))) {
      throw new Refusal("what the query reads has just changed");
    }
    HiddenInputs.refuse(connection, watch.query(), shape.keyType());
    checkPublication(connection, watch);
    for (QueryShape.Relation relation : shape.relations()) {
      if (!relation.kind().equals("v") && !asked.containsKey(relation.oid())) {
        throw new Refusal("the query reads " + relation.name() + ", which is not watched; add it");
      }
    }
    Map<Long, String> keyColumns = new HashMap<>();
    for (Map.Entry<String, String> table : asked.entrySet()) {
      String column = checkTable(connection, table.getKey(), table.getValue(), watch);
      keyColumns.put(Long.parseLong(table.getKey()), column);
    }
    checkKeyIsWatched(connection, shape, keyColumns);
    return new Schema(Map.copyOf(keyColumns), relations, fingerprint);
  }

  private static void checkServer(Connection connection) throws SQLException, Refusal {
    Database.requirePrimary(connection);
    String level = Database.rows(connection, "SHOW wal_level").get(0).get(0);
    if (!level.equals("logical") || connection.getMetaData().getDatabaseMajorVersion() < 14) {
      throw new Refusal("a feed needs PostgreSQL 14 or later, with wal_level = logical");
    }
  }

  private static Map<String, String> columnsByTable(Connection connection, Watch watch)
      throws SQLException, Refusal {
    Map<String, String> columns = new TreeMap<>();
    for (Map.Entry<String, String> table : watch.keyColumns().entrySet()) {
      for (List<String> member : Database.rows(connection, FAMILY, table.getKey())) {
        if (columns.put(member.get(0), table.getValue()) != null) {
          throw new Refusal(table.getKey() + " is watched twice, perhaps as a partition");
        }
      }
    }
    return columns;
  }

  private static void checkPublication(Connection connection, Watch watch)
      throws SQLException, Refusal {
    String sql =
        "SELECT (pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot)::text"
            + " FROM pg_publication WHERE pubname = ?";
    List<List<String>> found = Database.rows(connection, sql, watch.publication());
    if (found.isEmpty()) {
      throw new Refusal(
          String.format(
              "there is no publication; run CREATE PUBLICATION \"%s\" FOR TABLE %s",
              watch.publication(), String.join(", ", new TreeSet<>(watch.keyColumns().keySet()))));
    }
    if (!found.get(0).get(0).equals("true")) {
      throw new Refusal(
          "the publication would hide changes; it must publish insert, update, delete and"
              + " truncate, without publish_via_partition_root");
    }
  }

  /** Returns the key column's name as the stream spells it. */
  private static String checkTable(Connection connection, String oid, String column, Watch watch)
      throws SQLException, Refusal {
    List<String> table =
        Database.rows(connection, PROBLEM, oid, column, watch.publication()).get(0);
    if (!table.get(3).isEmpty()) {
      throw new Refusal(table.get(0) + " " + table.get(3));
    }
    if (column.equals(PostgresBackend.EVERY_KEY)) {
      return column;
    }
    KeyType.named(table.get(2), table.get(0) + "." + column);
    return table.get(1);
  }

  /** A key such as {@code lower(email)} is not what the stream would name. */
  private static void checkKeyIsWatched(
      Connection connection, QueryShape shape, Map<Long, String> keyColumns)
      throws SQLException, Refusal {
    if (keyColumns.values().stream().allMatch(PostgresBackend.EVERY_KEY::equals)) {
      return;
    }
    String sql =
        "SELECT c.oid::text FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace"
            + " WHERE nspname = ? AND relname = ?";
    for (List<String> table : Database.rows(connection, sql, shape.keySchema(), shape.keyTable())) {
      if (shape.keyColumn().equals(keyColumns.get(Long.parseLong(table.get(0))))) {
        return;
      }
    }
    throw new Refusal(
        "the query's first column must be a watched key column itself, not an expression or a"
            + " view's column");
  }
}
