package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.FeedChecks.assertStopsVouching;
import static io.tailblame.sources.kafka.FeedChecks.awaitReset;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One database, connector and feed serve all the tests, since each takes seconds to start. */
class DebeziumTest implements FeedContract {
  private static final ScratchKafka KAFKA = ScratchKafka.shared();
  @AutoClose private static final ScratchPostgres DATABASE = new ScratchPostgres();
  @AutoClose private static Child connect;
  @AutoClose private static OpenFeed feed;

  private static DebeziumFeed settings() {
    return watchingBothTables().capturesPublication();
  }

  private static DebeziumFeed watchingBothTables() {
    return DebeziumFeed.of(KAFKA.cluster(), "shop", DATABASE.url(), "cache")
        .watch("products", "id")
        .watch("public.prices", "$sku:$currency");
  }

  @BeforeAll
  static void startThePipeline() throws IOException {
    DATABASE.sql(
        """
        CREATE USER cache;
        CREATE TABLE products (id int PRIMARY KEY, name text);
        CREATE TABLE prices (id serial PRIMARY KEY, sku text, currency text);
        ALTER TABLE prices REPLICA IDENTITY FULL;
        CREATE TABLE uncaptured (id int PRIMARY KEY);
        CREATE TABLE unwatched (id serial PRIMARY KEY)
        """);
    DATABASE.sql(settings().sql());
    KAFKA.create(new NewTopic("shop.public.products", 4, (short) 1));
    KAFKA.create(new NewTopic("shop.public.prices", 2, (short) 1));
    connect = ScratchDebezium.start(KAFKA, DATABASE);
    feed = settings().openFeed();
    DATABASE.sql("INSERT INTO products VALUES (-1); INSERT INTO prices DEFAULT VALUES");
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    DATABASE.sql(
        "INSERT INTO products VALUES (%s, '%s') ON CONFLICT (id) DO UPDATE SET name = excluded.name"
            .formatted(key, value));
  }

  @Override
  public void delete(String key) {
    DATABASE.sql("DELETE FROM products WHERE id = " + key);
  }

  @Override
  public void stop() {
    connect.pause();
  }

  @AfterEach
  void wakeTheConnector() {
    connect.resume();
  }

  @Test
  void anUpdateNamesTheRowsOldKeyAndItsNewKey() {
    DATABASE.sql(
        "INSERT INTO prices (sku, currency) VALUES ('a', 'EUR'), (NULL, 'EUR'); INSERT INTO products VALUES (500)");
    FeedReader reader = FeedReader.caughtUp(feed);

    DATABASE.sql(
        "UPDATE prices SET currency = 'GBP'; UPDATE products SET id = 501 WHERE id = 500; INSERT INTO unwatched DEFAULT VALUES");

    assertThat(reader.catchUp()).containsExactly("500", "501", "a:EUR", "a:GBP");
  }

  @Test
  void aLargeTransactionIsNamedWholeOnEitherOfTwoRelays() {
    try (OpenFeed other = settings().openFeed()) {
      FeedReader.caughtUp(feed);
      FeedReader reader = FeedReader.caughtUp(other);
      FeedReader moved = new FeedReader(feed, reader.position());

      DATABASE.sql("INSERT INTO products SELECT generate_series(1000, 5999)");

      assertThat(moved.catchUp()).hasSize(5000);
      assertThat(reader.catchUp()).hasSize(5000);
    }
  }

  @Test
  void aConnectorThatIsKilledAndSendsEventsTwiceCostsNoReset() {
    FeedReader reader = FeedReader.caughtUp(feed);
    DATABASE.sql("INSERT INTO products SELECT generate_series(10000, 11999)");
    connect.kill();
    write("600", "while it is down");
    connect.restart();

    assertThat(reader.catchUp())
        .contains("600", "10000", "11999")
        .doesNotContain(FeedReader.EVERYTHING);
  }

  @Test
  void aConnectorThatLosesItsSlotResetsTheFeed() throws IOException {
    FeedReader reader = FeedReader.caughtUp(feed);
    connect.kill();
    write("700", "never sent");
    eventually()
        .ignoreExceptions()
        .until(() -> DATABASE.sql("SELECT pg_drop_replication_slot('debezium')").isEmpty());
    Files.deleteIfExists(connect.directory().resolve("offsets"));
    connect.restart();

    assertThat(awaitReset(feed, reader.position())).contains("skipped some changes");
  }

  @Test
  void aTableThatTheConnectorLeavesOutIsRefusedEvenIfItsTopicExists() {
    KAFKA.create(new NewTopic("shop.public.uncaptured", 1, (short) 1));
    DATABASE.sql("INSERT INTO uncaptured VALUES (1)");
    try (OpenFeed blind = settings().watch("uncaptured", "id").openFeed()) {
      FeedReader.awaitRefusal(blind, "nothing shows that the connector captures public.uncaptured");
    }
  }

  @Test
  void aTruncateResetsTheFeedThoughDebeziumSkipsIt() {
    FeedReader reader = FeedReader.caughtUp(feed);
    DATABASE.sql("TRUNCATE products");

    assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void aReloadResetsTheFeedWhichGoesOnWithNoNewWrite() {
    try (OpenFeed waitsForWrites = watchingBothTables().openFeed()) {
      eventually()
          .until(
              () -> {
                write("903", "proof");
                DATABASE.sql("INSERT INTO prices DEFAULT VALUES");
                return FeedReader.verdict(waitsForWrites).equals(FeedReader.FOLLOWED);
              });
      FeedReader reader = FeedReader.caughtUp(waitsForWrites);
      DATABASE.sql("SELECT pg_reload_conf()");

      eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
      assertThat(reader.catchUp()).isEmpty();
    }
  }

  @Test
  void aCommitThatWaitsForAStandbyIsNamedOnlyOnceReadsSeeIt() {
    String waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    FeedReader reader = FeedReader.caughtUp(feed);
    try {
      requireStandby("absent", reader);
      CompletableFuture<Void> commit = CompletableFuture.runAsync(() -> write("800", "unseen"));
      eventually().until(() -> DATABASE.sql("SELECT count(*)" + waiting).equals("1"));
      assertStopsVouching(feed, reader.position());
      FeedReader.awaitRefusal(feed, "synchronous standbys");
      DATABASE.sql("SELECT pg_cancel_backend(pid)" + waiting); // That ends only the wait.
      commit.join();

      assertThat(reader.catchUp()).containsExactly("800");
    } finally {
      requireStandby("", reader);
    }
  }

  private static void requireStandby(String name, FeedReader reader) {
    DATABASE.sql("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
    DATABASE.sql("SELECT pg_reload_conf()");
    DATABASE.sql("CHECKPOINT"); // It is the checkpointer that applies the setting.
    eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
  }

  @Test
  void twoFeedsOfOneProcessShareTheirProbes() {
    try (OpenFeed other = settings().openFeed()) {
      DATABASE.sql(
          "SELECT pg_create_logical_replication_slot('tailblame_0_0_0_0', 'test_decoding')");
      FeedReader.caughtUp(feed);
      FeedReader.caughtUp(other);
      String writers =
          DATABASE.sql(
              """
              SELECT count(DISTINCT substring(data FROM 'reader.text.:''([^'']+)'))
              FROM pg_logical_slot_get_changes('tailblame_0_0_0_0', NULL, NULL)
              """);
      DATABASE.sql("SELECT pg_drop_replication_slot('tailblame_0_0_0_0')");

      assertThat(writers).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "skip.messages.without.change=true, skip.messages.without.change",
    "skipped.operations=d, skipped.operations",
    "skipped.operations=c, skipped.operations"
  })
  void aConnectorThatIsEditedToLeaveWritesOutStopsTheFeed(String setting, String reason)
      throws Exception {
    FeedReader reader = FeedReader.caughtUp(feed);
    ScratchDebezium.reconfigure(connect, DATABASE, setting);
    try {
      eventually()
          .until(
              () -> {
                write("900", setting);
                return FeedReader.verdict(feed);
              },
              verdict -> verdict.contains(reason));
    } finally {
      ScratchDebezium.reconfigure(connect, DATABASE, "");
    }
    assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void noWriteIsMissedOnceItsTableIsTakenOffTheConnectorsList() throws Exception {
    try (OpenFeed wary =
            DebeziumFeed.of(KAFKA.cluster(), "shop", DATABASE.url(), "cache")
                .watch("products", "id")
                .openFeed();
        Connection busy = DATABASE.connect()) {
      writeUntilItVouches(wary);
      FeedReader reader = FeedReader.caughtUp(wary);
      ScratchDebezium.reconfigure(connect, DATABASE, "table.exclude.list=public.products");
      try {
        // A session that is never idle adds nothing to PostgreSQL's statistics.
        Jdbc.execute(busy, "BEGIN; INSERT INTO products VALUES (901); COMMIT AND CHAIN");
        assertStopsVouching(wary, reader.position());
        FeedReader.awaitRefusal(wary, "running connector captures public.products");
      } finally {
        ScratchDebezium.reconfigure(connect, DATABASE, "");
      }
      writeUntilItVouches(wary);

      assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);
    }
  }

  private void writeUntilItVouches(OpenFeed wary) {
    eventually()
        .until(
            () -> {
              write("902", "proof");
              return !wary.changesSince(null).isCompletedExceptionally();
            });
  }

  @Test
  void nothingIsVouchedForOnceTheAddressHasLeftThePrimary() throws IOException {
    try (Forwarder address = new Forwarder(DATABASE);
        OpenFeed moved =
            DebeziumFeed.of(
                    KAFKA.cluster(),
                    "shop",
                    "jdbc:postgresql://127.0.0.1:" + address.port() + "/postgres",
                    "cache")
                .watch("products", "id")
                .capturesPublication()
                .openFeed()) {
      FeedReader reader = FeedReader.caughtUp(moved);
      address.moveTo(Child.freePort());
      assertStopsVouching(moved, reader.position());
    }
  }
}
