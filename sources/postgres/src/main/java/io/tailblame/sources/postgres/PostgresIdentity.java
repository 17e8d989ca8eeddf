package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a PostgreSQL database's identity. It needs no grant, and locks no table of the user's. */
public final class PostgresIdentity implements DatabaseIdentity.Reader {
  /**
   * Gives a sum of the tables' names and files, and a name that no table has. Indexes count, since
   * a dump makes them once its rows are in. A view stands for every table.
   */
  private static final String TABLES =
      """
      WITH RECURSIVE asked(names) AS (SELECT CASE
          WHEN EXISTS (SELECT FROM pg_class WHERE relname = ANY(given) AND relkind IN ('v', 'm', 'f')) THEN '{}'
          ELSE given END FROM (SELECT ?::text[]) tables(given)),
      named(id, names) AS (SELECT c.oid, ARRAY[relname::text, nspname || '.' || relname]
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|tailblame$|information_schema$)'),
      found AS (SELECT named.* FROM named, asked WHERE asked.names = '{}' OR named.names && asked.names),
      parts(id) AS (SELECT id FROM found UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = id)
      SELECT sum(hashtext((oid, relname, relnamespace, relfilenode)::text)),
        (SELECT unnest(names) FROM asked EXCEPT SELECT unnest(names) FROM found LIMIT 1)
      FROM pg_class WHERE oid = ANY(ARRAY(
        TABLE parts UNION ALL SELECT indexrelid FROM pg_index JOIN parts ON indrelid = id))
      """;

  public PostgresIdentity() {}

  @Override
  public boolean takes(String url) {
    return url.startsWith("jdbc:postgresql:");
  }

  @Override
  public Callable<DatabaseIdentity> at(
      String url, @Nullable String user, @Nullable Supplier<String> password, List<String> tables) {
    Database.checkUrl(url);
    Database database = new Database(url, user, password);
    return () -> read(database, tables);
  }

  private static DatabaseIdentity read(Database database, List<String> tables)
      throws SQLException, Refusal {
    try (Connection connection = database.connectForFetches()) {
      database.requirePrimary(connection, Standing.of(connection));
      List<String> row =
          Jdbc.rows(connection, TABLES, (Object) tables.toArray(String[]::new)).get(0);
      if (!row.get(1).isEmpty()) {
        throw new Refusal("it has no table " + row.get(1));
      }
      return new DatabaseIdentity(
          DatabaseIdentity.serverOf(connection), Primary.history(connection) + row.get(0));
    }
  }
}
