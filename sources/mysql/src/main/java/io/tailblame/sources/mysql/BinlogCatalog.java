package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.toMap;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The watched tables as the server now defines them. Immutable.
 *
 * <p>The log gives a row's values by number, with no name, sign or character set. So a feed's epoch
 * lasts only as long as these definitions do.
 *
 * @param tables by name, in any case if the server ignores case
 * @param text changes whenever a definition does in a way that the feed must know of
 */
record BinlogCatalog(
    String database, boolean ignoresCase, SortedMap<String, RowKeys> tables, String text) {
  static final String ONE_TABLE = " WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = ?";

  private static final String COLUMNS =
      """
      SELECT LOWER(COLUMN_NAME), ORDINAL_POSITION, DATA_TYPE, COLUMN_TYPE, CHARACTER_SET_NAME,
        COLLATION_NAME, GENERATION_EXPRESSION, EXTRA, COLUMN_KEY FROM information_schema.COLUMNS"""
          + ONE_TABLE
          + " ORDER BY ORDINAL_POSITION";

  private static final String QUOTED = "`(?:[^`]|``)++`";

  /** MariaDB shows a foreign key in its catalog only to a user who may write the table. */
  private static final Pattern FOREIGN_KEY =
      Pattern.compile(
          "(?m)^ +CONSTRAINT (%1$s) FOREIGN KEY \\((%2$s)\\) REFERENCES ((?:%1$s\\.)?%1$s) \\((%2$s)\\)(.*)"
              .formatted(QUOTED, "(?:" + QUOTED + "(?:, )?)++"));

  /** Reads the definitions, or throws with each setting, right or table that is unfit. */
  static BinlogCatalog read(Connection connection, SortedMap<String, WatchedKey> watched)
      throws SQLException, Refusal {
    List<String> problems = new ArrayList<>(BinlogSettings.problems(connection));
    List<String> server =
        Jdbc.rows(
                connection,
                "SELECT DATABASE(), @@lower_case_table_names, @@global.binlog_row_image")
            .get(0);
    boolean ignoresCase = !server.get(1).equals("0");
    Comparator<String> order = ignoresCase ? String.CASE_INSENSITIVE_ORDER : String::compareTo;
    SortedMap<String, WatchedKey> keys = new TreeMap<>(order);
    keys.putAll(watched);
    SortedMap<String, RowKeys> tables = new TreeMap<>(order);
    List<Object> text = new ArrayList<>();
    for (Map.Entry<String, WatchedKey> each : keys.entrySet()) {
      String table = each.getKey();
      try {
        requireCascadesCovered(connection, table, each.getValue(), keys);
        List<LoggedColumn> columns = columnsOf(connection, table);
        boolean minimal = server.get(2).equals("MINIMAL");
        tables.put(table, RowKeys.of(connection, table, each.getValue(), columns, minimal));
        text.add(columns);
      } catch (Refusal problem) {
        problems.add(problem.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      if (!BinlogSettings.seemsAllowedToDump(connection)) {
        problems.add(BinlogSettings.NO_RIGHT_TO_DUMP);
      }
      throw new Refusal(String.join(". Also, ", problems));
    }
    return new BinlogCatalog(server.get(0), ignoresCase, tables, text.toString());
  }

  /** Returns the table that an event names, or null if it is not watched. */
  @Nullable RowKeys find(String inDatabase, String table) {
    boolean ours =
        ignoresCase ? database.equalsIgnoreCase(inDatabase) : database.equals(inDatabase);
    return ours ? tables.get(table) : null;
  }

  private static String definitionOf(Connection connection, String table)
      throws SQLException, Refusal {
    String engine = "SELECT ENGINE FROM information_schema.TABLES" + ONE_TABLE;
    List<List<String>> found = Jdbc.rows(connection, engine, table);
    if (!found.isEmpty() && !found.get(0).get(0).equals("InnoDB")) {
      throw new Refusal(table + " must be an InnoDB table; for a view, watch the tables behind it");
    }
    try {
      if (!found.isEmpty()) {
        return Jdbc.rows(connection, "SHOW CREATE TABLE " + MysqlText.quoted(table)).get(0).get(1);
      }
    } catch (SQLException e) {
      if (!MysqlLogin.isDenial(e)) {
        throw e;
      }
    }
    throw new Refusal("the table " + table + " is missing, or the user lacks SELECT on it");
  }

  /** InnoDB makes a cascade's changes itself, and logs only the parent's row. */
  private static void requireCascadesCovered(
      Connection connection, String table, WatchedKey key, Map<String, WatchedKey> watched)
      throws SQLException, Refusal {
    String definition = definitionOf(connection, table);
    for (MatchResult foreignKey : FOREIGN_KEY.matcher(definition).results().toList()) {
      if (!foreignKey.group(5).matches(".*(CASCADE|SET NULL|SET DEFAULT).*")) {
        continue;
      }
      List<String> own = namesIn(foreignKey.group(2));
      List<String> referred = namesIn(foreignKey.group(4));
      String parentTable = MysqlText.bare(foreignKey.group(3));
      Map<String, String> spellings = spellingsIn(connection, table);
      Map<String, String> parentSpellings = spellingsIn(connection, parentTable);
      Map<String, String> references = new HashMap<>();
      for (int i = 0; i < own.size(); i++) {
        if (Objects.equals(spellings.get(own.get(i)), parentSpellings.get(referred.get(i)))) {
          references.put(own.get(i), referred.get(i));
        }
      }
      WatchedKey parent = watched.get(parentTable);
      if (parent == null || !parent.covers(key, references)) {
        throw new Refusal(
            ("the foreign key %s changes %s with nothing in the binary log; watch %s so that it names"
                    + " the same keys, from columns that print alike, or as \"*\", or make the foreign key RESTRICT")
                .formatted(MysqlText.bare(foreignKey.group(1)), table, parentTable));
      }
    }
  }

  private static List<LoggedColumn> columnsOf(Connection connection, String table)
      throws SQLException {
    return Jdbc.rows(connection, COLUMNS, table).stream().map(LoggedColumn::of).toList();
  }

  static Map<String, String> spellingsIn(Connection connection, String table) throws SQLException {
    return columnsOf(connection, table).stream()
        .collect(toMap(LoggedColumn::name, LoggedColumn::spelling));
  }

  private static List<String> namesIn(String list) {
    return Pattern.compile(QUOTED)
        .matcher(list)
        .results()
        .map(name -> MysqlText.bare(name.group()).toLowerCase(Locale.ROOT))
        .toList();
  }
}
