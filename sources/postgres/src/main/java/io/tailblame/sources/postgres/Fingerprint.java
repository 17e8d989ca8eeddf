package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sums up the catalog rows that a {@link Proof} rests on. DDL is not in the stream, so this is read
 * again in each round.
 *
 * <p>It is made of row versions, so an edit that was undone between two rounds shows too. A row
 * that came and went does not, and is left to {@link CatalogSum}. It covers not only the objects
 * that the query uses, but all of the same names in the schemas that it can see, since a new one
 * may take over a name.
 *
 * @param objects the OIDs of relations, functions, operators, types and collations, as five arrays
 * @param sums by the words for what each covers
 */
record Fingerprint(List<String> objects, String publication, Map<String, String> sums) {
  private static final String SQL =
      """
      WITH RECURSIVE p AS MATERIALIZED (SELECT ?::text::oid[] AS rels, ?::text::oid[] AS funcs,
        ?::text::oid[] AS ops, ?::text::oid[] AS types, ?::text::oid[] AS colls, ?::name AS pub),
      rel(id) AS (SELECT unnest(rels) FROM p
        UNION SELECT inhparent FROM pg_inherits JOIN rel ON inhrelid = id),
      class AS (SELECT relname, relnamespace, relowner, relkind FROM pg_class
        WHERE oid = ANY(ARRAY(TABLE rel))),
      func AS (SELECT proname, pronamespace FROM p, pg_proc WHERE oid = ANY(funcs)),
      op AS (SELECT oprname, oprnamespace FROM p, pg_operator WHERE oid = ANY(ops)),
      type AS (SELECT typname, typnamespace FROM p, pg_type WHERE oid = ANY(types)),
      coll AS (SELECT collname, collnamespace FROM p, pg_collation WHERE oid = ANY(colls)),
      schema(id) AS (SELECT oid FROM pg_namespace WHERE nspname = ANY(current_schemas(true))
        UNION SELECT relnamespace FROM class UNION SELECT pronamespace FROM func
        UNION SELECT oprnamespace FROM op UNION SELECT typnamespace FROM type
        UNION SELECT collnamespace FROM coll),
      role(id) AS (SELECT oid FROM pg_roles WHERE rolname = current_user
        UNION SELECT relowner FROM class WHERE relkind = 'v'
        UNION SELECT roleid FROM pg_auth_members JOIN role ON member = id),
      publication AS (SELECT oid, xmin FROM p, pg_publication WHERE pubname = pub),
      part(topic, version) AS (
        SELECT 'schema ' || nspname::text, (oid, xmin)::text FROM pg_namespace
          WHERE oid = ANY(ARRAY(TABLE schema))
        UNION ALL SELECT 'relation ' || relname::text, (oid, xmin)::text FROM pg_class
          WHERE relname = ANY(ARRAY(SELECT relname FROM class)) AND relnamespace IN (TABLE schema)
        UNION ALL SELECT 'a column', (attrelid, attnum, xmin)::text FROM p, pg_attribute
          WHERE attrelid = ANY(rels) AND attnum > 0
        UNION ALL SELECT 'a column', (oid, xmin)::text FROM p, pg_attrdef WHERE adrelid = ANY(rels)
        UNION ALL SELECT 'a primary key', (indexrelid, xmin)::text FROM p, pg_index
          WHERE indrelid = ANY(rels) AND (indisprimary OR indisreplident)
        UNION ALL SELECT 'a partition', (inhrelid, xmin)::text FROM p, pg_inherits
          WHERE inhparent = ANY(rels)
        UNION ALL SELECT 'a partition', (inhrelid, xmin)::text FROM pg_inherits
          WHERE inhrelid = ANY(ARRAY(TABLE rel))
        UNION ALL SELECT 'an extension', (objid, refobjid)::text FROM p, pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = ANY(rels)
            AND refclassid = 'pg_extension'::regclass
        UNION ALL SELECT 'a view', (oid, xmin)::text FROM p, pg_rewrite
          WHERE ev_class = ANY(rels)
        UNION ALL SELECT 'a policy', (oid, xmin)::text FROM p, pg_policy WHERE polrelid = ANY(rels)
        UNION ALL SELECT 'function ' || proname::text, (oid, xmin)::text FROM pg_proc
          WHERE proname = ANY(ARRAY(SELECT proname FROM func)) AND pronamespace IN (TABLE schema)
        UNION ALL SELECT 'an aggregate', (aggfnoid::oid, xmin)::text FROM p, pg_aggregate
          WHERE aggfnoid = ANY(funcs)
        UNION ALL SELECT 'an operator', (oid, xmin)::text FROM pg_operator WHERE oid >= 16384
          AND oprname IN (SELECT oprname FROM op) AND oprnamespace IN (TABLE schema)
        UNION ALL SELECT 'type ' || typname::text, (oid, xmin)::text FROM pg_type
          WHERE typname = ANY(ARRAY(SELECT typname FROM type)) AND typnamespace IN (TABLE schema)
        UNION ALL SELECT 'an enum', (oid, xmin)::text FROM p, pg_enum WHERE enumtypid = ANY(types)
        UNION ALL SELECT 'a domain', (oid, xmin)::text FROM p, pg_constraint
          WHERE contypid = ANY(types)
        UNION ALL SELECT 'a cast', (oid, xmin)::text FROM p, pg_cast
          WHERE oid >= 16384 AND castsource = ANY(types)
        UNION ALL SELECT 'a collation', (oid, xmin)::text FROM pg_collation
          WHERE collname = ANY(ARRAY(SELECT collname FROM coll)) AND collnamespace IN (TABLE schema)
        UNION ALL SELECT 'a role', (oid, rolname, rolsuper, rolinherit, rolbypassrls)::text
          FROM pg_roles WHERE oid = ANY(ARRAY(TABLE role))
        UNION ALL SELECT 'a role', (roleid, xmin)::text FROM pg_auth_members
          WHERE member = ANY(ARRAY(TABLE role))
        UNION ALL SELECT 'a role', datdba::text FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT 'a setting', (%s, %s, current_setting('max_slot_wal_keep_size') = '-1')::text
        UNION ALL SELECT 'a subscription', srrelid::text FROM pg_subscription_rel
          WHERE srrelid = ANY(ARRAY(TABLE rel))
        UNION ALL SELECT 'the publication', (oid, xmin)::text FROM publication
        UNION ALL SELECT 'the publication', (oid, xmin)::text FROM pg_publication_rel
          WHERE prrelid = ANY(ARRAY(TABLE rel)) AND prpubid = (SELECT oid FROM publication)
        %s)
      SELECT topic, md5(string_agg(version, ',' ORDER BY version COLLATE "C")) FROM part GROUP BY 1
      """;

  private static final String PUBLISHED_SCHEMAS =
      """
      UNION ALL SELECT 'the publication', (oid, xmin)::text FROM pg_publication_namespace
        WHERE pnnspid IN (SELECT relnamespace FROM class) AND pnpubid = (SELECT oid FROM publication)
      """;

  private static final String BEFORE_15 = SQL.formatted(Session.STATE, Session.ROLE_DEFAULTS, "");
  private static final String SINCE_15 =
      SQL.formatted(Session.STATE, Session.ROLE_DEFAULTS, PUBLISHED_SCHEMAS);

  static Fingerprint take(Connection connection, List<String> objects, String publication)
      throws SQLException {
    Fingerprint blank = new Fingerprint(objects, publication, Map.of());
    return new Fingerprint(objects, publication, sumsIn(blank.read(connection)));
  }

  /**
   * Returns a statement that reads the catalog again, and runs a query of one row. Each row of the
   * result has a topic, its sum, and then that query's columns.
   */
  static String statement(Connection connection, String query) throws SQLException {
    String sql = connection.getMetaData().getDatabaseMajorVersion() < 15 ? BEFORE_15 : SINCE_15;
    return "WITH rider AS MATERIALIZED (" + query + ") SELECT * FROM (" + sql + ") sums, rider";
  }

  /** Runs statements whose one query is a {@link #statement}, and returns its rows. */
  List<List<String>> read(Connection connection, String statements) throws SQLException {
    List<Object> parameters = new ArrayList<>(objects);
    parameters.add(publication);
    try (Results results = Results.of(connection, statements, parameters)) {
      return Jdbc.rows(results.next());
    }
  }

  private List<List<String>> read(Connection connection) throws SQLException {
    return read(connection, statement(connection, "SELECT"));
  }

  private static Map<String, String> sumsIn(List<List<String>> rows) {
    Map<String, String> sums = new TreeMap<>();
    rows.forEach(row -> sums.put(row.get(0), row.get(1)));
    return sums;
  }

  /** Lists what a query uses, and the tables watched for it. */
  static List<String> objects(Catalog catalog, Set<Long> watched) {
    Set<Long> relations = new TreeSet<>(watched);
    relations.addAll(catalog.relations());
    return Stream.of(
            relations,
            catalog.functions().keySet(),
            catalog.operators(),
            catalog.types().keySet(),
            catalog.collations())
        .map(Fingerprint::arrayLiteral)
        .toList();
  }

  private static String arrayLiteral(Collection<Long> oids) {
    return oids.stream().sorted().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  /** Reads the catalog again, and says what has changed, if anything has. */
  Optional<String> change(Connection connection) throws SQLException {
    return changeIn(read(connection));
  }

  /** Does the same for the result of a {@link #statement}. */
  Optional<String> changeIn(List<List<String>> rows) {
    Map<String, String> now = sumsIn(rows);
    String topics =
        Stream.concat(sums.keySet().stream(), now.keySet().stream())
            .distinct()
            .filter(topic -> !Objects.equals(sums.get(topic), now.get(topic)))
            .limit(5)
            .collect(Collectors.joining(", "));
    return topics.isEmpty()
        ? Optional.empty()
        : Optional.of("DDL, TRUNCATE, a grant or a reload changed " + topics);
  }
}
