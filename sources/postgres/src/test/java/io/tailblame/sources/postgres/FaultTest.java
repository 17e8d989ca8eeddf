package io.tailblame.sources.postgres;

import static io.tailblame.sources.postgres.Shop.SLOTS;
import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class FaultTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  private final PostgresBackend backend = Shop.reset(db);
  @AutoClose private final OpenSource source = backend.openSource();

  @Test
  void aCommitThatIsStreamedBeforeItIsVisibleIsHeld() throws Exception {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("1", "old"));
      Shop.setStandbys(db, "absent");
      FutureTask<String> write = new FutureTask<>(() -> db.sql("UPDATE p SET v = 'new'"));
      new Thread(write).start();
      String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      eventually().until(() -> db.sql(waiting).equals("1"));
      letTheBoundPass();
      assertThat(cache.get("1")).isEqualTo("old");
      Shop.setStandbys(db, "");
      write.get();
      letTheBoundPass();
      assertThat(cache.get("1")).isEqualTo("new");
      cache.awaitRenewal("1");
    }
  }

  @Test
  void writesAroundACrashAreSeenAndHitsResume() {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("1", "old", "2", "old", "4", NOT_FOUND));
      db.sql("DELETE FROM p WHERE id = 1");
      db.restart();
      db.sql("UPDATE p SET id = 4 WHERE id = 2");
      letTheBoundPass();
      assertThat(List.of(cache.get("1"), cache.get("2"), cache.get("4")))
          .containsExactly(NOT_FOUND, NOT_FOUND, "old");
      cache.awaitRenewal("3");
    }
  }

  @Test
  void aReaderThatStallsLosesItsSlot() throws Exception {
    Database database = new Database(db.url(), ScratchPostgres.USER, null);
    ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);
    try (Replication stalled =
        new Replication(database, Shop.WATCH, log, new Progress(Pairing.OWN))) {
      stalled.start();
      assertThat(db.sql(SLOTS)).isEqualTo("1");
      db.sql("INSERT INTO p SELECT i, repeat('x', 1000) FROM generate_series(4, 20000) i");
      eventually().until(() -> db.sql(SLOTS).equals("0"));
    }
  }

  @Test
  void aLastingSlotOutlastsALongCutOfItsStream() throws Exception {
    Shop.set(db, "max_slot_wal_keep_size", "1GB");
    try (var tap = new TappedSockets.Tap();
        var relay = new SteppedRelay(db.url() + "?" + tap.urlOptions())) {
      Position before = relay.connect().log.head();
      db.sql("DELETE FROM p WHERE id = 2");
      tap.cutReplication();
      assertThatThrownBy(relay::round).isInstanceOf(Refusal.class);

      assertThat(relay.connect().log.read(before).keys()).containsExactly(Key.of("2"));
    }
  }

  @Test
  void aStandbyIsRefused() {
    db.restartAsStandby();
    assertThat(Outcomes.of("1").from(source).get(0))
        .startsWith("failed: this PostgreSQL is a standby");
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader.awaitRefusal(feed, "is a standby");
    }
  }

  @Test
  void aQueryCutOffIsLostAndOneNeverSentFails() {
    try (OpenSource slow =
        backend.query("SELECT k, pg_sleep(k)::text FROM unnest(?::int[]) k").openSource()) {
      Outcomes cut = Outcomes.of("600");
      slow.fetch(cut);
      String sleeping = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      eventually().until(() -> db.sql(sleeping).equals("1"));
      db.kill();
      assertThat(cut.await().get(0)).startsWith("lost: ");
      assertThat(Outcomes.of("0").from(slow).get(0)).startsWith("failed: ConnectException");
      db.restart();
      assertThat(Outcomes.of("0").from(slow)).containsExactly("");
    }
  }
}
