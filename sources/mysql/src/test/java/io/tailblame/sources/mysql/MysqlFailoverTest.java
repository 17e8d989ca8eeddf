package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import io.tailblame.sources.testkit.TestCache;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A cache reads through a name while the database crashes, is restored and fails over. */
class MysqlFailoverTest extends EachFlavour {
  private static String urlOf(Forwarder name) {
    return "jdbc:mysql://127.0.0.1:" + name.port() + "/shop";
  }

  @Test
  void aRestoreThatUndoesAWriteLeavesNoValueOfIt() {
    MysqlChangeTable changes = installChangeTable();
    db.kill();
    db.copy("data", "backup");
    db.restart();
    try (OpenSource source = backendAt(db.url()).openSource();
        OpenFeed feed = changes.openFeed();
        TestCache cache = new TestCache(source, feed)) {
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
  void aReplicaIsRefusedUntilItIsPromotedAndTheOldPrimaryIsThenLeft() throws Exception {
    installChangeTable();
    db.sql(
        "GRANT "
            + (flavour == Flavour.MYSQL ? "REPLICATION CLIENT" : "SLAVE MONITOR")
            + " ON *.* TO follower");
    try (ScratchMysql promoted = new ScratchMysql(flavour);
        Forwarder name = new Forwarder(db);
        OpenSource source = backendAt(urlOf(name)).openSource();
        OpenFeed feed = backendAt(urlOf(name)).changeTable("changes").openFeed();
        TestCache cache = new TestCache(source, feed)) {
      promoted.follow(db);
      db.sql("UPDATE p SET v = 'sealed'");
      cache.awaitCached(Map.of("1", "sealed"));
      String head =
          "SELECT batch, losses, (SELECT COUNT(*) FROM tailblame_changes) FROM tailblame_changes_head";
      eventually().ignoreExceptions().until(() -> promoted.sql(head).equals(db.sql(head)));
      try (OpenSource mistaken = backendAt(promoted.url()).openSource()) {
        assertThat(Outcomes.of("1").from(mistaken).get(0)).contains("use the primary");
      }

      promoted.sql("STOP REPLICA; UPDATE p SET v = 'new'; ALTER USER follower ACCOUNT LOCK");
      name.moveTo(promoted);
      letTheBoundPass();
      assertThat(cache.tryGet("1")).startsWith("failed");

      promoted.sql("ALTER USER follower ACCOUNT UNLOCK");
      assertThat(cache.get("1")).isEqualTo("new");
      cache.awaitRenewal("1");
      name.moveTo(db);
      assertThat(Outcomes.of("1").fresh().from(source)).containsExactly("sealed");
    }
  }

  @Test
  void aPrimaryThatIsMadeReadOnlyIsNoLongerRead() {
    try (OpenSource source = backendAt(db.url()).openSource()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");
      db.sql("SET GLOBAL read_only = 1");
      letTheBoundPass();

      assertThat(Outcomes.of("1").from(source).get(0)).contains("use the primary");
    }
  }

  @Test
  void aPasswordThatChangesFailsNothingAndTheNewOneIsTakenUp() {
    installChangeTable();
    db.sql("ALTER USER follower IDENTIFIED BY 'first'");
    AtomicReference<String> password = new AtomicReference<>("first");
    MysqlBackend backend =
        backendAt(db.url() + (flavour == Flavour.MYSQL ? "?sslMode=trust" : ""))
            .password(password::get);
    try (OpenSource source = backend.connections(1).openSource();
        OpenFeed feed = backend.changeTable("changes").openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("ALTER USER follower IDENTIFIED BY 'second'");
      letTheBoundPass();
      db.sql("UPDATE p SET v = 'later' WHERE id = 1");
      assertThat(Outcomes.of("1").from(source)).containsExactly("later");
      assertThat(reader.catchUp()).containsExactly("1");

      password.set("second");
      db.restart();
      eventually().until(() -> Outcomes.of("1").from(source), List.of("later")::equals);
    }
  }
}
