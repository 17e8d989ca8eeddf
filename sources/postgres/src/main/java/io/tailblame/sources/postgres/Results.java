package io.tailblame.sources.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What several statements returned, which were sent in one round trip. For one thread. */
final class Results implements AutoCloseable {
  private final @Nullable PreparedStatement owned;
  private final List<ResultSet> all = new ArrayList<>();
  private final Deque<ResultSet> queries;

  private Results(PreparedStatement statement, List<Object> parameters, boolean owns)
      throws SQLException {
    owned = owns ? statement : null;
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    boolean isQuery = statement.execute();
    while (isQuery || statement.getUpdateCount() != -1) {
      if (isQuery) {
        all.add(statement.getResultSet());
      }
      isQuery = statement.getMoreResults(Statement.KEEP_CURRENT_RESULT);
    }
    queries = new ArrayDeque<>(all);
  }

  static Results of(Connection connection, String statements, List<Object> parameters)
      throws SQLException {
    return new Results(connection.prepareStatement(statements), parameters, /* owns= */ true);
  }

  /** Runs statements that stay prepared once the results are closed. */
  static Results again(PreparedStatement statement, List<Object> parameters) throws SQLException {
    return new Results(statement, parameters, /* owns= */ false);
  }

  /** Returns the rows of the next statement that is a query. */
  ResultSet next() throws SQLException {
    if (queries.isEmpty()) {
      throw new SQLException("a transaction returned too few results");
    }
    return queries.removeFirst();
  }

  /** Takes the one row of the last query, out of turn. */
  ResultSet lastRow() throws SQLException {
    ResultSet row = queries.removeLast();
    row.next();
    return row;
  }

  /** Returns the one row of the next query. */
  ResultSet nextRow() throws SQLException {
    ResultSet row = next();
    row.next();
    return row;
  }

  @Override
  public void close() throws SQLException {
    for (ResultSet rows : all) {
      rows.close();
    }
    if (owned != null) {
      owned.close();
    }
  }
}
