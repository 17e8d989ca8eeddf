package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junitpioneer.jupiter.ExpectedToFail;

class MysqlReplicaTest extends EachFlavour implements ReplicaContract {
  private ScratchMysql replica;
  private OpenSource source;
  private OpenFeed feed;

  @BeforeEach
  void replicate() {
    if (replica == null) {
      replica = new ScratchMysql(flavour);
      replica.follow(db);
    }
    replica.resume();
    if (catchThrowable(() -> setReplicating(true)) != null) {
      replica.restart();
    }
    eventually().ignoreExceptions().until(() -> replica.sql("SET GLOBAL read_only = 1").isEmpty());
    MysqlBackend backend = backendAt(db.url()).replica(replica.url());
    db.sql(backend.replicaSql());
    feed = Follower.start("changes", installChangeTable().sessions(Duration.ZERO));
    source = backend.openSource();
  }

  @AfterEach
  void close() {
    if (source != null) {
      source.close();
      feed.close();
    }
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  void stopTheReplica() {
    if (replica != null) {
      replica.close();
      replica = null;
    }
  }

  @Test
  void aReplicaThatMayShowAHeartbeatWithoutAnEarlierWriteIsRefused() {
    boolean mysql = flavour == Flavour.MYSQL;
    String set =
        "STOP REPLICA; SET GLOBAL "
            + (mysql ? "replica_preserve_commit_order = " : "replicate_ignore_table = ");
    awaitReplica();
    replica.sql(set + (mysql ? "OFF" : "'shop.p'"));

    assertThat(Outcomes.of("1").allowing(Duration.ofHours(1)).from(source)).containsExactly("old");
    assertThatThrownBy(
            () -> MysqlHeartbeat.connectToReplica(new MysqlLogin(replica.url(), "follower", null)))
        .hasMessageContaining(mysql ? "order" : "filters");
    replica.sql(set + (mysql ? "ON" : "''"));
  }

  @Test
  void aFilterOfMysqlsIsRefusedUnlessItLeavesOutOnlyTheServersOwnTables() {
    assumeTrue(flavour == Flavour.MYSQL);
    for (String filter :
        List.of(
            "DO_DB = (other)",
            "IGNORE_TABLE = (mysql.plugin, shop.p)",
            "WILD_IGNORE_TABLE = ('s%.p')")) {
      assertThat(refusalUnder(filter, ScratchMysql.USER))
          .as(filter)
          .hasMessageContaining("filters");
    }
    assertThat(refusalUnder("WILD_IGNORE_TABLE = ('mysql.%', 'sys.%')", ScratchMysql.USER))
        .isNull();
  }

  @Test
  @ExpectedToFail(
      value = "MySQL hides its filters from that user",
      withExceptions = AssertionError.class)
  void aFilterIsRefusedThoughTheUserLacksReplicationClient() {
    assumeTrue(flavour == Flavour.MYSQL);

    assertThat(refusalUnder("IGNORE_TABLE = (shop.p)", "follower")).hasMessageContaining("filters");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL hides replication from that user",
      withExceptions = AssertionError.class)
  void aWritableReplicaIsNoPrimaryThoughTheUserLacksReplicationClient() {
    assumeTrue(flavour == Flavour.MYSQL);
    awaitReplica();
    replica.sql("SET GLOBAL read_only = 0");
    MysqlPrimary mistaken = new MysqlPrimary(new MysqlLogin(replica.url(), "follower", null));

    assertThatThrownBy(() -> mistaken.connect().connection.close())
        .hasMessageContaining("use the primary");
  }

  private Throwable refusalUnder(String filter, String user) {
    awaitReplica();
    String change = "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_" + filter;
    replica.sql(change);
    MysqlLogin login = new MysqlLogin(replica.url(), user, null);
    Throwable refusal = catchThrowable(() -> MysqlHeartbeat.connectToReplica(login).close());
    replica.sql(change.replaceFirst("\\(.*", "()"));
    return refusal;
  }

  /** One server plays both parts, so that as a replica it has yet to hear of the domain. */
  @Test
  void aParallelReplicaShowsNoHeartbeatOnceThePrimaryHasASecondDomain() throws Exception {
    assumeTrue(flavour == Flavour.MARIADB);
    try (ScratchMysql both = new ScratchMysql(flavour)) {
      both.sql(
          "CREATE USER follower; SET GLOBAL slave_parallel_threads = 2;"
              + MysqlHeartbeat.script("follower"));
      both.sql("CREATE TABLE p (a INT); INSERT INTO p VALUES (1)");
      Heartbeat heartbeat = Heartbeat.of(both, "both");
      String shown = MysqlHeartbeat.query(heartbeat).replace(MysqlPrimary.READ_ONLY, "TRUE");
      MysqlHeartbeat writer =
          MysqlHeartbeat.open(new MysqlPrimary(new MysqlLogin(both.url(), "follower", null)));
      writer.write(heartbeat.id(), 20);
      assertThat(both.sql(shown)).isEqualTo("20");

      both.sql("SET gtid_domain_id = 1; CREATE TABLE t (a INT)");
      writer.write(heartbeat.id(), 40);
      assertThat(both.sql(shown)).isEmpty();
    }
  }

  @Override
  public Replicated replicated() {
    return new Replicated(source, feed, db::sql, replica);
  }

  @Override
  public void setReplicating(boolean replicating) {
    replica.sql(replicating ? "START REPLICA" : "STOP REPLICA");
  }
}
