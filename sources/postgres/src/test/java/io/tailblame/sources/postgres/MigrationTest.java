package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Neither a migration nor a bad row costs other keys their values, or the database a login. */
class MigrationTest extends EachVersion {
  private static final String SESSIONS =
      "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE application_name = 'migrant'";

  private static final String DIVIDES = "SELECT id, 1 / (id % 20) FROM p WHERE id = ANY(?)";
  private static final String DIVIDES_WITH_JSONB = DIVIDES + " AND '{}'::jsonb ?? v IS NOT NULL";
  private static final String DIVIDES_IN_PARTITIONS =
      "SELECT id, 1 / (id % 20) FROM parted WHERE id = ANY(?)";

  @AutoClose private OpenSource source;

  @BeforeEach
  void makeTheTable() {
    Shop.reset(db);
    eventually().until(() -> db.sql(SESSIONS) == null);
  }

  @Test
  void aWidenedKeyIsServed() {
    open(Shop.QUERY);
    assertThat(fetch("1")).containsExactly("old");
    db.sql("ALTER TABLE p ALTER id TYPE bigint; INSERT INTO p VALUES (3000000000, 'wide')");
    eventually()
        .atMost(Duration.ofSeconds(5))
        .until(() -> fetch("3000000000"), List.of("wide")::equals);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id TYPE text", "v TYPE bytea USING v::bytea"})
  void aChangeOfTypeFailsNoFetch(String change) {
    open(Shop.QUERY);
    assertThat(fetch("1")).containsExactly("old");
    db.sql("ALTER TABLE p ALTER " + change);
    assertThat(fetch("1", "9")).containsExactly("old", NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"23514", "42501", "54000", "XX000", "38000"})
  void anErrorOverOneRowFailsItAlone(String state) {
    db.sql(
        """
        CREATE FUNCTION checked(id int) RETURNS int LANGUAGE plpgsql AS
          $$BEGIN IF id = 2 THEN RAISE USING ERRCODE = '%s'; END IF; RETURN id; END$$
        """
            .formatted(state));
    open("SELECT id, checked(id) FROM p WHERE id = ANY(?)");
    assertThat(fetch("1")).containsExactly("1");
    String sessions = db.sql(SESSIONS);
    List<String> outcomes = fetch("1", "2", "3");
    assertThat(outcomes).startsWith("1").endsWith("3");
    assertThat(outcomes.get(1)).contains("PostgreSQL error " + state);
    assertThat(db.sql(SESSIONS)).isEqualTo(sessions);
  }

  @ParameterizedTest
  @ValueSource(strings = {DIVIDES, DIVIDES_WITH_JSONB, DIVIDES_IN_PARTITIONS})
  void severalBadRowsFailAloneAndCostNoMoreThanHalving(String query) throws Exception {
    assertThat(roundTripsWithFiveBadKeys(query)).isLessThanOrEqualTo(88);
  }

  @Test
  void severalBadRowsCostTheirBatchFewRoundTrips() throws Exception {
    assertThat(roundTripsWithFiveBadKeys(DIVIDES)).isLessThan(9);
  }

  @Test
  void badRowsCostFewRoundTripsInAQueryWithAQuestionMark() throws Exception {
    assertThat(roundTripsWithFiveBadKeys(DIVIDES_WITH_JSONB)).isLessThan(9);
  }

  @Test
  void badRowsCostFewRoundTripsInAPartitionedTable() throws Exception {
    assertThat(roundTripsWithFiveBadKeys(DIVIDES_IN_PARTITIONS)).isLessThan(9);
  }

  @Test
  void badRowsCostFewRoundTripsInAQueryWithEscapesAndAColumnThatPlpgsqlNamesToo() throws Exception {
    String query =
        """
        SELECT id, {fn abs(1 / (found % 20))} || $$'?$$ || E'\\\\' || '\\'
        FROM p, abs(id) found WHERE id = ANY(?) -- That's all; END""";
    assertThat(roundTripsWithFiveBadKeys(query)).isLessThan(9);
  }

  @Test
  @ExpectedToFail(
      value = "a join does not work the keys out in order, so its batch is halved",
      withExceptions = AssertionError.class)
  void badRowsCostFewRoundTripsInAQueryOfARanking() throws Exception {
    String query =
        "SELECT id, place / (id % 20) FROM (SELECT id, rank() OVER (ORDER BY v) place FROM p) r WHERE id = ANY(?)";
    assertThat(roundTripsWithFiveBadKeys(query)).isLessThan(9);
  }

  @Test
  void aKeyThatFailsAfterItsFirstRowIsNotServedAndAnAbsentKeyIsNotBlamed() {
    open(
        "SELECT id, v FROM p, generate_series(1, 2) n WHERE id = ANY(?) AND (n = 1 OR n / (id - 2) = 99)");
    assertThat(fetch("0", "1", "2", "3", "4"))
        .containsExactly(NOT_FOUND, "old", "failed: PostgreSQL error 22012", "old", NOT_FOUND);
  }

  @Test
  void largeNullAndRepeatedValuesOfTextKeysKeepTheirMeaningBesideABadRow() {
    open(
        """
        SELECT k, CASE k WHEN 'large' THEN repeat('x', 2000000) WHEN 'bad' THEN k::int::text
          ELSE nullif(k, 'NULL') END
        FROM unnest(?::text[]) k, generate_series(0, (k = 'twice')::int)
        """);
    assertThat(fetch("'\"{$$\\", "bad", "NULL", "twice", "large"))
        .containsExactly(
            "'\"{$$\\",
            "failed: PostgreSQL error 22P02",
            NOT_FOUND,
            "failed: the query returned several rows for this key",
            "x".repeat(2_000_000));
  }

  @Test
  void aValueFromBesideABadRowIsRenewed() {
    PostgresBackend backend =
        Shop.reset(db).query("SELECT id, 2 / (id - 2) FROM p WHERE id = ANY(?)");
    source = backend.connections(1).openSource();
    try (OpenFeed feed = backend.openFeed()) {
      Position position = FeedReader.caughtUp(feed).position();
      eventually()
          .until(
              () -> Outcomes.of("1", "2", "3").after(position).from(source),
              List.of("-2", "failed: PostgreSQL error 22012", "2")::equals);
    }
  }

  @Test
  void keysWithSeveralRowsCostTheirBatchFewRoundTrips() throws Exception {
    String query = "SELECT id, v FROM p, generate_series(0, (id % 20 = 0)::int) WHERE id = ANY(?)";
    assertThat(roundTripsWithFiveBadKeys(query)).isLessThan(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"win1252", "sql_ascii"})
  void rowsWithNoUtf8SpellingCostTheirBatchFewRoundTrips(String encoding) throws Exception {
    db.sql("CREATE DATABASE %1$s ENCODING %1$s TEMPLATE template0".formatted(encoding));
    String url = db.url().replaceFirst("postgres$", encoding);
    try (Connection legacy = new Database(url, ScratchPostgres.USER, null).connect()) {
      Jdbc.execute(
          legacy,
          """
          CREATE TABLE p (id int PRIMARY KEY, v text);
          INSERT INTO p SELECT i, chr(CASE i % 20 WHEN 0 THEN 129 ELSE 65 END) FROM generate_series(1, 100) i
          """);
    }

    assertThat(roundTripsWithFiveBadKeys(url, ScratchPostgres.USER, Shop.QUERY)).isLessThan(9);
  }

  @Test
  @ExpectedToFail(
      value = "only PL/pgSQL can catch an error, so the batch is halved",
      withExceptions = AssertionError.class)
  void badRowsCostFewRoundTripsForAUserWhoMayNotUsePlpgsql() throws Exception {
    db.sql(
        """
        INSERT INTO p SELECT i, 'old' FROM generate_series(4, 100) i;
        CREATE ROLE barred LOGIN; GRANT USAGE ON SCHEMA public TO barred; GRANT SELECT ON p TO barred;
        REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC
        """);

    assertThat(roundTripsWithFiveBadKeys(db.url(), "barred", DIVIDES)).isLessThan(9);
  }

  /** Fetches 100 keys, and asserts that only each twentieth fails. */
  private int roundTripsWithFiveBadKeys(String query) throws Exception {
    db.sql(
        """
        INSERT INTO p SELECT i, 'old' FROM generate_series(4, 100) i;
        CREATE TABLE parted (LIKE p) PARTITION BY LIST (id);
        DO $$BEGIN FOR i IN 1..120 LOOP
          EXECUTE format('CREATE TABLE p%1$s PARTITION OF parted FOR VALUES IN (%1$s)', i);
        END LOOP; END$$;
        INSERT INTO parted TABLE p
        """);
    return roundTripsWithFiveBadKeys(db.url(), ScratchPostgres.USER, query);
  }

  private static int roundTripsWithFiveBadKeys(String url, String user, String query)
      throws Exception {
    Outcomes batch =
        Outcomes.of(
            IntStream.rangeClosed(1, 100).mapToObj(Integer::toString).toArray(String[]::new));
    Thread own = Thread.currentThread();
    Set<Long> roundTrips = new HashSet<>();
    try (var tap = new TappedSockets.Tap()) {
      Database database = new Database(url + "?" + tap.urlOptions(), user, null);
      try (QueryLink link =
          new QueryLink.Opener(database, Shop.SESSION, query, new Allowance()).call()) {
        long[] writes = {0};
        tap.beforeWrite = () -> writes[0] += Thread.currentThread().equals(own) ? 1 : 0;
        tap.beforeRead =
            bytes -> roundTrips.add(Thread.currentThread().equals(own) ? writes[0] : -1);
        link.fetch(Job.of(batch));
      }
    }

    List<String> outcomes = batch.await();
    assertThat(
            IntStream.rangeClosed(1, 100).filter(id -> outcomes.get(id - 1).startsWith("failed: ")))
        .containsExactly(20, 40, 60, 80, 100);
    return roundTrips.size();
  }

  @Test
  void valuesWithBackslashesAndQuotesComeThroughBesideABadRow() {
    assertThat(fetchTwentyWithOneBad()).filteredOn("\\\""::equals).hasSize(19);
  }

  @Test
  void afterABadRowEachKeyIsWorkedOutOnceMore() {
    fetchTwentyWithOneBad();

    String mostRuns =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' GROUP BY classid ORDER BY 1 DESC";
    assertThat(db.sql(mostRuns)).isEqualTo("2");
  }

  /** Each time that a key is worked out leaves an advisory lock. */
  private List<String> fetchTwentyWithOneBad() {
    db.sql(
        """
        INSERT INTO p SELECT i, 'old' FROM generate_series(4, 20) i;
        CREATE FUNCTION counted(id int) RETURNS bytea LANGUAGE plpgsql AS $$BEGIN
          PERFORM pg_advisory_lock(id, (SELECT count(*)::int FROM pg_locks WHERE locktype = 'advisory'));
          RETURN repeat('\\134"', 1 + 0 / (id - 7))::bytea;
        END$$
        """);
    open("SELECT id, counted(id) FROM p WHERE id = ANY(?)");
    return fetch(IntStream.rangeClosed(1, 20).mapToObj(Integer::toString).toArray(String[]::new));
  }

  /** The planner calls an immutable function once for each plan. */
  @Test
  void aBadRowDoesNotCostAPlanForEachKey() {
    db.sql(
        """
        INSERT INTO p SELECT i, 'old' FROM generate_series(4, 100) i;
        CREATE FUNCTION planned() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
          PERFORM pg_advisory_lock(count(*)) FROM pg_locks WHERE locktype = 'advisory';
          RETURN 0;
        END$$
        """);
    open("SELECT id, planned() / (id - 7) FROM p WHERE id = ANY(?)");
    assertThat(fetch("1")).containsExactly("0");
    String plans = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
    int before = Integer.parseInt(db.sql(plans));

    List<String> outcomes =
        fetch(IntStream.rangeClosed(1, 100).mapToObj(Integer::toString).toArray(String[]::new));

    assertThat(outcomes).filteredOn("0"::equals).hasSize(99);
    assertThat(Integer.parseInt(db.sql(plans)) - before).isBetween(1, 50);
  }

  @Test
  void aBadRowFailsAloneInAQueryWithAJdbcEscape() {
    open("SELECT id, {fn abs(2 / (id - 2))} FROM p WHERE id = ANY(?)");
    assertThat(fetch("1", "2", "3")).containsExactly("2", "failed: PostgreSQL error 22012", "2");
  }

  @Test
  void aBadRowFailsAloneForAUserWhoMayNotUsePlpgsql() {
    db.sql(
        """
        CREATE ROLE plain LOGIN; GRANT USAGE ON SCHEMA public TO plain; GRANT SELECT ON p TO plain;
        REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC
        """);
    source =
        PostgresBackend.at(db.url())
            .user("plain")
            .query("SELECT id, 2 / (id - 2) FROM p WHERE id = ANY(?)")
            .openSource();

    assertThat(fetch("1", "2", "3")).containsExactly("-2", "failed: PostgreSQL error 22012", "2");
  }

  @Test
  void aBrokenQueryKeepsItsConnection() {
    open(Shop.QUERY);
    assertThat(fetch("1")).containsExactly("old");
    String sessions = db.sql(SESSIONS);
    db.sql("ALTER TABLE p RENAME v TO w");
    for (int round = 0; round < 5; round++) {
      assertThat(fetch("1", "2")).allMatch(outcome -> outcome.contains("\"v\" does not exist"));
    }
    db.sql("ALTER TABLE p RENAME w TO v");
    assertThat(fetch("1")).containsExactly("old");
    assertThat(db.sql(SESSIONS)).isEqualTo(sessions);
  }

  @Test
  void aRevokedRightIsNotSoughtAmongTheKeys() {
    db.sql("CREATE ROLE migrant LOGIN; GRANT USAGE ON SCHEMA public TO migrant");
    Database database = new Database(db.url(), "migrant", null);
    assertThatThrownBy(
            () -> {
              try (Transactions transactions =
                  new Transactions(database, Shop.SESSION, new AppSettings(), null)) {
                QueryShape.of(transactions, Shop.QUERY, () -> 10_000);
              }
            })
        .hasMessageContaining("permission denied");
  }

  @Test
  void aKeyThatTheDatabasesEncodingRespellsIsNotCalledMissing() throws SQLException {
    db.sql("CREATE DATABASE japan ENCODING EUC_JP TEMPLATE template0");
    String url = db.url().replaceFirst("postgres$", "japan");
    try (Connection japan = new Database(url, ScratchPostgres.USER, null).connect()) {
      Jdbc.execute(japan, "CREATE TABLE p AS VALUES ('a¦b', 'here'), ('c', 'too')");
    }
    open(url, "SELECT * FROM p WHERE column1 = ANY(?)");
    assertThat(fetch("a¦b", "c", "d"))
        .containsExactly(
            "failed: the query returned another key, or another spelling of this one",
            "too",
            NOT_FOUND);
  }

  private void open(String query) {
    open(db.url(), query);
  }

  private void open(String url, String query) {
    source =
        PostgresBackend.at(url + "?ApplicationName=migrant")
            .user(ScratchPostgres.USER)
            .query(query)
            .connections(1)
            .openSource();
  }

  private List<String> fetch(String... keys) {
    return Outcomes.of(keys).from(source);
  }
}
