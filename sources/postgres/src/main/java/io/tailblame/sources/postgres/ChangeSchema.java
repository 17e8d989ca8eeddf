package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.KeyTemplate;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * What a change table consists of in the database, and a check of it. {@link ChangeScript} makes
 * it.
 *
 * <p>A dump from {@code pg_dump --clean} drops each schema that it has, and fails if that holds a
 * newer object. So a change table named {@code tailblame_NAME.changes} has a schema of its own, as
 * has each trigger's function, and no set-up adds to a schema that an earlier one made. Change
 * tables with plain names share the schema {@code tailblame}, as do the functions that were made
 * with them.
 *
 * @param watched how each table that has a trigger spells its keys
 */
record ChangeSchema(String name, SortedMap<String, KeyTemplate> watched) {
  static final String FIX = ChangeTable.RUN_THE_SQL;

  private static final String SHARED_SCHEMA = "tailblame";

  /** The schema of a trigger's function adds 17 characters, and a name may have 63. */
  private static final String WITH_OWN_SCHEMA =
      "tailblame_(?!partitions\\.)[a-z0-9_]{1,36}\\.changes";

  /** How often the start of what is kept moves on. */
  static final int MARK_SECONDS = 30;

  /** Each watched table and partition, with the name under which it is watched. */
  private static final String FAMILY =
      """
      WITH RECURSIVE family(given, id) AS (
        SELECT given, to_regclass(given)::oid FROM unnest(%s) given
        UNION ALL SELECT given, inhrelid FROM pg_inherits JOIN family ON inhparent = id)
      """;

  private static final String FAULTS =
      """
      SELECT format('there is no table %%s; check its name and schema', given) AS fault FROM family WHERE id IS NULL
      UNION ALL SELECT id::regclass || ' is unlogged or foreign, so it can change with no trigger' FROM family
        WHERE (SELECT relpersistence <> 'p' OR relkind = 'f' FROM pg_class WHERE oid = id)
      UNION ALL SELECT format(CASE WHEN attname IS NULL THEN '%%s has no column %%s; correct the key in watch, and run the SQL again'
          ELSE 'a trigger on %%s cannot read the virtual column %%s; make it STORED' END, given, col)
        FROM unnest(%s, %s) keys(given, col)
        LEFT JOIN pg_attribute ON attrelid = to_regclass(given) AND attname = (parse_ident(col))[1]::name
        WHERE attname IS NULL OR attgenerated = 'v'
      """;

  /** The role that resolves the watched tables' names may have no right to our schema. */
  private static final String OWN =
      "FROM pg_class WHERE relname = '%s' AND relnamespace = to_regnamespace('%s')";

  private static final String SOUNDNESS =
      "SELECT NOT relrowsecurity AND oid NOT IN (SELECT srrelid FROM pg_subscription_rel), %s, %s, %s %s";

  /** Has a trigger's body only if that runs after every write of a row. */
  private static final String TRIGGERS =
      """
      SELECT given, id::regclass, prosrc, (t.oid, t.xmin, p.xmin)::text,
        (SELECT oid FROM pg_class WHERE oid = id AND (relkind = 'p' OR relhassubclass))
      FROM family LEFT JOIN pg_trigger t ON tgrelid = id AND tgname = '%s' AND tgenabled = 'A'
        AND tgtype = 29 AND tgqual IS NULL AND tgattr = ''
      LEFT JOIN pg_proc p ON p.oid = tgfoid ORDER BY id, given
      """;

  /**
   * What a check found.
   *
   * @param rows changes with any DDL or TRUNCATE, since those change values and fire no trigger
   * @param sum the {@link CatalogSum} of the source whose own change table this is, or empty
   * @param loaded see {@link PostgresReloads}
   */
  record Version(String rows, String sum, String loaded) {}

  /** Is {@link Database#refusal}, with the fix for a missing table or right. */
  static Refusal refusal(SQLException error) throws SQLException {
    return String.valueOf(error.getSQLState()).matches("42.*|3F000")
        ? new Refusal(Database.reasonFor(error) + "; " + FIX)
        : Database.refusal(error);
  }

  /** Returns a change table's name, or throws if it cannot be one. */
  static String checkName(String name) {
    if (name.contains(".") && !name.matches(WITH_OWN_SCHEMA)) {
      throw new IllegalArgumentException(
          "write tailblame_NAME.changes, where NAME is up to 36 small letters, digits or _, and is"
              + " not 'partitions'; or a name with no schema");
    }
    return name.contains(".") ? name : ChangeTable.checkName(name);
  }

  boolean hasOwnSchema() {
    return name.contains(".");
  }

  String schemaName() {
    return hasOwnSchema() ? name.substring(0, name.indexOf('.')) : SHARED_SCHEMA;
  }

  /** Returns the table's name without its schema. */
  String bareName() {
    return name.substring(name.indexOf('.') + 1);
  }

  String table() {
    return schemaName() + "." + bareName();
  }

  /** Returns the name of its triggers, unquoted. */
  String trigger() {
    return hasOwnSchema() ? name : "tailblame_" + name;
  }

  /** Returns the name, with a schema of its own, of the function for a table and key. */
  String function(String hash) {
    return (hasOwnSchema() ? schemaName() : "tailblame_%08x".formatted(name.hashCode()))
        + "_"
        + hash
        + ".note";
  }

  /** Returns the name of the function for a key, if that is in the change table's schema. */
  String sharedFunction(String hash) {
    return table() + "_" + hash;
  }

  /** Returns an expression for the array of the watched tables' OIDs. */
  String watchedIds() {
    return SqlText.tableIds(watched.keySet());
  }

  /** Returns a query for the reasons why no trigger could log the watched tables' writes. */
  String faults() {
    List<String> tables = new ArrayList<>();
    List<String> columns = new ArrayList<>();
    watched.forEach(
        (table, key) -> {
          key.columns().forEach(column -> tables.add(table));
          columns.addAll(key.columns());
        });
    return family() + FAULTS.formatted(SqlText.array(tables), SqlText.array(columns));
  }

  private String family() {
    return FAMILY.formatted(SqlText.array(watched.keySet()));
  }

  /**
   * Checks that every write to a watched table is logged.
   *
   * @param settings those under which the tables' names are resolved
   */
  Version check(Connection connection, Session session, Settings settings)
      throws SQLException, Refusal {
    String own = OWN.formatted(bareName(), schemaName());
    String tables = watchedIds() + " || (SELECT oid " + own + ")";
    boolean knowsQuery = !session.catalogSum().equals(CatalogSum.NONE);
    String version =
        knowsQuery ? PostgresCatalog.version(tables) : PostgresCatalog.versionForAnyQuery(tables);
    // The version comes first, so the next check finds any change that the others missed.
    String statements =
        String.join(
            ";",
            settings.statement(true),
            SOUNDNESS.formatted(version, session.catalogSum(), PostgresReloads.LOADED, own),
            faults(),
            family() + TRIGGERS.formatted(trigger()));
    try (Results results = Results.of(connection, statements, settings.parameters())) {
      results.next();
      List<List<String>> found = Jdbc.rows(results.next());
      List<List<String>> faults = Jdbc.rows(results.next());
      if (found.isEmpty()) {
        throw new Refusal("there is no table " + table() + "; " + FIX);
      } else if (!found.get(0).get(0).equals("t")) {
        throw new Refusal(table() + " must have no row security and no subscription to fill it");
      } else if (!faults.isEmpty()) {
        throw new Refusal(faults.get(0).get(0));
      }
      return new Version(
          found.get(0).get(1) + checkTriggers(connection, Jdbc.rows(results.next())),
          found.get(0).get(2),
          found.get(0).get(3));
    }
  }

  private String checkTriggers(Connection connection, List<List<String>> rows)
      throws SQLException, Refusal {
    StringBuilder versions = new StringBuilder();
    List<String> parents = new ArrayList<>();
    Set<List<String>> checked = new HashSet<>();
    for (List<String> row : rows) {
      if (checked.add(List.of(row.get(0), row.get(2)))) {
        RowTrigger.check(this, row.get(1), requireNonNull(watched.get(row.get(0))), row.get(2));
      }
      versions.append(row.get(3));
      if (!row.get(4).isEmpty()) {
        parents.add(row.get(4));
      }
    }
    return versions + (parents.isEmpty() ? "" : PartitionLog.version(connection, parents));
  }
}
