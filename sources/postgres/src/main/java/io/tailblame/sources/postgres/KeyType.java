package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.sources.support.KeyText;
import io.tailblame.sources.support.Refusal;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The types that a key may have: those where we can tell that a key is spelt as PostgreSQL prints
 * it. The feed names a row by that spelling alone, so a value cached under another would go stale.
 */
enum KeyType {
  INT2("int2", "a smallint", text -> plainInteger(text, Short.MIN_VALUE, Short.MAX_VALUE)),
  INT4("int4", "an integer", text -> plainInteger(text, Integer.MIN_VALUE, Integer.MAX_VALUE)),
  INT8("int8", "a bigint", text -> plainInteger(text, Long.MIN_VALUE, Long.MAX_VALUE)),
  UUID(
      "uuid",
      "a uuid",
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}").asMatchPredicate()),
  TEXT("text", "text", text -> text.indexOf('\0') < 0),
  VARCHAR("varchar", "text", text -> text.indexOf('\0') < 0);

  private final String sqlName;
  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // The predicates hold no state.
  private final Predicate<String> canonical;

  KeyType(String sqlName, String description, Predicate<String> canonical) {
    this.sqlName = sqlName;
    this.description = description;
    this.canonical = canonical;
  }

  static KeyType named(String sqlName, String whose) throws Refusal {
    for (KeyType type : values()) {
      if (type.sqlName.equals(sqlName)) {
        return type;
      }
    }
    throw new Refusal(
        whose + " has type " + sqlName + "; a key must be an integer, uuid, text or varchar");
  }

  String sqlName() {
    return sqlName;
  }

  boolean spells(Key key) {
    try {
      text(key);
      return true;
    } catch (Refusal e) {
      return false;
    }
  }

  String text(Key key) throws Refusal {
    String text = KeyText.of(key);
    if (!canonical.test(text)) {
      throw new Refusal("the key is not " + description + " as PostgreSQL prints one");
    }
    return text;
  }

  private static boolean plainInteger(String text, long min, long max) {
    try {
      long number = Long.parseLong(text);
      return number >= min && number <= max && Long.toString(number).equals(text);
    } catch (NumberFormatException e) {
      return false;
    }
  }
}
