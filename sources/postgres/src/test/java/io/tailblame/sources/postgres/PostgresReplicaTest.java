package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.ReplicaSource;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class PostgresReplicaTest implements ReplicaContract {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  @AutoClose private final ScratchPostgres replica;
  @AutoClose private final OpenSource source;
  @AutoClose private final OpenFeed feed;

  PostgresReplicaTest() {
    PostgresBackend backend = Shop.reset(db).user("cache");
    db.sql("CREATE ROLE cache LOGIN REPLICATION IN ROLE pg_read_all_data;" + backend.replicaSql());
    replica = Shop.standbyOf(db);
    source = backend.replica(replica.url()).openSource();
    feed = backend.openFeed();
  }

  @Test
  void aReplicaThatIsTakenOutOfUseIsSentNothing() {
    awaitReplica();
    ((ReplicaSource) source).useOnly(place -> false);

    assertThat(ReplicaContract.afterALull("1").allowing(Duration.ofHours(1)).from(source))
        .containsExactly("old");
  }

  @Test
  void aReplicaThatWasPromotedAndHasALongerLogIsNotRead() {
    awaitReplica();
    replica.sql("SELECT pg_promote()");
    replica.sql("UPDATE p SET v = 'of another history'; SELECT pg_switch_wal()");

    assertThat(ReplicaContract.afterALull("1").allowing(Duration.ofHours(1)).from(source))
        .containsExactly("old");
  }

  @Test
  @ExpectedToFail(
      value = "asking the primary too would give the key two fetches at once",
      withExceptions = AssertionError.class)
  void aLookupWhoseReplicaFreezesIsServedByThePrimary() throws Exception {
    try (Forwarder route = new Forwarder(replica);
        Connection atReplica = replica.connect();
        OpenSource routed =
            PostgresBackend.at(db.url())
                .user("cache")
                .query("SELECT id, v FROM p, pg_advisory_xact_lock_shared(7) WHERE id = ANY(?)")
                .replica(replica.url().replace(":" + replica.port(), ":" + route.port()))
                .openSource();
        TestCache cache = new TestCache(routed, since -> new CompletableFuture<>())) {
      Jdbc.execute(atReplica, "SELECT pg_advisory_lock(7)");
      CompletableFuture<String> lookup = lookupThatWaitsAt(atReplica, cache);
      route.silenceOpenConnections();

      assertThat(lookup.get()).isEqualTo("old");
    }
  }

  /** Looks a key up until a lookup's query is seen to wait for the replica's lock. */
  private static CompletableFuture<String> lookupThatWaitsAt(
      Connection atReplica, TestCache cache) {
    var lookup = new AtomicReference<>(CompletableFuture.completedFuture("old"));
    eventually()
        .until(
            () -> {
              if (lookup.get().isDone() && !isWaitedAt(atReplica)) {
                lookup.set(
                    CompletableFuture.supplyAsync(
                        () -> cache.tryGet("2"), task -> new Thread(task).start()));
              }
              return isWaitedAt(atReplica);
            });
    return lookup.get();
  }

  private static boolean isWaitedAt(Connection atReplica) throws SQLException {
    return !Jdbc.rows(atReplica, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty();
  }

  @Override
  public Replicated replicated() {
    return new Replicated(source, feed, db::sql, replica);
  }

  @Override
  public void setReplicating(boolean replicating) {
    replica.sql(replicating ? "SELECT pg_wal_replay_resume()" : "SELECT pg_wal_replay_pause()");
  }
}
