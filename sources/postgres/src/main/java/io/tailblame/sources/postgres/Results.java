package io.tailblame.sources.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What several statements returned, which were sent in one round trip. For one thread. */
final class Results implements AutoCloseable {
  private final PreparedStatement statement;
  private final Deque<ResultSet> queries = new ArrayDeque<>();

  private Results(PreparedStatement statement) throws SQLException {
    this.statement = statement;
    boolean isQuery = statement.execute();
    while (isQuery || statement.getUpdateCount() != -1) {
      if (isQuery) {
        queries.add(statement.getResultSet());
      }
      isQuery = statement.getMoreResults(Statement.KEEP_CURRENT_RESULT);
    }
  }

  static Results of(Connection connection, String statements, List<Object> parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(statements);
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    return new Results(statement);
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
    statement.close();
  }
}
