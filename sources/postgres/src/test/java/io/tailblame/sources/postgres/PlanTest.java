package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fetch reads what the query would for its keys, and nothing from an earlier plan. */
class PlanTest extends EachVersion {
  @BeforeEach
  void makeTheTables() {
    Store.reset(db);
  }

  @Test
  void aFunctionThatIsFalselyImmutableIsCalledAfresh() {
    try (OpenSource source = open("SELECT id, lying(0) FROM p WHERE id = ANY(?)")) {
      for (int write = 0; write < 20; write++) {
        db.sql("UPDATE cats SET name = 'name " + write + "'");
        assertThat(Outcomes.of("1").from(source)).containsExactly("name " + write);
      }
    }
  }

  @Test
  void aTableThatTakesOverANameShowsAtOnce() {
    db.sql("CREATE SCHEMA postgres"); // It comes first in the search path.
    try (OpenSource source = open(Shop.QUERY)) {
      for (int round = 0; round < 5; round++) {
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
        db.sql("CREATE TABLE postgres.p AS SELECT 1 id, 'new' v");
        assertThat(Outcomes.of("1").from(source)).containsExactly("new");
        db.sql("DROP TABLE postgres.p");
      }
    }
  }

  /** Row 0 fails any plan that works out more than the keys' own rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sum(6 / id) FROM wide GROUP BY id",
        "SELECT DISTINCT ON (id) id, 6 / id FROM wide",
        "SELECT id, sum(6 / id) OVER (PARTITION BY id) FROM wide",
        "SELECT id, 6 / id FROM wide UNION SELECT id, 6 / id FROM wide"
      })
  void aViewIsWorkedOutOnlyForTheKeys(String view) {
    db.sql(
        "CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide SELECT generate_series(0, 999);"
            + "CREATE VIEW whole(id, v) AS "
            + view);
    try (OpenSource source = open("SELECT id, v FROM whole WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("2", "3").from(source)).containsExactly("3", "2");
    }
  }

  /** For this many keys the planner prefers one scan, in which row 0 leaves an advisory lock. */
  @Test
  void aGroupedViewIsWorkedOutOnlyForTheKeysOfALargeBatch() {
    db.sql(
        """
        CREATE TABLE wide AS SELECT n % 200 id FROM generate_series(1, 100000) n;
        CREATE INDEX ON wide (id); ANALYZE wide;
        CREATE FUNCTION seen(id int) RETURNS int STABLE LANGUAGE plpgsql COST 1 AS $$BEGIN
          IF id = 0 THEN PERFORM pg_advisory_lock(0); END IF;
          RETURN 0;
        END$$;
        CREATE VIEW whole(id, v) AS SELECT id, min(1 + seen(id)) FROM wide GROUP BY id
        """);
    String[] keys = IntStream.rangeClosed(1, 40).mapToObj(String::valueOf).toArray(String[]::new);
    try (OpenSource source = open("SELECT id, v || '' FROM whole WHERE id = ANY(?)")) {
      assertThat(Outcomes.of(keys).from(source)).containsOnly("1");
      assertThat(db.sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
          .isEqualTo("0");
    }
  }

  /** Each time that row 1 is worked out leaves an advisory lock. */
  @Test
  void aViewThatNoKeyNarrowsIsWorkedOutOnceForTheBatch() {
    db.sql(
        """
        CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide SELECT generate_series(1, 999);
        ANALYZE wide;
        CREATE FUNCTION counted(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN
          PERFORM pg_advisory_lock(count(*)) FROM pg_locks WHERE locktype = 'advisory';
          RETURN 0;
        END$$;
        CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY id DESC)
          + CASE WHEN id = 1 THEN counted(id) ELSE 0 END AS place FROM wide
        """);
    try (OpenSource source = open("SELECT id, place FROM ranked WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("999", "998", "997", "1", "5000").from(source))
          .containsExactly("1", "2", "3", "999", Outcomes.NOT_FOUND);
      assertThat(db.sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
          .isEqualTo("1");
    }
  }

  /** Whatever the batch's size, and though the plan may show no subquery. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, place FROM ranked WHERE id = ANY(?)",
        "SELECT id, place FROM ranked WHERE id = ANY(CAST(? AS int[]))",
        "SELECT id, place FROM wide JOIN brands USING (brand) WHERE id = ANY(?)",
        "SELECT id, place FROM wide LEFT JOIN brands USING (brand) WHERE id = ANY(?)",
        "SELECT id, place || '' FROM half_indexed WHERE id = ANY(?)"
      })
  void aViewThatNoKeyNarrowsIsWorkedOutOnceForALargeBatch(String query) {
    assertTheViewIsWorkedOutOnce(query);
  }

  @Test
  @ExpectedToFail("PostgreSQL cannot make a join of such a query, so each key runs all of it")
  void aViewIsWorkedOutOnceInAQueryThatGroups() {
    assertTheViewIsWorkedOutOnce("SELECT id, min(place) FROM ranked WHERE id = ANY(?) GROUP BY id");
  }

  @Test
  @ExpectedToFail("nor of this")
  void aViewIsWorkedOutOnceInAQueryThatSorts() {
    assertTheViewIsWorkedOutOnce("SELECT id, place FROM ranked WHERE id = ANY(?) ORDER BY id");
  }

  @Test
  @ExpectedToFail("nor of this")
  void aViewIsWorkedOutOnceInAQueryThatHasAWithClause() {
    assertTheViewIsWorkedOutOnce(
        "WITH x AS (TABLE ranked) SELECT id, place FROM x WHERE id = ANY(?)");
  }

  private void assertTheViewIsWorkedOutOnce(String query) {
    db.sql(
        """
        CREATE TABLE wide (id int PRIMARY KEY, brand int);
        INSERT INTO wide SELECT n, n % 50 FROM generate_series(1, 5000) n; ANALYZE wide;
        CREATE FUNCTION counted(id int) RETURNS int STABLE LANGUAGE plpgsql COST 1 AS $$BEGIN
          PERFORM pg_advisory_lock(count(*)) FROM pg_locks WHERE locktype = 'advisory';
          RETURN 0;
        END$$;
        CREATE VIEW ranked AS SELECT id,
          rank() OVER (ORDER BY CASE WHEN id = 1 THEN counted(id) ELSE 0 END) AS place FROM wide;
        CREATE VIEW brands AS SELECT brand,
          count(DISTINCT CASE WHEN id = 1 THEN counted(id) ELSE 0 END) AS place
          FROM wide GROUP BY brand;
        CREATE VIEW half_indexed AS SELECT a.id, 1 + min(0) AS place FROM wide a, wide b
          WHERE b.brand = a.id AND b.brand + CASE WHEN b.id = 1 THEN counted(1) ELSE 0 END >= 0
          GROUP BY a.id
        """);
    String[] keys = IntStream.rangeClosed(1, 40).mapToObj(String::valueOf).toArray(String[]::new);
    try (OpenSource source = open(query)) {
      assertThat(Outcomes.of(keys).from(source)).containsOnly("1");
      assertThat(db.sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
          .isEqualTo("1");
    }
  }

  /** Each key's lookup would read the whole index. The join also works out row 0. */
  @Test
  void aViewWhoseKeyComesSecondInItsIndexIsJoined() {
    db.sql(
        """
        CREATE TABLE wide (day int, id int, pad text DEFAULT repeat('x', 80), PRIMARY KEY (day, id));
        INSERT INTO wide SELECT n, n % 1000 FROM generate_series(0, 99999) n; ANALYZE wide;
        CREATE FUNCTION seen(id int) RETURNS int STABLE LANGUAGE plpgsql COST 1 AS $$BEGIN
          IF id = 0 THEN PERFORM pg_advisory_lock(0); END IF;
          RETURN 0;
        END$$;
        CREATE VIEW whole(id, v) AS SELECT id, 1 + seen(min(id)) FROM wide GROUP BY id
        """);
    try (OpenSource source = open("SELECT id, v + 0 FROM whole WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("1", "2").from(source)).containsOnly("1");
      assertThat(db.sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
          .isEqualTo("1");
    }
  }

  /** A join suits the tiny table. Row 0, which leaves an advisory lock, comes with the rest. */
  @ParameterizedTest
  @CsvSource({"v, ANALYZE wide", "v, ''", "v + 0, ANALYZE wide"})
  void aGroupedViewIsNotScannedOnceItsTableHasGrown(String value, String then) {
    assertAGrownViewIsNotScanned(value, then);
  }

  @Test
  @ExpectedToFail("by the old statistics, each key matches a fifth of the table")
  void aGroupedViewWhoseValueIsWorkedOnIsNotScannedBeforeItsTableIsAnalyzed() {
    assertAGrownViewIsNotScanned("v + 0", "");
  }

  private void assertAGrownViewIsNotScanned(String value, String then) {
    db.sql(
        """
        CREATE TABLE wide WITH (autovacuum_enabled = off)
          AS SELECT 1 + n % 5 id FROM generate_series(1, 100) n;
        CREATE INDEX ON wide (id); ANALYZE wide;
        CREATE FUNCTION seen(id int) RETURNS int STABLE LANGUAGE plpgsql COST 1 AS $$BEGIN
          IF id = 0 THEN PERFORM pg_advisory_lock(0); END IF;
          RETURN 0;
        END$$;
        CREATE VIEW whole(id, v) AS SELECT id, min(1 + seen(id)) FROM wide GROUP BY id
        """);
    try (OpenSource source = open("SELECT id, " + value + " FROM whole WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("1", "2").from(source)).containsOnly("1");
      db.sql("INSERT INTO wide SELECT n / 20 FROM generate_series(1, 50000) n;" + then);

      assertThat(Outcomes.of("1", "2").from(source)).containsOnly("1");
      assertThat(db.sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
          .isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, v FROM orders WHERE id = ANY(?)",
        "SELECT * FROM inlined(?)",
        "SELECT a.id, b.v FROM orders a JOIN orders b ON b.id = a.id WHERE a.id = ANY(?)",
        "SELECT id, b.v FROM orders a LEFT JOIN orders b USING (id) WHERE id = any ( ?::int[] )"
      })
  void onlyTheKeysPartitionsAreLocked(String query) throws SQLException {
    db.sql("CREATE TABLE orders (id int PRIMARY KEY, v text) PARTITION BY RANGE (id)");
    for (int id = 0; id < 20; id++) {
      db.sql(
          "CREATE TABLE o%d PARTITION OF orders FOR VALUES FROM (%<d) TO (%<d + 1)".formatted(id));
    }
    db.sql(
        """
        INSERT INTO orders SELECT i, i FROM generate_series(0, 19) i;
        CREATE FUNCTION inlined(int[]) RETURNS SETOF orders STABLE LANGUAGE sql
          AS 'SELECT * FROM orders WHERE id = ANY($1)'
        """);
    try (Connection other = db.connect()) {
      Jdbc.execute(other, "BEGIN; LOCK o0, o1, o9");
      try (OpenSource source = open(query)) {
        assertThat(Outcomes.of("2", "17", "50").lasting(Duration.ofSeconds(10)).from(source))
            .containsExactly("2", "17", Outcomes.NOT_FOUND);
      }
    }
  }

  @Test
  void aBadRowLocksNoOtherKeysPartition() throws SQLException {
    db.sql("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id)");
    for (int id = 0; id < 20; id++) {
      db.sql(
          "CREATE TABLE o%d PARTITION OF orders FOR VALUES IN (%<d); INSERT INTO orders VALUES (%<d)"
              .formatted(id));
    }
    try (Connection other = db.connect()) {
      Jdbc.execute(other, "BEGIN; LOCK o0, o9");
      try (OpenSource source = open("SELECT id, 2 / (id - 2) FROM orders WHERE id = ANY(?)")) {
        assertThat(Outcomes.of("1", "2", "3").lasting(Duration.ofSeconds(10)).from(source))
            .containsExactly("-2", "failed: PostgreSQL error 22012", "2");
      }
    }
  }

  @Test
  void aJoinOfManyTablesIsNotPlannedForEachKey() throws SQLException, Refusal {
    db.sql("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY HASH (id)");
    for (int part = 0; part < 32; part++) {
      db.sql(
          "CREATE TABLE o%d PARTITION OF orders FOR VALUES WITH (MODULUS 32, REMAINDER %<d)"
              .formatted(part));
    }
    String query =
        """
        SELECT o.id, name FROM orders o, p, cats, coded, prices, tags WHERE o.id = ANY(?)
          AND p.id = o.id AND cats.id = o.id AND coded.id = o.id AND pid = o.id AND ref = p.v
        """;
    Database database = new Database(db.url(), ScratchPostgres.USER, null);
    try (Transactions transactions =
        new Transactions(database, Shop.SESSION, new AppSettings(), null)) {
      QueryShape shape = QueryShape.of(transactions, query, () -> 10_000);
      assertThat(shape.plan(transactions, query, "1", () -> 10_000).mostKeysApart()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stringtype=unspecified",
        "preferQueryMode=simple",
        "prepareThreshold=-1",
        "autosave=always&binaryTransfer=true"
      })
  void noOptionOfTheDriverLosesTheTimeout(String option) {
    try (OpenSource source =
        open(db.url() + "?" + option, "SELECT k, pg_sleep(k)::text FROM unnest(?::int[]) k")) {
      for (int fetch = 0; fetch < 3; fetch++) {
        assertThat(Outcomes.of("0").from(source)).containsExactly("");
      }
      assertThat(Outcomes.of("30").lasting(Duration.ofSeconds(1)).from(source).get(0))
          .contains("PostgreSQL error 57014");
    }
  }

  private OpenSource open(String query) {
    return open(db.url(), query);
  }

  private static OpenSource open(String url, String query) {
    return PostgresBackend.at(url)
        .user(ScratchPostgres.USER)
        .query(query)
        .connections(1)
        .openSource();
  }
}
