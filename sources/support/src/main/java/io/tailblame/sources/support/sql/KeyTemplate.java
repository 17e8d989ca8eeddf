package io.tailblame.sources.support.sql;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * How a row's key is spelt.
 *
 * @param texts what comes before, between and after the columns
 */
public record KeyTemplate(List<String> texts, List<String> columns) {
  /** That of a table whose every change names every key. */
  public static final KeyTemplate EVERYTHING =
      new KeyTemplate(List.of(Wildcards.EVERYTHING.toString()), List.of());

  /** Takes what {@link ChangeTable#watch} does, and the database's pattern for a column's name. */
  public static KeyTemplate parse(String text, String name) {
    if (text.equals(ChangeTable.EVERY_KEY)) {
      return EVERYTHING;
    }
    Pattern column = Pattern.compile("\\$(" + name + ")");
    String template = text.matches(name) ? "$" + text : text;
    KeyTemplate parsed =
        new KeyTemplate(
            List.of(column.split(template, -1)),
            column.matcher(template).results().map(found -> found.group(1)).toList());
    if (parsed.columns.isEmpty() || !String.join("", parsed.texts).matches("[^$\\p{Cntrl}]*")) {
      throw new IllegalArgumentException(
          "write the key's column, a key with $ before each column such as $sku:$locale, or \"*\"");
    }
    String around = String.join("$", parsed.texts);
    if (around.contains("*") && !around.matches("\\{[^{}*]+}\\*")) {
      throw new IllegalArgumentException(
          "a star names only a whole group, so write it as in {$sku}*");
    }
    return parsed;
  }

  /**
   * Returns the change that a logged key stands for. A column may hold a closing brace, and the
   * group of its keys then ends there.
   */
  public static Key changeFor(Key logged) {
    int last = logged.offset() + logged.length() - 1;
    byte[] bytes = logged.array();
    boolean meansGroup =
        logged.length() > 2
            && bytes[logged.offset()] == '{'
            && bytes[last - 1] == '}'
            && bytes[last] == '*';
    return meansGroup
        ? requireNonNullElse(Wildcards.groupOf(logged), Wildcards.EVERYTHING)
        : logged;
  }

  /** Returns the SQL for each piece of a key, in order. */
  public List<String> pieces(UnaryOperator<String> ofText, UnaryOperator<String> ofColumn) {
    List<String> pieces = new ArrayList<>();
    for (int i = 0; i < texts.size(); i++) {
      if (!texts.get(i).isEmpty()) {
        pieces.add(ofText.apply(texts.get(i)));
      }
      if (i < columns.size()) {
        pieces.add(ofColumn.apply(columns.get(i)));
      }
    }
    return pieces;
  }
}
