package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change table feeds a cache while its database crashes, is restored and fails over. */
@Execution(ExecutionMode.CONCURRENT)
class ChangeTableFaultTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  private final PostgresChangeTable changes = Shop.withChangeTable(db);

  private static OpenSource sourceAt(String url) {
    return PostgresBackend.at(url).user(ScratchPostgres.USER).query(Shop.QUERY).openSource();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreThatUndoesAWriteLeavesNoValueOfIt(boolean throughAPooler) throws Exception {
    db.shutDown();
    db.copy("data", "backup");
    db.restart();
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource source = sourceAt(db.url());
        OpenFeed feed =
            (throughAPooler ? Shop.changeTableAt(pooler.url()).user(ScratchPostgres.USER) : changes)
                .openFeed();
        TestCache cache = new TestCache(source.pairedWith(changes.dataset()), feed)) {
      db.sql("UPDATE p SET v = 'undone'");
      cache.awaitCached(Map.of("1", "undone"));
      db.kill();
      db.copy("backup", "data");
      db.restart();
      letTheBoundPass();

      assertThat(cache.get("1")).isEqualTo("old");
      cache.awaitRenewal("1");
      assertThat(cache.get("1")).isEqualTo("old");
    }
  }

  @Test
  void whatASourceReadsFromTheOldPrimaryJustAfterTheFeedHasMovedIsNotRenewed() throws Exception {
    try (ScratchPostgres promoted = new ScratchPostgres();
        Forwarder forFeed = new Forwarder(db);
        Forwarder forSource = new Forwarder(db)) {
      promoted.shutDown();
      db.shutDown();
      promoted.copy(db.directory().resolve("data").toString(), "data");
      db.restart();
      promoted.restart();
      promoted.sql("UPDATE p SET v = 'new'");
      try (OpenSource source = sourceAt(urlOf(forSource));
          OpenFeed feed = Shop.changeTableAt(urlOf(forFeed)).openFeed();
          TestCache cache = new TestCache(source.pairedWith(changes.dataset()), feed)) {
        cache.awaitCached(Map.of("1", "old"));
        forFeed.moveTo(promoted);
        Thread.sleep(450);
        cache.get("2");
        forSource.moveTo(promoted);
        letTheBoundPass();
        cache.awaitRenewal("3");

        assertThat(List.of(cache.get("1"), cache.get("2"))).containsOnly("new");
      }
    }
  }

  @Test
  void whatWasReadFromATableThatHidAWatchedOneWhileNoReaderLookedIsNotRenewed() throws Exception {
    db.sql("GRANT SELECT ON p TO follower");
    try (OpenSource source =
            PostgresBackend.at(db.url()).user("follower").query(Shop.QUERY).openSource();
        OpenFeed feed = changes.openFeed();
        TestCache cache = new TestCache(source.pairedWith(changes.dataset()), feed);
        Connection upkeep = db.connect()) {
      cache.awaitRenewal("2");
      Jdbc.execute(upkeep, "BEGIN; LOCK tailblame.changes_head");
      letTheBoundPass();
      db.sql("CREATE SCHEMA AUTHORIZATION follower CREATE TABLE p (id int, v text)");
      assertThat(cache.get("1")).isEqualTo(Outcomes.NOT_FOUND);
      db.sql("DROP SCHEMA follower CASCADE");
      Jdbc.execute(upkeep, "COMMIT");
      cache.awaitCached(Map.of());
      letTheBoundPass();

      assertThat(cache.get("1")).isEqualTo("old");
      assertThat(cache.hits("2")).isTrue();
    }
  }

  @Test
  void aPreparedWriteWhoseKeysWereLostInACrashResetsEveryReaderAsItCommits() throws Exception {
    db.sql("ALTER SYSTEM SET max_prepared_transactions = 2");
    db.restart();
    db.sql("BEGIN; UPDATE p SET v = 'new'; PREPARE TRANSACTION 'checkout'");
    db.restart();
    try (SteppedReader running = new SteppedReader(changes)) {
      Position server = running.round().to();
      db.sql("COMMIT PREPARED 'checkout'");

      assertThat(running.round().from()).isNull();
      try (SteppedReader started = new SteppedReader(changes)) {
        assertThat(started.log.read(server).from()).isNull();
      }
      db.sql("BEGIN; DELETE FROM p WHERE id = 1; PREPARE TRANSACTION 'usual'");
      assertThat(running.round().from()).isNotNull();
      db.sql("COMMIT PREPARED 'usual'");
      assertThat(running.round().keys()).containsExactly(Key.of("1"));
    }
  }

  @Test
  void aFeedThatCannotCheckForAFailoverStopsVouching() throws Exception {
    Forwarder address = new Forwarder(db);
    try (OpenFeed feed = Shop.changeTableAt(urlOf(address)).openFeed()) {
      Position position = FeedReader.caughtUp(feed).position();
      address.close(); // The feed's own connection stays open.
      letTheBoundPass();

      assertThat(feed.changesSince(position).join().ageNanos()).isGreaterThan(2_000_000_000L);
    }
  }

  @Test
  void aReloadStartsAnEpochThatReadersShareEvenThroughAPooler() throws Exception {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenFeed direct = changes.openFeed();
        OpenFeed pooled = Shop.changeTableAt(pooler.url()).user(ScratchPostgres.USER).openFeed()) {
      List<FeedReader> readers = List.of(FeedReader.caughtUp(direct), FeedReader.caughtUp(pooled));

      db.sql("ALTER SYSTEM SET TimeZone = 'America/New_York'");
      db.sql("SELECT pg_reload_conf()");

      for (FeedReader reader : readers) {
        eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
      }
      assertThat(new FeedReader(pooled, readers.get(0).position()).catchUp()).isEmpty();
    }
  }

  @Test
  void aReloadWhileNoReaderRunsStartsAnEpoch() throws Exception {
    try (SteppedReader before = new SteppedReader(changes)) {
      Shop.set(db, "IntervalStyle", "iso_8601");

      try (SteppedReader after = new SteppedReader(changes)) {
        assertThat(after.log.read(before.log.head()).from()).isNull();
      }
    }
  }

  @Test
  void aCommitThatWaitsForAStandbyIsNamedOnlyOnceReadsSeeIt() throws Exception {
    Shop.setStandbys(db, "absent");
    try (SteppedReader reader = new SteppedReader(changes)) {
      var write =
          CompletableFuture.runAsync(
              () -> db.sql("DELETE FROM p"), task -> new Thread(task).start());
      eventually()
          .until(
              () -> db.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"),
              "1"::equals);
      assertThat(reader.round().keys()).isEmpty();

      // That ends only the wait.
      db.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
      write.join();
      assertThat(reader.round().keys()).hasSize(3);
    }
  }

  private static String urlOf(Forwarder address) {
    return "jdbc:postgresql://127.0.0.1:" + address.port() + "/postgres";
  }
}
