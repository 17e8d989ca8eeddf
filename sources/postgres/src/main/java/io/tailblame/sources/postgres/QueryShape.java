package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.UUID;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/** What the server says of a query's keys and values, without running it. */
record QueryShape(KeyType keyType, boolean binaryValues) {
  static final String ADVICE =
      "the query must take one array of keys and return a key and a value,"
          + " as in SELECT id, details FROM products WHERE id = ANY(?)";

  private static final int TIMEOUT_MILLIS = 10_000;

  /** The driver could ask this, but not inside our transaction without keeping it open. */
  private static final String KEY_TYPE =
      """
      PREPARE %1$s AS SELECT FROM (%2$s
      ) q;
      SELECT typname FROM pg_prepared_statements, pg_type
      WHERE name = '%1$s' AND typarray = parameter_types[1];
      DEALLOCATE %1$s
      """;

  static QueryShape of(Transactions transactions, String query) throws SQLException, Refusal {
    KeyType keyType = keyType(transactions, query);
    String noKeys = "(NULL::" + keyType.sqlName() + "[])";
    String sql = "SELECT * FROM (" + replaceParameter(query, noKeys) + "\n) q LIMIT 0";
    try (PreparedStatement statement = transactions.prepare(sql)) {
      transactions.run(statement, TIMEOUT_MILLIS);
      ResultSetMetaData columns = Transactions.nextResult(statement).getMetaData();
      if (columns.getColumnCount() != 2) {
        throw new Refusal(ADVICE);
      }
      return new QueryShape(keyType, columns.getColumnType(2) == Types.BINARY);
    }
  }

  private static KeyType keyType(Transactions transactions, String query)
      throws SQLException, Refusal {
    String name = "tailblame_" + UUID.randomUUID().toString().replace("-", "");
    String sql = KEY_TYPE.formatted(name, replaceParameter(query, " $1 "));
    try (PreparedStatement statement = transactions.prepare(sql)) {
      transactions.run(statement, TIMEOUT_MILLIS);
      ResultSet element = Transactions.nextResult(statement);
      if (!element.next()) {
        throw new Refusal(ADVICE);
      }
      return KeyType.named(element.getString(1), "the query's key");
    }
  }

  /** Returns the query with an expression in place of its one parameter. */
  static String replaceParameter(String sql, String expression) {
    if (parameterCount(sql) == 1) {
      // A question mark in a string or a comment, or a doubled one, is no parameter.
      for (int at = sql.indexOf('?'); at >= 0; at = sql.indexOf('?', at + 1)) {
        String replaced = sql.substring(0, at) + expression + sql.substring(at + 1);
        if (parameterCount(replaced) == 0) {
          return replaced;
        }
      }
    }
    throw new IllegalArgumentException(ADVICE);
  }

  /** Counts as the driver will. Returns -1 unless this is one statement. */
  private static int parameterCount(String sql) {
    try {
      List<NativeQuery> statements = Parser.parseJdbcSql(sql, true, true, true, false, false);
      return statements.size() == 1 ? statements.get(0).bindPositions.length : -1;
    } catch (SQLException e) {
      return -1;
    }
  }
}
