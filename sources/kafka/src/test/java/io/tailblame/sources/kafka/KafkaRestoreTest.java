package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A broker goes back to a cold copy, and then uses the same leader's epoch and offsets again. */
class KafkaRestoreTest {
  @AutoClose
  private static final ScratchKafka KAFKA =
      new ScratchKafka("broker.session.timeout.ms=3000\nbroker.heartbeat.interval.ms=500");

  private static final String TOPIC = KAFKA.newTopic(1);
  @AutoClose private static OpenFeed witness;
  private static Position lost;

  /** Those of a relay that has no connection from before the restore until after it. */
  private static final Bookmarks CUT_OFF = new Bookmarks();

  private static OpenFeed open() {
    return KafkaFeed.ofService(KAFKA.cluster()).restoresAnnounced().topic(TOPIC, "$key").openFeed();
  }

  private static void restartAfter(String command) throws Exception {
    KAFKA.process.kill();
    assertThat(
            new ProcessBuilder("sh", "-c", command)
                .directory(KAFKA.process.directory().toFile())
                .start()
                .waitFor())
        .isZero();
    KAFKA.process.restart();
  }

  private static void write(String key, int times) {
    try (var producer = KAFKA.producer(Map.of("enable.idempotence", false))) {
      for (int time = 0; time < times; time++) {
        var unused = producer.send(ScratchKafka.record(TOPIC, 0, key, ""));
      }
    }
  }

  private static void readOnce(Bookmarks bookmarks) throws Exception {
    TopicPartition partition = new TopicPartition(TOPIC, 0);
    try (KafkaClients clients = KAFKA.cluster().connect()) {
      var consumer = clients.newConsumer();
      bookmarks.resume(consumer, clients.admin(), List.of(partition), /* replay= */ true);
      bookmarks.stepBack(consumer);
      bookmarks.pass(partition, consumer.poll(Duration.ofSeconds(30)).records(partition));
    }
  }

  @BeforeAll
  static void restoreWhileAServerIsAway() throws Exception {
    restartAfter("cp -a data copy");
    write("undone", 1000);
    readOnce(CUT_OFF);
    witness = open();
    lost = FeedReader.caughtUp(witness).position();
    restartAfter("rm -r data && mv copy data");
    FeedReader.caughtUp(witness);
    write("missed", 1);
    write("later", 2000);
    FeedReader.caughtUp(witness);
  }

  @Test
  void aRelayThatWasCutOffThroughoutFindsAnotherRecordInPlaceOfItsLast() {
    assertThatThrownBy(() -> readOnce(CUT_OFF))
        .hasMessageContaining("no longer has the last record");
  }

  @Test
  void aRelayThatSawTheRestoreResetsTheServer() {
    assertThat(new FeedReader(witness, lost).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void aRelayThatStartedAfterTheRestoreResetsTheServer() {
    try (OpenFeed later = open()) {
      assertThat(new FeedReader(later, lost).catchUp()).contains(FeedReader.EVERYTHING);
    }
  }
}
