package io.tailblame.sources.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** What several statements returned, which were sent in one round trip. For one thread. */
final class Results implements AutoCloseable {
  private final PreparedStatement statement;
  private boolean begun;

  private Results(PreparedStatement statement) {
    this.statement = statement;
  }

  static Results of(Connection connection, String statements, List<Object> parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(statements);
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    statement.execute();
    return new Results(statement);
  }

  /** Returns the rows of the next statement that is a query. */
  ResultSet next() throws SQLException {
    boolean isQuery = begun ? statement.getMoreResults() : statement.getResultSet() != null;
    begun = true;
    while (!isQuery) {
      if (statement.getUpdateCount() == -1) {
        throw new SQLException("a transaction returned too few results");
      }
      isQuery = statement.getMoreResults();
    }
    return statement.getResultSet();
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
