package io.tailblame.sources.support.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Short forms of JDBC's calls. */
public final class Jdbc {
  private Jdbc() {}

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of the one row. */
  public static String ask(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return rows(connection, sql, parameters).get(0).get(0);
  }

  /** Returns each row's columns as text, with an empty string for null. */
  public static List<List<String>> rows(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return rows(statement.executeQuery());
    }
  }

  /** Does the same for a result that is in hand. */
  public static List<List<String>> rows(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        String text = result.getString(column);
        row.add(text == null ? "" : text);
      }
      rows.add(row);
    }
    return rows;
  }

  public static void closeQuietly(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      // The socket is gone either way.
    }
  }
}
