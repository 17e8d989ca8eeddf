package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Dating;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A busy connection keeps its plan for a moment, and dates the values by that plan. */
class KeptPlanTest extends EachVersion {
  private static final String LYING = "SELECT id, lying() FROM p WHERE id = ANY(?)";
  private static final String BEHIND = "behind: ";

  @BeforeEach
  void makeTheTables() {
    db.sql("DROP SCHEMA IF EXISTS postgres, tailblame CASCADE");
    Shop.reset(db);
    db.sql(
        """
        CREATE SCHEMA postgres;
        CREATE TABLE public.word AS SELECT 'old' AS v;
        CREATE FUNCTION public.lying() RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT v FROM word'
        """);
  }

  private OpenSource open(String url, String query) {
    return PostgresBackend.at(url)
        .user(ScratchPostgres.USER)
        .query(query)
        .connections(1)
        .openSource();
  }

  private static Outcomes patient(String... keys) {
    return Outcomes.of(keys).allowing(Duration.ofSeconds(1));
  }

  /** Returns just after a fetch that has used an earlier fetch's plan. */
  private static void awaitKeptPlan(OpenSource source, Supplier<Outcomes> batch) {
    eventually()
        .until(
            () -> {
              boolean kept = false;
              for (int i = 0; i < 20 && !kept; i++) {
                kept = batch.get().from(source).get(0).startsWith(BEHIND);
              }
              return kept;
            });
  }

  private static List<String> undated(List<String> answers) {
    return answers.stream().map(answer -> answer.replace(BEHIND, "")).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          lying() # UPDATE word SET v = 'new'
          v # CREATE TABLE postgres.p AS SELECT 1 id, 'new' v
          v # UPDATE p SET v = 'new'
          """)
  void aValueThatMissesAWriteIsDatedBeforeThatWrite(String value, String write) throws Exception {
    try (OpenSource source = open(db.url(), LYING.replace("lying()", value));
        Connection writer = db.connect()) {
      awaitKeptPlan(source, () -> patient("1"));
      Jdbc.execute(writer, write);
      long writtenNanos = Clock.SYSTEM.nanos();

      for (String answer = ""; !answer.equals("new"); ) {
        Outcomes outcomes = patient("1");
        AtomicLong ageNanos = new AtomicLong();
        long beganNanos = Clock.SYSTEM.nanos();
        source.fetch(
            new ForwardingBatch(outcomes) {
              @Override
              public void answer(int index, Value found, Dating dating) {
                ageNanos.set(dating.ageNanos());
                super.answer(index, found, dating);
              }
            });
        answer = undated(outcomes.await()).get(0);

        assertThat(ageNanos.get()).isLessThan(KeptPlan.LASTS_NANOS);
        if (!answer.equals("new")) {
          assertThat(answer).isEqualTo("old");
          assertThat(beganNanos - ageNanos.get()).isLessThan(writtenNanos);
        }
      }
    }
  }

  @Test
  void aBatchThatAllowsNoAgeIsPlannedAfresh() throws Exception {
    try (OpenSource source = open(db.url(), LYING);
        Connection writer = db.connect()) {
      awaitKeptPlan(source, () -> patient("1"));

      Jdbc.execute(writer, "UPDATE word SET v = 'new'");

      assertThat(Outcomes.of("1").from(source)).containsExactly("new");
    }
  }

  /** The feed's sum has the new table, which the plan does not read. */
  @Test
  void whatAPlanFromAnotherCatalogGivesIsNotRenewed() throws Exception {
    PostgresBackend backend =
        PostgresBackend.at(db.url())
            .user(ScratchPostgres.USER)
            .table(TableColumns.column("p", "id", "v"))
            .connections(1);
    PostgresChangeTable changes = backend.changeTable("changes");
    db.sql(changes.sql());
    try (OpenSource source = backend.openSource();
        SteppedReader feed = new SteppedReader(changes);
        Connection writer = db.connect()) {
      Supplier<Outcomes> batch = () -> patient("1").after(feed.log.head());
      awaitKeptPlan(source, batch);

      Jdbc.execute(writer, "CREATE TABLE postgres.p AS SELECT 1 id, 'new' v");

      assertThat(batch.get().from(source).get(0)).startsWith("expiring: ");
    }
  }

  @Test
  void textKeysOfEveryShapeGetTheirOwnValues() {
    db.sql(
        """
        CREATE TABLE named (k text PRIMARY KEY);
        INSERT INTO named VALUES ('NULL'), ('a,b'), ('{"c\\'), (' é '), ('$1?''')
        """);
    String[] keys = {"NULL", "a,b", "{\"c\\", " é ", "$1?'"};
    try (OpenSource source = open(db.url(), "SELECT k, k FROM named WHERE k = ANY(?)")) {
      awaitKeptPlan(source, () -> patient(keys));

      assertThat(undated(patient(keys).from(source))).containsExactly(keys);
    }
  }

  @Test
  void aBadRowFailsOnlyItsKeyAndALargeValueStillComes() {
    String query =
        "SELECT id, repeat('x', 2000000 * (id / 3)) || 2 / (id - 2) FROM p WHERE id = ANY(?)";
    try (OpenSource source = open(db.url(), query)) {
      awaitKeptPlan(source, () -> patient("1"));
      List<String> withBadRow = undated(patient("1", "2", "4").from(source));
      awaitKeptPlan(source, () -> patient("1"));

      assertThat(undated(patient("3").from(source)).get(0)).hasSize(2_000_001);
      assertThat(withBadRow)
          .containsExactly("-2", "failed: PostgreSQL error 22012", Outcomes.NOT_FOUND);
    }
  }

  @ParameterizedTest
  @CsvSource({"v TYPE bytea USING v::bytea", "id TYPE text", "id TYPE bigint"})
  void aMigrationUnderAKeptPlanFailsNoFetch(String change) throws Exception {
    try (OpenSource source = open(db.url(), Shop.QUERY);
        Connection writer = db.connect()) {
      awaitKeptPlan(source, () -> patient("1"));

      Jdbc.execute(writer, "ALTER TABLE p ALTER " + change);

      assertThat(undated(patient("1", "2").from(source))).containsExactly("old", "old");
    }
  }

  @Test
  void oldPlansAreFreed() throws Exception {
    String query =
        "SELECT id, (SELECT count(*) FROM pg_prepared_statements) FROM p WHERE id = ANY(?)";
    try (OpenSource source = open(db.url(), query)) {
      for (int plan = 0; plan < 5; plan++) {
        awaitKeptPlan(source, () -> patient("1"));
        Thread.sleep(110);
      }

      assertThat(Integer.parseInt(Outcomes.of("1").from(source).get(0))).isLessThan(10);
    }
  }

  @Test
  void noLockIsHeldBetweenTheRequestsOfAKeptPlan() throws Exception {
    Set<String> locks = ConcurrentHashMap.newKeySet();
    try (TappedSockets.Tap tap = new TappedSockets.Tap();
        Connection watcher = db.connect();
        OpenSource source = open(db.url() + "?" + tap.urlOptions(), Shop.QUERY)) {
      tap.beforeWrite = () -> locks.add(locksOnTheTable(watcher));

      awaitKeptPlan(source, () -> patient("1"));
      tap.beforeWrite = () -> {};
    }

    assertThat(locks).containsExactly("0");
  }

  private static String locksOnTheTable(Connection watcher) {
    try {
      return Jdbc.ask(watcher, "SELECT count(*) FROM pg_locks WHERE relation = 'p'::regclass");
    } catch (SQLException e) {
      return e.toString();
    }
  }

  @Test
  void noPlanIsKeptBehindAPooler() throws Exception {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource source = open(pooler.url(), Shop.QUERY)) {
      for (int fetch = 0; fetch < 30; fetch++) {
        assertThat(patient("1").from(source)).containsExactly("old");
      }
    }
  }
}
