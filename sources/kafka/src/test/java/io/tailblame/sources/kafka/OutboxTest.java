package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.FeedChecks.assertStopsVouching;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OutboxTest implements FeedContract {
  private final ScratchKafka kafka = ScratchKafka.shared();
  private final String topic = kafka.newTopic(3);
  private final String probes = kafka.newTopic(1);
  @AutoClose private final Publisher publisher = new Publisher("");
  @AutoClose private final OpenFeed feed = open();

  /** Drains an outbox over and over, unless it is stuck. */
  private final class Publisher implements AutoCloseable {
    final Queue<String> outbox = new ConcurrentLinkedQueue<>();
    final OutboxEcho echo;
    volatile boolean stuck;
    volatile boolean closed;

    Publisher(String name) {
      echo = OutboxEcho.named(name, kafka.cluster(), probes, topic);
      Tasks.daemons("publisher").newThread(this::run).start();
    }

    private void run() {
      while (!closed) {
        try {
          echo.after(this::drain);
        } catch (IOException e) {
          // It tries again.
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(50));
      }
    }

    private void drain() throws IOException {
      for (String key; !stuck && (key = outbox.poll()) != null; ) {
        kafka.send(topic, null, "{\"sku\": \"" + key + "\"}");
      }
      if (stuck) {
        throw new IOException("the outbox cannot be read");
      }
    }

    @Override
    public void close() {
      closed = true;
      echo.close();
    }
  }

  private OpenFeed open(String... outboxes) {
    return KafkaFeed.ofOutbox(kafka.cluster(), probes, outboxes)
        .restoresAnnounced()
        .topic(topic, "$value.sku")
        .openFeed();
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    publisher.outbox.add(key);
  }

  @Override
  public void delete(String key) {
    publisher.outbox.add(key);
  }

  @Override
  public void stop() {
    publisher.stuck = true;
  }

  @Test
  void aStuckPublisherIsNamedAndTheFeedGoesOnAfterItWithNoReset() throws InterruptedException {
    FeedReader reader = FeedReader.caughtUp(feed);
    publisher.stuck = true;
    write("waiting", "");

    assertStopsVouching(feed, reader.position());
    FeedReader.awaitRefusal(feed, "publisher is running");
    NANOSECONDS.sleep(TopicFollower.RECONNECT_NANOS);
    publisher.stuck = false;

    assertThat(reader.catchUp()).containsExactly("waiting");
  }

  @Test
  void eachOfSeveralOutboxesMustEcho() {
    publisher.close();
    try (Publisher east = new Publisher("east");
        Publisher west = new Publisher("west");
        OpenFeed both = open("east", "west")) {
      FeedReader reader = FeedReader.caughtUp(both);
      west.stuck = true;
      west.outbox.add("w");
      east.outbox.add("e");

      assertStopsVouching(both, reader.position());
      west.stuck = false;
      assertThat(reader.catchUp()).containsExactly("e", "w");
    }
  }

  @Test
  void anEchoFromAnUnlistedOutboxResetsTheFeed() {
    FeedReader reader = FeedReader.caughtUp(feed);
    try (Publisher unlisted = new Publisher("north")) {
      assertThat(FeedChecks.awaitReset(feed, reader.position()))
          .contains("list them all in outboxes");
    }
  }
}
