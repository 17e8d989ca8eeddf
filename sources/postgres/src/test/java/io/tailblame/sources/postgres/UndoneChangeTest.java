package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.Outcomes;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of the catalog may be made and undone between two of a relay's rounds. */
class UndoneChangeTest extends EachVersion {
  private static final String PATH = "early,pg_catalog,public";
  private static final String QUERY =
      "SELECT id, max(Upper(v::text) || n) FROM \"Odd's ?%\" WHERE id = ANY(?) GROUP BY id";

  @BeforeEach
  void makeTheTables() {
    db.sql(
        """
        DROP PUBLICATION IF EXISTS tailblame; DROP SCHEMA IF EXISTS public, early CASCADE;
        DROP ROLE IF EXISTS reader, staff, owner; CREATE ROLE reader; CREATE ROLE staff;
        CREATE ROLE owner; CREATE SCHEMA public; CREATE SCHEMA early;
        CREATE TABLE p (id int, n int, v text, PRIMARY KEY (id, n)) PARTITION BY LIST (n);
        CREATE TABLE usual PARTITION OF p FOR VALUES IN (1, 2) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF usual FOR VALUES IN (1);
        INSERT INTO p VALUES (1, 1, 'old'), (1, 2, 'secret');
        CREATE TABLE sale (LIKE p INCLUDING ALL); INSERT INTO sale VALUES (1, 0, 'sale');
        ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON p USING (n < 2);
        CREATE POLICY closed ON p TO staff USING (true);
        CREATE VIEW "Odd's ?%" AS TABLE p; ALTER VIEW "Odd's ?%" OWNER TO owner;
        CREATE VIEW outer_view AS TABLE "Odd's ?%";
        GRANT USAGE ON SCHEMA public, early TO PUBLIC;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader, owner;
        CREATE PUBLICATION tailblame FOR TABLE p
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE p ATTACH PARTITION sale FOR VALUES IN (0) # ALTER TABLE p DETACH PARTITION sale
          CREATE POLICY brief ON p USING (true)                 # DROP POLICY brief ON p
          GRANT staff TO owner                                  # REVOKE staff FROM owner
          ALTER ROLE owner BYPASSRLS                            # ALTER ROLE owner NOBYPASSRLS
          CREATE VIEW early."Odd's ?%" AS TABLE sale; GRANT SELECT ON early."Odd's ?%" TO reader # DROP VIEW early."Odd's ?%"
          CREATE FUNCTION early.upper(text) RETURNS text RETURN 'x' # DROP FUNCTION early.upper
          CREATE OPERATOR early.|| (function = repeat, leftarg = text, rightarg = int) # DROP OPERATOR early.|| (text, int)
          """)
  void whatWasReadMeanwhileIsNotRenewed(String change, String undoing) throws Exception {
    List<String> answers = beforeDuringAndAfter(QUERY, change, undoing);

    assertThat(answers.get(0)).isEqualTo("OLD1");
    assertThat(answers.get(1)).startsWith("expiring: ").doesNotEndWith("OLD1");
    assertThat(answers.get(2)).isEqualTo("OLD1");
  }

  @Test
  void whatWasReadUnderABriefChangeToAnInnerViewsOwnerIsNotRenewed() throws Exception {
    String query = "SELECT id, max(v) FROM outer_view WHERE id = ANY(?) GROUP BY id";

    assertThat(beforeDuringAndAfter(query, "GRANT staff TO owner", "REVOKE staff FROM owner"))
        .containsExactly("old", "expiring: secret", "old");
  }

  @Test
  void whatAFetchReadAfterWaitingForTheChangeToCommitIsNotRenewed() throws Exception {
    try (SteppedRelay relay = relay(QUERY).connect();
        OpenSource source = source(QUERY);
        Connection migration = db.connect()) {
      fetch(source, relay);
      Jdbc.execute(migration, "BEGIN; CREATE POLICY brief ON p USING (true)");
      Outcomes waiting = Outcomes.of("1").after(relay.log.head());
      source.fetch(waiting);
      eventually()
          .until(() -> db.sql("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
      Jdbc.execute(migration, "COMMIT");

      assertThat(waiting.await()).containsExactly("expiring: SECRET2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          ONLY p     # GRANT staff TO owner       # REVOKE staff FROM owner
          ONLY p     # ALTER ROLE owner BYPASSRLS # ALTER ROLE owner NOBYPASSRLS
          gate       # CREATE FUNCTION early.upper(text) RETURNS text RETURN 'x' # ALTER FUNCTION early.upper RENAME TO gone
          """)
  void whatWasReadUnderAChangeThatCameAndWentWithinTheFetchIsNotRenewed(
      String locked, String change, String undoing) throws Exception {
    String waitsFor = "SELECT relation::regclass FROM pg_locks WHERE NOT granted";
    db.sql("CREATE VIEW gate AS SELECT; GRANT SELECT ON gate TO reader");
    String query = QUERY.replace("FROM", "FROM gate,");
    try (SteppedRelay relay = relay(query).connect();
        OpenSource source = source(query);
        Connection first = db.connect();
        Connection second = db.connect()) {
      fetch(source, relay);
      Jdbc.execute(first, "BEGIN; " + change + "; LOCK " + locked);
      Jdbc.execute(second, "BEGIN; LOCK first");
      Outcomes waiting = Outcomes.of("1").after(relay.log.head());
      source.fetch(waiting);
      eventually().until(() -> db.sql(waitsFor).matches("p|gate"));
      Jdbc.execute(first, "COMMIT");
      eventually().until(() -> db.sql(waitsFor).equals("first"));
      Jdbc.execute(second, undoing + "; COMMIT");

      assertThat(waiting.await())
          .singleElement()
          .asString()
          .matches("OLD1|expiring: (OLD1|SECRET2|x1)");
    }
  }

  @Test
  void whatWasReadUnderACastThatCameAndWentIsNotRenewed() throws Exception {
    String query = "SELECT id, max(n::int2::text) FROM p WHERE id = ANY(?) GROUP BY id";
    db.sql("CREATE FUNCTION spelt(int2) RETURNS text RETURN 'one'");

    assertThat(
            beforeDuringAndAfter(
                query,
                "CREATE CAST (int2 AS text) WITH FUNCTION spelt",
                "DROP CAST (int2 AS text)"))
        .containsExactly("1", "expiring: one", "1");
  }

  @Test
  void whatWasReadWhileTheDatabaseBrieflyChangedHandsIsNotRenewed() throws Exception {
    db.sql("CREATE POLICY proprietor ON p TO pg_database_owner USING (true)");
    String change = "ALTER DATABASE postgres OWNER TO ";

    assertThat(beforeDuringAndAfter(QUERY, change + "owner", change + "postgres"))
        .containsExactly("OLD1", "expiring: SECRET2", "OLD1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          v LIKE 'o%'     # CREATE OPERATOR early.~~ (function = texteq, leftarg = text, rightarg = text) # DROP OPERATOR early.~~ (text, text)
          v BETWEEN 'a' AND 'z' # CREATE OPERATOR early.<= (function = texteq, leftarg = text, rightarg = text) # DROP OPERATOR early.<= (text, text)
          v < 'P' COLLATE "C" # CREATE COLLATION early."C" (provider = icu, locale = 'en') # DROP COLLATION early."C"
          'sad'::mood::text # CREATE CAST (mood AS text) WITH FUNCTION cheer # DROP CAST (mood AS text)
          Ébauche_A(v) # CREATE FUNCTION early.Ébauche_A(text) RETURNS text RETURN 'x' # DROP FUNCTION early.Ébauche_A
          """)
  void whatWasReadUnderABriefChangeThatTheQueryDoesNotSpellOutIsNotRenewed(
      String value, String change, String undoing) throws Exception {
    assumeTrue(
        !change.contains("icu")
            || db.sql("SELECT 1 FROM pg_collation WHERE collprovider = 'i'").equals("1"));
    db.sql(
        """
        CREATE TYPE mood AS ENUM ('sad'); CREATE FUNCTION cheer(mood) RETURNS text RETURN 'glad';
        CREATE FUNCTION Ébauche_A(text) RETURNS text RETURN $1
        """);
    String query = "SELECT id, " + value + " FROM p WHERE id = ANY(?)";

    List<String> answers = beforeDuringAndAfter(query, change, undoing);

    assertThat(answers.get(1)).startsWith("expiring: ").doesNotEndWith(answers.get(0));
    assertThat(answers.get(2)).isEqualTo(answers.get(0)).doesNotContain(": ");
  }

  @Test
  void whatWasReadWhileARoleWasBrieflyInheritedIsNotRenewed() throws Exception {
    db.sql(
        "DROP ROLE IF EXISTS aloof; CREATE ROLE aloof NOINHERIT; GRANT staff TO aloof; GRANT aloof TO owner");

    assertThat(beforeDuringAndAfter(QUERY, "GRANT staff TO owner", "REVOKE staff FROM owner"))
        .containsExactly("OLD1", "expiring: SECRET2", "OLD1");
  }

  /** Otherwise a relay that was paused in mid-round could carry a reader past another's reset. */
  @Test
  void aChangeThatOnlyTheSumShowsStartsANewEpoch() throws Exception {
    try (SteppedRelay relay = relay(QUERY)) {
      long before = relay.connect().epoch();
      db.sql(
          """
          CREATE OPERATOR CLASS early.points DEFAULT FOR TYPE point USING btree
            AS FUNCTION 1 btint4cmp(int, int)
          """);

      assertThat(relay.connect().epoch()).isNotEqualTo(before);
    }
  }

  private SteppedRelay relay(String query) {
    Session session = new Session("UTC", "reader", PATH, CatalogSum.of(query, List.of("p")));
    return new SteppedRelay(db.url(), new Watch(query, Map.of("p", "id"), "tailblame", session));
  }

  private OpenSource source(String query) {
    return PostgresBackend.at(db.url() + "?currentSchema=" + PATH)
        .user("postgres")
        .role("reader")
        .query(query)
        .watch("p", "id")
        .connections(1)
        .openSource();
  }

  private List<String> beforeDuringAndAfter(String query, String change, String undoing)
      throws Exception {
    try (SteppedRelay relay = relay(query);
        OpenSource source = source(query)) {
      String before = fetch(source, relay.connect());
      db.sql(change);
      String during = fetch(source, relay);
      db.sql(undoing);
      return List.of(before, during, fetch(source, relay.round()));
    }
  }

  private static String fetch(OpenSource source, SteppedRelay relay) {
    return Outcomes.of("1").after(relay.log.head()).from(source).get(0);
  }
}
