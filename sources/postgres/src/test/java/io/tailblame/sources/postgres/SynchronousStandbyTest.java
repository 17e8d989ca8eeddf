package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A relay keeps no copy of the data, so PostgreSQL must never take it for a standby. */
@Execution(ExecutionMode.CONCURRENT)
class SynchronousStandbyTest {
  private static final String WAITING =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  static List<Path> versions() {
    return ScratchPostgres.installations();
  }

  /** The first limit makes the slot temporary. */
  static Stream<Arguments> versionsAndLimits() {
    return versions().stream()
        .flatMap(version -> Stream.of("-1", "1GB").map(limit -> Arguments.of(version, limit)));
  }

  @ParameterizedTest
  @MethodSource("versionsAndLimits")
  void whereAnyNameWouldDoTheSlotMovesAndTheRelayIsNoStandby(Path version, String limit)
      throws Exception {
    try (ScratchPostgres db = new ScratchPostgres(version);
        Connection open = db.connect()) {
      PostgresBackend backend = Shop.reset(db);
      Shop.set(db, "logical_decoding_work_mem", "64kB");
      Shop.set(db, "max_slot_wal_keep_size", limit);
      db.sql(
          """
          CREATE ROLE reader; GRANT USAGE ON SCHEMA public TO reader; GRANT SELECT ON p TO reader;
          CREATE ROLE cache LOGIN REPLICATION IN ROLE reader; ALTER ROLE cache SET role = reader
          """);
      Shop.setStandbys(db, "ANY 1 (*)");
      try (OpenFeed feed = backend.user("cache").openFeed()) {
        FeedReader reader = FeedReader.caughtUp(feed);
        FeedReader.caughtUp(feed);
        Jdbc.execute(open, "SET synchronous_commit = local");
        Jdbc.execute(open, "BEGIN; INSERT INTO p SELECT generate_series(4, 5003)");
        awaitSlotMoving(db);
        Jdbc.execute(open, "COMMIT");

        assertThat(reader.catchUp()).hasSize(5000).doesNotContain(FeedReader.EVERYTHING);
        assertThat(db.sql(Shop.SLOTS)).isEqualTo("1");
        assertThat(db.output()).doesNotContain("synchronous standby");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aRelayThatIsPausedAsTheSettingChangesIsNoStandby(Path version) throws Exception {
    try (ScratchPostgres db = new ScratchPostgres(version);
        SteppedRelay relay = new SteppedRelay(db.url())) {
      Shop.reset(db);
      relay.connect();
      String start = confirmed(db);
      eventually().until(() -> relay.round() != null && !confirmed(db).equals(start));
      Shop.setStandbys(db, "*");

      assertThat(db.sql("SELECT sync_state FROM pg_stat_replication")).isEqualTo("async");
    }
  }

  /** This is what makes a report harmless if the setting changes just before it is sent. */
  @ParameterizedTest
  @MethodSource("versions")
  void theSlotNeverPassesACommitThatWaitsForAStandby(Path version) throws Exception {
    try (ScratchPostgres db = new ScratchPostgres(version);
        SteppedRelay relay = new SteppedRelay(db.url())) {
      Shop.reset(db);
      db.sql("CREATE DATABASE orders");
      Shop.setStandbys(db, "absent");
      relay.connect();
      Database orders =
          new Database(
              db.url().replaceFirst("postgres$", "orders?socketTimeout=0"),
              ScratchPostgres.USER,
              null);
      try (Connection shop = orders.connect()) {
        String before = db.sql("SELECT pg_current_wal_insert_lsn()");
        FutureTask<Boolean> order =
            new FutureTask<>(() -> shop.createStatement().execute("CREATE TABLE placed ()"));
        new Thread(order).start();
        eventually().until(() -> db.sql(WAITING).equals("1"));
        String passed = "SELECT confirmed_flush_lsn > '" + before + "' FROM pg_replication_slots";
        eventually()
            .during(Duration.ofSeconds(11))
            .until(() -> relay.round() != null && db.sql(passed).equals("f"));

        Shop.setStandbys(db, "");
        order.get();
        eventually().until(() -> relay.round() != null && db.sql(passed).equals("t"));
      }
    }
  }

  private static void awaitSlotMoving(ScratchPostgres db) {
    String start = confirmed(db);
    eventually().until(() -> !confirmed(db).equals(start));
  }

  private static String confirmed(ScratchPostgres db) {
    return db.sql("SELECT min(confirmed_flush_lsn) FROM pg_replication_slots");
  }
}
