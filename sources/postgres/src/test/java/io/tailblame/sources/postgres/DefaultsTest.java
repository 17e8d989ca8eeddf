package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fetch gives what a new session of the user would, however old its own session is. */
class DefaultsTest extends EachVersion {
  private static final String DAY = "SELECT id, '01/02/2027'::date FROM p WHERE id = ANY(?)";

  @BeforeEach
  void makeTheTables() {
    db.sql("ALTER DATABASE postgres RESET ALL");
    Store.reset(db);
    db.sql("CREATE SCHEMA live; CREATE TABLE live.p AS SELECT 1 id, 'new' v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v | SELECT 1 | old | ALTER ROLE postgres SET search_path = live | new
          v | SELECT 1 | old | ALTER DATABASE postgres SET search_path = live | new
          v | ALTER ROLE postgres SET search_path = live | new | ALTER ROLE postgres RESET ALL | old
          v | SELECT 1 | old | ALTER ROLE postgres SET search_path = live; DROP TABLE p | new
          v | ALTER DATABASE postgres SET search_path = live | new | ALTER ROLE postgres SET search_path = public | old
          to_tsvector('olds') | ALTER ROLE postgres SET default_text_search_config = simple | '''olds'':1' | ALTER ROLE postgres RESET ALL | '''old'':1'
          current_user | SELECT 1 | postgres | ALTER ROLE postgres SET role = reader | reader
          current_setting('shop.tier') | ALTER ROLE postgres SET shop.tier = a | a | ALTER ROLE postgres SET shop.tier = b | b
          '01/02/2027'::date | SELECT 1 | 2027-01-02 | ALTER ROLE postgres SET DateStyle = German | 2027-02-01
          """)
  void theFirstFetchAfterAChangeFollowsIt(
      String value, String setUp, String before, String change, String after) throws IOException {
    db.sql(setUp);
    String query = "SELECT id, " + value + " FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource direct = at(db.url(), query).openSource();
        OpenSource pooled = at(pooler.url(), query).openSource()) {
      assertThat(List.of(fetch(direct), fetch(pooled))).containsOnly(before);
      db.sql(change);
      assertThat(List.of(fetch(direct), fetch(pooled))).containsOnly(after);
    } finally {
      db.sql("SET ROLE NONE; ALTER ROLE postgres RESET ALL");
    }
  }

  @Test
  void aPooledSessionThatIsOlderThanTheSourceLosesARemovedDefaultToo() throws IOException {
    db.sql("ALTER ROLE postgres SET search_path = live");
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db)) {
      assertThat(fetch(at(pooler.url(), Shop.QUERY))).isEqualTo("new");
      db.sql("ALTER ROLE postgres RESET ALL");
      assertThat(fetch(at(pooler.url(), Shop.QUERY))).isEqualTo("old");
    }
  }

  @Test
  void theDatabasesOrderOfDatesHoldsOnEveryPathAndIsRenewed() throws IOException {
    db.sql("ALTER DATABASE postgres SET DateStyle = 'ISO, DMY'");
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenFeed feed = at(db.url(), DAY).openFeed();
        OpenSource direct = at(db.url(), DAY).openSource();
        OpenSource pooled = at(pooler.url(), DAY).openSource()) {
      Position position = requireNonNull(FeedReader.caughtUp(feed).position());
      assertThat(Outcomes.of("1").after(position).from(direct)).containsExactly("2027-02-01");
      assertThat(Outcomes.of("1").after(position).from(pooled)).containsExactly("2027-02-01");
    }
  }

  @Test
  void aReloadedOrderOfDatesReachesAnOpenConnection() {
    try (OpenSource direct = at(db.url(), DAY).openSource()) {
      fetch(direct);
      reload("ALTER SYSTEM SET DateStyle = 'ISO, DMY'", "ISO, DMY");
      assertThat(fetch(direct)).isEqualTo("2027-02-01");
    } finally {
      reload("ALTER SYSTEM RESET DateStyle", "ISO, MDY");
    }
  }

  @Test
  void aReloadedOrderOfDatesEndsWhatTheFeedWasRenewing() {
    try (OpenFeed feed = at(db.url(), DAY).openFeed();
        OpenSource direct = at(db.url(), DAY).openSource();
        TestCache cache = new TestCache(direct, feed)) {
      cache.awaitCached(Map.of("1", "2027-01-02"));
      cache.awaitRenewal("1");
      reload("ALTER SYSTEM SET DateStyle = 'ISO, DMY'", "ISO, DMY");
      TestCache.letTheBoundPass();
      assertThat(cache.get("1")).isEqualTo("2027-02-01");
      cache.awaitRenewal("1");
    } finally {
      reload("ALTER SYSTEM RESET DateStyle", "ISO, MDY");
    }
  }

  @Test
  void aPooledSessionLosesARemovedSettingOfTheApps() throws IOException {
    db.sql("ALTER ROLE postgres SET shop.sale = yes");
    String query = "SELECT id, current_setting('shop.sale', true) FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource pooled = at(pooler.url(), query).openSource()) {
      fetch(pooled);
      db.sql("ALTER ROLE postgres RESET ALL");
      assertThat(fetch(pooled)).isEqualTo(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void aPooledSessionLosesARemovedSettingThoughTheQueryHasAFallback() throws IOException {
    db.sql("ALTER ROLE postgres SET shop.tier = gold");
    String tier =
        "coalesce(nullif(current_setting('shop.tier', true), ''), set_config('shop.tier', 'plain', true))";
    String query = "SELECT id, " + tier + " FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource pooled = at(pooler.url(), query).openSource()) {
      assertThat(fetch(pooled)).isEqualTo("gold");
      db.sql("ALTER ROLE postgres RESET ALL");
      assertThat(fetch(pooled)).isEqualTo("plain");
    }
  }

  /** An assignment that is rolled back leaves an empty string, where a new session has null. */
  @Test
  void aPooledSessionLosesARemovedSettingThatItWasOnlyAssigned() throws IOException {
    String query = "SELECT id, current_setting('shop.sale', true) FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource first = at(pooler.url(), query).openSource();
        OpenSource second = at(pooler.url(), query).openSource()) {
      fetch(first);
      db.sql("ALTER ROLE postgres SET shop.sale = yes");
      assertThat(List.of(fetch(first), fetch(second))).containsOnly("yes");
      db.sql("ALTER ROLE postgres RESET ALL");
      assertThat(List.of(fetch(first), fetch(second), fetch(first)))
          .containsOnly(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void aConnectionThatWasIdleMeanwhileKnowsOfTheRemoval() throws Exception {
    AppSettings shared = new AppSettings();
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection direct = new Database(db.url(), ScratchPostgres.USER, null).connect()) {
      Database pooled = new Database(pooler.url(), ScratchPostgres.USER, null);
      try (Transactions idle = new Transactions(pooled, Shop.SESSION, shared, null)) {
        db.sql("ALTER ROLE postgres SET shop.sale = yes");
        new Transactions(pooled, Shop.SESSION, shared, null).close();
        db.sql("ALTER ROLE postgres RESET ALL");
        shared.update(direct); // As a connection would that was given a newer session.

        String read = "SELECT current_setting('shop.sale', true)";
        try (var fetch = idle.run(read, List.of(), () -> 10_000)) {
          assertThat(fetch.results().nextRow().getString(1)).isNull();
        }
      }
    }
  }

  @Test
  void aFailoverToAServerWhoseClockIsBehindDoesNotCondemnEveryNewSession() throws Exception {
    db.sql("CREATE FUNCTION live.clock_timestamp() RETURNS timestamptz RETURN now() + '1 h'");
    AppSettings shared = new AppSettings();
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection ahead = db.connect()) {
      Jdbc.execute(ahead, "SET search_path = live, pg_catalog");
      db.sql("ALTER ROLE postgres SET shop.sale = yes");
      shared.update(ahead);
      db.sql("ALTER ROLE postgres RESET ALL");
      shared.update(ahead);

      Database behind = new Database(pooler.url(), ScratchPostgres.USER, null);
      try (Transactions after = new Transactions(behind, Shop.SESSION, shared, null)) {
        assertThat(after.alive()).isTrue();
      }
    }
  }

  @Test
  @ExpectedToFail("PostgreSQL does not list an app's own settings, so a removal must be witnessed")
  void aPooledSessionThatIsOlderThanTheSourceLosesARemovedSetting() throws IOException {
    db.sql("ALTER ROLE postgres SET shop.sale = yes");
    String query = "SELECT id, current_setting('shop.sale', true) FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db)) {
      fetch(at(pooler.url(), query));
      db.sql("ALTER ROLE postgres RESET ALL");
      assertThat(fetch(at(pooler.url(), query))).isEqualTo(Outcomes.NOT_FOUND);
    }
  }

  @Test
  @ExpectedToFail("a session that was ever assigned an app's setting has an empty string for it")
  void anotherClientsSettingOfTheAppsLeavesNoTrace() throws IOException, SQLException {
    String query = "SELECT id, current_setting('shop.sale', true) FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection app = new Database(pooler.url(), ScratchPostgres.USER, null).connect()) {
      Jdbc.execute(app, "BEGIN; SET LOCAL shop.sale = yes; COMMIT");
      assertThat(fetch(at(pooler.url(), query))).isEqualTo(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void noPooledSessionIsEndedUnlessADefaultIsRemoved() throws IOException, SQLException {
    assumeTrue(version() >= 17); // ALTER SYSTEM takes such a name from then on.
    db.sql("ALTER SYSTEM SET shop.region = eu");
    db.sql("SELECT pg_reload_conf()");
    TestCache.eventually()
        .until(() -> db.sql("SELECT current_setting('shop.region', true)"), "eu"::equals);
    String query =
        "SELECT id, current_setting('shop.region') || pg_backend_pid() FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection app = new Database(pooler.url(), ScratchPostgres.USER, null).connect()) {
      String session = Jdbc.ask(app, "SELECT pg_backend_pid()");
      try (OpenSource pooled = at(pooler.url(), query).openSource()) {
        fetch(pooled);
        db.sql("ALTER ROLE postgres SET work_mem = '8MB'");
        assertThat(fetch(pooled)).isEqualTo("eu" + session);
      }
    }
  }

  @Test
  void aDefaultThatALoginOnlyWarnsOfIsPassedOver() throws IOException {
    db.sql(
        """
        CREATE TEXT SEARCH CONFIGURATION shop (COPY = english);
        ALTER DATABASE postgres SET default_text_search_config = 'public.shop'
        """);
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenFeed feed = at(db.url(), Shop.QUERY).openFeed();
        OpenSource pooled = at(pooler.url(), Shop.QUERY).openSource();
        OpenSource direct = at(db.url(), Shop.QUERY).openSource()) {
      Position position = requireNonNull(FeedReader.caughtUp(feed).position());
      fetch(pooled);
      db.sql("DROP TEXT SEARCH CONFIGURATION shop");

      assertThat(Outcomes.of("1").after(position).from(pooled)).containsExactly("old");
      assertThat(Outcomes.of("1").after(position).from(direct)).containsExactly("old");
      try (OpenSource later = at(db.url(), Shop.QUERY).openSource()) {
        assertThat(Outcomes.of("1").after(position).from(later)).containsExactly("old");
      }
    }
  }

  @Test
  void aLibrarysOwnSettingIsLeftAloneOnceAPooledSessionLoadsIt() throws IOException {
    db.sql("ALTER DATABASE postgres SET plpgsql.variable_conflict = 'USE_COLUMN'");
    db.sql("ALTER ROLE postgres SET role = reader");
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource pooled =
            at(pooler.url(), "SELECT id, lying(id) FROM p WHERE id = ANY(?)").openSource()) {
      assertThat(List.of(fetch(pooled), fetch(pooled))).containsOnly("toys");
    } finally {
      db.sql("SET ROLE NONE; ALTER ROLE postgres RESET ALL");
    }
  }

  @Test
  void theUrlsOptionsOutrankTheDefaults() {
    db.sql(
        """
        ALTER ROLE postgres SET search_path = public; ALTER ROLE postgres SET shop.tier = a;
        ALTER ROLE postgres SET DateStyle = MDY
        """);
    String url = db.url() + "?options=-csearch_path%3Dlive%20-cshop.tier%3Db%20-cDateStyle%3DDMY";
    String query =
        "SELECT id, concat_ws(' ', v, current_setting('shop.tier'), '01/02/2027'::date)"
            + " FROM p WHERE id = ANY(?)";
    assertThat(fetch(at(url, query))).isEqualTo("new b 2027-02-01");
  }

  @Test
  void aDefaultThatOnlyASuperuserMaySetIsLeftAlone() {
    db.sql("ALTER ROLE reader SET log_statement = ddl; ALTER ROLE reader SET lc_messages = 'C'");
    assertThat(fetch(at(db.url(), Shop.QUERY).user("reader"))).isEqualTo("old");
  }

  private void reload(String change, String dateStyle) {
    db.sql(change);
    db.sql("SELECT pg_reload_conf()");
    TestCache.eventually().until(() -> db.sql("SHOW DateStyle"), dateStyle::equals);
  }

  private static PostgresBackend at(String url, String query) {
    return PostgresBackend.at(url)
        .user(ScratchPostgres.USER)
        .query(query)
        .watch("p", "id")
        .connections(1);
  }

  private static String fetch(PostgresBackend backend) {
    try (OpenSource source = backend.openSource()) {
      return fetch(source);
    }
  }

  private static String fetch(OpenSource source) {
    return Outcomes.of("1").from(source).get(0);
  }
}
