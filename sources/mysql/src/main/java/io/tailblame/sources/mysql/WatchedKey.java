package io.tailblame.sources.mysql;

import io.tailblame.sources.support.sql.KeyTemplate;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * How the rows of a watched table spell their keys.
 *
 * @param exact whether lookups are known to spell each key just so, whatever the collation
 */
record WatchedKey(KeyTemplate template, boolean exact) {
  static final String EXACT = "exact ";

  private static final List<String> WHOLE_GROUP = List.of("{", "}*");

  static WatchedKey parse(String text) {
    boolean exact = text.startsWith(EXACT);
    String key = exact ? text.substring(EXACT.length()).strip() : text;
    return new WatchedKey(KeyTemplate.parse(key, MysqlText.NAME), exact);
  }

  /** Returns the columns' names in small letters, since MySQL ignores their case. */
  List<String> columns() {
    return template.columns().stream()
        .map(name -> MysqlText.bare(name).toLowerCase(Locale.ROOT))
        .toList();
  }

  /** Returns an expression for a row's key, which is null if any of its columns is. */
  String sql(String row) {
    List<String> pieces =
        template.pieces(
            MysqlText::literal, name -> MysqlText.bytesOf(row + "." + MysqlText.quoted(name)));
    return "CONCAT(" + String.join(", ", pieces) + ")";
  }

  /**
   * Returns whether what a row of this table names takes in the keys of the rows that refer to it.
   *
   * @param references the column of this table that each of the other's columns refers to
   */
  boolean covers(WatchedKey child, Map<String, String> references) {
    List<String> referred =
        child.columns().stream().map(name -> references.getOrDefault(name, "")).toList();
    List<String> texts = child.template.texts();
    boolean sameKey = texts.equals(template.texts()) && referred.equals(columns());
    boolean itsGroup =
        template.texts().equals(WHOLE_GROUP)
            && referred.indexOf(columns().get(0)) == 0
            && texts.get(0).matches("[^{]*\\{")
            && texts.get(1).startsWith("}");
    return sameKey || itsGroup || template.equals(KeyTemplate.EVERYTHING);
  }
}
