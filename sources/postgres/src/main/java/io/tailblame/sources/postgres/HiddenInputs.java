package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Refuses a query whose result can change with no write to a table that it names: one that reads
 * the clock, or calls a function that may read other tables. It looks in the plan, where views and
 * row security are spelt out.
 */
final class HiddenInputs {
  private static final Pattern LITERAL = Pattern.compile("'[^']*'");
  private static final Pattern CLOCK =
      Pattern.compile(
          "\\b(CURRENT_(DATE|TIME|TIMESTAMP)|LOCALTIME(STAMP)?)\\b"
              + "|\\b(now|timeofday|(clock|statement|transaction)_timestamp)\\(\\)");

  private static final String OPAQUE_CALL =
      """
      SELECT proname::text FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE provolatile <> 'i' AND lanname NOT IN ('c', 'internal')
        AND pronamespace <> 'pg_catalog'::regnamespace
        AND ? ~ ('(^|\\W)' || regexp_replace(quote_ident(proname), '(\\W)', '\\\\\\1', 'g') || '\\(')
      """;

  private HiddenInputs() {}

  static void refuse(Connection connection, String query, KeyType keyType)
      throws SQLException, Refusal {
    String[] anyKey = {keyType == KeyType.UUID ? "0".repeat(32) : "0"};
    Object keys = connection.createArrayOf(keyType.sqlName(), anyKey);
    String plan =
        Database.rows(connection, "EXPLAIN (VERBOSE) " + query, keys).stream()
            .map(row -> LITERAL.matcher(row.get(0)).replaceAll(""))
            .collect(Collectors.joining("\n"));
    Matcher clock = CLOCK.matcher(plan);
    if (clock.find()) {
      throw new Refusal(
          "the query uses "
              + clock.group()
              + ", so its result changes with no write; return the times, and compare in the app");
    }
    List<List<String>> calls = Database.rows(connection, OPAQUE_CALL, plan);
    if (!calls.isEmpty()) {
      throw new Refusal(
          "the query calls "
              + calls.get(0).get(0)
              + "(), which may read tables that are not watched; write it out in the query, or"
              + " mark it IMMUTABLE if it reads none");
    }
  }
}
