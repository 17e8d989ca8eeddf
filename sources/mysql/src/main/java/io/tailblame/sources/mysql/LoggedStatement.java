package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Judges the SQL that a binary log holds as text. Immutable.
 *
 * <p>It does not parse SQL. A statement is harmless only if its first words are known, and it has
 * no word that could make it reach a watched table.
 */
final class LoggedStatement {
  /** What a statement does to cached values. */
  enum Effect {
    NONE,
    /** It may have changed a watched table's definition, or all its rows. */
    DEFINES,
    /** It may have written any row, if only through a trigger or a function. */
    WRITES
  }

  /** Spaces, comments, the opening of a comment that the server has run, and plain settings. */
  private static final Pattern LEAD =
      words(
          "(?:\\s++|/\\*M?!\\d*+|/\\*.*?\\*/|(?:--|#)[^\\n]*+"
              + "|set\\s++statement(?:[\\s,]++\\w++\\s*+=\\s*+(?:[\\w.]++|'[\\w,]*+'))++\\s++for\\b)*+");

  /** Names and comments may hold a quote, which then starts no text. */
  private static final Pattern QUOTED =
      words("`[^`]*+`|\"[^\"]*+\"|/\\*(?!M?!).*?\\*/|(?:--\\s|#)[^\\n]*+|('[^']*+')");

  /**
   * Amazon RDS writes tables of its own in this way every few minutes. A driver may send {@code
   * CREATE DATABASE IF NOT EXISTS} at each login, and a new database has no row.
   */
  private static final Pattern HARMLESS =
      words(
          "(begin(?=\\s*$)|commit|rollback|savepoint|xa|grant|revoke|flush|analyze\\s+tables?|set\\s+(password|default\\s+role)"
              + "|create\\s+(database|schema)"
              + "|(create|alter|drop|rename)\\s+(user|role)|(insert\\s+into|delete\\s+from)\\s+mysql\\.rds_\\w+)\\b");

  private static final Pattern DEFINITION =
      words("(create|alter|drop|rename|truncate|repair|optimize)\\b");

  private static final Pattern NEW_TABLE = words("create\\b[^(]{0,60}\\btable\\b");
  private static final Pattern QUERY = words("\\bselect\\b|\\bvalues\\s*(row\\b|\\()");
  private static final Pattern READ_THROUGH = anyOf(List.of("view", "function"));
  private static final Pattern OF_TABLE =
      words("\\w+(\\s+(or\\s+replace|temporary|unique|fulltext|spatial))*\\s+(table|index)\\b");
  private static final Pattern RENAMES_TABLE =
      words("(?<![a-z_])rename\\b(?!\\s+(column|index|key)\\s)");
  private static final Pattern WHOLE_DATABASE = anyOf(List.of("database", "schema"));
  private static final Pattern XA_END = words("XA (COMMIT|ROLLBACK) (X'\\w*',X'\\w*',-?\\d+)");

  /** The end of a prepared XA transaction. */
  record XaEnd(String xid, boolean commits) {}

  private final String database;
  private final Pattern namesDatabase;
  private final Pattern namesTable;

  LoggedStatement(String database, Set<String> tables) {
    this.database = database;
    // Other letters depend on the writer's character set.
    namesDatabase = database.matches("[\\w-]+") ? anyOf(List.of(database)) : words("");
    namesTable = anyOf(List.copyOf(tables));
  }

  Effect effectOf(String defaultDatabase, String sql) {
    Matcher lead = LEAD.matcher(sql);
    String text = lead.lookingAt() ? sql.substring(lead.end()) : sql;
    if (HARMLESS.matcher(text).lookingAt()) {
      return Effect.NONE;
    }
    text = withoutQuotedText(text);
    if (!DEFINITION.matcher(text).lookingAt()
        || (NEW_TABLE.matcher(text).lookingAt() && QUERY.matcher(text).find())) {
      return Effect.WRITES;
    }
    boolean named = namesDatabase.matcher(text).find();
    boolean inDatabase = named || database.equalsIgnoreCase(defaultDatabase);
    // A rename can also put one view in another's place.
    return (inDatabase && (namesTable.matcher(text).find() || RENAMES_TABLE.matcher(text).find()))
            || (named && WHOLE_DATABASE.matcher(text).find())
            || (!OF_TABLE.matcher(text).lookingAt() && READ_THROUGH.matcher(text).find())
        ? Effect.DEFINES
        : Effect.NONE;
  }

  /**
   * Whether a backslash escapes a quote depends on the writer's mode, so such SQL is kept whole.
   */
  private static String withoutQuotedText(String sql) {
    if (sql.contains("\\")) {
      return sql;
    }
    return QUOTED.matcher(sql).replaceAll(found -> found.group(1) == null ? "$0" : "''");
  }

  /** The server writes these statements itself, always in one form. */
  static @Nullable XaEnd xaEndIn(String sql) {
    Matcher end = XA_END.matcher(sql);
    return end.lookingAt()
        ? new XaEnd(end.group(2).toLowerCase(Locale.ROOT), end.group(1).equalsIgnoreCase("commit"))
        : null;
  }

  /** Spells an XA transaction's id as {@link #xaEndIn} does. */
  static String xid(int format, int globalBytes, byte[] data) {
    HexFormat hex = HexFormat.of();
    return "x'%s',x'%s',%s"
        .formatted(
            hex.formatHex(data, 0, globalBytes),
            hex.formatHex(data, globalBytes, data.length),
            format);
  }

  private static Pattern words(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  /** A digit may come first, as the version of a comment does. */
  private static Pattern anyOf(List<String> names) {
    return words(
        names.stream().map(Pattern::quote).collect(joining("|", "(?<![a-z_])(", ")(?!\\w)")));
  }
}
