package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTest {
  @AutoClose private static final ScratchPostgres DB = new ScratchPostgres();

  @Test
  void anIntegerHasOneSpelling() {
    DB.sql(
        "CREATE TABLE n (id int, v text); INSERT INTO n VALUES (7, 'sëven'), (8, NULL), (9, '')");
    List<String> outcomes =
        fetch(
            "SELECT id, v FROM n WHERE id = ANY(?) -- a comment",
            Outcomes.of("7", "8", "9", "10", "07", "+7", " 7", "٧", "-0", "3000000000", "1; --"));
    assertThat(outcomes.subList(0, 4)).containsExactly("sëven", NOT_FOUND, "", NOT_FOUND);
    assertThat(outcomes.subList(4, 11))
        .containsOnly("failed: the key is not an integer as PostgreSQL prints one");
  }

  @Test
  void aUuidHasOneSpelling() {
    String id = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    DB.sql("CREATE TABLE u AS SELECT '" + id + "'::uuid id, '{\"a\": 1}'::jsonb v");
    String refused = "failed: the key is not a uuid as PostgreSQL prints one";
    assertThat(
            fetch(
                "SELECT id, v FROM u WHERE id = ANY(?);\n",
                Outcomes.of(id, id.replace('a', 'A'), id.replace("-", ""))))
        .containsExactly("{\"a\": 1}", refused, refused);
  }

  @Test
  void textKeysStayData() {
    String[] keys = {"a,b", "{\"q\"}", "\\", "NULL", "'); DROP TABLE t; --", " ", "", "é", "?"};
    String echo = "SELECT k, convert_to(k, 'UTF8') FROM unnest(?::text[]) k";
    assertThat(fetch(echo, Outcomes.of(keys))).containsExactly(keys);
    List<Key> unsendable = List.of(Key.wrap(new byte[] {-1}), Key.of("a\0"), Key.of("a"));
    assertThat(fetch(echo, new Outcomes(unsendable)))
        .containsExactly(
            "failed: the key is not valid UTF-8",
            "failed: the key is not text as PostgreSQL prints one",
            "a");
  }

  @Test
  void aBadRowFailsAloneAndIsNotQuoted() {
    DB.sql(
        "CREATE TABLE b (id int, v text); INSERT INTO b VALUES"
            + " (1, '1'), (2, 'private'), (3, '20000000'), (4, '1'), (4, '2'), (5, '2')");
    assertThat(
            fetch(
                "SELECT id, repeat('x', v::int) FROM b WHERE id = ANY(?)",
                Outcomes.of("1", "2", "3", "4", "5")))
        .containsExactly(
            "x",
            "failed: PostgreSQL error 22P02",
            "failed: the value is over 16 MB",
            "failed: the query returned several rows for this key",
            "xx");
  }

  @Test
  void aBatchTooLargeForOneReplyStillArrives() {
    String query = "SELECT k, repeat(k::text, 12000000) FROM unnest(?::int[]) k";
    assertThat(fetch(query, Outcomes.of("1", "2", "3", "4", "5")))
        .map(value -> value.charAt(0) + "x" + value.length())
        .containsExactly("1x12000000", "2x12000000", "3x12000000", "4x12000000", "5x12000000");
  }

  @Test
  void aValueWithNoRoomFailsAloneAndTheRoomIsGivenBack() {
    String query = "SELECT k, repeat('x', k) FROM unnest(?::int[]) k";
    MemoryBudget budget = new MemoryBudget(1 << 20, 0);
    try (OpenSource source = within(budget, query)) {
      assertThat(Outcomes.of("900000", "300000", "300001", "0", "2").from(source))
          .containsExactly(
              "failed: " + Allowance.NO_ROOM, "x".repeat(300_000), "x".repeat(300_001), "", "xx");
      TestCache.eventually().until(() -> budget.freeBytes() == 1 << 20);
    }
  }

  @Test
  void backendsThatStallLeaveRoomForAnothersLargeValue() {
    MemoryBudget budget = new MemoryBudget(8 << 20, 0);
    List<OpenSource> stalled = new ArrayList<>();
    String asleep =
        " FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%stalled%'";
    try (OpenSource healthy = within(budget, "SELECT k, repeat('x', k) FROM unnest(?::int[]) k")) {
      for (int i = 0; i < 7; i++) {
        stalled.add(within(budget, "SELECT k, pg_sleep(k)::text stalled FROM unnest(?::int[]) k"));
        stalled.get(i).fetch(Outcomes.of("600"));
      }
      TestCache.eventually().until(() -> DB.sql("SELECT count(*)" + asleep).equals("7"));

      assertThat(Outcomes.of("1500000").bytesFrom(healthy)).isEqualTo(1_500_000);
    } finally {
      stalled.forEach(OpenSource::close);
      DB.sql("SELECT pg_terminate_backend(pid)" + asleep);
    }
  }

  private static OpenSource within(MemoryBudget budget, String query) {
    Database database = new Database(DB.url(), ScratchPostgres.USER, null);
    return new FetchThreads(
        "test", "", 1, new QueryLink.Opener(database, Shop.SESSION, query, new Allowance(budget)));
  }

  @Test
  void aQueryThatIgnoresItsKeysIsNotReadToTheEnd() {
    String query =
        "SELECT generate_series(1, 2000000000), 'v'::text WHERE cardinality(?::int[]) > 0";
    assertThat(fetch(query, Outcomes.of("1", "2")))
        .containsOnly("failed: the query returned another key, or another spelling of this one");
  }

  @Test
  void aRowUnderAnotherSpellingIsNotCalledMissing() {
    DB.sql("CREATE TABLE e AS SELECT 'Ann'::text id, 'v' v");
    assertThat(fetch("SELECT id, v FROM e WHERE lower(id) = ANY(?)", Outcomes.of("ann", "bob")))
        .containsExactly(
            "failed: the query returned another key, or another spelling of this one", NOT_FOUND);
  }

  @Test
  void theServerIsToldTheLifetime() {
    try (OpenSource source = open("SELECT k, pg_sleep(k)::text FROM unnest(?::int[]) k")) {
      assertThat(Outcomes.of("0").from(source)).containsExactly("");
      assertThat(Outcomes.of("600").lasting(Duration.ofSeconds(2)).from(source).get(0))
          .startsWith("failed: PostgreSQL error 57014");
      assertThat(Outcomes.of("0").from(source)).containsExactly("");
    }
  }

  @Test
  void aChangeOfTheValueTypeGivesNoWrongValue() {
    DB.sql("CREATE TABLE c AS SELECT 1 id, 'v'::text v");
    try (OpenSource source = open("SELECT id, v FROM c WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("v");
      DB.sql("ALTER TABLE c ALTER v TYPE bytea USING v::bytea");
      assertThat(
              eventually()
                  .until(() -> Outcomes.of("1").from(source).get(0), v -> !v.startsWith("failed")))
          .isEqualTo("v");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1, 2 WHERE 1 = ?                   | one array of keys
          SELECT k FROM unnest(?::int[]) k          | a key and a value
          SELECT k, k FROM unnest(?::numeric[]) k   | has type numeric
          SELECT 1, 2 FROM absent WHERE 1 = ANY(?)  | relation "absent" does not exist
          """)
  void aWrongQueryIsRefused(String query, String words) {
    assertThat(fetch(query, Outcomes.of("1")).get(0)).startsWith("failed: ").contains(words);
  }

  @Test
  void aTypeWithSeveralSpellingsIsRefused() {
    DB.sql("CREATE EXTENSION citext; CREATE TABLE ci (id citext, v text)");
    assertThat(fetch("SELECT id, v FROM ci WHERE id = ANY(?)", Outcomes.of("Ann")).get(0))
        .contains("has type citext");
  }

  @Test
  void aWrongUrlIsRefusedAndNotRepeated() {
    assertThatThrownBy(() -> PostgresBackend.at("postgres://ann:hunter2@localhost/shop"))
        .hasMessageContaining("jdbc:postgresql://host:port/database")
        .hasMessageNotContaining("hunter2");
  }

  private static OpenSource open(String query) {
    return PostgresBackend.at(DB.url()).user(ScratchPostgres.USER).query(query).openSource();
  }

  private static List<String> fetch(String query, Outcomes batch) {
    try (OpenSource source = open(query)) {
      return batch.from(source);
    }
  }
}
