package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Key;
import io.tailblame.audit.SqlServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A backend's keys as the rows of {@code items} on one database server. Any thread may call it. */
final class ItemTable {
  /** Statements of one transaction. */
  interface Work {
    void run(Statement statement) throws SQLException;
  }

  private static final int ROWS_PER_INSERT = 2000;

  private final SqlServer server;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  ItemTable(SqlServer server) {
    this.server = server;
  }

  /** Makes the table, with version 0 of each key. */
  void create(Backend backend) throws IOException {
    String id = backend == Backend.GROUPED ? "varchar(20)" : "integer";
    server.must("CREATE TABLE items (id %s PRIMARY KEY, family integer, body text)".formatted(id));
    server.must("GRANT SELECT ON items TO cache");
    for (int from = 1; from <= backend.keys; from += ROWS_PER_INSERT) {
      server.must(insert(Key.range(backend, from, ROWS_PER_INSERT), 0));
    }
  }

  /** The statements that give each key of a group that version. */
  Work write(Key key, int version) {
    return statement -> {
      for (Key each : key.group()) {
        statement.execute(
            each.isAbsent(version)
                ? "DELETE FROM items WHERE " + among(List.of(each))
                : insert(List.of(each), version) + " " + server.orUpdate());
      }
    };
  }

  /** Leaves out the keys that have no row. */
  Map<Key, byte[]> read(List<Key> keys) throws SQLException {
    Map<String, Key> byName = keys.stream().distinct().collect(toMap(Key::name, key -> key));
    Map<Key, byte[]> values = new HashMap<>();
    commit(
        statement -> {
          ResultSet rows =
              statement.executeQuery("SELECT id, body FROM items WHERE " + among(keys));
          while (rows.next()) {
            values.put(byName.get(rows.getString(1)), rows.getString(2).getBytes(UTF_8));
          }
        });
    return values;
  }

  void commit(Work work) throws SQLException {
    Connection connection = idle.poll();
    if (connection == null) {
      connection = server.connect();
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    }
    try (Statement statement = connection.createStatement()) {
      work.run(statement);
      connection.commit();
    } catch (SQLException e) {
      // The others are likely broken too, and would fail a request long after the fault.
      for (Connection broken = connection; broken != null; broken = idle.poll()) {
        broken.close();
      }
      throw e;
    }
    idle.add(connection);
  }

  /** No key or value holds a quote. */
  static String among(List<Key> keys) {
    return keys.stream().map(Key::name).collect(joining("', '", "id IN ('", "')"));
  }

  private static String insert(List<Key> keys, int version) {
    return keys.stream()
        .filter(key -> !key.isAbsent(version))
        .map(key -> "('" + key.name() + "', " + key.family() + ", '" + key.json(version) + "')")
        .collect(joining(", ", "INSERT INTO items VALUES ", ""));
  }
}
