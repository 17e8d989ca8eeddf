package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source lets a separate feed renew only what was read under objects that the feed has seen. */
class OverlaysTest extends EachVersion {
  private static final String VIEWS_QUERY = "SELECT id, v FROM listed WHERE id = ANY(?)";
  private static final String HIDING_TABLE =
      "CREATE SCHEMA AUTHORIZATION clerk CREATE TABLE p (id int, v text)";

  private PostgresChangeTable changes;

  @BeforeEach
  void putAPolicyOnTheWatchedTable() {
    Shop.reset(db);
    db.sql(
        """
        DROP SCHEMA IF EXISTS tailblame, clerk CASCADE;
        DO $$ BEGIN IF to_regrole('clerk') IS NULL THEN CREATE ROLE clerk; END IF; END $$;
        GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON p TO PUBLIC;
        ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON p USING (true);
        CREATE VIEW listed AS TABLE p; ALTER VIEW listed OWNER TO clerk
        """);
    changes = Shop.changeTableAt(db.url()).user(ScratchPostgres.USER);
    db.sql(changes.sql());
  }

  private static OpenSource source(String url, String query) {
    return PostgresBackend.at(url)
        .user(ScratchPostgres.USER)
        .role("clerk")
        .query(query)
        .connections(1)
        .openSource();
  }

  private static String fetch(OpenSource source, SteppedReader feed) {
    return Outcomes.of("1").after(feed.log.head()).from(source.pairedWith("changes")).get(0);
  }

  private static void awaitRenewable(OpenSource source, SteppedReader feed) {
    eventually()
        .until(
            () -> {
              var unused = feed.round();
              return fetch(source, feed);
            },
            "old"::equals);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          p # CREATE POLICY brief ON p AS RESTRICTIVE USING (false)
          listed # CREATE POLICY brief ON p AS RESTRICTIVE USING (false)
          p # CREATE SCHEMA AUTHORIZATION clerk CREATE TABLE p (id int, v text)
          p # CREATE SCHEMA AUTHORIZATION clerk CREATE VIEW p AS SELECT id, upper(v) AS v FROM public.p
          """)
  void whatIsReadUnderAnObjectThatNoReaderHasSeenIsNotRenewed(String read, String change)
      throws Exception {
    try (OpenSource source = source(db.url(), VIEWS_QUERY.replace("listed", read));
        SteppedReader paused = new SteppedReader(changes)) {
      awaitRenewable(source, paused);

      db.sql(change);

      assertThat(List.of(fetch(source, paused), fetch(source, paused)))
          .allMatch(answer -> answer.startsWith("expiring: "));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceWhoseFirstFetchIsUnderSuchAPolicyKnowsItToo(boolean pooled) throws Exception {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        SteppedReader paused = new SteppedReader(changes)) {
      db.sql("CREATE POLICY brief ON p AS RESTRICTIVE USING (false)");

      try (OpenSource source = source(pooled ? pooler.url() : db.url(), Shop.QUERY)) {
        assertThat(fetch(source, paused)).startsWith("expiring: ");
      }
    }
  }

  @Test
  void whatIsReadFromAHidingTableIsNotRenewedThoughTheFeedGoesOn() throws Exception {
    try (OpenSource source = source(db.url(), Shop.QUERY);
        SteppedReader feed = new SteppedReader(changes)) {
      db.sql(HIDING_TABLE);
      var unused = fetch(source, feed);
      assertThat(feed.round().from()).isNotNull();

      assertThat(fetch(source, feed)).startsWith("expiring: ");
      db.sql("DROP SCHEMA clerk CASCADE");
      awaitRenewable(source, feed);
    }
  }

  @Test
  void aLastingViewThatHidesItsTableCostsNoRenewalsHoweverFarTheFeedLags() throws Exception {
    db.sql("CREATE SCHEMA AUTHORIZATION clerk CREATE VIEW p AS TABLE public.p");
    try (OpenSource source = source(db.url(), Shop.QUERY);
        SteppedReader feed = new SteppedReader(changes)) {
      awaitRenewable(source, feed);

      db.sql("UPDATE p SET v = 'new' WHERE id = 2");

      assertThat(fetch(source, feed)).isEqualTo("old");
    }
  }
}
