package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a change table does to the statements, rows and replicas of the table that it watches. */
class WithAndWithoutTest extends Twins {
  private MysqlChangeTable changes;

  @Override
  void install() {
    changes = installChangeTable();
  }

  @Override
  void watchToo(String table, String key) {
    db.sql(changes.watch(table, key).sql());
  }

  @Override
  Sealer reader() throws Exception {
    return new Sealer(changes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE tailblame_changes; SET unique_checks = 0, foreign_key_checks = 0; INSERT IGNORE INTO $ VALUES (4, ''), (1, ''), (5, '')",
        "SET sql_log_bin = 0; LOCK TABLES $ WRITE; INSERT INTO $ VALUES (4, ''); UPDATE $ SET v = 'new'",
        "SET sql_log_bin = 0; INSERT INTO $ VALUES (4, '')",
        "SET sql_log_bin = 0; INSERT INTO tailblame_changes (cache_key) VALUES ('4')",
        "SET binlog_format = STATEMENT; INSERT INTO tailblame_changes (cache_key) VALUES ('4')",
        "SET binlog_format = MIXED; INSERT INTO $ VALUES (4, ''); INSERT INTO tailblame_changes (cache_key) VALUES ('5')",
        "SET sql_safe_updates = 1, sql_log_bin = 0, sql_select_limit = 0; INSERT INTO $ VALUES (4, '')"
      })
  void aWriteThatIsUnloggedOrNamesItsOwnKeyEndsTheSameAndItsKeyIsDropped(String script)
      throws Exception {
    assertEndsTheSameAndDropsKeyFour(script);
  }

  /** A replica with parallel threads could apply the seal before the write. */
  @Test
  void noSealFollowsAWriteInAnotherGtidDomain() throws Exception {
    assumeTrue(flavour == Flavour.MARIADB);
    try (Sealer reader = new Sealer(changes)) {
      String logged =
          db.sql("SET gtid_domain_id = 1; UPDATE p SET v = 'new'; SELECT @@gtid_binlog_pos");

      assertThat(reader.dropped()).containsExactly(Sealer.EVERY_KEY);
      assertThat(db.sql("SELECT @@gtid_binlog_pos")).isEqualTo(logged);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"follower", ScratchMysql.USER})
  void nothingIsWrittenToAPrimaryThatHasBeenMadeReadOnly(String user) throws Exception {
    db.sql(backendAt(db.url()).replicaSql());
    MysqlHeartbeat heartbeat =
        MysqlHeartbeat.open(new MysqlPrimary(new MysqlLogin(db.url(), user, null)));
    try (Sealer reader = new Sealer(changes.user(user))) {
      heartbeat.write(1, 2);
      db.sql("UPDATE p SET v = 'new'; SET GLOBAL read_only = 1");
      String logged = db.sql("SHOW BINARY LOGS");

      assertThat(catchThrowable(reader::round)).isNotNull();
      var unused = catchThrowable(() -> heartbeat.write(1, 4));
      assertThat(db.sql("SHOW BINARY LOGS")).isEqualTo(logged);
    } finally {
      heartbeat.connection().close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE $ RENAME COLUMN id TO number",
        "DROP PROCEDURE IF EXISTS tailblame_changes_log",
        "DROP TABLE IF EXISTS tailblame_changes, tailblame_changes_head"
      })
  void aChangeThatOutdatesTheSetUpStopsTheFeedAndNoWrite(String change) {
    assertAlike(db, change);
    assertAlike(db, "INSERT INTO $ VALUES (4, ''); UPDATE $ SET v = 'new' WHERE v = ''");
    assertAlike(db, "DELETE FROM $ WHERE v = 'old'");

    assertTwinsAlikeEverywhere();
    assertThat(catchThrowable(() -> new Sealer(changes))).hasMessageContaining("run the SQL");
  }

  @Override
  @Test
  @ExpectedToFail(
      value = "LOCK TABLES also locks the change table, which the triggers share",
      withExceptions = AssertionError.class)
  void aLockOnOneWatchedTableHoldsUpNoWriteToAnother() throws Exception {
    super.aLockOnOneWatchedTableHoldsUpNoWriteToAnother();
  }

  @Override
  @Test
  @ExpectedToFail(
      value = "a dump names the administrator as each trigger's definer",
      withExceptions = AssertionError.class)
  void theDatabasesOwnerCanLoadTheTriggersThatItsDumpHas() throws Exception {
    super.theDatabasesOwnerCanLoadTheTriggersThatItsDumpHas();
  }

  @Override
  @Test
  @ExpectedToFail(value = "only a reader deletes rows", withExceptions = AssertionError.class)
  void rewritingTheSameRowsForDaysTakesNoMoreRoomThoughNoReaderRuns() {
    super.rewritingTheSameRowsForDaysTakesNoMoreRoomThoughNoReaderRuns();
  }

  @Override
  @Test
  @ExpectedToFail("any trigger that runs a statement takes the id out of the server's reply")
  void theDriverGetsTheIdThatAWriteGaveToLastInsertId() throws Exception {
    super.theDriverGetsTheIdThatAWriteGaveToLastInsertId();
  }

  /** A dump of rows alone has the change table's rows too, and the user empties only their own. */
  @Test
  @ExpectedToFail(
      value = "the head table still has the rows that the dump inserts",
      withExceptions = AssertionError.class)
  void aDumpOfRowsAloneLoadsBackIntoItsDatabase() {
    for (String table : db.sql("SHOW TABLES LIKE 'tailblame%'").lines().toList()) {
      assertThat(outcome(db, "INSERT INTO $ SELECT * FROM $", table)).as(table).isEmpty();
    }
  }

  @Test
  void theSmallestTriggerTakesThatIdFromTheDriverToo() throws Exception {
    assertThat(idFromCounting("q")).containsExactly(List.of("42"));
    db.sql("CREATE TRIGGER least AFTER UPDATE ON q FOR EACH ROW DO LAST_INSERT_ID(42)");

    assertThat(idFromCounting("q")).isEmpty();
  }
}
