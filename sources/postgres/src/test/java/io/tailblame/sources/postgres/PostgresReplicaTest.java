package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void aReplicaThatWasPromotedAndHasALongerLogIsNotRead() {
    awaitReplica();
    replica.sql("SELECT pg_promote()");
    replica.sql("UPDATE p SET v = 'of another history'; SELECT pg_switch_wal()");

    assertThat(Outcomes.of("1").allowing(Duration.ofHours(1)).from(source)).containsExactly("old");
  }

  @Test
  @ExpectedToFail("asking the primary too would give the key two fetches at once")
  void aLookupWhoseReplicaFreezesIsServedByThePrimary() throws IOException {
    try (Forwarder route = new Forwarder(replica);
        OpenSource routed =
            PostgresBackend.at(db.url())
                .user("cache")
                .query(Shop.QUERY)
                .replica(replica.url().replace(":" + replica.port(), ":" + route.port()))
                .openSource();
        TestCache cache = new TestCache(routed, since -> new CompletableFuture<>())) {
      eventually()
          .until(
              () -> Outcomes.of("1").allowing(Duration.ofSeconds(1)).from(routed),
              List.of("behind: old")::equals);
      route.silenceOpenConnections();

      assertThat(cache.tryGet("2")).isEqualTo("old");
    }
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
