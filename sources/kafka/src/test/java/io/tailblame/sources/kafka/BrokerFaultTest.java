package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.FeedChecks.awaitReset;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two brokers, of which the second leads each topic at first, and suffers each fault. */
class BrokerFaultTest {
  private static final String QUICK =
      """
      broker.session.timeout.ms=3000
      broker.heartbeat.interval.ms=500
      replica.lag.time.max.ms=2000
      replica.socket.timeout.ms=2000
      request.timeout.ms=2000
      controller.socket.timeout.ms=2000
      auto.create.topics.enable=false
      """;

  @AutoClose private static final ScratchKafka FIRST = new ScratchKafka(QUICK);
  @AutoClose private static final ScratchKafka SECOND = FIRST.join(1, QUICK);

  private final String topic = "t" + UUID.randomUUID();
  private final TopicPartition partition = new TopicPartition(topic, 0);
  @AutoClose private OpenFeed feed;
  private FeedReader reader;

  @BeforeEach
  void followATopicThatTheSecondBrokerLeads() {
    eventually().until(() -> FIRST.admin().describeCluster().nodes().get().size() == 2);
    FIRST.create(new NewTopic(topic, Map.of(0, List.of(1, 0))));
    feed =
        FeedChecks.unsweptService(KafkaCluster.at(SECOND.address(), FIRST.address()))
            .topic(topic, "$key")
            .openFeed();
    reader = FeedReader.caughtUp(feed);
    assertThat(leader()).isEqualTo(1);
  }

  @AfterEach
  void mend() {
    SECOND.mendLinks();
  }

  private int leader() {
    var leader = FIRST.describe(topic).partitions().get(0).leader();
    return leader == null ? -1 : leader.id();
  }

  /** Uses a new producer for each try, since one may keep to a broker that is cut off. */
  private void write(int number, String key) {
    eventually()
        .ignoreExceptions()
        .until(
            () -> {
              var producer =
                  FIRST.producer(Map.of("enable.idempotence", false, "max.block.ms", 1000));
              try {
                return producer.send(record(topic, number, key, "")).get(2, SECONDS).hasOffset();
              } finally {
                producer.close(Duration.ZERO);
              }
            });
  }

  @Test
  void aLeaderThatIsKilledCostsNoReset() {
    write(0, "before");
    SECOND.process.kill();
    try {
      write(0, "after");
      assertThat(reader.catchUp()).containsExactly("after", "before");
    } finally {
      SECOND.process.restart();
    }
  }

  @Test
  void aLeaderThatIsCutOffVouchesForNoWriteToItsSuccessor() {
    SECOND.cutOffFromController();
    SECOND.cutOffFromReplicas();
    write(0, "elsewhere");

    assertThat(reader.catchUp()).containsExactly("elsewhere");
  }

  @Test
  void aNewPartitionIsFoundThoughTheOnlyListedBrokerNeverHearsOfIt() throws Exception {
    String growing = FIRST.create(new NewTopic("growing", Map.of(0, List.of(0))));
    try (OpenFeed misled =
        FeedChecks.unsweptService(SECOND.cluster()).topic(growing, "$key").openFeed()) {
      Position position = FeedReader.caughtUp(misled).position();
      SECOND.cutOffFromController();
      eventually()
          .ignoreExceptions() // The request may go to the broker that is cut off.
          .until(
              () ->
                  FIRST
                          .admin()
                          .createPartitions(
                              Map.of(growing, NewPartitions.increaseTo(2, List.of(List.of(0)))))
                          .all()
                          .get(4, SECONDS)
                      == null);

      assertThat(awaitReset(misled, position)).contains("has new partitions");
    }
  }

  @Test
  void aForcedUncleanElectionResetsTheFeedOnANewRelayToo() throws Exception {
    SECOND.cutOffFromReplicas();
    write(0, "lost");
    assertThat(new FeedReader(feed, reader.position()).catchUp()).containsExactly("lost");
    SECOND.process.kill();
    try {
      eventually().until(() -> leader() == -1);
      FIRST.admin().electLeaders(ElectionType.UNCLEAN, Set.of(partition)).all().get();

      assertThat(awaitReset(feed, reader.position())).contains("lost records");
      try (OpenFeed later =
          FeedChecks.unsweptService(FIRST.cluster()).topic(topic, "$key").openFeed()) {
        assertThat(awaitReset(later, reader.position())).contains("may have lost records");
      }
    } finally {
      SECOND.process.restart();
    }
  }

  @Test
  void aTopicThatIsMadeAgainResetsTheFeed() throws Exception {
    FIRST.admin().deleteTopics(List.of(topic)).all().get();
    FIRST.create(new NewTopic(topic, Map.of(0, List.of(0))));

    assertThat(awaitReset(feed, reader.position())).contains(topic);
    reader.catchUp();
    write(0, "anew");
    assertThat(reader.catchUp()).containsExactly("anew");
  }

  @Test
  void recordsThatAreDeletedUnreadResetTheFeed() throws Exception {
    try (var producer = FIRST.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction(); // The feed cannot read past it.
      long offset = producer.send(record(topic, 0, "unread", "")).get().offset();
      FIRST
          .admin()
          .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset + 1)))
          .all()
          .get();
      producer.commitTransaction();
    }

    assertThat(awaitReset(feed, reader.position())).contains("Check its retention");
  }
}
