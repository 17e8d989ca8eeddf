package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.DatabaseIdentity.Survey;
import io.tailblame.sources.support.sql.HistoryToken;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a PostgreSQL database's identity. It needs no grant, and locks no table of the user's. */
public final class PostgresIdentity implements DatabaseIdentity.Reader {
  /**
   * Gives a sum of names and files for each name that is found. Indexes count, since a dump makes
   * them once its rows are in. The empty name stands for every table, and so does a view's.
   */
  static final String MARKS =
      """
      WITH RECURSIVE asked(given, name) AS (SELECT given, CASE
          WHEN given IN (SELECT relname::text FROM pg_class WHERE relkind IN ('v', 'm', 'f')) THEN ''
          ELSE given END COLLATE "C" FROM unnest(?::text[]) given),
      parts(name, id) AS (SELECT name, c.oid
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
          unnest(ARRAY['', relname::text, nspname || '.' || relname]) name
        WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|tailblame$|information_schema$)'
          AND name = ANY(ARRAY(SELECT name FROM asked))
        UNION SELECT name, inhrelid FROM pg_inherits JOIN parts ON inhparent = id),
      sums(name, mark) AS (SELECT name,
          sum(hashtext((oid, relname, relnamespace, relfilenode)::text))
        FROM (TABLE parts UNION ALL SELECT name, indexrelid FROM pg_index JOIN parts ON indrelid = id) files
        JOIN pg_class ON oid = id GROUP BY name)
      SELECT given, mark FROM asked LEFT JOIN sums USING (name) WHERE name = '' OR mark IS NOT NULL
      """;

  /** The empty name finds no table, since a version of every table would be too slow. */
  private static final String VERSIONS =
      PostgresCatalog.transaction(
          2,
          "SELECT given, %s, %s, %s FROM unnest(?::text[]) given"
              .formatted(
                  PostgresCatalog.versionForAnyQuery(
                      """
                      ARRAY(SELECT oid FROM pg_class WHERE relpersistence <> 't' AND relname = regexp_replace(given, '.*[.]', '')::name
                        AND given IN (relname, (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) || '.' || relname))"""),
                  PostgresCatalog.HISTORY,
                  PostgresReloads.LOADED));

  public PostgresIdentity() {}

  @Override
  public boolean takes(String url) {
    return url.startsWith("jdbc:postgresql:");
  }

  @Override
  public DatabaseIdentity.Login at(
      String url, @Nullable String user, @Nullable Supplier<String> password) {
    Database.checkUrl(url);
    Database database = new Database(url, user, password);
    return tables -> survey(database, tables);
  }

  private static Survey survey(Database database, Set<String> tables) throws SQLException, Refusal {
    try (Connection connection = database.connectForFetches()) {
      database.requirePrimary(connection, Standing.of(connection));
      Object names = tables.toArray(String[]::new);
      Map<String, String> marks = new HashMap<>();
      Jdbc.rows(connection, MARKS, names).forEach(row -> marks.put(row.get(0), row.get(1)));
      List<List<String>> versions;
      try (Results results = Results.of(connection, VERSIONS, List.of(names))) {
        versions = Jdbc.rows(results.next());
      }
      versions.forEach(
          row -> marks.computeIfPresent(row.get(0), (name, mark) -> mark + row.get(1)));
      String loaded = versions.get(0).get(3);
      new PostgresReloads().require(connection, loaded);
      return new Survey(
          DatabaseIdentity.serverOf(connection),
          versions.get(0).get(2) + " " + loaded,
          marks,
          HistoryToken.now(connection));
    }
  }
}
