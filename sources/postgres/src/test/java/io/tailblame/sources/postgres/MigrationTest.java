package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a migration nor a bad row costs other keys their values, or the database a login. */
class MigrationTest extends EachVersion {
  private static final String SESSIONS =
      "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE application_name = 'migrant'";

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
              try (Transactions transactions = new Transactions(database, Shop.SESSION)) {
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
      Database.execute(japan, "CREATE TABLE p AS VALUES ('a¦b', 'here'), ('c', 'too')");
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
