package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value depends neither on a pooler nor on which server fetched it. */
class SessionTest extends EachVersion {
  private static final String VALUES = "SELECT id, v FROM p WHERE id = ANY(?)";
  private static final String DATES = "SELECT id, at::date FROM p WHERE id = ANY(?)";

  @BeforeEach
  void makeTheTables() {
    Store.reset(db);
  }

  @Test
  void twoBackendsAndAnAppShareOnePooledSession() throws IOException, SQLException {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection app = connect(pooler);
        OpenSource values = at(pooler.url(), VALUES).openSource();
        OpenSource numbers =
            at(pooler.url(), "SELECT id, 6 / id FROM p WHERE id = ANY(?)").openSource()) {
      String settings =
          "SELECT string_agg(setting, ',') || (SELECT count(*) FROM pg_prepared_statements) FROM pg_settings";
      Jdbc.execute(app, "DO 'BEGIN END'"); // PL/pgSQL's settings are listed once it is loaded.
      String before = Jdbc.rows(app, settings).toString();
      for (int round = 0; round < 8; round++) {
        assertThat(Outcomes.of("2").from(values)).containsExactly("old");
        assertThat(Outcomes.of("2", "0").from(numbers).get(0)).isEqualTo("3");
        Jdbc.execute(
            app, "UPDATE p SET cat = cat + 1; INSERT INTO p VALUES (0) ON CONFLICT DO NOTHING");
      }
      assertThat(Jdbc.rows(app, settings)).hasToString(before);
    }
  }

  @Test
  void whatAnotherClientLeftInAPooledSessionIsIgnored() throws IOException, SQLException {
    String query = "SELECT id, concat(v, at::date, at - at, current_user) FROM p WHERE id = ANY(?)";
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        Connection app = connect(pooler)) {
      Jdbc.execute(
          app,
          "CREATE TEMP TABLE p (id text); SET search_path = live; SET IntervalStyle = iso_8601;"
              + " SET TimeZone = 'Asia/Tokyo'; SET ROLE gold");
      try (OpenSource source = at(pooler.url(), query).openSource()) {
        assertThat(Outcomes.of("1").from(source)).containsExactly("old2020-01-0100:00:00postgres");
      }
      assertThat(Jdbc.rows(app, "SELECT current_user").get(0)).containsExactly("gold");
    }
  }

  @Test
  void aFeedNeedsItsOwnUrlAndThenRenewsWhatCameThroughThePooler() throws IOException {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db)) {
      PostgresBackend backend = at(pooler.url(), VALUES);
      try (OpenFeed feed = backend.openFeed()) {
        assertThat(FeedReader.verdict(feed)).contains("set feed_url");
      }
      try (OpenFeed feed = backend.feedUrl(db.url()).openFeed()) {
        assertThat(fetch(backend, feed)).containsExactly("old");
      }
    }
  }

  @Test
  void theMachinesTimeZoneIsNotUsed() {
    // The driver sends the JVM's zone as it connects, which would show here as "client".
    String query = "SELECT id, source FROM p, pg_settings WHERE name = 'TimeZone' AND id = ANY(?)";
    assertThat(fetch(at(db.url(), query))).containsExactly("session");
    PostgresBackend tokyo = at(db.url(), DATES).timeZone("Asia/Tokyo");
    assertThat(fetch(at(db.url(), DATES))).containsExactly("2020-01-01");
    assertThat(fetch(tokyo)).containsExactly("2020-01-02");
    assertThat(tokyo.dataset()).isNotEqualTo(at(db.url(), DATES).dataset());
  }

  @Test
  void usersShareValuesOnlyIfTheyShareARole() {
    PostgresBackend relay = at(db.url(), "SELECT id, current_user FROM p WHERE id = ANY(?)");
    PostgresBackend server = at(db.url(), "SELECT id, current_user FROM p WHERE id = ANY(?)");
    assertThat(server.user("reader").dataset()).isNotEqualTo(relay.dataset());
    try (OpenFeed feed = relay.openFeed()) {
      assertThat(fetch(server, feed)).containsExactly("expiring: reader");
    }
    assertThat(relay.role("reader").dataset()).isEqualTo(server.dataset());
    try (OpenFeed feed = relay.openFeed()) {
      assertThat(fetch(server, feed)).containsExactly("reader");
    }
  }

  @Test
  void aUserInTheUrlIsTheOneThatCounts() {
    String url = db.url() + "?user=reader";
    assertThat(PostgresBackend.at(url).query(VALUES).watch("p", "id").dataset())
        .isEqualTo(at(url, VALUES).dataset());
  }

  @Test
  void theUrlsSchemaIsUsed() {
    db.sql("CREATE SCHEMA live; ALTER TABLE p SET SCHEMA live");
    PostgresBackend backend = at(db.url() + "?currentSchema=live", VALUES).feedUrl(db.url());
    try (OpenFeed feed = backend.openFeed()) {
      assertThat(fetch(backend, feed)).containsExactly("old");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "at - at, IntervalStyle = iso_8601, 00:00:00, PT0S",
    "quote_ident(v), quote_all_identifiers = on, old, '\"old\"'"
  })
  void aConnectionWithARolesOldDefaultsRenewsNothingAndIsReplaced(
      String value, String setting, String before, String after) {
    PostgresBackend backend = at(db.url(), "SELECT id, " + value + " FROM p WHERE id = ANY(?)");
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.connections(1).openSource()) {
      FeedReader.caughtUp(feed);
      assertThat(Outcomes.of("1").from(source)).containsExactly(before);
      db.sql("ALTER ROLE postgres SET " + setting);
      Position position = requireNonNull(FeedReader.caughtUp(feed).position());
      assertThat(Outcomes.of("1").after(position).from(source).get(0)).isNotEqualTo(before);
      eventually()
          .until(() -> Outcomes.of("1").after(position).from(source), List.of(after)::equals);
    }
  }

  @Test
  void nowIsNotFrozenEvenWithNoFeed() {
    try (OpenSource source =
        at(db.url(), "SELECT k, 'now'::timestamp FROM unnest(?::int[]) k")
            .connections(1)
            .openSource()) {
      assertThat(Stream.generate(() -> Outcomes.of("1").from(source)).limit(8))
          .doesNotHaveDuplicates();
    }
  }

  private static PostgresBackend at(String url, String query) {
    return PostgresBackend.at(url).user(ScratchPostgres.USER).query(query).watch("p", "id");
  }

  private static Connection connect(ScratchPgBouncer pooler) throws SQLException {
    return DriverManager.getConnection(pooler.url() + "?prepareThreshold=0", "app", "");
  }

  private static List<String> fetch(PostgresBackend backend) {
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of("1").from(source);
    }
  }

  private static List<String> fetch(PostgresBackend backend, OpenFeed feed) {
    Position position = requireNonNull(FeedReader.caughtUp(feed).position());
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of("1").after(position).from(source);
    }
  }
}
