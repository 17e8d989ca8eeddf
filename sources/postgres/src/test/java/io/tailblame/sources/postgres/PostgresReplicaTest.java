package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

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

  @Override
  public Replicated replicated() {
    return new Replicated(source, feed, db::sql, replica);
  }

  @Override
  public void setReplicating(boolean replicating) {
    replica.sql(replicating ? "SELECT pg_wal_replay_resume()" : "SELECT pg_wal_replay_pause()");
  }
}
