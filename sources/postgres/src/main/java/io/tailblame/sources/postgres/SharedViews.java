package io.tailblame.sources.postgres;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.postgres.Transactions.TimeLimit;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Refusal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Has a batch work out once the views that no key narrows, where PostgreSQL can make no join.
 *
 * <p>A {@code WITH} clause around the query takes each such view's name, and holds its rows. The
 * query still runs for each key, and reads the same rows, so no value depends on its batch.
 */
final class SharedViews {
  /** A view is shared if that alone leaves less than this part of the cost. */
  private static final double MOST_COST = 0.8;

  /** The clause's rows have no named type, so it cannot stand for a view whose type is in use. */
  private static final String VIEWS =
      """
      EXPLAIN %s; WITH %s
      SELECT quote_ident(relname) FROM pg_class
      WHERE oid IN (TABLE locked) AND oid >= 16384 AND relkind = 'v'
        AND pg_table_is_visible(oid) AND has_table_privilege(oid, 'SELECT')
        AND NOT EXISTS (SELECT FROM pg_depend WHERE refobjid = reltype AND deptype = 'n')
      ORDER BY oid DESC LIMIT 8
      """;

  private SharedViews() {}

  /**
   * Returns the clause to put before a batch's query, which is empty if none would help.
   *
   * @param keys the query's one parameter, with which its forms are weighed
   */
  static String clauseFor(Transactions transactions, String query, Object keys, TimeLimit limit)
      throws SQLException, Refusal {
    try {
      List<String> views = new ArrayList<>();
      double cost;
      String sql = VIEWS.formatted(query, QueryShape.LOCKED);
      try (Transaction asked = transactions.run(sql, List.of(keys), limit)) {
        cost = Explained.read(asked.results().next()).cost();
        for (ResultSet rows = asked.results().next(); rows.next(); ) {
          views.add(rows.getString(1));
        }
      }
      if (views.isEmpty()) {
        return "";
      }
      String each =
          views.stream()
              .map(view -> "EXPLAIN " + clause(List.of(view)) + query)
              .collect(joining(";"));
      List<String> shared = new ArrayList<>();
      try (Transaction plans =
          transactions.run(each, Collections.nCopies(views.size(), keys), limit)) {
        for (String view : views) {
          if (Explained.read(plans.results().next()).cost() < MOST_COST * cost) {
            shared.add(view);
          }
        }
      }
      return shared.isEmpty() ? "" : clause(shared);
    } catch (SQLException e) {
      if (transactions.blamesStatement(e)) {
        return "";
      }
      throw e;
    }
  }

  private static String clause(List<String> views) {
    return views.stream()
        .map(view -> "%1$s AS MATERIALIZED (TABLE %1$s)".formatted(view))
        .collect(joining(", ", "WITH ", " "));
  }
}
