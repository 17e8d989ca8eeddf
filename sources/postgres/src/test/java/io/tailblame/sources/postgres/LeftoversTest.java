package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a pooler's session has kept of a setting changes no value, and costs no other query. */
class LeftoversTest extends EachVersion {
  private static final String TIER = "coalesce(current_setting('shop.tier', true), 'plain')";
  private static final String TIER_BY_PARTS = "coalesce(setting('shop.' || 'tier'), 'plain')";
  private static final String SETS_TIER = "BEGIN; SET LOCAL shop.tier = gold; COMMIT";
  private static final String ADVICE = "ALTER ROLE ... SET shop.tier";

  @AutoClose private ScratchPgBouncer pooler;

  @BeforeEach
  void makeTheTables() throws IOException {
    Store.reset(db);
    db.sql(
        """
        CREATE SCHEMA live; GRANT USAGE ON SCHEMA live TO PUBLIC;
        CREATE VIEW live."Tier s" AS SELECT %1$s AS tier; CREATE VIEW tiers AS TABLE live."Tier s";
        CREATE MATERIALIZED VIEW stored AS TABLE tiers;
        CREATE FUNCTION setting(name text) RETURNS text RETURN current_setting(name, true);
        CREATE FUNCTION live.inner_tier() RETURNS text LANGUAGE plpgsql
          AS $$BEGIN RETURN (TABLE tiers); END$$;
        CREATE FUNCTION outer_tier() RETURNS text LANGUAGE sql AS 'SELECT LIVE.Inner_Tier()';
        CREATE FUNCTION own_tier() RETURNS text SET shop.tier = plain RETURN %1$s;
        CREATE VIEW helped AS SELECT coalesce(setting('Shop.Tier'), 'plain');
        CREATE VIEW guarded AS SELECT coalesce(nullif(current_setting('shop.tier', true), ''), 'plain');
        CREATE TABLE mine AS SELECT 'plain' tier; CREATE TABLE theirs AS TABLE mine;
        ALTER TABLE mine ENABLE ROW LEVEL SECURITY; ALTER TABLE theirs ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON mine USING (tier = %1$s);
        CREATE POLICY own ON theirs TO gold USING (tier = %1$s);
        CREATE POLICY open ON theirs TO reader USING (tier <> '');
        CREATE VIEW golden AS TABLE theirs; ALTER VIEW golden OWNER TO gold;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader, gold
        """
            .formatted(TIER));
    pooler = new ScratchPgBouncer(db);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TIER,
        "(TABLE tiers)",
        "(TABLE helped)",
        "(TABLE mine)",
        "(TABLE golden)",
        "outer_tier()",
        "CASE WHEN current_setting('shop.tier', true)::int IS NULL THEN 'plain' END"
      })
  void aSessionInWhichAnotherClientSetWhatTheQueryReadsIsReplaced(String value) throws Exception {
    try (OpenSource source = open(value)) {
      assertThat(fetch(source)).isEqualTo("plain");
      asAnotherClient(SETS_TIER);

      assertThat(fetch(source)).isEqualTo("plain");
    }
  }

  @Test
  void soIsOneThatKeptADefaultWhoseNameTheQueryWorksOut() {
    db.sql("ALTER ROLE postgres SET shop.tier = gold");
    try (OpenSource source = open(TIER_BY_PARTS)) {
      assertThat(fetch(source)).isEqualTo("gold");
      db.sql("ALTER ROLE postgres RESET ALL");

      assertThat(fetch(source)).isEqualTo("plain");
    }
  }

  @Test
  @ExpectedToFail("a name that is worked out, and was never seen with a default, cannot be listed")
  void soIsOneInWhichAnotherClientSetSuchAName() throws Exception {
    try (OpenSource source = open(TIER_BY_PARTS)) {
      asAnotherClient(SETS_TIER);

      assertThat(fetch(source)).isEqualTo("plain");
    }
  }

  @Test
  @ExpectedToFail("the names that a query reads are looked for only every 10 s")
  void soIsOneInWhichItSetANameThatAViewHasJustComeToRead() throws Exception {
    db.sql("CREATE VIEW edited AS SELECT 'old' tier; GRANT SELECT ON edited TO reader");
    try (OpenSource source = open("(TABLE edited)")) {
      asAnotherClient(SETS_TIER);
      fetch(source);
      db.sql("CREATE OR REPLACE VIEW edited AS TABLE tiers");

      assertThat(fetch(source)).isEqualTo("plain");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'plain'",
        "left('plain.example', 5)",
        "coalesce(nullif(current_setting('shop.tier', true), ''), 'plain')",
        "(TABLE guarded)",
        "(TABLE stored)",
        "(TABLE theirs)",
        "own_tier()",
        "set_config('shop.tier', 'plain', true)"
      })
  void noneIsWhereThatCannotChangeTheValue(String value) throws Exception {
    String session = asAnotherClient(SETS_TIER);
    try (OpenSource source = open(value)) {
      assertThat(List.of(fetch(source), fetch(source))).containsOnly("plain");
    }
    assertThat(asAnotherClient("")).isEqualTo(session);
  }

  @Test
  void noViewIsReadThatTheQueryDoesNotUse() throws Exception {
    db.sql("CREATE VIEW v AS TABLE cats; CREATE VIEW live.id AS SELECT " + TIER + " FROM cats");
    try (Connection migration = db.connect()) {
      Database.execute(migration, "BEGIN; LOCK tiers, v, live.id");

      try (OpenSource source = open("v")) {
        assertThat(fetch(source)).isEqualTo("old");
      }
    }
  }

  @Test
  void aClientThatKeepsSettingItCostsOneSessionAndThenTheFixIsNamed() throws Exception {
    try (OpenSource source = open(TIER)) {
      fetch(source);
      asAnotherClient(SETS_TIER);
      assertThat(fetch(source)).isEqualTo("plain");
      String session = asAnotherClient(SETS_TIER);

      assertThat(List.of(fetch(source), fetch(source))).allMatch(got -> got.contains(ADVICE));
      assertThat(asAnotherClient("")).isEqualTo(session);

      db.sql("ALTER ROLE postgres SET shop.tier = plain");
      assertThat(fetch(source)).isEqualTo("plain");
    }
  }

  @Test
  void aSettingInTheServersFileThatTheQueryDoesNotReadCostsNoSession() throws Exception {
    String session = withARegionInTheServersFile();
    try (OpenSource source = open(TIER)) {
      fetch(source);
      db.sql("ALTER ROLE postgres SET work_mem = '8MB'");

      assertThat(fetch(source)).isEqualTo("plain");
      assertThat(asAnotherClient("")).isEqualTo(session);
    }
  }

  /** To an ordinary user, its value looks just like that of a default which was removed. */
  @Test
  void oneThatItReadsNeedsADefault() throws Exception {
    withARegionInTheServersFile();
    try (OpenSource source = open("current_setting('shop.region')")) {
      assertThat(fetch(source)).contains("ALTER ROLE ... SET shop.region");
      String session = asAnotherClient("");
      db.sql("ALTER ROLE postgres SET shop.region = eu");

      eventually().until(() -> fetch(source), "eu"::equals);
      assertThat(asAnotherClient("")).isEqualTo(session);
    }
  }

  private String withARegionInTheServersFile() throws SQLException {
    assumeTrue(version() >= 17); // ALTER SYSTEM takes such a name from then on.
    db.sql("ALTER SYSTEM SET shop.region = eu");
    db.sql("SELECT pg_reload_conf()");
    eventually().until(() -> db.sql("SELECT current_setting('shop.region', true)"), "eu"::equals);
    return asAnotherClient("");
  }

  @Test
  void aSessionThatKeptALibrarysDefaultIsReplaced() throws Exception {
    db.sql("CREATE EXTENSION pg_trgm; ALTER ROLE postgres SET pg_trgm.similarity_threshold = 0.9");
    pooler.restart();
    asAnotherClient("");
    db.sql("ALTER ROLE postgres RESET ALL");

    try (OpenSource source = open("'boots' % 'boot'")) {
      assertThat(fetch(source)).isEqualTo("true");
    }
  }

  /** Returns the session that it ran in. */
  private String asAnotherClient(String statements) throws SQLException {
    try (Connection app = new Database(pooler.url(), ScratchPostgres.USER, null).connect()) {
      Database.execute(app, statements);
      return Database.ask(app, "SELECT pg_backend_pid()");
    }
  }

  private OpenSource open(String value) {
    return PostgresBackend.at(pooler.url())
        .user(ScratchPostgres.USER)
        .role("reader")
        .query("SELECT id, " + value + " FROM p WHERE id = ANY(?)")
        .connections(1)
        .openSource();
  }

  private static String fetch(OpenSource source) {
    return Outcomes.of("1").from(source).get(0);
  }
}
