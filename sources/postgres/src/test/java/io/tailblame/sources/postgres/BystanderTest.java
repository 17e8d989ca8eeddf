package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A setting, a lock or a right that the query does not need fails no fetch. */
class BystanderTest extends EachVersion {
  private static final String QUERY = "SELECT id, v AS cats FROM p WHERE id = ANY(?)";

  @AutoClose private ScratchPgBouncer pooler;

  @BeforeEach
  void makeTheTables() throws IOException {
    Store.reset(db);
    db.sql(
        """
        ALTER TABLE cats ENABLE ROW LEVEL SECURITY;
        CREATE POLICY tenant ON cats USING (name = current_setting('app.tenant'))
        """);
    pooler = new ScratchPgBouncer(db);
  }

  @Test
  void anAppThatKeepsSettingItsTenant() throws SQLException {
    try (OpenSource source = open(QUERY);
        Connection app = new Database(pooler.url(), ScratchPostgres.USER, null).connect()) {
      for (int round = 0; round < 3; round++) {
        Jdbc.execute(app, "BEGIN; SET LOCAL app.tenant = acme; COMMIT");

        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
      }
    }
  }

  @Test
  void aQueryThatSetsItsOwnVariable() {
    db.sql(
        """
        CREATE FUNCTION put(name text) RETURNS text RETURN set_config(name, 'own', true);
        CREATE FUNCTION own() RETURNS text RETURN left(put('app.sep'), 0) || current_setting('app.sep')
        """);
    try (OpenSource source = open("SELECT id, own() FROM p WHERE id = ANY(?)")) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("own");
      assertThat(Outcomes.of("1").from(source)).containsExactly("own");
    }
  }

  @Test
  void aLockOnATableThatIsNamedLikeAWordOfTheQuery() throws SQLException {
    try (Connection migration = db.connect()) {
      Jdbc.execute(migration, "BEGIN; LOCK cats");
      try (OpenSource source = open(QUERY)) {
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
      }
    }
  }

  @Test
  void aDatabaseThatHidesItsActivity() {
    db.sql("REVOKE EXECUTE ON FUNCTION pg_stat_get_activity FROM PUBLIC");
    try (OpenSource source =
        PostgresBackend.at(db.url()).user("reader").query(QUERY).openSource()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");
    }
  }

  private OpenSource open(String query) {
    return PostgresBackend.at(pooler.url())
        .user(ScratchPostgres.USER)
        .role("reader")
        .query(query)
        .connections(1)
        .openSource();
  }
}
