package io.tailblame.server;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Condition;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.sources.postgres.PostgresBackend;
import io.tailblame.sources.postgres.PostgresChangeTable;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A change table, from the fleet file. */
class ChangeTableFleetTest {
  private static final String FLEET =
      """
      cache: 16MB
      relays: [%d]
      backends:
        - name: catalog
          type: postgres
          source:
            url: %s
            user: postgres
            query: SELECT id, v FROM p WHERE id = ANY(?)
          feed:
            type: postgres-change-table
            url: %2$s
            user: postgres
            table: catalog_changes
            watch: {p: id}
      """;

  private static final String TABLE =
      """
      cache: 16MB
      backends:
        - name: catalog
          type: %s
          source:
            url: %s
            user: cache
            table: p
            key: id
            column: v
            change_table: catalog_changes
      """;

  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();

  @Test
  void aSourceWithItsOwnChangeTableIsNotTakenForCodeThatBlocks() throws IOException {
    String text =
        TABLE.formatted("postgres", "jdbc:postgresql://127.0.0.1:" + Child.freePort() + "/s");
    Fleet fleet = Fleet.read(Files.writeString(directory.resolve("fleet.yaml"), text));
    Wiring wiring = new Node("n", fleet, null, null, running).wiring("catalog", running);

    assertThat(fleet.backends().get("catalog").connector().openSource(wiring))
        .isInstanceOf(NonBlocking.class);
  }

  @Test
  void whatASourceReadsUnderAPolicyThatItsFeedHasNotSeenIsNotRenewed() throws Exception {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql(
        "CREATE TABLE p AS SELECT 1 AS id, 'old' AS v; CREATE USER cache; GRANT SELECT ON p TO cache");
    String text = TABLE.formatted("postgres", db.url());
    db.sql(sqlFor(text));
    Fleet fleet = Fleet.read(Files.writeString(directory.resolve("fleet.yaml"), text));
    Wiring wiring = new Node("n", fleet, null, null, running).wiring("catalog", running);
    Source source = fleet.backends().get("catalog").connector().openSource(wiring);
    var table =
        PostgresBackend.at(db.url()).user("cache").table(TableColumns.column("p", "id", "v"));
    Position seen =
        FeedReader.caughtUp(running.own(table.changeTable("catalog_changes").openFeed()))
            .position();
    eventually().until(() -> Outcomes.of("1").after(seen).from(source).get(0), "old"::equals);

    db.sql("CREATE POLICY brief ON p USING (true)");

    assertThat(Outcomes.of("1").after(seen).from(source)).containsExactly("expiring: old");
  }

  @Test
  void whatASourceReadsUnderAPolicyThatItsSeparateFeedHasNotSeenIsNotRenewed() throws Exception {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql("CREATE TABLE p AS SELECT 1 AS id, 'old' AS v");
    String name = "tailblame_catalog.changes";
    String text = FLEET.formatted(Child.freePort(), db.url()).replace("catalog_changes", name);
    db.sql(sqlFor(text));
    Fleet fleet = Fleet.read(Files.writeString(directory.resolve("fleet.yaml"), text));
    Wiring wiring = new Node("n", fleet, null, null, running).wiring("catalog", running);
    Source source = fleet.backends().get("catalog").connector().openSource(wiring);
    var changes = PostgresChangeTable.at(db.url(), name).user("postgres").watch("p", "id");
    Position seen = FeedReader.caughtUp(running.own(changes.openFeed())).position();
    eventually().until(() -> Outcomes.of("1").after(seen).from(source).get(0), "old"::equals);

    db.sql("CREATE POLICY brief ON p USING (true)");

    assertThat(Outcomes.of("1").after(seen).from(source)).containsExactly("expiring: old");
  }

  @Test
  void thePrintedSqlMakesAFeedThatOutlivesItsOnlyRelay() throws Exception {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql("CREATE TABLE p AS SELECT id, 'old' AS v FROM generate_series(1, 2) id");
    int relayPort = Child.freePort();
    db.sql(sqlFor(FLEET.formatted(relayPort, db.url())));
    Resources firstRelay = running.own(new Resources());
    firstRelay.own(start(new RelayCommand(), relayPort));
    int port = running.own(start(new ServerCommand(), 0)).address().port();
    RawClient client = running.own(new RawClient(port));
    awaitRenewal(client);

    firstRelay.close();
    db.sql("UPDATE p SET v = 'new' WHERE id = 1");
    running.own(start(new RelayCommand(), relayPort));
    letTheBoundPass();

    assertThat(hitsPastTheBound(client)).isTrue();
    assertThat(client.call("GET", "catalog:1")).isEqualTo("new");
  }

  @Test
  void aMysqlTableIsServedAndFollowedFromOneSection() throws Exception {
    ScratchMysql db = running.own(new ScratchMysql(ScratchMysql.Flavour.MARIADB));
    db.sql("CREATE TABLE p (id INT, v TEXT); INSERT INTO p VALUES (1, 'old'), (2, 'old')");
    db.sql(
        "CREATE USER cache; GRANT SELECT ON p TO cache;"
            + sqlFor(TABLE.formatted("mysql", db.url())));
    RawClient client =
        running.own(new RawClient(running.own(start(new ServerCommand(), 0)).address().port()));
    awaitRenewal(client);

    db.sql("UPDATE p SET v = 'new' WHERE id = 1");

    assertThat(hitsPastTheBound(client)).isTrue();
    assertThat(client.call("GET", "catalog:1")).isEqualTo("new");
  }

  @Test
  void statusSaysThatAChangeTableGrowsOnlyWhileItIsNotRead() throws Exception {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql(
        "CREATE TABLE p (id int, v text); CREATE ROLE cache;"
            + sqlFor(TABLE.formatted("postgres", db.url())));
    EmbeddedServer server =
        running.own(EmbeddedServer.builder(directory.resolve("fleet.yaml"), "app").open());
    Callable<Boolean> isGrowing =
        () ->
            server
                .cache()
                .engine()
                .measure()
                .backends()
                .get("catalog")
                .conditions()
                .containsKey(Condition.CHANGE_TABLE_GROWING);
    eventually().until(isGrowing);

    db.sql("ALTER ROLE cache LOGIN");

    eventually().until(() -> !isGrowing.call());
  }

  @ParameterizedTest
  @CsvSource({"mysql, jdbc:mysql://localhost/shop", "postgres, jdbc:postgresql://localhost/shop"})
  void aSourcesSqlCoversItsTableAndReplicasAndAMistakeIsNamed(String type, String url)
      throws IOException {
    String fleet = TABLE.formatted(type, url) + "      password: ${NOT_SET}\n";

    assertThat(sqlFor(fleet)).contains("TRIGGER").doesNotContain("heartbeat");
    assertThat(sqlFor(fleet + "      replicas: ['" + url + "']\n"))
        .contains("TRIGGER", "heartbeat");
    assertThat(sqlFor(fleet + "      columns: [v]\n")).contains("either columns");
    assertThat(sqlFor(fleet + "      watch: {p: v}\n")).contains("by its key already");
    assertThat(sqlFor(fleet + "      query: SELECT 1\n")).contains("source.query");
    assertThat(sqlFor(fleet.replace("column: v", "column: v + 1"))).contains("no expression");
  }

  @Test
  void theSqlNeedsNoPasswordAndAMistakeIsNamed() throws IOException {
    String fleet = FLEET.formatted(7500, "jdbc:postgresql://localhost/shop");

    assertThat(sqlFor(fleet + "      password: ${NOT_SET}\n"))
        .contains("CREATE OR REPLACE TRIGGER");
    assertThat(sqlFor(fleet.replace("watch", "wach"))).contains("feed.wach: unknown field");
    assertThat(sqlFor(fleet.replace("catalog_changes", "a.b"))).contains("feed.table", "no schema");
    assertThat(sqlFor(fleet.substring(0, fleet.indexOf("    feed:"))))
        .contains("has no backend whose");
  }

  private static void awaitRenewal(RawClient client) {
    eventually()
        .until(
            () -> {
              client.call("MGET", "catalog:1", "catalog:2");
              return hitsPastTheBound(client);
            });
  }

  private static boolean hitsPastTheBound(RawClient client) throws IOException {
    letTheBoundPass();
    String before = hits(client);
    return "old".equals(client.call("GET", "catalog:2")) && !hits(client).equals(before);
  }

  private static String hits(RawClient client) throws IOException {
    return String.valueOf(client.call("INFO"))
        .replaceAll("(?s).*backend_catalog:.*?hits=(\\d+).*", "$1");
  }

  private String sqlFor(String fleet) throws IOException {
    Path file = Files.writeString(directory.resolve("fleet.yaml"), fleet);
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    Main.withCommands(new CommandLine(new Main()))
        .setOut(out)
        .setErr(out)
        .execute("sql", file.toString());
    return text.toString();
  }

  private Running start(Daemon command, int port) {
    Main.configure(new CommandLine(command))
        .parseArgs(
            "%s --id n%d --listen %2$d --threads 1"
                .formatted(directory.resolve("fleet.yaml"), port)
                .split(" "));
    return command.open();
  }
}
