package io.tailblame.sources.timing;

import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** A table. Its usual client is a prepared statement, on a connection for each caller. */
final class TimedSql {
  private TimedSql() {}

  static TimedBackend postgres(Corpus corpus) throws SQLException {
    ScratchPostgres server = new ScratchPostgres();
    server.sql("CREATE TABLE t (id int PRIMARY KEY, v text)");
    fill(server.connect(), corpus);
    server.sql("VACUUM ANALYZE");
    return new TimedBackend(
        "postgres", source(server.url(), ScratchPostgres.USER), () -> client(server.connect()));
  }

  static TimedBackend mariaDb(Corpus corpus) throws SQLException {
    ScratchMysql server = new ScratchMysql(ScratchMysql.Flavour.MARIADB);
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, v LONGTEXT)");
    fill(server.connect(), corpus);
    server.sql("ANALYZE TABLE t");
    return new TimedBackend(
        "mysql", source(server.url(), ScratchMysql.USER), () -> client(server.connect()));
  }

  private static Map<String, Object> source(String url, String user) {
    return Map.of("url", url, "user", user, "table", "t", "key", "id", "column", "v");
  }

  private static void fill(Connection connection, Corpus corpus) throws SQLException {
    try (connection;
        PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      for (int key = 0; key < Corpus.KEYS; key++) {
        insert.setInt(1, key);
        insert.setString(2, corpus.text("" + key));
        insert.addBatch();
        if (key % 100 == 0) {
          insert.executeBatch();
        }
      }
      insert.executeBatch();
    }
  }

  private static TimedClient client(Connection connection) {
    return keys -> {
      String sql = "SELECT id, v FROM t WHERE id IN (?" + ",?".repeat(keys.size() - 1) + ")";
      try (PreparedStatement query = connection.prepareStatement(sql)) {
        for (int i = 0; i < keys.size(); i++) {
          query.setInt(i + 1, Integer.parseInt(keys.get(i)));
        }
        Map<String, String> texts = new HashMap<>();
        for (ResultSet rows = query.executeQuery(); rows.next(); ) {
          texts.put(rows.getString(1), rows.getString(2));
        }
        return keys.stream().map(texts::get).toList();
      }
    };
  }
}
