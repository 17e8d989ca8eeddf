package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SealSetupTest extends EachFlavour {
  private MysqlChangeTable changes() {
    return backendAt(db.url()).changeTable("changes");
  }

  private void runTheSqlOfRelease7() throws Exception {
    try (InputStream sql = getClass().getResourceAsStream("/set-up-0.7.0.sql")) {
      db.sql(new String(sql.readAllBytes(), UTF_8));
    }
  }

  @Test
  void anOldSetUpIsReportedAndMigratesWithWritesBetweenAnyTwoStatements() throws Exception {
    SealSchema schema =
        new SealSchema("tailblame_changes", new TreeMap<>(Map.of("p", WatchedKey.parse("id"))));
    runTheSqlOfRelease7();
    assertThatThrownBy(() -> new Sealer(changes())).hasMessageContainingAll("0.7.0", "run the SQL");

    try (Connection administrator = db.connect();
        Connection app = db.connect()) {
      for (String statement : new SealSetup(schema).statements()) {
        if (!db.sql("SHOW TRIGGERS WHERE `Table` = 'p' AND Event = 'DELETE'").contains("_log(")) {
          assertThatThrownBy(() -> new Sealer(changes().user(ScratchMysql.USER)))
              .hasMessageContaining("run the SQL");
        } else {
          try (Sealer reader = new Sealer(changes().user(ScratchMysql.USER))) {
            for (String write :
                List.of(
                    "INSERT INTO p VALUES (6, '')",
                    "UPDATE p SET v = 'new' WHERE id = 6",
                    "DELETE FROM p WHERE id = 6")) {
              Jdbc.execute(app, write);
              assertThat(reader.dropped()).containsExactly("6");
            }
          }
        }
        Jdbc.execute(administrator, statement);
        Jdbc.execute(app, "INSERT INTO p VALUES (4, ''); UPDATE p SET v = UUID()");
        Jdbc.execute(app, "DELETE FROM p WHERE id = 4;" + changes().insertSql().replace("?", "5"));
      }
    }
    try (Sealer reader = new Sealer(changes().user(ScratchMysql.USER))) {
      db.sql("DELETE FROM p WHERE id = 1");
      assertThat(reader.dropped()).containsExactly("1");
    }
  }

  @Test
  void anOldAppThatPutsItsSetUpBackWorksAndNewReadersSaySo() throws Exception {
    try (Sealer reader = new Sealer(installChangeTable())) {
      runTheSqlOfRelease7();
      db.sql("DELETE FROM p WHERE id = 1; CALL tailblame_changes_seal()");
      assertThat(db.sql("SELECT HEX(cache_keys) FROM tailblame_changes_batches"))
          .contains("000131");
      assertThatThrownBy(reader::dropped).hasMessageContaining("0.7.0");
    }
    try (Sealer reader = new Sealer(installChangeTable())) {
      db.sql("DELETE FROM p WHERE id = 2");
      assertThat(reader.dropped()).containsExactly("2");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE t (k INT) ENGINE = MyISAM, t must be an InnoDB table",
    "VIEW t AS SELECT 1 AS k, t must be an InnoDB table",
    "TABLE typo (k INT), t must be an InnoDB table",
    "TABLE t (typo INT), t has no column k"
  })
  void aTableThatCannotBeWatchedIsRefusedBeforeAnythingIsMade(String definition, String words) {
    db.sql("CREATE " + definition);
    MysqlChangeTable changes = changes().watch("t", "k");

    assertThatThrownBy(() -> db.sql(changes.sql())).hasMessageContaining(words);
    assertThatThrownBy(changes.user(ScratchMysql.USER)::install).hasMessageContaining(words);
    assertThat(db.sql("SHOW TRIGGERS; SHOW TABLES LIKE 'tailblame%'")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aTableThatLeavesWatchLosesItsTriggers(boolean byScript) throws Exception {
    db.sql("CREATE TABLE t (k INT)");
    db.sql(changes().watch("t", "k").sql());

    if (!byScript) {
      changes().user(ScratchMysql.USER).install();
    } else if (flavour == Flavour.MYSQL) {
      String refusal = catchThrowable(this::installChangeTable).getMessage();
      db.sql(refusal.replaceAll("(?s).*First run(.*)'", "$1"));
    } else {
      installChangeTable();
    }
    assertThat(db.sql("SHOW TRIGGERS LIKE 't'")).isEmpty();
  }

  @Test
  void aSetUpThatMeetsABackupGivesUpAndLeavesTheFeedWorking() throws Exception {
    installChangeTable();
    try (Connection backup = db.connect()) {
      Jdbc.execute(backup, "BEGIN; SELECT * FROM p");
      FutureTask<?> setUp = new FutureTask<>(this::installChangeTable);
      new Thread(setUp).start();

      eventually().until(setUp::isDone);
      assertThatThrownBy(setUp::get).hasMessageContaining("Lock wait timeout");
      try (Sealer reader = new Sealer(changes())) {
        db.sql("DELETE FROM p WHERE id = 1");
        assertThat(reader.dropped()).containsExactly("1");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theSetUpLetsATransactionThatHasReadATableWriteItFirst(boolean upgrade) throws Exception {
    if (upgrade) {
      runTheSqlOfRelease7();
    }
    // The longer waits hold the set-up at that step.
    String script =
        changes()
            .sql()
            .replace("INTERVAL 1 SECOND", "INTERVAL 60 SECOND")
            .replace("lock_wait_timeout = 1;", "lock_wait_timeout = 60;");
    FutureTask<?> setUp = new FutureTask<>(() -> db.sql(script));
    try (Connection app = db.connect()) {
      Jdbc.execute(app, "BEGIN; SELECT * FROM p");
      new Thread(setUp).start();
      eventually().until(() -> db.sql("SHOW PROCESSLIST").matches("(?s).*(metadata lock|SLEEP).*"));

      Jdbc.execute(app, "UPDATE p SET v = 'new'; COMMIT");
    } finally {
      setUp.get();
    }

    assertThat(db.sql("SHOW PROCEDURE STATUS LIKE '%lull'")).isEmpty();
    try (Sealer reader = new Sealer(changes())) {
      db.sql("DELETE FROM p WHERE id = 1 AND v = 'new'");
      assertThat(reader.dropped()).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "`k*/`", "`/*k`", "`k'`"})
  void aKeysColumnAndFixedTextStayText(String column) throws Exception {
    db.sql("CREATE TABLE t (" + column + " INT)");
    MysqlChangeTable changes = changes().watch("t", "$" + column + ":;;'\\é");
    db.sql(changes.sql());

    try (Sealer reader = new Sealer(changes)) {
      db.sql("INSERT INTO t VALUES (1)");
      assertThat(reader.dropped()).containsExactly("1:;;'\\é");
    }
  }

  @Test
  @ExpectedToFail("with no lull in a second, the set-up waits, and deadlocks as any DDL does")
  void aTransactionThatHasReadATableMayWriteItWhileTheSetUpWaits() throws Exception {
    // The longer wait holds the set-up at that step.
    String script = changes().sql().replace("lock_wait_timeout = 1;", "lock_wait_timeout = 60;");
    FutureTask<?> setUp = new FutureTask<>(() -> db.sql(script));
    try (Connection app = db.connect()) {
      Jdbc.execute(app, "BEGIN; SELECT * FROM p");
      new Thread(setUp).start();
      eventually().until(() -> db.sql("SHOW PROCESSLIST").contains("table metadata lock"));

      assertThat(catchThrowable(() -> Jdbc.execute(app, "UPDATE p SET v = 'new'"))).isNull();
    } finally {
      setUp.get();
    }
  }

  @Test
  void preparedWritesSucceedWhileTheSetUpIsRunAgain() throws Exception {
    installChangeTable();
    String url = db.url() + "?useServerPrepStmts=true";
    try (Connection app = DriverManager.getConnection(url, ScratchMysql.USER, "");
        PreparedStatement write = app.prepareStatement("UPDATE p SET v = ? WHERE id = 1")) {
      FutureTask<?> setUps = new FutureTask<>(() -> db.sql(changes().sql().repeat(5)));
      new Thread(setUps).start();

      for (int value = 0; !setUps.isDone(); value++) {
        write.setInt(1, value);
        assertThat(write.executeUpdate()).isOne();
      }
      setUps.get();
    }
  }

  /** Starts a job that writes, waits for the holder's lock, and writes again. */
  private FutureTask<?> startJob(Connection worker, Connection holder) throws Exception {
    assumeTrue(flavour == Flavour.MARIADB);
    Jdbc.execute(
        holder,
        """
        CREATE TABLE trail (id INT);
        CREATE TRIGGER own AFTER UPDATE ON p FOR EACH ROW INSERT INTO trail VALUES (NEW.id);
        CREATE PROCEDURE job() FOR i IN 1..4 DO UPDATE p SET v = i WHERE id = 1; DO i > 1 AND GET_LOCK('job', 60); END FOR;
        DO GET_LOCK('job', 60)""");
    FutureTask<?> job = new FutureTask<>(() -> worker.createStatement().execute("CALL job()"));
    new Thread(job).start();
    eventually().until(() -> db.sql("SHOW PROCESSLIST").contains("User lock"));
    return job;
  }

  @Test
  void aProcedureThatBeganBeforeTheSetUpStopsTheFeedUntilItsConnectionEnds() throws Exception {
    try (Connection worker = db.connect();
        Connection holder = db.connect()) {
      FutureTask<?> job = startJob(worker, holder);
      try (Sealer reader = new Sealer(installChangeTable())) {
        Jdbc.execute(holder, "DO RELEASE_LOCK('job')");
        job.get();

        assertThatThrownBy(reader::dropped).hasMessageContaining("could not be logged");
        end(worker);
        assertThat(reader.droppedOnReturn()).containsExactly(Sealer.EVERY_KEY);
      }
    }
    assertThat(db.sql("SELECT v FROM p WHERE id = 1")).isEqualTo("4");
  }

  private void end(Connection worker) throws Exception {
    String id = Jdbc.ask(worker, "SELECT CONNECTION_ID()");
    worker.close();
    eventually()
        .until(
            () ->
                db.sql("SELECT 1 FROM information_schema.PROCESSLIST WHERE ID = " + id).isEmpty());
  }

  @Test
  @ExpectedToFail(value = "only the lock showed its writes", withExceptions = AssertionError.class)
  void suchAProcedureIsNoticedThoughItsLocksAreReleasedBetweenTwoRounds() throws Exception {
    try (Connection worker = db.connect();
        Connection holder = db.connect()) {
      FutureTask<?> job = startJob(worker, holder);
      try (Sealer reader = new Sealer(installChangeTable())) {
        Jdbc.execute(holder, "DO RELEASE_LOCK('job')");
        job.get();
        Jdbc.execute(worker, "DO RELEASE_ALL_LOCKS()");

        assertThat(reader.dropped()).isNotEmpty();
      }
    }
  }

  @Test
  void theEndOfAConnectionThatWasIdleAtTheSetUpDropsNothing() throws Exception {
    try (Connection idle = db.connect();
        Sealer reader = new Sealer(installChangeTable())) {
      end(idle);

      assertThat(reader.dropped()).isEmpty();
    }
  }

  @Test
  void aWriteToACopyThatLacksTheProceduresLeavesTheFeedRunning() throws Exception {
    try (Sealer reader = new Sealer(installChangeTable());
        Connection tester = db.connect()) {
      String body =
          Jdbc.rows(tester, "SHOW TRIGGERS WHERE `Table` = 'p' AND Event = 'INSERT'").get(0).get(3);
      Jdbc.execute(tester, "CREATE DATABASE staging; CREATE TABLE staging.p LIKE p");
      Jdbc.execute(
          tester, "CREATE TRIGGER staging.t AFTER INSERT ON staging.p FOR EACH ROW " + body);
      Jdbc.execute(tester, "INSERT INTO staging.p VALUES (1, '')");

      assertThat(reader.dropped()).isEmpty();
    }
  }

  @Test
  void aMakerWithoutProcessIsRefusedBeforeAnythingIsMade() {
    db.sql("GRANT ALL ON shop.* TO follower; SET GLOBAL log_bin_trust_function_creators = 1");

    assertThatThrownBy(changes()::install).hasMessageContaining("PROCESS");
    assertThat(db.sql("SHOW TRIGGERS; SHOW TABLES LIKE 'tailblame%'")).isEmpty();
  }

  @Test
  void suchAProcedureIsNoticedThoughItsConnectionEndsBetweenTwoRounds() throws Exception {
    try (Connection worker = db.connect();
        Connection holder = db.connect()) {
      FutureTask<?> job = startJob(worker, holder);
      try (Sealer reader = new Sealer(installChangeTable())) {
        Jdbc.execute(holder, "DO RELEASE_LOCK('job')");
        job.get();
        end(worker);

        assertThat(reader.dropped()).isNotEmpty();
      }
    }
  }

  @Test
  void theScriptWorksThroughAClientThatStripsMariaDbsComments() throws Exception {
    String stripped = changes().sql().replaceAll("('[^']*'|-- .*)|/\\*M!.*?\\*/", "$1");

    db.sql(stripped + stripped);

    try (Sealer reader = new Sealer(changes())) {
      db.sql("DELETE FROM p WHERE id = 1");
      assertThat(reader.dropped()).containsExactly("1");
    }
    assertThatThrownBy(() -> db.sql(stripped.replace("`follower`", "`typo`")));
    assertThat(db.sql("SELECT user FROM mysql.user")).doesNotContain("typo");
  }

  @Test
  void aFixedWidthKeyIsNamedUnpaddedWhateverTheAdministratorsMode() throws Exception {
    db.sql("CREATE TABLE t (k CHAR(9))");
    MysqlChangeTable changes = changes().watch("t", "exact k");
    String padding = "SET sql_mode = 'PAD_CHAR_TO_FULL_LENGTH';\n";
    assertThat(db.sql(padding + changes.sql() + "SELECT @@sql_mode"))
        .isEqualTo("PAD_CHAR_TO_FULL_LENGTH");

    try (Sealer reader = new Sealer(changes)) {
      db.sql(padding + "INSERT INTO t VALUES ('sku')");
      assertThat(reader.dropped()).containsExactly("sku");
    }
  }

  @Test
  void aRoundDoesNotMakeMysqlOpenEveryTable() throws Exception {
    assumeTrue(flavour == Flavour.MYSQL);
    try (Sealer reader = new Sealer(installChangeTable())) {
      assertThat(reader.dropped()).isEmpty();

      assertThat(db.sql("CALL tailblame_changes_catalog(); SELECT @tailblame_ids"))
          .contains("information_schema.INNODB_")
          .doesNotContainPattern("INNODB_TABLES\\b");
    }
  }

  @Test
  void aTableInASharedFileIsSeenToBeEmptied() throws Exception {
    db.sql("SET GLOBAL innodb_file_per_table = 0; CREATE TABLE t (k INT)");
    db.sql("SET GLOBAL innodb_file_per_table = 1");
    MysqlChangeTable changes = changes().watch("t", "k");
    db.sql(changes.sql());
    try (Sealer reader = new Sealer(changes)) {
      db.sql("TRUNCATE t");

      assertThat(reader.dropped()).containsExactly(Sealer.EVERY_KEY);
    }
  }
}
