package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.KeyTemplate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * How the rows of a watched table spell their keys.
 *
 * @param exact whether lookups are known to spell each key just so, whatever the collation
 */
record WatchedKey(KeyTemplate template, boolean exact) {
  static final String EXACT = "exact ";

  private static final List<String> WHOLE_GROUP = List.of("{", "}*");

  /** Every session prints these alike. */
  private static final Pattern KEY_TYPES =
      Pattern.compile(
          "(tiny|small|medium|big)?int|decimal|(var)?(char|binary)|.*(text|blob)|enum|uuid|date|year");

  /** Any other takes two spellings for one, if only by ignoring invisible characters. */
  private static final Pattern EXACT_COLLATIONS = Pattern.compile("|binary|.*_bin|.*_general_cs");

  /** The clock and chance, as MariaDB prints them in a virtual column. */
  private static final Pattern UNSTEADY =
      Pattern.compile(
          "\\b(current_timestamp|cur(date|time)|sysdate|utc_\\w+|rand(om_bytes)?|uuid(_short|_v\\d)?|sys_guid)\\(|unix_timestamp\\(\\)");

  /** Returns a table's name as {@code watch} gives it, or throws if it cannot be watched. */
  static String checkTable(String table) {
    if (!table.matches("\\w{1,64}|`\\w{1,64}`")) {
      throw new IllegalArgumentException(
          "name a table of the URL's database, in ASCII letters, digits and _ alone");
    }
    return MysqlText.bare(table);
  }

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

  /**
   * Throws if one of the table's columns can change with no write, or is part of the key and has
   * more than one spelling.
   */
  void requireFit(String table, String column, String type, String collation, String expression)
      throws Refusal {
    String name = table + "." + column;
    if (UNSTEADY.matcher(expression).find()) {
      throw new Refusal(
          "the generated column " + name + " can change with no write; work it out in the app");
    }
    if (!columns().contains(column)) {
      return;
    }
    if (!KEY_TYPES.matcher(type).matches()) {
      throw new Refusal(
          name
              + " is a "
              + type
              + "; a key's column must be a whole number, text, bytes or a date");
    }
    if (!exact && !EXACT_COLLATIONS.matcher(collation).matches()) {
      throw new Refusal(
          ("%s has the collation %s, which takes two spellings for one, as when it finds sku17 for SKU17, but a change names one spelling."
                  + " Give it a _bin collation or, if lookups spell keys just as rows do, write exact before its key in watch")
              .formatted(name, collation));
    }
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
