package io.tailblame.spring.cache;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Tells which ids a watch can name. It prints its column, so it never names a UUID that is stored
 * as bytes, or an enum that is stored as a number.
 */
final class WatchedIds {
  private static final String INTEGER = "-?(0|[1-9]\\d*)";

  private WatchedIds() {}

  /** Returns the test of whether an id is spelt as each of these tables' columns can print. */
  static Predicate<Object> of(Connection connection, Map<String, String> watch)
      throws SQLException {
    boolean isMysql = !quoteOf(connection).isEmpty();
    // Most of MySQL's collations, the binary ones too, find a row whatever spaces follow its id.
    Predicate<Object> named = id -> !isMysql || !CacheKey.spellPlain(id).endsWith(" ");
    for (Map.Entry<String, String> table : watch.entrySet()) {
      String column = table.getValue().strip().replaceFirst("^exact +", "");
      if (!column.equals("*")) {
        String name = quoted(connection, table.getKey());
        if (isMysql && isPadded(connection, name, column)) {
          return id -> false;
        }
        String query = "SELECT t.%s FROM %s t LIMIT 0".formatted(column, name);
        try (Statement statement = connection.createStatement();
            ResultSet none = statement.executeQuery(query)) {
          named = named.and(printedBy(none.getMetaData()));
        }
      }
    }
    return named;
  }

  /** MySQL's triggers quote every name, so a name there may be a reserved word. */
  static String quoted(Connection connection, String table) throws SQLException {
    String quote = quoteOf(connection);
    return table.replaceFirst("^\\w+$", quote + "$0" + quote);
  }

  private static String quoteOf(Connection connection) throws SQLException {
    return connection.getMetaData().getIdentifierQuoteString().replace("\"", "");
  }

  /** JDBC does not show MySQL's {@code ZEROFILL}. */
  private static boolean isPadded(Connection mysql, String table, String column)
      throws SQLException {
    return Jdbc.rows(mysql, "SHOW COLUMNS FROM " + table).stream()
        .anyMatch(it -> column.equalsIgnoreCase(it.get(0)) && it.get(1).contains("zerofill"));
  }

  private static Predicate<Object> printedBy(ResultSetMetaData column) throws SQLException {
    if (column.getColumnTypeName(1).equalsIgnoreCase("uuid")) {
      return spelt("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    }
    if (column.getColumnTypeName(1).equals("bool")) {
      return spelt("true|false");
    }
    int scale = column.getScale(1);
    return switch (column.getColumnType(1)) {
      case Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT -> spelt(INTEGER);
      case Types.NUMERIC, Types.DECIMAL ->
          spelt(scale > 0 ? INTEGER + "\\.\\d{" + scale + "}" : INTEGER);
      case Types.DATE -> spelt("\\d{4}-\\d\\d-\\d\\d");
      // A trigger prints it with no padding, though JDBC may give it with some.
      case Types.CHAR -> id -> !(id instanceof Boolean) && !CacheKey.spellPlain(id).endsWith(" ");
      case Types.VARCHAR, Types.LONGVARCHAR -> id -> !(id instanceof Boolean);
      default -> id -> false;
    };
  }

  private static Predicate<Object> spelt(String regex) {
    Pattern pattern = Pattern.compile(regex);
    return id -> pattern.matcher(CacheKey.spellPlain(id)).matches();
  }
}
