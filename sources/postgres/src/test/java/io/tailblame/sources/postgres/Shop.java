package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.Map;

/** The table that the feed's tests follow. */
final class Shop {
  static final String QUERY = "SELECT id, v FROM p WHERE id = ANY(?)";
  static final String SLOTS = "SELECT count(*) FROM pg_replication_slots";
  static final Session SESSION = new Session("UTC", null, null, CatalogSum.NONE);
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

  /** Does the same, and adds a change table that a user with no other right may read. */
  static PostgresChangeTable withChangeTable(ScratchPostgres db) {
    reset(db);
    db.sql(
        """
        DROP SCHEMA IF EXISTS tailblame CASCADE; DROP ROLE IF EXISTS follower;
        CREATE ROLE follower LOGIN; GRANT USAGE ON SCHEMA public TO PUBLIC
        """);
    PostgresChangeTable changes = changeTableAt(db.url());
    db.sql(changes.sql());
    return changes;
  }

  static PostgresChangeTable changeTableAt(String url) {
    return PostgresChangeTable.at(url, "changes").user("follower").watch("p", "id");
  }

  /** Starts a standby, which keeps a copy of its first data as {@code backup}. */
  static ScratchPostgres standbyOf(ScratchPostgres db) {
    ScratchPostgres standby = new ScratchPostgres();
    standby.shutDown();
    db.shutDown();
    standby.copy(db.directory().resolve("data").toString(), "data");
    standby.copy("data", "backup");
    db.restart();
    standby.restartAsStandby();
    String primary = "host=127.0.0.1 port=%d user=%s".formatted(db.port(), ScratchPostgres.USER);
    Shop.set(standby, "primary_conninfo", primary);
    db.sql("INSERT INTO p VALUES (4, 'streamed')");
    eventually().until(() -> standby.sql("SELECT v FROM p WHERE id = 4"), "streamed"::equals);
    return standby;
  }

  /** Changes one of the server's settings, and waits until it has been read. */
  static void set(ScratchPostgres db, String setting, String value) {
    db.sql("ALTER SYSTEM SET " + setting + " = '" + value + "'");
    db.sql("SELECT pg_reload_conf()");
    eventually().until(() -> db.sql("SHOW " + setting).equals(value));
  }

  static void setStandbys(ScratchPostgres db, String names) {
    set(db, "synchronous_standby_names", names);
    db.sql("CHECKPOINT"); // The checkpointer is what tells commits to wait.
  }
}
