package io.tailblame.sources.postgres;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.sql.TableColumns;
import java.util.Collection;

/** Writes names, text and queries as PostgreSQL spells them. */
final class SqlText {
  /** A name, plain or quoted. It has no dollar sign, which could end a function's body. */
  static final String NAME = "(?:[\\p{L}_][\\p{L}\\p{N}_]*|\"[^\"$\\p{Cntrl}]+\")";

  private SqlText() {}

  static String quoted(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }

  static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  static String array(Collection<String> texts) {
    return texts.stream().map(SqlText::literal).collect(joining(", ", "ARRAY[", "]::text[]"));
  }

  /** Returns the query that reads a table. */
  static String query(TableColumns rows) {
    rows.requireNames(NAME);
    String columns = rows.columns().stream().map(column -> "t." + column).collect(joining(", "));
    String value =
        rows.json() ? "(SELECT row_to_json(r.*) FROM (SELECT %s) r)".formatted(columns) : columns;
    return "SELECT t.%1$s, %2$s FROM %3$s t WHERE t.%1$s = ANY(?)"
        .formatted(rows.key(), value, rows.table());
  }

  /** Returns an expression for the array of these tables' OIDs. */
  static String tableIds(Collection<String> tables) {
    return tables.stream()
        .map(table -> "to_regclass(" + literal(table) + ")")
        .collect(joining(", ", "ARRAY[", "]::oid[]"));
  }
}
