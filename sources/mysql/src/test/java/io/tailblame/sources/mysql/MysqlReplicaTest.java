package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ReplicaContract;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MysqlReplicaTest extends EachFlavour implements ReplicaContract {
  private static final String IGNORE_TABLES =
      "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s); START REPLICA";
  private static final String READING_OWNER =
      "GRANT ALL ON shop.* TO %1$s WITH GRANT OPTION; GRANT SELECT ON *.* TO %1$s";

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
    assertThatThrownBy(() -> connectTo(new MysqlLogin(replica.url(), "follower", null)))
        .hasMessageContaining(mysql ? "order" : "filters");
    replica.sql(set + (mysql ? "ON" : "''"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterOfMysqlsIsRefusedUnlessItLeavesOutOnlyTheServersOwnTables(boolean seesStatus) {
    assumeTrue(flavour == Flavour.MYSQL);
    awaitReplica();
    if (seesStatus) {
      replica.sql(
          "SET sql_log_bin = 0; GRANT REPLICATION CLIENT ON *.* TO follower; REVOKE "
              + Replication.MYSQL_RIGHT
              + " FROM follower");
    }
    for (String filter :
        List.of(
            "DO_DB = (other)",
            "REWRITE_DB = ((staging, shop))",
            "IGNORE_TABLE = (mysql.plugin, shop.p)",
            "WILD_IGNORE_TABLE = ('s%.p')")) {
      assertThat(refusalUnder(filter)).as(filter).hasMessageContaining("filters");
    }
    assertThat(refusalUnder("WILD_IGNORE_TABLE = ('mysql.%', 'sys.%')")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          SET GLOBAL replicate_rewrite_db = 'staging->shop' # SET GLOBAL replicate_rewrite_db = ''
          SET GLOBAL replicate_events_marked_for_skip = FILTER_ON_SLAVE # SET GLOBAL replicate_events_marked_for_skip = REPLICATE
          CHANGE MASTER TO IGNORE_SERVER_IDS = (77) # CHANGE MASTER TO IGNORE_SERVER_IDS = ()
          CHANGE MASTER TO IGNORE_DOMAIN_IDS = (1) # CHANGE MASTER TO IGNORE_DOMAIN_IDS = ()
          CHANGE MASTER 'named' TO MASTER_HOST = '127.0.0.1'; SET default_master_connection = 'named'; SET GLOBAL replicate_ignore_table = 'shop.p' # RESET REPLICA 'named' ALL
          """)
  void aFilterOfMariaDbsIsRefused(String filter, String undo) {
    assumeTrue(flavour == Flavour.MARIADB);
    awaitReplica();

    assertThat(refusalBetween("STOP REPLICA; " + filter, undo)).hasMessageContaining("filters");
  }

  @Test
  void aReplicaThatHidesItsFiltersIsRefusedWithTheCure() {
    String right =
        flavour == Flavour.MYSQL
            ? "SELECT ON performance_schema.replication_applier_filters"
            : "SLAVE MONITOR ON *.*";
    awaitReplica();
    replica.sql("SET sql_log_bin = 0; /*!80000 REVOKE REPLICATION CLIENT ON *.* FROM follower */");
    String unlogged = "SET sql_log_bin = 0; %s " + right + " %s follower";
    awaitReplica();

    assertThat(
            refusalBetween(unlogged.formatted("REVOKE", "FROM"), unlogged.formatted("GRANT", "TO")))
        .hasMessageContaining(right);
  }

  /** Its table of filters is then always empty. */
  @Test
  void aReplicaWithNoPerformanceSchemaNeedsReplicationClient() throws Exception {
    assumeTrue(flavour == Flavour.MYSQL);
    try (ScratchMysql lean = new ScratchMysql(flavour, "--performance-schema=OFF")) {
      lean.sql(
          "CREATE USER follower; SET GLOBAL read_only = 1;" + MysqlHeartbeat.script("follower"));
      MysqlLogin login = new MysqlLogin(lean.url(), "follower", null);
      assertThatThrownBy(() -> connectTo(login)).hasMessageContaining("REPLICATION CLIENT");

      lean.sql("GRANT REPLICATION CLIENT ON *.* TO follower");
      connectTo(login).close();
    }
  }

  @Test
  void anOwnerWhoMayNotGrantThatRightIsToldSoAndItsScriptGoesOn() throws Exception {
    db.sql(
        "DROP USER IF EXISTS owner; CREATE USER owner; GRANT ALL ON shop.* TO owner WITH GRANT OPTION");
    try (Connection owner =
        DriverManager.getConnection(db.url() + "?allowMultiQueries=true", "owner", "")) {
      Jdbc.execute(owner, backendAt(db.url()).replicaSql());

      assertThat(Jdbc.ask(owner, "EXECUTE tailblame_step"))
          .containsPattern("administrator.*GRANT .* TO `follower`");
    }
  }

  @Test
  void theScriptGoesOnForAnOwnerWhoMayReadEverySchema() {
    assertThat(failureOfScriptFor(READING_OWNER, false)).isNull();
  }

  @Test
  void theScriptGoesOnForSuchAnOwnerWhoHasARole() {
    assertThat(failureOfScriptFor(READING_OWNER, true)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdministratorsScriptGrantsTheRightToSeeFilters(boolean byRole) {
    String right = flavour == Flavour.MYSQL ? Replication.MYSQL_RIGHT : Replication.MARIADB_RIGHT;
    db.sql("REVOKE " + right + " FROM follower");

    assertThat(failureOfScriptFor("GRANT ALL ON *.* TO %s WITH GRANT OPTION", byRole)).isNull();
    assertThat(db.sql("SHOW GRANTS FOR follower").replace("`", "")).contains(right);
  }

  /** Runs the SQL for replicas as a new user, who has some grants itself or by its role. */
  private Throwable failureOfScriptFor(String grants, boolean byRole) {
    db.sql("DROP USER IF EXISTS runner; DROP ROLE IF EXISTS staff; CREATE USER runner");
    if (byRole) {
      db.sql(
          "CREATE ROLE staff; GRANT staff TO runner; SET DEFAULT ROLE staff %s runner"
              .formatted(flavour == Flavour.MYSQL ? "TO" : "FOR"));
    }
    db.sql(grants.formatted(byRole ? "staff" : "runner"));
    return catchThrowable(
        () -> {
          try (Connection runner =
              DriverManager.getConnection(db.url() + "?allowMultiQueries=true", "runner", "")) {
            Jdbc.execute(runner, backendAt(db.url()).replicaSql());
          }
        });
  }

  @Test
  void aReplicaThatIsInUseIsLeftOnceItGetsAFilter() {
    assumeTrue(flavour == Flavour.MYSQL);
    awaitReplica();
    replica.sql(IGNORE_TABLES.formatted("shop.p"));
    try {
      db.sql("UPDATE p SET v = 'new'");
      letTheBoundPass();

      assertThat(Outcomes.of("1").allowing(Duration.ofHours(1)).from(source))
          .containsExactly("new");
    } finally {
      replica.sql(IGNORE_TABLES.formatted(""));
    }
  }

  /** No other connection looks at the filters, as none may have since the filter came. */
  @Test
  void anOpenConnectionGivesNoValueAsOfAHeartbeatThatFollowsAFilteredWrite() throws Exception {
    String filter =
        flavour == Flavour.MYSQL
            ? IGNORE_TABLES.formatted("shop.p")
            : "STOP REPLICA; CHANGE MASTER TO IGNORE_DOMAIN_IDS = (1); START REPLICA";
    awaitReplica();
    Heartbeat heartbeat = Heartbeat.of(replica, "filtered");
    try (RowLink open =
        new RowLink(
            connectTo(new MysqlLogin(replica.url(), "follower", null)),
            null,
            new RowQuery(ROWS, heartbeat),
            new Allowance())) {
      replica.sql(filter);
      db.sql("/*M! SET gtid_domain_id = 1 */; UPDATE p SET v = 'new'");
      db.sql(
          "INSERT INTO %s VALUES (%s, 20, NOW())".formatted(MysqlHeartbeat.TABLE, heartbeat.id()));
      String atThatBeat =
          "SELECT DISTINCT v FROM p, %s WHERE nanos = 20".formatted(MysqlHeartbeat.TABLE);
      eventually().until(() -> replica.sql(atThatBeat), "old"::equals);
      Outcomes outcomes = Outcomes.of("1");

      open.fetch(Job.of(outcomes));

      assertThat(outcomes.await().get(0)).contains("filters");
    } finally {
      replica.sql(filter.replaceFirst("\\(.*\\)", "()"));
    }
  }

  private String urlOfAWritableReplicaThatHidesItself() {
    assumeTrue(flavour == Flavour.MYSQL);
    awaitReplica();
    replica.sql(
        "SET GLOBAL read_only = 0, SESSION sql_log_bin = 0; REVOKE REPLICATION CLIENT ON *.* FROM follower");
    return replica.url();
  }

  @Test
  void aWritableReplicaIsNoPrimaryThoughTheUserLacksReplicationClient() {
    MysqlBackend mistaken = backendAt(urlOfAWritableReplicaThatHidesItself());
    try (OpenSource source = mistaken.openSource();
        OpenFeed table = mistaken.changeTable("unmade").openFeed();
        OpenFeed binlog = mistaken.binlog().openFeed()) {
      assertThat(
              List.of(
                  Outcomes.of("1").from(source).get(0),
                  FeedReader.verdict(table),
                  FeedReader.verdict(binlog)))
          .allMatch(failure -> failure.contains("REPLICATION CLIENT"));
    }
  }

  @Test
  void aChangeTableThatIsMadeInJavaTakesNoSuchReplicaForAPrimary() {
    MysqlChangeTable mistaken =
        MysqlChangeTable.at(urlOfAWritableReplicaThatHidesItself(), "unmade").user("follower");
    try (OpenFeed feed = mistaken.openFeed()) {
      assertThat(FeedReader.verdict(feed)).contains("REPLICATION CLIENT");
    }
  }

  @Test
  void aUrlThatAssumesThePrimaryNeedsNoRightButIsStillRefusedByAReadOnlyServer() {
    awaitReplica();
    db.sql("/*!80000 REVOKE REPLICATION CLIENT ON *.* FROM follower */");
    try (OpenSource declared = backendAt(db.url() + "?assumePrimary=true").openSource();
        OpenSource mistaken = backendAt(replica.url() + "?assumePrimary=true").openSource()) {
      assertThat(Outcomes.of("1").from(declared)).containsExactly("old");
      assertThat(Outcomes.of("1").from(mistaken).get(0)).contains("use the primary");
    }
  }

  @Test
  void aPrimaryThatFollowsItsReadOnlyStandbyIsReadIfItsUrlSaysSo() {
    assumeTrue(flavour == Flavour.MYSQL);
    awaitReplica();
    db.sql(
        """
        -- The standby's own early transactions would stop the primary's applier.
        SET GLOBAL gtid_purged = CONCAT('+', GTID_SUBTRACT('%s', @@gtid_executed));
        CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %s, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1;
        START REPLICA
        """
            .formatted(replica.sql("SELECT @@gtid_executed"), replica.port()));
    try {
      String sent = replica.sql("DROP TABLE IF EXISTS absent; SELECT @@gtid_executed");
      assertThat(db.sql("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 30)".formatted(sent)))
          .isEqualTo("0");
      try (OpenSource undeclared = backendAt(db.url()).openSource();
          OpenSource active = backendAt(db.url() + "?assumePrimary=true").openSource()) {
        assertThat(Outcomes.of("1").from(undeclared).get(0)).contains("assumePrimary=true");
        assertThat(Outcomes.of("1").from(active)).containsExactly("old");
      }
      assertThat(db.sql("SELECT SERVICE_STATE FROM performance_schema.replication_applier_status"))
          .isEqualTo("ON");
    } finally {
      db.sql("STOP REPLICA; RESET REPLICA ALL");
    }
  }

  private Connection connectTo(MysqlLogin copy) throws Exception {
    var primary = new MysqlPrimary(new MysqlLogin(db.url(), "follower", null));
    return MysqlHeartbeat.connectToReplica(copy, new StrayWrites(primary));
  }

  private Throwable refusalUnder(String filter) {
    String change = "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_" + filter;
    return refusalBetween(change, change.replaceFirst("\\(.*", "()"));
  }

  /** A change may leave the replica stopped, so wait for it only before the first. */
  private Throwable refusalBetween(String change, String undo) {
    replica.sql(change);
    MysqlLogin login = new MysqlLogin(replica.url(), "follower", null);
    Throwable refusal = catchThrowable(() -> connectTo(login).close());
    replica.sql(undo);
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
      assertThat(both.sql(StrayWrites.NOTE + ";" + shown)).isEqualTo("20");

      both.sql("SET gtid_domain_id = 1; CREATE TABLE t (a INT)");
      writer.write(heartbeat.id(), 40);
      assertThat(both.sql(StrayWrites.NOTE + ";" + shown)).isEmpty();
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
