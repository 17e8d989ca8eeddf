package io.tailblame.sources.support.sql;

import java.util.List;
import java.util.Set;

/**
 * The table that a backend reads, with each name spelt as in SQL. A key with no row is "not found".
 *
 * @param key the column that holds the key, which should have a unique index
 * @param json whether a value is a JSON object of the columns, as opposed to the one column itself
 */
public record TableColumns(String table, String key, List<String> columns, boolean json) {
  public TableColumns {
    columns = List.copyOf(columns);
    if (columns.isEmpty()
        || (!json && columns.size() > 1)
        || Set.copyOf(columns).size() < columns.size()) {
      throw new IllegalArgumentException("name at least one column, and each only once");
    }
  }

  /** Has each value be a JSON object, with a member for each of these columns. */
  public static TableColumns json(String table, String key, String... columns) {
    return new TableColumns(table, key, List.of(columns), true);
  }

  /**
   * Has each value be one column: its bytes if it is binary, or else its text. Null is "not found".
   */
  public static TableColumns column(String table, String key, String column) {
    return new TableColumns(table, key, List.of(column), false);
  }

  /** Throws unless each name fits the database's pattern for one. */
  public void requireNames(String name) {
    if (!table.matches("(%1$s\\.)?%1$s".formatted(name))
        || !key.matches(name)
        || !columns.stream().allMatch(column -> column.matches(name))) {
      throw new IllegalArgumentException(
          "spell the table, its key and each column as one name in SQL, with no expression");
    }
  }
}
