package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test spoils a replica of its own, whose rows then differ from its primary's. */
class DriftedReplicaTest extends EachFlavour {
  private static final String STRAY_WRITE = "UPDATE p SET v = 'stray' WHERE id = 1";

  private ScratchMysql replica;
  private OpenSource source;

  @BeforeEach
  void readAReplica() {
    replica = new ScratchMysql(flavour);
    replica.follow(db);
    eventually().ignoreExceptions().until(() -> replica.sql("SET GLOBAL read_only = 1").isEmpty());
    MysqlBackend backend = backendAt(db.url()).replica(replica.url());
    db.sql(backend.replicaSql());
    source = backend.openSource();
    eventually().until(this::fetchAllowingAge, "behind: old"::equals);
  }

  @AfterEach
  void close() {
    if (source != null) {
      source.close();
      replica.close();
    }
  }

  private String fetchAllowingAge() {
    return ReplicaContract.afterALull("1").allowing(Duration.ofMillis(1490)).from(source).get(0);
  }

  private void assertThatANewSourceRefusesTheReplica() {
    var strays = new StrayWrites(new MysqlPrimary(new MysqlLogin(db.url(), "follower", null)));
    var login = new MysqlLogin(replica.url(), "follower", null);

    assertThatThrownBy(() -> MysqlHeartbeat.connectToReplica(login, strays).close());
  }

  @Test
  void aReplicaIsLeftOnceAnAdministratorWritesToIt() {
    replica.sql(STRAY_WRITE);

    assertThat(fetchAllowingAge()).isEqualTo("old");
    letTheBoundPass();
    assertThat(fetchAllowingAge()).isEqualTo("old");
  }

  @Test
  void twoReplicasBehindOneUrlAreEachJudgedByTheirOwnGtids() throws Exception {
    var strays = new StrayWrites(new MysqlPrimary(new MysqlLogin(db.url(), "follower", null)));
    try (ScratchMysql other = new ScratchMysql(flavour)) {
      other.sql(
          "CREATE USER follower; SET GLOBAL read_only = 1;" + MysqlHeartbeat.script("follower"));

      for (ScratchMysql each : List.of(replica, other, replica)) {
        var login = new MysqlLogin(each.url(), "follower", null);
        assertThatCode(() -> MysqlHeartbeat.connectToReplica(login, strays).close())
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a replica's own GTIDs from before a source started look like those of its set-up",
      withExceptions = AssertionError.class)
  void aReplicaThatWasWrittenToBeforeTheSourceStartedIsNotRead() {
    replica.sql(STRAY_WRITE);

    assertThatANewSourceRefusesTheReplica();
  }

  @Test
  @ExpectedToFail(
      value = "a filter that has been removed leaves no trace of the writes that it skipped",
      withExceptions = AssertionError.class)
  void aReplicaThatSkippedAWriteUnderAFormerFilterIsNotRead() {
    String filter =
        flavour == Flavour.MYSQL
            ? "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s); START REPLICA"
            : "STOP REPLICA; SET GLOBAL replicate_ignore_table = '%s'; START REPLICA";
    replica.sql(filter.formatted("shop.p"));
    db.sql("UPDATE p SET v = 'new'; CREATE TABLE later (n INT)");
    eventually().until(() -> !replica.sql("SHOW TABLES LIKE 'later'").isEmpty());
    replica.sql(filter.formatted(""));

    assertThatANewSourceRefusesTheReplica();
  }
}
