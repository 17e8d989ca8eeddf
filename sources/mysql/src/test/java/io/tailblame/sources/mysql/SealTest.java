package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SealTest extends EachFlavour {
  private MysqlChangeTable changes;

  @BeforeEach
  void makeTheTables() {
    changes = installChangeTable();
  }

  /**
   * One thread plays them all, so a writer that waited for a seal, or a seal for a writer, would
   * time out.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void justTheCommittedKeysAreNamedWhateverTheOrderOfCommitsAndReaders(int seed) throws Exception {
    Random random = new Random(seed);
    List<Connection> writers = new ArrayList<>();
    List<Set<String>> pending = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      writers.add(db.connect());
      writers.get(i).setAutoCommit(false);
      pending.add(new HashSet<>());
    }
    List<Sealer> readers =
        new ArrayList<>(List.of(new Sealer(changes), new Sealer(changes), new Sealer(changes)));
    Position server = readers.get(0).log.head();
    Set<String> committed = new HashSet<>();
    Set<String> named = new HashSet<>();
    for (int key = 10; key < 400; key++) {
      int w = random.nextInt(writers.size());
      int r = random.nextInt(readers.size());
      int choice = random.nextInt(40);
      if (choice < 20) {
        Jdbc.execute(writers.get(w), "INSERT INTO p (id) VALUES (" + key + ")");
        pending.get(w).add("" + key);
      } else if (choice < 27) {
        writers.get(w).commit();
        committed.addAll(pending.set(w, new HashSet<>()));
      } else if (choice < 29) {
        writers.get(w).rollback();
        pending.get(w).clear();
      } else if (choice < 30) {
        readers.set(r, new Sealer(changes)).close();
      } else {
        readers.get(r).round();
        Changes news = readers.get(r).log.read(server);
        assertThat(news.from()).isEqualTo(server);
        news.keys().forEach(each -> named.add(each.toString()));
        server = news.to();
        assertThat(named).isEqualTo(committed);
      }
    }
    writers.forEach(Jdbc::closeQuietly);
    readers.forEach(Sealer::close);
    assertThat(named).hasSizeGreaterThan(100);
  }

  @Test
  void aSealThatIsStuckAfterTakingItsRowsHoldsUpNoWriter() throws Exception {
    try (Sealer reader = new Sealer(changes);
        Connection blocker = db.connect()) {
      db.sql("UPDATE p SET v = 'new'");
      Jdbc.execute(blocker, "BEGIN; SELECT * FROM tailblame_changes_batches FOR UPDATE");
      FutureTask<Changes> round = new FutureTask<>(reader::round);
      new Thread(round).start();
      String unsealed =
          "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; SELECT COUNT(*) FROM tailblame_changes WHERE cache_key <> ''";
      eventually().until(() -> db.sql(unsealed).equals("0"));

      db.sql("SET innodb_lock_wait_timeout = 1; DELETE FROM p; INSERT INTO p VALUES (4, '')");
      assertThat(round).isNotDone();
      Jdbc.execute(blocker, "COMMIT");
      assertThat(round.get().keys()).hasSize(3);
      assertThat(reader.round().keys()).hasSize(4);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          `ID`            # UPDATE p SET id = 7 WHERE id = 1   # 1 7
          exact $id:'é\\$v # UPDATE p SET v = NULL WHERE id = 1 # 1:'é\\old
          exact v         # UPDATE p SET v = 'OLD' WHERE id = 1 # OLD old
          {$id}*          # DELETE FROM p WHERE id = 2         # {2}*
          exact {$v}*     # INSERT INTO p VALUES (4, '{guid}') # {{guid}*
          *               # INSERT INTO p VALUES (4, '')       # {}*
          id              # INSERT INTO p VALUES (1, '') ON DUPLICATE KEY UPDATE v = '' # 1
          """)
  void aWriteIsNamedAsItsKeyIsSpelt(String key, String write, String named) throws Exception {
    db.sql(changes.watch("p", key).sql().replace("\n", "\r\n  "));
    try (Sealer reader = new Sealer(changes)) {
      db.sql(write);

      assertThat(reader.round().keys()).map(Key::toString).containsOnly(named.split(" "));
    }
  }

  @Test
  void keysInOtherCharacterSetsAreNamedAsLookupsSpellThem() throws Exception {
    db.sql(
        "CREATE TABLE a (k VARBINARY(2)); CREATE TABLE b (k CHAR(2) CHARACTER SET latin1 COLLATE latin1_bin)");
    db.sql(changes.watch("a", "k").watch("b", "k").sql());
    try (Sealer reader = new Sealer(changes)) {
      db.sql("INSERT INTO a VALUES (x'ff00'); INSERT INTO b VALUES ('é')");

      assertThat(reader.round().keys()).containsOnly(Key.wrap(new byte[] {-1, 0}), Key.of("é"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE p",
        "CREATE OR REPLACE VIEW shown AS SELECT id, UPPER(v) AS v FROM p",
        "DO SLEEP(1); ALTER TABLE p DROP v, ADD v TEXT",
        "DO SLEEP(1); CREATE TABLE q LIKE p; RENAME TABLE p TO r, q TO p; RENAME TABLE p TO q, r TO p",
        "UPDATE p SET v = 'new'; TRUNCATE tailblame_changes",
        "UPDATE p SET v = 'new'; DELETE FROM tailblame_changes"
      })
  void aChangeThatFiresNoTriggerStartsAnEpoch(String change) throws Exception {
    try (Sealer reader = new Sealer(changes)) {
      db.sql(change); // A real feed has waited longer than the second that MariaDB's times need.

      assertThatThrownBy(reader::round).hasMessageContaining("altered");
      try (Sealer next = new Sealer(changes)) {
        assertThat(next.log.read(reader.log.head()).from()).isNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE PARTITION p1", "EXCHANGE PARTITION p1 WITH TABLE q"})
  void aPartitionThatIsEmptiedOrExchangedAndBackEndsTheEpoch(String change) throws Exception {
    db.sql("CREATE TABLE q LIKE p; ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2");
    try (Sealer reader = new Sealer(changes)) {
      db.sql(("ALTER TABLE p " + change + ";").repeat(2));

      assertThatThrownBy(reader::round).hasMessageContaining("altered");
    }
  }

  @Test
  void aTriggerThatWasAwayBetweenTwoRoundsEndsTheEpoch() throws Exception {
    try (Sealer reader = new Sealer(changes)) {
      db.sql(changes.sql());

      assertThatThrownBy(reader::round).hasMessageContaining("altered");
    }
  }

  @Test
  void aViewThatIsSwappedInByRenamingEndsTheEpoch() throws Exception {
    db.sql(
        "CREATE VIEW shown AS SELECT id, v FROM p; CREATE VIEW fresh AS SELECT id, 1 AS v FROM p");
    try (Sealer reader = new Sealer(changes)) {
      db.sql("RENAME TABLE shown TO former, fresh TO shown");

      assertThat(reader.dropped()).containsExactly(Sealer.EVERY_KEY);
    }
  }

  @Test
  void aViewThatIsReplacedAfterWaitingForABackupEndsTheEpochThen() throws Exception {
    db.sql("CREATE VIEW shown AS SELECT id, v FROM p");
    boolean mysql = flavour == ScratchMysql.Flavour.MYSQL;
    try (Connection backup = db.connect()) {
      Jdbc.execute(
          backup,
          mysql ? "LOCK INSTANCE FOR BACKUP" : "BACKUP STAGE START; BACKUP STAGE BLOCK_DDL");
      var migration =
          new FutureTask<>(
              () -> db.sql("CREATE OR REPLACE VIEW shown AS SELECT id, 1 AS v FROM p"));
      new Thread(migration).start();
      eventually().until(() -> db.sql("SHOW PROCESSLIST").contains("Waiting for backup lock"));
      try (Sealer reader = new Sealer(changes)) {
        Jdbc.execute(backup, mysql ? "UNLOCK INSTANCE" : "BACKUP STAGE END");
        migration.get();

        assertThat(reader.dropped()).containsExactly(Sealer.EVERY_KEY);
      }
    }
  }

  @Test
  void aWaitingWriteWhoseTextHasAMigrationsWordsResetsNothing() throws Exception {
    db.sql("CREATE TABLE reviews (v TEXT)");
    try (Connection other = db.connect();
        Sealer reader = new Sealer(changes)) {
      Jdbc.execute(other, "LOCK TABLES reviews READ");
      var write =
          new FutureTask<>(
              () -> db.sql("/* app */ INSERT INTO reviews VALUES ('A view to exchange ')"));
      new Thread(write).start();
      eventually().until(() -> db.sql("SHOW PROCESSLIST").contains("Waiting for table"));

      assertThat(reader.dropped()).isEmpty();
      Jdbc.execute(other, "UNLOCK TABLES");
      write.get();
    }
  }

  @Test
  void upkeepAndOtherTablesResetNothing() throws Exception {
    try (Sealer reader = new Sealer(changes)) {
      db.sql(
          "ANALYZE TABLE p; FLUSH TABLES; CREATE TABLE q LIKE p; TRUNCATE q; DROP TABLE q; DELETE FROM p WHERE id = 1");

      assertThat(reader.round().keys()).containsExactly(Key.of("1"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          (k VARCHAR(9))          # finds sku17 for SKU17
          (k TIMESTAMP)           # t.k is a timestamp
          (k INT, id INT, FOREIGN KEY (id) REFERENCES p (id) ON DELETE CASCADE) # changes t with no trigger
          (k INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES t (k) ON DELETE SET NULL) # changes t with no trigger
          """)
  void aTableWhoseChangesCouldGoUnnamedIsRefusedWithTheCause(String definition, String words) {
    db.sql("CREATE TABLE t " + definition);
    db.sql(changes.watch("t", "k").sql());

    assertThatThrownBy(() -> new Sealer(changes)).hasMessageContaining(words);
  }

  @ParameterizedTest
  @CsvSource({"id, k, 1", "{$id}*, {$k}:$n, {1}*", "*, n, {}*"})
  void aCascadeIsTakenIfItsParentNamesTheSameKeys(String parent, String child, String named)
      throws Exception {
    db.sql(
        "CREATE TABLE t (k INT, n INT, FOREIGN KEY (k) REFERENCES p (id) ON DELETE CASCADE); INSERT INTO t VALUES (1, 5)");
    db.sql(changes.watch("p", parent).watch("t", child).sql());
    try (Sealer reader = new Sealer(changes)) {
      db.sql("DELETE FROM p WHERE id = 1");

      assertThat(reader.round().keys()).containsExactly(Key.of(named));
    }
  }

  @Test
  void aTableThatIsNoLongerInnoDbIsRefused() {
    db.sql("ALTER TABLE p ENGINE = MyISAM");

    assertThatThrownBy(() -> new Sealer(changes)).hasMessageContaining("must be an InnoDB table");
  }

  @Test
  void aVirtualKeyColumnIsNamed() throws Exception {
    db.sql("ALTER TABLE p ADD k INT AS (id + 100) VIRTUAL");
    db.sql(changes.watch("p", "k").sql());
    try (Sealer reader = new Sealer(changes)) {
      db.sql("UPDATE p SET id = 7 WHERE id = 1; DELETE FROM p WHERE id = 2");

      assertThat(reader.dropped()).containsOnly("101", "107", "102");
    }
  }

  @Test
  void aGeneratedColumnIsRefusedOnlyIfItCanChangeWithNoWrite() throws Exception {
    db.sql("ALTER TABLE p ADD rand INT, ADD twice INT AS (2 * rand) VIRTUAL");
    new Sealer(changes).close();
    if (flavour == ScratchMysql.Flavour.MARIADB) { // MySQL allows no such column.
      db.sql("ALTER TABLE p ADD age INT AS (DATEDIFF(NOW(), '2020-01-01')) VIRTUAL");

      assertThatThrownBy(() -> new Sealer(changes))
          .hasMessageContaining("p.age can change with no write");
    }
  }

  @Test
  void aMissingTableOrAnOutdatedTriggerIsRefusedWithTheFix() {
    changes.watch("p", "exact v");
    assertThatThrownBy(() -> new Sealer(changes)).hasMessageContaining("outdated; run the SQL");
    changes = backendAt(db.url()).changeTable("absent");
    assertThatThrownBy(() -> new Sealer(changes)).hasMessageContaining("run the SQL");
    assertThatThrownBy(() -> db.sql(changes.watch("p", "typo").sql())).hasMessageContaining("typo");
    assertThatThrownBy(() -> changes.watch("p'; DROP TABLE p", "id"))
        .hasMessageContaining("name a table");
    db.sql("UPDATE p SET v = 'writers still work'");
  }

  @Test
  void appsThatStartTogetherInstallTheTableOnce() throws Exception {
    Callable<MysqlChangeTable> start =
        () -> {
          MysqlChangeTable own = backendAt(db.url()).user(ScratchMysql.USER).changeTable("other");
          own.install();
          return own;
        };
    ExecutorService apps = Executors.newCachedThreadPool();
    for (var started : apps.invokeAll(List.of(start, start, start))) {
      changes = started.get();
    }
    apps.shutdown();
    try (Sealer reader = new Sealer(changes)) {
      db.sql(start.call().insertSql().replace("?", "'named'"));

      assertThat(reader.round().keys()).containsExactly(Key.of("named"));
    }
  }

  @Test
  void aBacklogIsNamedWholeAndAKeyThatIsTooLongResets() throws Exception {
    db.sql("INSERT INTO p SELECT id + (SELECT MAX(id) FROM p), v FROM p;".repeat(13));
    try (Sealer reader = new Sealer(changes)) {
      Changes news = Changes.startAt(reader.log.head());
      db.sql("DELETE FROM p");
      reader.round();
      Set<Key> named = new HashSet<>();
      while (news.more()) {
        news = reader.log.read(news.to());
        named.addAll(news.keys());
      }
      assertThat(named.size()).isEqualTo(3 << 13);

      db.sql(changes.insertSql().replace("?", "REPEAT('k', 100000)"));
      assertThat(reader.round().reason()).contains("over 1024 bytes");
      assertThat(db.sql("SELECT COUNT(*) FROM tailblame_changes WHERE cache_key <> ''"))
          .isEqualTo("0");
    }
  }

  @Test
  void oldBatchesAreDeletedWhichResetsOnlyAReaderThatMissedThem() throws Exception {
    try (Sealer awake = new Sealer(changes);
        Sealer paused = new Sealer(changes)) {
      db.sql(changes.insertSql().replace("?", "'a'"));
      assertThat(awake.round().keys()).containsExactly(Key.of("a"));
      db.sql("DELETE FROM p WHERE id = 1; SET timestamp = UNIX_TIMESTAMP() + 62;" + sealSql());

      assertThat(awake.round().keys()).containsExactly(Key.of("1"));
      assertThat(paused.round().reason()).contains("stopped for over a minute");
      db.sql("DELETE FROM p WHERE id = 2");
      assertThat(paused.round().keys()).containsExactly(Key.of("2"));
    }
  }

  /** The tables that go back play a machine that is restored with its memory. */
  @Test
  void aPositionFromAHistoryThatWasUndoneIsResetByEveryReader() throws Exception {
    try (Sealer running = new Sealer(changes)) {
      db.sql("UPDATE p SET v = 'undone'");
      Position undone = running.round().to();
      db.sql(
          "DELETE FROM tailblame_changes_batches; UPDATE tailblame_changes_head SET batch = 0; DELETE FROM p");

      try (Sealer started = new Sealer(changes)) {
        assertThat(started.log.read(undone).reason()).contains("snapshot");
      }
      assertThat(running.round().reason()).contains("back in time");
    }
  }

  @Test
  @ExpectedToFail("a seal scans every deleted row that an old snapshot keeps")
  void aQuietSealReadsNoMorePagesUnderAnOldSnapshot() throws Exception {
    try (Connection snapshot = db.connect()) {
      Jdbc.execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      long usualPages = pagesReadByAQuietSeal();
      for (int round = 0; round < 10; round++) {
        db.sql(
            "INSERT INTO tailblame_changes (cache_key) VALUES ('k')"
                + ", (REPEAT('k', 500))".repeat(2000));
        db.sql(sealSql());
      }

      assertThat(pagesReadByAQuietSeal()).isLessThan(usualPages + 100);
    }
  }

  private String sealSql() throws Exception {
    MysqlPrimary.Reached server =
        new MysqlPrimary(new MysqlLogin(db.url(), "follower", null)).connect();
    server.connection.close();
    return "CALL tailblame_changes_seal(" + server.startedSeconds() + ", FALSE)";
  }

  /** The count is the whole server's, so this takes the least of several. */
  private long pagesReadByAQuietSeal() throws Exception {
    long leastPages = Long.MAX_VALUE;
    String call = sealSql();
    try (Connection connection = db.connect()) {
      String count = "SHOW GLOBAL STATUS LIKE 'Innodb_buffer_pool_read_requests'";
      Callable<Long> pages = () -> Long.valueOf(Jdbc.rows(connection, count).get(0).get(1));
      for (int seal = 0; seal < 5; seal++) {
        long before = pages.call();
        Jdbc.execute(connection, call);
        leastPages = Math.min(leastPages, pages.call() - before);
      }
    }
    return leastPages;
  }
}
