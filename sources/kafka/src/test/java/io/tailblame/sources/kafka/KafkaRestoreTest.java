package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A broker goes back to a cold copy, and then uses the same leader's epoch and offsets again. */
class KafkaRestoreTest {
  @AutoClose
  private static final ScratchKafka KAFKA =
      new ScratchKafka("broker.session.timeout.ms=3000\nbroker.heartbeat.interval.ms=500");

  private static final String TOPIC = KAFKA.newTopic(1);
  @AutoClose private static OpenFeed witness;
  private static Position lost;

  private static OpenFeed open() {
    return KafkaFeed.ofService(KAFKA.cluster()).topic(TOPIC, "$key").openFeed();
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

  @BeforeAll
  static void restoreWhileAServerIsAway() throws Exception {
    restartAfter("cp -a data copy");
    write("undone", 1000);
    witness = open();
    lost = FeedReader.caughtUp(witness).position();
    restartAfter("rm -r data && mv copy data");
    FeedReader.caughtUp(witness);
    write("missed", 1);
    write("later", 2000);
    FeedReader.caughtUp(witness);
  }

  @Test
  void aRelayThatSawTheRestoreResetsTheServer() {
    assertThat(new FeedReader(witness, lost).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  @ExpectedToFail("nothing in the topic shows that its offsets have been used before")
  void aRelayThatStartedAfterTheRestoreResetsTheServer() {
    try (OpenFeed later = open()) {
      assertThat(new FeedReader(later, lost).catchUp()).contains(FeedReader.EVERYTHING);
    }
  }
}
