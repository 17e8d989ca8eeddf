package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One epoch is one history, even for a relay that slept through what was undone. */
@Execution(ExecutionMode.CONCURRENT)
class HistoryTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  @AutoClose private final SteppedRelay paused = new SteppedRelay(db.url());
  private Position beforeTheSnapshot;

  @BeforeEach
  void followWithALastingSlot() throws Exception {
    Shop.reset(db);
    Shop.set(db, "max_slot_wal_keep_size", "1GB");
    paused.connect().close();
  }

  @Test
  void aRestoreStartsAnEpochThatNoRelayHasBeenIn() throws Exception {
    long first = paused.epoch();
    db.shutDown();
    db.copy("data", "backup");
    db.restart();
    try (SteppedRelay awake = new SteppedRelay(db.url())) {
      db.sql("UPDATE p SET v = 'to be undone'");
      long undone = awake.connect().epoch();
      awake.close();
      db.shutDown();
      db.copy("backup", "data");
      db.restart();

      assertThat(paused.connect().epoch()).isNotIn(first, undone);
      assertThat(awake.connect().epoch()).isEqualTo(paused.epoch());
    }
  }

  @Test
  void aRelayThatSeesTheLogGoBackVouchesForNoReaderOfWhatWasUndone() throws Exception {
    Position undone = readWhatASnapshotThenUndoes();

    assertThatThrownBy(paused::connect).hasMessageContaining("restart PostgreSQL");
    writeLog(2);

    assertThat(paused.connect().log.read(undone).from()).isNull();
  }

  @Test
  void aRelayThatStartsAfterTheLogWentBackVouchesForNoReaderOfWhatWasUndone() throws Exception {
    Position undone = readWhatASnapshotThenUndoes();
    try (SteppedRelay fresh = new SteppedRelay(db.url()).connect()) {
      writeLog(2);

      assertThat(fresh.round().log.read(undone).from()).isNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a relay that takes over a slot knows of no round before its own first",
      withExceptions = AssertionError.class)
  void aRelayThatStartsOnceTheLogHasPassedWhatWasUndoneVouchesForNoReaderOfIt() throws Exception {
    Position undone = readWhatASnapshotThenUndoes();
    writeLog(2);
    try (SteppedRelay fresh = new SteppedRelay(db.url()).connect()) {
      assertThat(fresh.log.read(undone).from()).isNull();
    }
  }

  @Test
  @ExpectedToFail("the reader's position is in both histories, and nothing is left of the other")
  void aReaderThatHeardNothingSinceTheSnapshotIsToldOfWhatWasUndone() throws Exception {
    var unused = readWhatASnapshotThenUndoes();
    try (SteppedRelay fresh = new SteppedRelay(db.url()).connect()) {
      Changes news = fresh.log.read(beforeTheSnapshot);

      assertThat(news.from() == null || !news.keys().isEmpty()).isTrue();
    }
  }

  /** A machine's snapshot with its memory is played by a copy whose start time never changes. */
  private Position readWhatASnapshotThenUndoes() throws Exception {
    db.sql(
        """
        ALTER FUNCTION pg_postmaster_start_time RENAME TO true_start_time;
        CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz RETURN to_timestamp(0)
        """);
    paused.connect().close();
    beforeTheSnapshot = paused.log.head();
    db.shutDown();
    db.copy("data", "snapshot");
    db.restart();
    db.sql("UPDATE p SET v = 'to be undone'");
    writeLog(1);
    Position undone = paused.connect().log.head();
    paused.close();
    db.shutDown();
    db.copy("snapshot", "data");
    db.restart();
    return undone;
  }

  private void writeLog(int megabytes) {
    db.sql("SELECT pg_logical_emit_message(true, 'filler', repeat('x', " + megabytes + " << 20))");
  }

  @Test
  void aFailoverToAStandbyThatBeganAsAColdCopyStartsANewEpoch() throws Exception {
    long before = paused.epoch();
    db.shutDown();
    db.copy("data", "standby");
    db.restart();
    db.sql("UPDATE p SET v = 'never replicated'");
    db.kill();
    db.copy("standby", "data");
    db.restartAsStandby();
    db.sql("SELECT pg_promote()");

    assertThat(paused.connect().epoch()).isNotEqualTo(before);
  }

  @Test
  void aCopyThatTakesOverTheDatabasesNameHasItsOwnEpoch() throws Exception {
    long original = paused.epoch();
    administer("CREATE DATABASE backup TEMPLATE postgres");
    administer("ALTER DATABASE postgres RENAME TO aside; ALTER DATABASE backup RENAME TO postgres");

    assertThat(paused.connect().epoch()).isNotEqualTo(original);
  }

  @Test
  void aPrimaryThatComesBackAsAStandbyLosesItsSlots() throws Exception {
    db.restartAsStandby();
    assertThat(db.sql(Shop.SLOTS)).isEqualTo("1");
    try (ScratchPostgres promoted = new ScratchPostgres();
        SteppedRelay relay =
            new SteppedRelay(db.url().replace("//", "//127.0.0.1:" + promoted.port() + ","))) {
      Shop.reset(promoted);
      relay.connect();

      eventually().until(() -> db.sql(Shop.SLOTS).equals("0"));
    }
  }

  @Test
  void aSlotOfThisRunIsDroppedOnceItHasBeenIdleForTenMinutesInAnyDatabase() {
    long minuteNanos = 60_000_000_000L;
    eventually().until(() -> db.sql(Shop.SLOTS + " WHERE active").equals("0"));
    SlotSweeper.Host host = new SlotSweeper.Host(template(), 10 * minuteNanos);
    host.sweep(0);
    host.sweep(9 * minuteNanos);
    assertThat(db.sql(Shop.SLOTS)).isEqualTo("1");
    host.sweep(10 * minuteNanos);
    assertThat(db.sql(Shop.SLOTS)).isEqualTo("0");
  }

  @Test
  void theSlotOfARemovedBackendIsDroppedThoughNoOtherUsesItsDatabase() {
    new SlotSweeper(template(), 1_000_000_000, true).close();

    eventually().until(() -> db.sql(Shop.SLOTS).equals("0"));
  }

  private Database template() {
    return new Database(
        db.url().replaceFirst("postgres$", "template1"), ScratchPostgres.USER, null);
  }

  private void administer(String statements) throws Exception {
    try (Connection connection = template().connect()) {
      Jdbc.execute(connection, statements);
    }
  }
}
