package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two brokers, of which the second coordinates every group, and stays listed after its crash. */
class OtherConsumersTest {
  private static final String SETTINGS =
      """
      broker.session.timeout.ms=600000
      offsets.topic.num.partitions=1
      auto.create.topics.enable=false
      """;

  @AutoClose private final ScratchKafka first = new ScratchKafka(SETTINGS);
  @AutoClose private final ScratchKafka second = first.join(1, SETTINGS);

  private static void awaitSuccess(ThrowingCallable step) {
    eventually().untilAsserted(() -> assertThatCode(step).doesNotThrowAnyException());
  }

  @Test
  void whileACoordinatorIsDownOnlyATopicThatHasHadProbesGetsMore() throws Exception {
    first.create(new NewTopic("__consumer_offsets", Map.of(0, List.of(1))));
    String topic = first.create(new NewTopic("prices", Map.of(0, List.of(0))));
    first.send(topic, "key", "value");
    var read = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1));
    awaitSuccess(() -> first.admin().alterConsumerGroupOffsets("billing", read).all().get());
    var topics = List.of(new TopicFacts(topic, Uuid.ZERO_UUID, 1, 0, 0));

    try (KafkaClients clients = first.cluster().connect()) {
      ThrowingCallable check = () -> OtherConsumers.requireNoneNewToProbes(clients, topics);
      second.process.kill();
      assertThatThrownBy(check).hasMessageContaining("cannot tell which consumer groups");

      first.send(topic, "tailblame-probe:other", null, Probes.HEADER, "1");
      awaitSuccess(check);
    }
  }
}
