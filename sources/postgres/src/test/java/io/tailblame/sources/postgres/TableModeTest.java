package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backend that names a table, and no query. */
class TableModeTest {
  @AutoClose private static final ScratchPostgres db = new ScratchPostgres();

  @Test
  void columnsGiveAJsonObjectThatBothKindsOfFeedFollow() {
    PostgresBackend backend =
        Shop.reset(db).table(TableColumns.json("public.p", "id", "v", "\"a?\"", "r"));
    db.sql("ALTER TABLE p ADD \"a?\" jsonb DEFAULT '[1]', ADD r int");
    PostgresChangeTable changes = backend.changeTable("changes");
    db.sql(changes.sql());
    try (OpenSource source = backend.openSource();
        OpenFeed replicated = backend.openFeed();
        OpenFeed logged = changes.openFeed()) {
      assertThat(Outcomes.of("1", "9").from(source))
          .containsExactly("{\"v\":\"old\",\"a?\":[1],\"r\":null}", Outcomes.NOT_FOUND);
      assertThat(FeedReader.verdict(replicated)).isEqualTo(FeedReader.FOLLOWED);
      List<FeedReader> readers =
          List.of(FeedReader.caughtUp(replicated), FeedReader.caughtUp(logged));
      db.sql("DELETE FROM p WHERE id = 2");

      assertThat(readers).allSatisfy(reader -> assertThat(reader.catchUp()).containsExactly("2"));
    }
  }

  @Test
  void aFeedWhoseRoleFindsAnotherTableThanTheScriptDidAsksForTheSchema() {
    PostgresBackend backend =
        Shop.reset(db).role("tenant").table(TableColumns.column("p", "id", "v"));
    db.sql(
        "CREATE ROLE tenant; CREATE SCHEMA AUTHORIZATION tenant CREATE TABLE p (id int, v text)");
    PostgresChangeTable changes = backend.changeTable("changes");
    db.sql(changes.sql());

    assertThatThrownBy(() -> new SteppedReader(changes).close())
        .hasMessageContaining("name the table with its schema");
  }

  @Test
  void oneColumnIsServedAsItIsAndAnExpressionIsRefused() {
    PostgresBackend backend = Shop.reset(db);
    try (OpenSource source = backend.table(TableColumns.column("p", "id", "v")).openSource()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");
    }
    assertThatThrownBy(() -> backend.table(TableColumns.column("p", "id", "now()")))
        .hasMessageContaining("no expression");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          CREATE POLICY brief ON p AS RESTRICTIVE USING (false) # DROP POLICY brief ON p
          CREATE SCHEMA AUTHORIZATION clerk CREATE TABLE p (id int, v text) # DROP SCHEMA clerk CASCADE
          """)
  void whatWasReadUnderAChangeThatNoReaderSawIsNotRenewed(String change, String undoing)
      throws Exception {
    Shop.reset(db);
    db.sql(
        """
        DROP SCHEMA IF EXISTS tailblame CASCADE; DROP ROLE IF EXISTS clerk; CREATE ROLE clerk;
        GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON p TO PUBLIC;
        ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON p USING (true)
        """);
    PostgresBackend backend =
        PostgresBackend.at(db.url())
            .user(ScratchPostgres.USER)
            .role("clerk")
            .table(TableColumns.column("p", "id", "v"))
            .connections(1);
    PostgresChangeTable changes = backend.changeTable("changes");
    db.sql(changes.sql());
    try (OpenSource source = backend.openSource();
        SteppedReader paused = new SteppedReader(changes)) {
      Callable<String> fetch = () -> Outcomes.of("1").after(paused.log.head()).from(source).get(0);
      eventually().until(fetch, "old"::equals);
      db.sql(change);
      assertThat(List.of(fetch.call(), fetch.call(), fetch.call()))
          .allMatch(answer -> answer.startsWith("expiring: "));
      db.sql(undoing);

      eventually().until(fetch, "old"::equals);
    }
  }
}
