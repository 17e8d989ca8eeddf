package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.testkit.Child;
import io.tailblame.time.Clock;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class RecordFloodTest {
  private static final int PARTITIONS = Position.MAX_LOGS;

  @Test
  void aGigabyteOfRecordsWithNoProbeAndNoReaderFitsASmallHeap() throws Exception {
    Process flood =
        new ProcessBuilder(Child.java(RecordFloodTest.class)).redirectErrorStream(true).start();
    String output = new String(flood.getInputStream().readAllBytes(), UTF_8);

    assertThat(flood.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    EventPipeline pipeline =
        KafkaFeed.ofService(KafkaCluster.at("127.0.0.1:1"))
            .topicWithValues("t", "$key", "$header.v")
            .pipeline();
    List<TopicFacts> topics = List.of(new TopicFacts("t", Uuid.ONE_UUID, PARTITIONS, 0, 0));
    ProbedTopics reader =
        new ProbedTopics(pipeline, topics, DatabaseHistory.UNWATCHED, "", Clock.SYSTEM);
    String padding = "x".repeat(250);
    for (int number = 0; number < 2_000_000; number++) {
      reader.take(
          delivered(
              record("t", number % PARTITIONS, padding + number, padding, "v", "1"),
              0,
              number / PARTITIONS));
    }
  }
}
