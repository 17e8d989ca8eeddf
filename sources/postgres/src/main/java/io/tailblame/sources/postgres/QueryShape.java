package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import org.postgresql.PGResultSetMetaData;

/**
 * What the server says of a query, without running it.
 *
 * @param keyTable the table that the first column comes straight from, or empty if it is computed
 */
record QueryShape(
    KeyType keyType, boolean binaryValues, String keySchema, String keyTable, String keyColumn) {
  static final String ADVICE =
      "the query must take one array of keys and return a key and a value,"
          + " as in SELECT id, details FROM products WHERE id = ANY(?)";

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
      PGResultSetMetaData origins = columns.unwrap(PGResultSetMetaData.class);
      return new QueryShape(
          KeyType.named(parameters.getParameterTypeName(1).substring(1), "the query's key"),
          columns.getColumnTypeName(2).equals("bytea"),
          origins.getBaseSchemaName(1),
          origins.getBaseTableName(1),
          origins.getBaseColumnName(1));
    }
  }
}
