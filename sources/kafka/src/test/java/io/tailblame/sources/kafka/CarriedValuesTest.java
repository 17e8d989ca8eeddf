package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which records carry their values, around the restores of the service's database. */
class CarriedValuesTest {
  private static final String LOAD_DUMP =
      "DROP TABLE IF EXISTS prices; CREATE TABLE prices AS SELECT 'restored' AS price";

  private final ScratchKafka kafka = ScratchKafka.shared();
  private final String topic =
      kafka.create(
          new NewTopic("prices-" + UUID.randomUUID(), 2, (short) 1)
              .configs(Map.of("cleanup.policy", "compact")));

  @AutoClose private final ScratchPostgres database = new ScratchPostgres();

  private final KafkaFeed events =
      KafkaFeed.ofService(kafka.cluster())
          .topicWithValues(topic, "$key", "$header.version")
          .database(database.url(), "cache", null, "prices");

  @BeforeEach
  void makeShop() {
    database.sql("CREATE USER cache; " + LOAD_DUMP);
  }

  @Test
  void aCacheTakesACarriedValueFromACompactedTopicWithNoFetch() {
    try (OpenFeed feed = events.openFeed();
        Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build()) {
      FeedReader.caughtUp(feed);
      // The loader never gives a later version, so only the feed can.
      BackendCache<String> cached =
          cache
              .backend("prices", Codec.utf8())
              .feed(feed)
              .valueVersion(Long::parseLong)
              .build(key -> "1");
      AtomicLong version = new AtomicLong(1);

      eventually()
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                boolean taken = cached.get("key" + version).equals(Optional.of(version.toString()));
                String next = "key" + version.incrementAndGet();
                cached.get(next);
                kafka.send(write(database, next, version.get()));
                return taken && version.get() > 2;
              });
    }
  }

  @Test
  void aWriteThatADumpUndidCarriesNoValueThoughTheNextWriteDoes() throws SQLException {
    assertUndoneWriteOnlyNamesItsKey(() -> database.sql(LOAD_DUMP));
  }

  @Test
  void aWriteThatAColdBackupUndidCarriesNoValueThoughTheNextWriteDoes() throws SQLException {
    copyFiles("data", "backup");
    assertUndoneWriteOnlyNamesItsKey(() -> copyFiles("backup", "data"));
  }

  private void assertUndoneWriteOnlyNamesItsKey(Runnable restore) throws SQLException {
    try (OpenFeed feed = events.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      assertThat(carries(feed, write(database, "first", 2))).isTrue();
      ProducerRecord<byte[], byte[]> held = write(database, "undone", 2);

      restore.run();
      eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));

      assertThat(carries(feed, held)).isFalse();
      assertThat(carries(feed, write(database, "next", 2))).isTrue();
    }
  }

  @Test
  void aRecordWithNoTokenOfThisDatabaseOnlyNamesItsKey() throws SQLException {
    try (OpenFeed feed = events.openFeed();
        ScratchPostgres other = new ScratchPostgres()) {
      FeedReader.caughtUp(feed);
      other.sql("DO $$ BEGIN FOR i IN 1..99 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$");
      other.sql(LOAD_DUMP);

      assertThat(carries(feed, write(other, "key", 2))).isFalse();
      assertThat(carries(feed, record(topic, null, "key", "2", "version", "2"))).isFalse();
      for (String token : new String[] {"", "7", "a b", " ", null}) {
        var record = record(topic, null, "key", "2", "version", "2", DatabaseHistory.HEADER, token);
        assertThat(carries(feed, record)).isFalse();
      }
    }
  }

  @Test
  void aFeedWithNoDatabaseCarriesNoValue() throws SQLException {
    try (OpenFeed feed =
        FeedChecks.unsweptService(kafka.cluster())
            .topicWithValues(topic, "$key", "$header.version")
            .openFeed()) {
      FeedReader.caughtUp(feed);

      assertThat(carries(feed, write(database, "key", 2))).isFalse();
    }
  }

  @Test
  void aNewRelayReplaysNoValueThatARestoreUndid() throws Exception {
    Position afterTheRestore;
    kafka.send(write(database, "key", 2));
    database.sql(LOAD_DUMP);
    try (OpenFeed first = events.openFeed()) {
      afterTheRestore = FeedReader.caughtUp(first).position();
    }

    try (OpenFeed second = events.openFeed()) {
      FeedReader.caughtUp(second);
      Changes replayed = second.changesSince(afterTheRestore).join();

      assertThat(replayed.from()).isEqualTo(afterTheRestore);
      assertThat(replayed.values()).isEmpty();
    }
  }

  @Test
  void aValueThatWasReadBeforeARecordOfEveryKeyDoesNotComeAfterIt() throws SQLException {
    try (OpenFeed feed = events.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      Position lagging = reader.position();
      for (int version = 2; version < 5; version++) {
        assertThat(carries(feed, write(database, 1, "key", version))).isTrue();
      }
      kafka.send(record(topic, 0, "{}*", ""));
      assertThat(reader.catchUp()).contains("{}*");

      Changes changes = feed.changesSince(lagging).join();
      while (!changes.keys().contains(Wildcards.EVERYTHING)) {
        changes = feed.changesSince(changes.to()).join();
      }
      do {
        changes = feed.changesSince(changes.to()).join();
        assertThat(changes.values()).isEmpty();
      } while (changes.more());
    }
  }

  @Test
  void aServerThatHasHadARecordOfEveryKeyGetsNoOlderValueFromARelayThatLags() throws Exception {
    EventPipeline pipeline = events.pipeline();
    var facts = new TopicFacts(topic, Uuid.ONE_UUID, 2, Long.MAX_VALUE, Long.MAX_VALUE);
    DatabaseHistory history = DatabaseHistory.of(pipeline.databases(), Clock.SYSTEM);
    ProbedTopics relay = new ProbedTopics(pipeline, List.of(facts), history, "", Clock.SYSTEM);
    probe(relay, 0, 0);
    probe(relay, 1, 0);
    Position start = relay.changesSince(null).join().to();
    relay.take(delivered(write(database, 1, "undone", 2), 0, 1));
    probe(relay, 1, 2);
    assertThat(relay.changesSince(start).join().values()).hasSize(1);

    Position ahead =
        Position.of(start.epoch(), start.logs(), log -> log == 0 ? 2 : start.offsetIn(log));
    CompletableFuture<Changes> answer = relay.changesSince(ahead);
    relay.take(delivered(record(topic, 0, "{}*", ""), 0, 1));
    probe(relay, 0, 2);

    assertThat(answer.join().keys()).contains(Key.of("undone"));
    assertThat(answer.join().values()).isEmpty();
  }

  private void probe(ProbedTopics relay, int partition, long offset) {
    var probe =
        record(topic, partition, relay.name(), null, Probes.HEADER, "" + Clock.SYSTEM.nanos());
    relay.take(delivered(probe, 0, offset));
  }

  @Test
  void aWriteFromBeforeARecordOfEveryKeyCarriesNoValueThoughLaterWritesDo() throws SQLException {
    try (OpenFeed feed = events.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      ProducerRecord<byte[], byte[]> held = write(database, 1, "undone", 2);
      kafka.send(record(topic, 0, "{}*", ""));
      assertThat(reader.catchUp()).contains("{}*");

      eventually().pollInSameThread().until(() -> carries(feed, write(database, "next", 2)));
      assertThat(carries(feed, held)).isFalse();
    }
  }

  private ProducerRecord<byte[], byte[]> write(ScratchPostgres to, String key, long version)
      throws SQLException {
    return write(to, null, key, version);
  }

  /** Commits a write as the manual says, and returns its record. */
  private ProducerRecord<byte[], byte[]> write(
      ScratchPostgres to, Integer partition, String key, long version) throws SQLException {
    var record = record(topic, partition, key, "" + version, "version", "" + version);
    try (Connection connection = to.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("UPDATE prices SET price = '" + version + "'");
      record.headers().add(KafkaFeed.historyHeader(connection));
      connection.commit();
    }
    return record;
  }

  private boolean carries(OpenFeed feed, ProducerRecord<byte[], byte[]> record) {
    FeedReader reader = FeedReader.caughtUp(feed);
    Position before = reader.position();
    kafka.send(record);
    reader.catchUp();
    Changes changes = feed.changesSince(before).join();
    assertThat(changes.keys()).contains(Key.wrap(record.key()));
    return !changes.values().isEmpty();
  }

  private void copyFiles(String from, String to) {
    database.shutDown();
    database.copy(from, to);
    database.restart();
  }
}
