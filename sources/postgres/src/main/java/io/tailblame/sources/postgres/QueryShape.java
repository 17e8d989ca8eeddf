package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGResultSetMetaData;

/**
 * What the server says of a query, without running it.
 *
 * @param keyTable the table that the first column comes straight from, or empty if it is computed
 * @param relations those that the server locks to parse it, which sees through views and row
 *     security
 */
record QueryShape(
    KeyType keyType,
    boolean binaryValues,
    String keySchema,
    String keyTable,
    String keyColumn,
    List<Relation> relations) {
  static final String ADVICE =
      "the query must take one array of keys and return a key and a value,"
          + " as in SELECT id, details FROM products WHERE id = ANY(?)";

  /** A table or view that the query reads. The kind is as in {@code pg_class.relkind}. */
  record Relation(String oid, String name, String kind, boolean hasChildren) {}

  /**
   * The query is parsed, but never planned or run. This is one statement, so that its locks cannot
   * outlast it: DDL would wait for a process that was paused, and every other reader for the DDL.
   */
  private static final String LOCKED =
      """
      WITH unused AS (SELECT FROM (%s
      ) q)
      SELECT c.oid::text, c.oid::regclass::text, c.relkind::text, c.relhassubclass::text
      FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
      WHERE l.pid = pg_backend_pid() AND c.relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
        AND c.relnamespace <> 'pg_catalog'::regnamespace
      ORDER BY c.oid
      """;

  static QueryShape of(Connection connection, String sql) throws SQLException, Refusal {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      ParameterMetaData parameters = statement.getParameterMetaData();
      ResultSetMetaData columns = statement.getMetaData();
      if (parameters.getParameterCount() != 1
          || !parameters.getParameterTypeName(1).startsWith("_")
          || columns == null
          || columns.getColumnCount() != 2) {
        throw new Refusal(ADVICE);
      }
      KeyType keyType =
          KeyType.named(parameters.getParameterTypeName(1).substring(1), "the query's key");
      Object noKeys = connection.createArrayOf(keyType.sqlName(), new String[0]);
      PGResultSetMetaData origins = columns.unwrap(PGResultSetMetaData.class);
      return new QueryShape(
          keyType,
          columns.getColumnTypeName(2).equals("bytea"),
          origins.getBaseSchemaName(1),
          origins.getBaseTableName(1),
          origins.getBaseColumnName(1),
          Database.rows(connection, LOCKED.formatted(sql), noKeys).stream()
              .map(
                  row ->
                      new Relation(row.get(0), row.get(1), row.get(2), row.get(3).equals("true")))
              .toList());
    }
  }
}
