package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which records carry their values after a restore. The reader starts 1,000 s into each test. */
class LateRecordsTest {
  private final long[] offsets = new long[2];
  private long nowNanos;
  private final ProbedTopics reader =
      new ProbedTopics(
          FeedChecks.unsweptService(KafkaCluster.at("127.0.0.1:1"))
              .topicWithValues("t", "$key", "$header.v")
              .pipeline(),
          List.of(new TopicFacts("t", Uuid.ONE_UUID, offsets.length, 0, 0)),
          DatabaseHistory.UNWATCHED,
          "",
          () -> nowNanos);

  @BeforeEach
  void start() {
    probeAt(1000);
  }

  @Test
  void recordsOnlyNameTheirKeysForAReadersFirstThreeMinutes() {
    assertThat(isCarried(1179, 1179)).isFalse();
    assertThat(isCarried(1180, 1180)).isTrue();
  }

  @Test
  void aRecordThatItsProducerRetriedForAnHourOnlyNamesItsKey() {
    assertThat(isCarried(999, 4600)).isFalse();
    assertThat(isCarried(4600, 4600)).isTrue();
  }

  @Test
  void aRestoreThatOnePartitionAnnouncesStopsTheOthersValuesForThreeMinutes() {
    assertThat(isCarried(2000, 2000)).isTrue();
    deliver(record("t", 0, "{}*", ""), 2000);
    probeAt(2000);

    assertThat(isCarried(2179, 2179)).isFalse();
    assertThat(isCarried(2180, 2180)).isTrue();
  }

  @Test
  void aValueThatWasReadBeforeARestoresAnnouncementDoesNotComeAfterIt() {
    probeAt(2000);
    deliver(record("t", 1, "key", "undone", "v", "2"), 2000);
    deliver(record("t", 0, "{}*", ""), 2000);
    probe(0, 2000);
    Position announced = reader.changesSince(null).join().to();
    probe(1, 2000);

    assertThat(reader.changesSince(announced).join().values()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "it has the same bytes and times as the record of a new write",
      withExceptions = AssertionError.class)
  void anUndoneWriteWhoseRecordIsFirstSentMinutesLaterCarriesNoValue() {
    ProducerRecord<byte[], byte[]> held = record("t", 1, "key", "undone", "v", "2");
    deliver(record("t", 0, "{}*", ""), 1000);
    probeAt(1001);
    probeAt(1600);
    Position before = reader.changesSince(null).join().to();
    deliver(held, 1600);
    probeAt(1600);

    assertThat(reader.changesSince(before).join().values()).isEmpty();
  }

  private boolean isCarried(int sentSecond, int arrivedSecond) {
    probeAt(arrivedSecond);
    Position before = reader.changesSince(null).join().to();
    deliver(record("t", 1, "key", "value", "v", "2"), sentSecond);
    probeAt(arrivedSecond);
    Changes changes = reader.changesSince(before).join();
    assertThat(changes.keys()).containsExactly(Key.of("key"));
    return !changes.values().isEmpty();
  }

  private void probeAt(int second) {
    probe(0, second);
    probe(1, second);
  }

  private void probe(int partition, int second) {
    nowNanos = SECONDS.toNanos(second);
    deliver(record("t", partition, reader.name(), null, Probes.HEADER, "" + nowNanos), second);
  }

  private void deliver(ProducerRecord<byte[], byte[]> sent, int sentSecond) {
    reader.take(delivered(sent, 0, offsets[sent.partition()]++, SECONDS.toMillis(sentSecond)));
  }
}
