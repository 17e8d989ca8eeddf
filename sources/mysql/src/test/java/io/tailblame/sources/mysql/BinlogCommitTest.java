package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.sql.Connection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is named only once queries see its write, though the log has that write earlier. */
class BinlogCommitTest extends OnBinlog {
  private String semiSync(String setting) {
    return "SET GLOBAL rpl_semi_sync_"
        + (flavour == Flavour.MYSQL ? "source_" : "master_")
        + setting;
  }

  @AfterEach
  void stopWaitingForReplicas() {
    if (db != null) {
      var unused = catchThrowable(() -> db.sql(semiSync("enabled = 0")));
      db.sql("SET GLOBAL max_binlog_size = DEFAULT");
    }
  }

  /** Starts a write that is logged, and then waits for a replica until {@link #release}. */
  private CompletableFuture<String> startAWaitingWrite(String write) {
    if (flavour == Flavour.MYSQL) {
      var unused =
          catchThrowable(
              () -> db.sql("INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'"));
    }
    db.sql(
        Stream.of("wait_point = AFTER_SYNC", "timeout = 60000", "enabled = 1")
            .map(this::semiSync)
            .collect(joining(";")));
    var written =
        CompletableFuture.supplyAsync(() -> db.sql(write), task -> new Thread(task).start());
    eventually()
        .until(
            () -> db.sql("SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%_wait_sessions'").endsWith("1"));
    return written;
  }

  private void release(CompletableFuture<String> written) {
    db.sql(semiSync("enabled = 0"));
    written.join();
  }

  /** A server that has all that the feed gave during the wait must still be told of the write. */
  private void assertKeyOneIsNamedAfterTheWait(String write, Runnable first) {
    OpenFeed feed = open(binlog());
    FeedReader reader = FeedReader.caughtUp(feed);
    first.run();
    reader.catchUp();
    var written = startAWaitingWrite(write);
    letTheBoundPass();
    Position during = requireNonNullElse(latest(feed), reader.position());

    release(written);

    assertThat(new FeedReader(feed, during).catchUp()).containsAnyOf("1", FeedReader.EVERYTHING);
  }

  @Test
  void aWriteThatWaitsForAReplicaIsNamedWhenItCommitsAndTheFeedVouchesMeanwhile() {
    FeedReader reader = readerOf(binlog());
    var written = startAWaitingWrite("UPDATE p SET v = 'new' WHERE id = 1");

    assertThat(reader.catchUp()).isEmpty();
    assertThat(db.sql("SELECT v FROM p WHERE id = 1")).isEqualTo("old");

    release(written);
    assertThat(reader.catchUp()).containsExactly("1");
  }

  @Test
  void aWaitingWriteThatFillsItsFileIsNotNamedEarly() {
    db.sql("SET GLOBAL max_binlog_size = 4096");
    assertKeyOneIsNamedAfterTheWait("UPDATE p SET v = REPEAT('x', 5000) WHERE id = 1", () -> {});
  }

  @Test
  void aFeedThatStartsWhileAWriteWaitsDoesNotPassOverIt() {
    var written = startAWaitingWrite("UPDATE p SET v = 'new' WHERE id = 1");
    OpenFeed feed = open(binlog());
    letTheBoundPass();
    Position during = latest(feed);

    release(written);

    assertThat(new FeedReader(feed, during).catchUp()).containsAnyOf("1", FeedReader.EVERYTHING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO SLEEP(60)", "SELECT SUM(CRC32(seq)) FROM seq_1_to_99999999999"})
  void aLongQueryOnAServerWithNoWritesHoldsUpNeitherAStartNorANewFile(String query)
      throws Exception {
    assumeOn(Flavour.MARIADB.name());
    Connection report = closing(db.connect());
    String id = Jdbc.ask(report, "SELECT CONNECTION_ID()");
    var unusedUntilKilled =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> Jdbc.execute(report, query)),
            task -> new Thread(task).start());
    try {
      String command = "SELECT COMMAND FROM information_schema.PROCESSLIST WHERE ID = " + id;
      eventually().until(() -> db.sql(command).equals("Query"));
      FeedReader reader = readerOf(binlog());

      assertThat(named(reader, "DELETE FROM p WHERE id = 1; FLUSH BINARY LOGS"))
          .containsExactly("1");
    } finally {
      db.sql("KILL " + id);
    }
  }

  @Test
  void aQueryThatWaitsForARowHoldsUpNoStart() throws Exception {
    assumeOn(Flavour.MARIADB.name());
    String lock = "SELECT * FROM p WHERE id = 3 FOR UPDATE";
    Connection holder = closing(db.connect());
    Jdbc.execute(holder, "BEGIN; " + lock);
    var waiter =
        CompletableFuture.supplyAsync(() -> db.sql(lock), task -> new Thread(task).start());
    eventually().until(() -> db.sql("SHOW PROCESSLIST").contains(lock));

    assertThat(named(readerOf(binlog()), "DELETE FROM p WHERE id = 1")).containsExactly("1");
    Jdbc.execute(holder, "ROLLBACK");
    waiter.join();
  }

  @Test
  void aUserWhoCannotSeeMariaDbsCommittingSessionsIsRefused() {
    assumeOn(Flavour.MARIADB.name());
    db.sql("REVOKE PROCESS ON *.* FROM follower");

    assertThat(FeedReader.verdict(open(binlog()))).contains("lacks PROCESS", "tailblame sql");
  }

  @Test
  void anXaTransactionIsNamedAtItsCommitAndNotAtItsRollback() {
    FeedReader reader = readerOf(binlog());
    String prepare = "XA START %1$s; DELETE FROM p WHERE id = %2$s; XA END %1$s; XA PREPARE %1$s";
    db.sql(prepare.formatted("'kept', 'b', 7", 1));

    assertThat(named(reader, prepare.formatted("'undone'", 2) + "; XA ROLLBACK 'undone'"))
        .isEmpty();
    assertThat(named(reader, "XA COMMIT 'kept', 'b', 7")).containsExactly("1");
  }

  @Test
  void anXaTransactionFromBeforeTheFeedResetsItAtItsCommit() {
    db.sql("XA START 'x'; DELETE FROM p WHERE id = 1; XA END 'x'; XA PREPARE 'x'");
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, "XA COMMIT 'x'")).containsExactly(FeedReader.EVERYTHING);
  }

  @Test
  void anXaCommitThatWaitsForAReplicaIsNotNamedEarly() {
    assertKeyOneIsNamedAfterTheWait(
        "XA COMMIT 'x'",
        () -> db.sql("XA START 'x'; DELETE FROM p WHERE id = 1; XA END 'x'; XA PREPARE 'x'"));
  }

  /** InnoDB takes long to show this commit, since it must first index the words. */
  @Test
  void aTransactionThatUsesAriaIsVisibleWhenItIsNamed() throws Exception {
    assumeOn(Flavour.MARIADB.name());
    db.sql(
        """
        CREATE TABLE audit (line INT) ENGINE = Aria; CREATE TABLE texts (t TEXT, FULLTEXT (t));
        """);
    FeedReader reader = readerOf(binlog());
    Connection query = closing(db.connect());
    var written =
        CompletableFuture.supplyAsync(
            () ->
                db.sql(
                    """
                    BEGIN; INSERT INTO audit VALUES (1); UPDATE p SET v = 'new' WHERE id = 1;
                    INSERT INTO texts SELECT CONCAT_WS(' ', %s) FROM seq_1_to_15000; COMMIT"""
                        .formatted(String.join(",", Collections.nCopies(30, "MD5(RAND())")))),
            task -> new Thread(task).start());

    eventually().until(() -> !reader.catchUp().isEmpty());

    assertThat(Jdbc.ask(query, "SELECT v FROM p WHERE id = 1")).isEqualTo("new");
    written.join();
  }

  /** Each write has a key of its own, so no later write can make up for it. */
  @Test
  void amongBusyWritersAndNewFilesEachKeyIsVisibleWhenNamedAndNamedWhenAcknowledged()
      throws Exception {
    db.sql(
        "DELETE FROM p; SET GLOBAL max_binlog_size = 16384 /*!80000 , GLOBAL binlog_order_commits = OFF */");
    FeedReader reader = readerOf(binlog());
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    AtomicInteger keys = new AtomicInteger();
    ExecutorService writers = Executors.newCachedThreadPool();
    for (int i = 0; i < 4; i++) {
      Connection writer = closing(db.connect());
      var unused =
          writers.submit(
              () -> {
                while (!writers.isShutdown()) {
                  int key = keys.incrementAndGet();
                  Jdbc.execute(writer, "INSERT INTO p VALUES (" + key + ", '')");
                  acknowledged.add("" + key);
                }
                return null;
              });
    }
    Connection query = closing(db.connect());
    Set<String> named = new HashSet<>();
    try {
      for (int round = 0; round < 15; round++) {
        Set<String> due = new HashSet<>(acknowledged);
        Set<String> now = reader.catchUp();
        String visible = "SELECT COUNT(*) FROM p WHERE id IN (0," + String.join(",", now) + ",0)";
        assertThat(Jdbc.ask(query, visible.replace(",,", ","))).asInt().isEqualTo(now.size());
        named.addAll(now);
        due.removeAll(named);
        assertThat(due).isEmpty();
      }
    } finally {
      writers.shutdown();
      writers.awaitTermination(10, SECONDS);
      db.sql("/*!80000 SET GLOBAL binlog_order_commits = ON */");
    }
    assertThat(named).hasSizeGreaterThan(100);
  }
}
