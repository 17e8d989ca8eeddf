package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A process that stalls must not keep a lock: DDL would wait for it, and every reader for that. */
@Execution(ExecutionMode.CONCURRENT)
class StallTest {
  private static final String LOCKS =
      "SELECT count(*) FROM pg_locks WHERE relation = 'p'::regclass";

  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  @AutoClose private final TappedSockets.Tap tap = new TappedSockets.Tap();
  private final String url = db.url() + "?receiveBufferSize=65536&" + tap.urlOptions();
  private final Database database = new Database(url, ScratchPostgres.USER, null);
  private final List<String> locksBetweenRequests = new CopyOnWriteArrayList<>();

  @BeforeEach
  void makeTheTable() {
    Shop.reset(db);
  }

  @Test
  void aSourceHoldsNoLockBetweenRequests() throws Exception {
    tap.beforeWrite = () -> locksBetweenRequests.add(db.sql(LOCKS));
    Outcomes batch = Outcomes.of("1");
    try (QueryLink link =
        new QueryLink.Opener(database, Shop.SESSION, Shop.QUERY, new Allowance()).call()) {
      link.fetch(Job.of(batch));
    }
    assertThat(batch.await()).containsExactly("old");
    assertThat(locksBetweenRequests).containsOnly("0");
  }

  @Test
  void aSteadyReaderNeverWaitsWhileItsQuerysShapeIsCheckedAgain() throws Exception {
    try (QueryLink link =
        new QueryLink.Opener(database, Shop.SESSION, Shop.QUERY, new Allowance()).call()) {
      for (int fetch = 0; fetch < 7; fetch++) {
        Outcomes batch = Outcomes.of("1").lasting(Duration.ofSeconds(4));
        List<Boolean> endedAtEachRequest = new ArrayList<>();
        Thread fetcher = Thread.currentThread();
        tap.beforeWrite =
            () -> {
              if (Thread.currentThread().equals(fetcher)) {
                endedAtEachRequest.add(batch.ended());
                LockSupport.parkNanos(Duration.ofMillis(150).toNanos());
              }
            };
        link.fetch(Job.of(batch));

        assertThat(batch.await()).containsExactly("old");
        assertThat(endedAtEachRequest).filteredOn(ended -> !ended).hasSizeBetween(1, 2);
        letTheBoundPass();
      }
    }
  }

  @Test
  void aFeedsQuietRoundIsOneRequest() throws Exception {
    try (SteppedRelay relay = new SteppedRelay(url).connect()) {
      AtomicInteger requests = new AtomicInteger();
      Thread follower = Thread.currentThread();
      tap.beforeWrite = () -> requests.addAndGet(Thread.currentThread().equals(follower) ? 1 : 0);
      for (int round = 0; round < 20; round++) {
        relay.round();
      }

      assertThat(requests).as("with the stream's heartbeats").hasValueBetween(20, 39);
    }
  }

  @Test
  void aFeedHoldsNoLockBetweenRequests() throws Exception {
    tap.beforeWrite = () -> locksBetweenRequests.add(db.sql(LOCKS));
    ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);
    try (Replication feed = new Replication(database, Shop.WATCH, log, new Progress(Pairing.OWN))) {
      feed.start();
      feed.catchUp();
    }
    assertThat(locksBetweenRequests).containsOnly("0");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aSourceThatStopsReadingLosesItsLock() {
    db.sql("UPDATE p SET v = repeat('x', 15000000) WHERE id = 1");
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    tap.beforeRead =
        bytesSoFar -> {
          if (bytesSoFar > 100_000) {
            resumed.join();
          }
        };
    try (OpenSource source =
        PostgresBackend.at(url).user(ScratchPostgres.USER).query(Shop.QUERY).openSource()) {
      source.fetch(Outcomes.of("1").lasting(Duration.ofSeconds(5)));
      String blocked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'";
      eventually().until(() -> db.sql(blocked).equals("1"));
      eventually().until(() -> db.sql(LOCKS).equals("0"));
    } finally {
      resumed.complete(true);
    }
  }

  @Test
  void aViewThatIsReplacedWhileTheFeedStartsIsLookedAtAgain() throws Exception {
    db.sql("CREATE TABLE unwatched AS TABLE p");
    String query = "SELECT p.id, w.v FROM p JOIN w USING (id) WHERE p.id = ANY(?)";
    Watch watch = new Watch(query, Shop.WATCH.keyColumns(), Shop.WATCH.publication(), Shop.SESSION);
    int[] requestsLeft = {0};
    Runnable replaceOnce =
        () -> {
          if (requestsLeft[0]-- == 0) {
            db.sql("CREATE OR REPLACE VIEW w AS TABLE unwatched");
          }
        };
    int before = 0;
    do {
      db.sql("CREATE OR REPLACE VIEW w AS TABLE p");
      requestsLeft[0] = before++;
      tap.beforeWrite = replaceOnce;
      assertThat(wouldBeFollowed(watch)).isEqualTo(requestsLeft[0] >= 0);
    } while (requestsLeft[0] < 0);
  }

  @Test
  void provingAQueryTakesNoMoreRequestsForMorePartitions() throws Exception {
    db.sql(
        "DROP TABLE p; CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY LIST (id);"
            + " ALTER PUBLICATION tailblame ADD TABLE p");
    int[] requests = new int[2];
    for (int stage = 0; stage < 2; stage++) {
      for (int i = 20 * stage; i < 20 * stage + 20; i++) {
        db.sql("CREATE TABLE p%1$d PARTITION OF p FOR VALUES IN (%1$d)".formatted(i));
      }
      int index = stage;
      try (Connection tapped = database.connect()) {
        tap.beforeWrite = () -> requests[index]++;
        assertThat(Proof.attempt(tapped, Shop.WATCH).flaw()).isNull();
        tap.beforeWrite = () -> {};
      }
    }
    assertThat(requests[1]).isEqualTo(requests[0]);
  }

  /** Returns whether it passes inspection, and its fingerprint then still holds. */
  private boolean wouldBeFollowed(Watch watch) throws SQLException {
    try (Connection tapped = database.connect()) {
      Proof proof = Proof.attempt(tapped, watch);
      tap.beforeWrite = () -> {};
      return proof.flaw() == null && proof.fingerprint().change(tapped).isEmpty();
    } catch (Refusal e) {
      return false;
    }
  }
}
