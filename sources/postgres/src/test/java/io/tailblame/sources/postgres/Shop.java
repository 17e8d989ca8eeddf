package io.tailblame.sources.postgres;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.Map;

/** The table that the feed's tests follow. */
final class Shop {
  static final String QUERY = "SELECT id, v FROM p WHERE id = ANY(?)";
  static final Session SESSION = new Session("UTC", null, null);
  static final Watch WATCH = new Watch(QUERY, Map.of("p", "id"), "tailblame", SESSION);

  private Shop() {}

  /** Drops whatever was there, and makes rows 1 to 3. */
  static PostgresBackend reset(ScratchPostgres db) {
    db.sql(
        """
        DROP PUBLICATION IF EXISTS tailblame; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE p (id int PRIMARY KEY, v text);
        INSERT INTO p SELECT i, 'old' FROM generate_series(1, 3) i;
        CREATE PUBLICATION tailblame FOR TABLE p
        """);
    return PostgresBackend.at(db.url()).user(ScratchPostgres.USER).query(QUERY).watch("p", "id");
  }
}
