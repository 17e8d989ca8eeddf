package io.tailblame.sources.postgres;

import static io.tailblame.sources.postgres.Shop.SLOTS;
import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.data.Key;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What does not change is kept through restarts and large transactions, if that can be shown. */
class RestartTest extends EachVersion {
  @BeforeEach
  void boundTheLog() {
    awaitIdleSlots();
    db.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    Shop.reset(db);
    Shop.set(db, "max_slot_wal_keep_size", "1GB");
  }

  @Test
  void aNewRelayNamesWhatChangedWhileThereWasNone() {
    Position before = followAndStop();
    db.sql("DELETE FROM p WHERE id = 2");
    try (OpenSource source = backend().openSource()) {
      assertThat(Outcomes.of("1").after(before).from(source)).containsExactly("expiring: old");
      try (OpenFeed second = backend().openFeed()) {
        assertThat(new FeedReader(second, before).catchUp()).containsExactly("2");
        assertThat(Outcomes.of("1").after(before).from(source)).containsExactly("old");
        assertThat(db.sql(SLOTS)).isEqualTo("1");
      }
    }
  }

  @Test
  void aCleanRestartOfPostgresMovesEveryRelayToOneNewEpoch() {
    try (OpenFeed feed = backend().openFeed();
        OpenSource source = backend().openSource()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.shutDown();
      db.restart();
      assertThat(reader.catchUp()).contains(EVERYTHING);
      db.sql("DELETE FROM p WHERE id = 2");
      assertThat(reader.catchUp()).containsExactly("2");
      assertThat(db.sql(SLOTS)).isEqualTo("1");
      Position after = requireNonNull(reader.position());
      assertThat(Outcomes.of("1").after(after).from(source)).containsExactly("old");
      try (OpenFeed later = backend().openFeed()) {
        assertThat(requireNonNull(FeedReader.caughtUp(later).position()).epoch())
            .isEqualTo(after.epoch());
      }
    }
  }

  @Test
  void aRelayThatLosesItsConnectionsGoesOnFromWhereItWas() {
    try (OpenFeed feed = backend().openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
      db.sql("DELETE FROM p WHERE id = 2");
      assertThat(reader.catchUp()).containsExactly("2");
    }
  }

  @Test
  void aFaultAtAnyStepOfGoingOnLosesNothing() throws Exception {
    try (var tap = new TappedSockets.Tap();
        var relay = new SteppedRelay(db.url() + "?" + tap.urlOptions())) {
      Position before = relay.connect().log.head();
      db.sql("DELETE FROM p WHERE id = 2");
      Thread own = Thread.currentThread();
      int[] requestsLeft = {0};
      for (int requests = 0; requestsLeft[0] <= 0; requests++) {
        requestsLeft[0] = requests + 1;
        tap.beforeWrite =
            () -> {
              if (Thread.currentThread().equals(own) && --requestsLeft[0] == 0) {
                db.sql(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tailblame'");
              }
            };
        var unused = catchThrowable(relay::connect);
      }
      tap.beforeWrite = () -> {};

      assertThat(relay.connect().log.read(before).keys()).containsExactly(Key.of("2"));
    }
  }

  @Test
  void aSlotThatWasMovedPastTheLastCommitIsNotReadOn() throws Exception {
    try (var relay = new SteppedRelay(db.url())) {
      Position before = relay.connect().log.head();
      relay.close();
      awaitIdleSlots();
      db.sql("DELETE FROM p WHERE id = 2");
      db.sql(
          "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots");

      assertThatThrownBy(relay::connect).hasMessageContaining("every change");
      assertThat(relay.log.head()).isEqualTo(before);
      assertThat(relay.connect().log.read(before).from()).isNull();
    }
  }

  @Test
  void aRelayWhoseSlotWasTakenDoesNotWaitForIt() throws Exception {
    try (var first = new SteppedRelay(db.url());
        var second = new SteppedRelay(db.url())) {
      first.connect().close();
      awaitIdleSlots();
      second.connect();
      long beganNanos = System.nanoTime();
      first.connect();

      assertThat(System.nanoTime() - beganNanos).isLessThan(8_000_000_000L);
      assertThat(db.sql(SLOTS + " WHERE active")).isEqualTo("2");
    }
  }

  @Test
  void aFeedLeavesAloneTheSlotOfOneThatDiffersOnlyInItsUser() {
    Position before = followAndStop();
    db.sql("DROP ROLE IF EXISTS tenant; CREATE ROLE tenant LOGIN SUPERUSER");
    try (OpenFeed other = backend().user("tenant").openFeed()) {
      FeedReader.caughtUp(other);
      try (OpenFeed again = backend().openFeed()) {
        assertThat(new FeedReader(again, before).catchUp()).isEmpty();
      }
    }
  }

  @Test
  void aCrashStartsAfreshSinceItMayUndoWhatWasRead() {
    try (OpenFeed feed = backend().openFeed()) {
      Position before = FeedReader.caughtUp(feed).position();
      db.restart();
      FeedReader.caughtUp(feed);
      assertThat(feed.changesSince(before).join().reason()).contains("crashed");
      assertThat(db.sql(SLOTS)).isEqualTo("1");
    }
  }

  @Test
  void aServerRestoredFromACopyOfItsDiskStartsAfresh() {
    try (OpenFeed feed = backend().openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.shutDown();
      db.copy("data", "snapshot");
      db.restart();
      reader.catchUp();
      db.sql("UPDATE p SET v = 'to be lost' WHERE id = 1");
      assertThat(reader.catchUp()).containsExactly("1");
      db.shutDown();
      db.copy("snapshot", "data");
      db.restart();
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void aNewRelayDoesNotTrustASlotFromAnEarlierRunOfPostgres() {
    Position before = followAndStop();
    db.shutDown();
    db.restart();
    assertStartsAfresh(before);
  }

  @Test
  void aChangeOfTheCatalogWhileNoRelayRanStartsAfresh() {
    Position before = followAndStop();
    db.sql("ALTER TABLE p ALTER v TYPE text USING 'new'");
    assertStartsAfresh(before);
  }

  @Test
  void aSlotThatPassedTheLimitIsReplaced() {
    Position before = followAndStop();
    Shop.set(db, "max_slot_wal_keep_size", "1MB");
    eventually()
        .until(
            () -> {
              db.sql("DELETE FROM p; SELECT pg_switch_wal()");
              db.sql("CHECKPOINT");
              return db.sql(SLOTS + " WHERE wal_status = 'lost'").equals("1");
            });
    assertStartsAfresh(before);
  }

  @Test
  void noSlotOutlivesItsRelayOnceTheLimitIsLifted() {
    try (OpenFeed feed = backend().openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      Shop.set(db, "max_slot_wal_keep_size", "-1");
      eventually().until(() -> reader.catchUp().contains(EVERYTHING));
    }
    eventually().until(() -> db.sql(SLOTS).equals("0"));
  }

  @Test
  void aLargeTransactionNamesItsKeys() {
    try (OpenFeed feed = backend().openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("INSERT INTO p SELECT i FROM generate_series(4, 70003) i");
      assertThat(reader.catchUp()).hasSize(70_000).doesNotContain(EVERYTHING, "1");
    }
  }

  @Test
  void aBulkLoadIsReadAsItRunsAndNotSetAside() throws SQLException {
    Shop.set(db, "logical_decoding_work_mem", "64kB");
    try (OpenFeed feed = backend().openFeed();
        Connection loader = db.connect()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      String load = "INSERT INTO other SELECT generate_series(1, 20000);";
      Jdbc.execute(loader, "CREATE TABLE other (n int)");
      Jdbc.execute(loader, "BEGIN; DELETE FROM p WHERE id = 1;" + load + "SAVEPOINT s;" + load);
      db.sql("BEGIN; DELETE FROM p WHERE id = 3;" + load + "ROLLBACK");
      assertThat(reader.catchUp()).isEmpty();
      Jdbc.execute(loader, "ROLLBACK TO s; DELETE FROM p WHERE id = 2; COMMIT");
      assertThat(reader.catchUp()).containsExactly("1", "2");
      eventually()
          .until(() -> db.sql("SELECT stream_txns > 0 FROM pg_stat_replication_slots").equals("t"));
    } finally {
      Shop.set(db, "logical_decoding_work_mem", "64MB");
    }
  }

  private PostgresBackend backend() {
    return Store.backend(db, Shop.QUERY, "p:id");
  }

  private Position followAndStop() {
    Position position;
    try (OpenFeed feed = backend().openFeed()) {
      position = requireNonNull(FeedReader.caughtUp(feed).position());
    }
    awaitIdleSlots();
    return position;
  }

  private void assertStartsAfresh(Position before) {
    try (OpenFeed feed = backend().openFeed()) {
      assertThat(new FeedReader(feed, before).catchUp()).contains(EVERYTHING);
      assertThat(db.sql(SLOTS)).isEqualTo("1");
    }
  }

  private void awaitIdleSlots() {
    eventually().until(() -> db.sql(SLOTS + " WHERE active").equals("0"));
  }
}
