package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.ChangeSet;
import io.tailblame.sources.testkit.Child;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each feed's own limits are too wide for a heap that many feeds share. */
class ManyFeedsTest {
  private static final int FEEDS = 64;
  private static final KafkaCluster KAFKA = KafkaCluster.at("127.0.0.1:1");

  @ParameterizedTest
  @ValueSource(classes = {Events.class, Transactions.class, Places.class})
  void manyFeedsThatAreBusyAtOnceFitASmallHeap(Class<?> program) throws Exception {
    List<String> command = new ArrayList<>(Child.java(program));
    command.add(command.size() - 1, "-Xmx64m");
    Process feeds = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(feeds.getInputStream().readAllBytes(), UTF_8);
    assertThat(feeds.waitFor()).as(output).isZero();
  }

  static final class Events {
    public static void main(String[] arguments) {
      EventPipeline pipeline = KafkaFeed.ofService(KAFKA).topic("t", "$key").pipeline();
      List<TopicFacts> topics = List.of(new TopicFacts("t", Uuid.ONE_UUID, 4, 0, 0));
      List<ProbedTopics> readers =
          Stream.generate(
                  () ->
                      new ProbedTopics(
                          pipeline, topics, DatabaseHistory.UNWATCHED, "", Clock.SYSTEM))
              .limit(FEEDS)
              .toList();
      for (int number = 0; number < 12_000; number++) {
        for (ProbedTopics reader : readers) {
          reader.take(
              delivered(record("t", number % 4, "x".repeat(50) + number, ""), 0, number / 4));
        }
      }
    }
  }

  static final class Transactions {
    public static void main(String[] arguments) {
      long freeBytes = MemoryBudget.PROCESS.freeBytes();
      List<PendingTransactions> feeds =
          Stream.generate(PendingTransactions::new).limit(FEEDS).toList();
      for (PendingTransactions feed : feeds) {
        assertThatThrownBy(() -> fill(feed)).isInstanceOf(LostChanges.class);
      }
      feeds.forEach(PendingTransactions::close);
      assertThat(MemoryBudget.PROCESS.freeBytes()).isEqualTo(freeBytes);
    }

    private static void fill(PendingTransactions feed) throws LostChanges {
      ChangeSet named = new ChangeSet();
      for (int row = 1; ; row++) {
        feed.add(
            new DebeziumFormat.RowEvent(7, "t", row, List.of(Key.of("" + row)), null), 0, named);
      }
    }
  }

  static final class Places {
    public static void main(String[] arguments) {
      List<ProbePlaces> feeds = Stream.generate(ProbePlaces::new).limit(FEEDS).toList();
      for (long offset = 0; offset < 140_000; offset++) {
        for (ProbePlaces feed : feeds) {
          feed.add(offset, -offset);
        }
      }
    }
  }
}
