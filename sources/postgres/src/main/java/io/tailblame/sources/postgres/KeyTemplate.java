package io.tailblame.sources.postgres;

import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a row's key is spelt.
 *
 * @param texts what comes before, between and after the columns
 */
record KeyTemplate(List<String> texts, List<String> columns) {
  /** A name in SQL, plain or quoted. It has no dollar sign, which could end a function's body. */
  static final String NAME = "(?:[\\p{L}_][\\p{L}\\p{N}_]*|\"[^\"$\\p{Cntrl}]+\")";

  private static final Pattern COLUMN = Pattern.compile("\\$(" + NAME + ")");

  /** Takes what {@link PostgresChangeTable#watch} does. */
  static KeyTemplate parse(String text) {
    if (text.equals(PostgresBackend.EVERY_KEY)) {
      return new KeyTemplate(List.of(Wildcards.EVERYTHING.toString()), List.of());
    }
    String template = text.matches(NAME) ? "$" + text : text;
    Matcher columns = COLUMN.matcher(template);
    KeyTemplate parsed =
        new KeyTemplate(
            List.of(COLUMN.split(template, -1)),
            columns.results().map(column -> column.group(1)).toList());
    if (parsed.columns.isEmpty() || !String.join("", parsed.texts).matches("[^$\\p{Cntrl}]*")) {
      throw new IllegalArgumentException(
          "write the key's column, a key with $ before each column such as $sku:$locale, or \"*\"");
    }
    return parsed;
  }

  /** Returns an expression for a row's key, which is null if any of its columns is. */
  String sql(String row) {
    List<String> parts = new ArrayList<>();
    for (int i = 0; i < texts.size(); i++) {
      if (!texts.get(i).isEmpty()) {
        parts.add("E'" + texts.get(i).replace("\\", "\\\\").replace("'", "''") + "'");
      }
      if (i < columns.size()) {
        parts.add(row + "." + columns.get(i) + "::text");
      }
    }
    return String.join(" || ", parts);
  }
}
