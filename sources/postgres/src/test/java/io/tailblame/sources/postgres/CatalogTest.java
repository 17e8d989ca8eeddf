package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.FeedReader.FOLLOWED;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes that the stream does not carry. */
class CatalogTest extends EachVersion {
  @BeforeEach
  void makeTheTables() {
    Store.reset(db);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "catalog-changes.txt", delimiterString = " # ", quoteCharacter = '`')
  void aChangeOfMeaningDropsEntriesAndOpenConnectionsFollowIt(
      String setUp, String table, String value, String change, String after) {
    db.sql(setUp);
    String query = "SELECT id, %s FROM %s WHERE id = ANY(?)".formatted(value, table);
    PostgresBackend backend = Store.backend(db, query, table + ":id").user("reader");
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.connections(1).openSource()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      for (int fetch = 0; fetch < 3; fetch++) {
        assertThat(Outcomes.of("1").from(source).get(0)).doesNotContain(after, "failed");
      }
      db.sql(change);
      assertThat(reader.catchUp()).contains(EVERYTHING);
      Position position = requireNonNull(reader.position());
      for (int fetch = 0; fetch < 2; fetch++) {
        assertThat(Outcomes.of("1").after(position).from(source).get(0)).contains(after);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLES IN SCHEMA public | p   | ALTER PUBLICATION tailblame SET TABLES IN SCHEMA live
          TABLE offers            | low | ALTER PUBLICATION tailblame SET TABLE cats
          TABLE offers            | low | ALTER TABLE offers DETACH PARTITION low
          TABLES IN SCHEMA public | live.far | ALTER TABLE offers SET SCHEMA live
          """)
  void aTableThatLeavesThePublicationIndirectlyStopsTheFeed(
      String published, String table, String change) {
    assumeTrue(version() >= 15);
    db.sql(
        "CREATE SCHEMA live; CREATE TABLE live.far PARTITION OF offers DEFAULT;"
            + " ALTER PUBLICATION tailblame SET "
            + published);
    String query = "SELECT id, id FROM " + table + " WHERE id = ANY(?)";
    try (OpenFeed feed = Store.backend(db, query, table + ":id").openFeed()) {
      FeedReader.caughtUp(feed);
      db.sql(change);
      FeedReader.awaitRefusal(feed, "is not in the publication");
    }
  }

  @Test
  void everydayUpkeepDropsNothing() {
    String query = "SELECT id, quoted(m::text) FROM p WHERE id = ANY(?)";
    try (OpenFeed feed = Store.backend(db, query, "p:id").user("reader").openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("VACUUM (FREEZE, ANALYZE)");
      db.sql(
          """
          CREATE INDEX ON p (v); CREATE TEMP TABLE p (); CREATE SCHEMA live; CREATE TABLE live.p ();
          ALTER TABLE cats ADD n int; GRANT gold TO outer_gold; ALTER ROLE reader PASSWORD 'new';
          CREATE FUNCTION other() RETURNS int RETURN 1; ALTER PUBLICATION tailblame DROP TABLE tags
          """);
      assertThat(reader.catchUp()).isEmpty();
    }
  }

  @Test
  void aPolicyIsProvedAsPartOfTheQuery() {
    db.sql(
        """
        ALTER TABLE p ENABLE ROW LEVEL SECURITY;
        CREATE POLICY priced ON p USING (EXISTS (SELECT FROM prices WHERE pid = id) OR v = current_user)
        """);
    assertThat(verdict(Store.backend(db, Shop.QUERY, "p:id").user("reader")))
        .endsWith("watch it as prices: pid");
    assertThat(verdict(Store.backend(db, Shop.QUERY, "p:id prices:pid").user("reader")))
        .isEqualTo(FOLLOWED);
  }

  @Test
  void aVirtualColumnsNewExpressionDropsEntries() {
    assumeTrue(version() >= 18);
    db.sql("ALTER PUBLICATION tailblame SET TABLES IN SCHEMA public");
    db.sql("ALTER TABLE p ADD g int GENERATED ALWAYS AS (cat) VIRTUAL");
    try (OpenFeed feed =
        Store.backend(db, "SELECT id, g FROM p WHERE id = ANY(?)", "p:id").openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("ALTER TABLE p ALTER g SET EXPRESSION AS (cat + 1)");
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void aSearchPathThatIsReloadedDropsEntries() {
    try (OpenFeed feed = Store.backend(db, Shop.QUERY, "p:id").openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("ALTER SYSTEM SET search_path = live, public");
      db.sql("SELECT pg_reload_conf()");
      eventually().until(() -> reader.catchUp().contains(EVERYTHING));
    } finally {
      db.sql("ALTER SYSTEM RESET search_path");
      db.sql("SELECT pg_reload_conf()");
      eventually().until(() -> db.sql("SHOW search_path").contains("$user"));
    }
  }

  @Test
  void withNoFeedAnOpenConnectionStillSeesANameTakenOver() {
    try (OpenSource source = Store.backend(db, Shop.QUERY, "p:id").connections(1).openSource()) {
      for (int i = 0; i < 5; i++) {
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
      }
      db.sql("CREATE SCHEMA postgres");
      Outcomes.of("1").from(source);
      db.sql("CREATE TABLE postgres.p AS SELECT 1 id, 'new'::text v");
      eventually().until(() -> Outcomes.of("1").from(source).get(0), "new"::equals);
      assertThat(Outcomes.of("1").from(source)).containsExactly("new");
    }
  }

  @Test
  void aResetNamesItsCause() {
    try (OpenFeed feed =
        Store.backend(db, "SELECT id, m FROM p WHERE id = ANY(?)", "p:id").openFeed()) {
      assertThat(reasonFor("TRUNCATE p", feed)).containsAnyOf("p was truncated", "relation p");
      assertThat(reasonFor("ALTER TYPE mood ADD VALUE 'meh'", feed)).endsWith("an enum");
    }
  }

  private String reasonFor(String change, OpenFeed feed) {
    Position before = FeedReader.caughtUp(feed).position();
    db.sql(change);
    FeedReader.caughtUp(feed);
    return feed.changesSince(before).join().reason();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE t (id int, n int)                                               | *
          CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int)                        | id
          CREATE TABLE t (id int, n int); DROP PUBLICATION tailblame                   | id
          CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE kid () INHERITS (t) | id
          CREATE TABLE t (id int, n int PRIMARY KEY, g int GENERATED ALWAYS AS (n) STORED) | id
          CREATE TABLE t (id int, n int, g int GENERATED ALWAYS AS (n) STORED)         | *
          CREATE TABLE t (id int, n int PRIMARY KEY); CREATE PUBLICATION other FOR TABLE t (n) | id
          """)
  void followingTheAdviceNeverFailsTheAppsWrites(String setUp, String column) {
    assumeTrue(version() >= 15);
    db.sql(setUp + "; INSERT INTO t VALUES (1, 1)");
    PostgresBackend backend =
        Store.backend(db, "SELECT id, n FROM t WHERE id = ANY(?)", "t:" + column);
    for (String advice = verdict(backend); !advice.equals(FOLLOWED); advice = verdict(backend)) {
      String steps =
          advice.contains("USING INDEX")
              ? "ALTER TABLE t ALTER id SET NOT NULL, ALTER n SET NOT NULL;"
                  + " CREATE UNIQUE INDEX i ON t (id, n); DROP PUBLICATION IF EXISTS other;"
                  + " ALTER TABLE t REPLICA IDENTITY USING INDEX i"
              : advice.substring(advice.indexOf("; run ") + 6);
      for (String step : steps.split(";", -1)) {
        db.sql(step);
        db.sql("UPDATE t SET n = n + 1");
      }
    }
    assertThat(Integer.parseInt(db.sql("SELECT n FROM t"))).isGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"id int NOT NULL UNIQUE, VIRTUAL", "id int, STORED"})
  void aGeneratedColumnThatIsAddedAfterTheAdviceFailsNoWrite(String key, String kind) {
    assumeTrue(version() >= 18);
    db.sql("DROP PUBLICATION tailblame; CREATE TABLE t (" + key + "); INSERT INTO t VALUES (1)");
    PostgresBackend backend = Store.backend(db, "SELECT id, id FROM t WHERE id = ANY(?)", "t:id");
    String advice = verdict(backend);
    db.sql(advice.substring(advice.indexOf("; run ") + 6));
    db.sql("ALTER TABLE t ADD g int GENERATED ALWAYS AS (id) " + kind);

    assertThat(db.sql("UPDATE t SET id = 2 RETURNING g")).isEqualTo("2");
    assertThat(verdict(backend)).isEqualTo(FOLLOWED);
  }

  @Test
  void aProofThatMeetsAMigrationsLockLetsGoOfItsOwn() throws Exception {
    try (Connection migration = db.connect()) {
      Jdbc.execute(migration, "BEGIN; LOCK prices");
      String query = "SELECT id, cents FROM p JOIN prices ON pid = id WHERE id = ANY(?)";
      try (OpenFeed feed = Store.backend(db, query, "p:id prices:pid").openFeed()) {
        FeedReader.awaitRefusal(feed, "lock timeout");
        Jdbc.execute(migration, "LOCK p; COMMIT");
        FeedReader.caughtUp(feed);
      }
    }
  }

  @Test
  void aFeedThatIsRefusedStillDropsAnAbandonedSlot() {
    Shop.set(db, "max_slot_wal_keep_size", "1GB");
    String slot = new Slot(1, 1, 1, 1).name();
    db.sql("SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')");
    try (OpenFeed feed =
        Store.backend(db, "SELECT id, now() FROM p WHERE id = ANY(?)", "p:id").openFeed()) {
      FeedReader.awaitRefusal(feed, "now()");
      eventually()
          .until(() -> db.sql(Shop.SLOTS + " WHERE slot_name = '" + slot + "'"), "0"::equals);
    } finally {
      Shop.set(db, "max_slot_wal_keep_size", "-1");
    }
  }

  @Test
  void theAdviceCoversPartitionsThatAreAddedLater() {
    db.sql("DROP PUBLICATION tailblame");
    PostgresBackend backend =
        Store.backend(db, "SELECT id, id FROM offers WHERE id = ANY(?)", "offers:id");
    String advice = verdict(backend);

    db.sql(advice.substring(advice.indexOf("; run ") + 6));
    db.sql("CREATE TABLE high PARTITION OF offers DEFAULT");

    assertThat(verdict(backend)).isEqualTo(FOLLOWED);
  }

  @Test
  void theAdviceLeavesOutLaterPartitionsThatWouldHaveNoReplicaIdentity() {
    db.sql(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)");

    assertThat(verdict(Store.backend(db, "SELECT id, id FROM t WHERE id = ANY(?)", "t:id")))
        .endsWith("ADD TABLE t1");
  }

  @Test
  void aTableThatAnotherAccessMethodStoresIsRefusedAtAnyTime() {
    assumeTrue(version() >= 15);
    db.sql(
        """
        CREATE FUNCTION handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
        CREATE ACCESS METHOD columnar TYPE TABLE HANDLER handler
        """);
    try (OpenFeed feed = Store.backend(db, Shop.QUERY, "p:id").openFeed()) {
      FeedReader.caughtUp(feed);
      db.sql("ALTER TABLE p SET ACCESS METHOD columnar");
      FeedReader.awaitRefusal(feed, "p is stored by columnar");
    }
  }

  /** This is how Citus marks a table whose rows are in shards. */
  @Test
  void aTableThatAnExtensionTakesOverIsRefused() {
    try (OpenFeed feed = Store.backend(db, Shop.QUERY, "p:id").openFeed()) {
      FeedReader.caughtUp(feed);
      db.sql(
          """
          INSERT INTO pg_depend SELECT 'pg_class'::regclass, 'p'::regclass, 0, tableoid, oid, 0, 'n'
          FROM pg_extension WHERE extname = 'seg'
          """);
      FeedReader.awaitRefusal(feed, "p is stored by seg");
    }
  }

  private static String verdict(PostgresBackend backend) {
    try (OpenFeed feed = backend.openFeed()) {
      return FeedReader.verdict(feed);
    }
  }

  @Test
  void aSubscriberIsRefusedAtAnyTime() {
    PostgresBackend backend =
        Store.backend(db, "SELECT id, name FROM cats WHERE id = ANY(?)", "cats:id");
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.openSource()) {
      FeedReader.caughtUp(feed);
      assertThat(Outcomes.of("1").from(source)).containsExactly("toys");
      db.sql("CREATE PUBLICATION other FOR TABLE cats");
      db.sql(
          ("CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=%s user=postgres' PUBLICATION other"
                  + " WITH (enabled = false, create_slot = false, slot_name = NONE)")
              .formatted(db.port()));
      FeedReader.awaitRefusal(feed, "cats is filled by a subscription");
      eventually()
          .until(() -> Outcomes.of("1").from(source).get(0), v -> v.contains("a subscription"));
    } finally {
      db.sql("DROP SUBSCRIPTION IF EXISTS s");
    }
  }
}
