package io.tailblame.audit.mixed;

import io.tailblame.audit.Key;
import io.tailblame.audit.Origin;
import io.tailblame.audit.Postgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The mixed fleet's table in PostgreSQL, set up as docs/postgres.md says. */
final class Orders implements Origin {
  static final String SCHEMA =
      """
      CREATE TABLE orders (id integer PRIMARY KEY, body bytea NOT NULL);
      CREATE PUBLICATION tailblame FOR TABLE orders;
      ALTER ROLE cache REPLICATION;
      GRANT SELECT ON orders TO cache
      """;

  private final Postgres postgres;
  private @Nullable Connection writer;

  Orders(Postgres postgres) {
    this.postgres = postgres;
  }

  @Override
  public synchronized boolean store(Key key, int version) {
    String sql =
        key.isAbsent(version)
            ? "DELETE FROM orders WHERE id = ?"
            : "INSERT INTO orders VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    try {
      if (writer == null || writer.isClosed()) {
        writer = postgres.connect();
      }
      try (PreparedStatement statement = writer.prepareStatement(sql)) {
        statement.setInt(1, key.rank());
        if (!key.isAbsent(version)) {
          statement.setBytes(2, key.value(version));
        }
        statement.execute();
        return true;
      }
    } catch (SQLException down) {
      return false;
    }
  }
}
