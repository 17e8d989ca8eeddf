package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets an outbox's publisher prove to {@linkplain KafkaFeed#ofOutbox feeds} that it is keeping up.
 * Any thread may call it.
 *
 * <pre>{@code
 * OutboxEcho echo = OutboxEcho.of(kafka, "price-probes", "price-events");
 * // Every 100 ms or so:
 * echo.after(connection, () -> publishUntilEmpty(connection));
 * }</pre>
 *
 * <p>It takes the probes that have arrived, has the outbox drained, and then copies those probes to
 * every partition. It talks to Kafka on a thread of its own, so it never holds up the publisher.
 */
public final class OutboxEcho implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutboxEcho.class);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final long RETRY_MILLIS = 1000;
  private static final int MAX_READERS = 1024;

  /**
   * Empties an outbox.
   *
   * @param <E> what it may throw
   */
  @FunctionalInterface
  public interface Drain<E extends Exception> {
    /**
     * Returns only once Kafka has acknowledged, with {@code acks=all}, the record of every write
     * that committed before this call. That includes rows which another publisher has locked.
     */
    void run() throws E;
  }

  private final KafkaCluster cluster;
  private final String name;
  private final TopicPartition probeTopic;
  private final Set<String> topics;
  private final Thread thread;

  // For the latest probe of each reader: its stamp, and then its echo's headers.
  private final Map<String, String> arrived = new ConcurrentHashMap<>();
  private final Map<String, Map<String, String>> drained = new ConcurrentHashMap<>();

  private volatile boolean closed;

  /** Only the echo's own thread touches it. */
  private String logged = "";

  private OutboxEcho(KafkaCluster cluster, String name, String probeTopic, String... topics) {
    if (topics.length == 0 || List.of(topics).contains(probeTopic)) {
      throw new IllegalArgumentException("name the outbox's topics, and another for the probes");
    }
    this.cluster = cluster;
    this.name = name;
    this.probeTopic = new TopicPartition(KafkaFeed.checkTopic(probeTopic), 0);
    this.topics = Stream.of(topics).map(KafkaFeed::checkTopic).collect(Collectors.toSet());
    thread = Tasks.daemons("tailblame-outbox-echo").newThread(this::run);
  }

  /** Starts an echo for the only outbox that writes to these topics. */
  public static OutboxEcho of(KafkaCluster cluster, String probeTopic, String... topics) {
    return named("", cluster, probeTopic, topics);
  }

  /** Starts an echo for one of several outboxes, all of which the feed must list. */
  public static OutboxEcho named(
      String name, KafkaCluster cluster, String probeTopic, String... topics) {
    OutboxEcho echo = new OutboxEcho(cluster, name, probeTopic, topics);
    echo.thread.start();
    return echo;
  }

  /**
   * Drains the outbox and, unless that throws, echoes the probes that had arrived before. The
   * echoes name the database's server, so a publisher that is left on an old primary proves
   * nothing.
   *
   * @param connection the one through which the drain reads the outbox, to PostgreSQL, MySQL or
   *     MariaDB. This first runs one query on it, which reads no table.
   */
  public <E extends Exception> void after(Connection connection, Drain<E> drain)
      throws E, SQLException {
    Map<String, String> taken = new HashMap<>(arrived); // The query may fix the drain's snapshot.
    String server = DatabaseIdentity.serverOf(connection);
    drain.run();
    pass(taken, server);
  }

  /**
   * Does the same for a feed whose {@linkplain KafkaFeed#restoresAnnounced restores are announced}.
   */
  public <E extends Exception> void after(Drain<E> drain) throws E {
    Map<String, String> taken = new HashMap<>(arrived);
    drain.run();
    pass(taken, "");
  }

  private void pass(Map<String, String> taken, String server) {
    taken.forEach(
        (reader, stamp) -> {
          arrived.remove(reader, stamp);
          drained.put(
              reader,
              Map.of(
                  Probes.HEADER,
                  stamp,
                  Probes.OUTBOX_HEADER,
                  name,
                  Probes.DATABASE_HEADER,
                  server));
        });
  }

  private void run() {
    while (!closed) {
      try (KafkaClients clients = cluster.connect()) {
        echo(clients);
      } catch (Throwable e) {
        String reason = Refusal.reasonFor(e);
        if (!closed && !reason.equals(logged)) {
          logged = reason;
          LOG.warn(
              "Cannot echo the probes of {}, and will keep trying: {}", probeTopic.topic(), reason);
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(RETRY_MILLIS));
      }
    }
  }

  private void echo(KafkaClients clients) throws Exception {
    var unused = TopicFacts.of(clients.admin(), topics); // A producer might create them.
    ProbeSender sender = new ProbeSender(clients.newProducer());
    KafkaConsumer<byte[], byte[]> consumer = clients.newConsumer();
    consumer.assign(List.of(probeTopic));
    consumer.endOffsets(List.of(probeTopic)).forEach(consumer::seek);
    // Probes that stop coming may mean a broker that is cut off, which new clients get away from.
    long untilNanos = Long.MAX_VALUE;
    while (!closed && Clock.SYSTEM.nanos() < untilNanos) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
        take(record);
        untilNanos = Clock.SYSTEM.nanos() + TopicFollower.RECONNECT_NANOS;
      }
      for (String reader : List.copyOf(drained.keySet())) {
        Map<String, String> headers = requireNonNull(drained.remove(reader));
        for (String topic : topics) {
          sender.send(sender.partitionsOf(topic), reader, headers);
        }
      }
    }
  }

  private void take(ConsumerRecord<byte[], byte[]> record) {
    byte[] stamp = EventFormat.header(record, Probes.HEADER);
    if (Probes.isProbe(record) && stamp != null) {
      if (arrived.size() >= MAX_READERS) {
        arrived.clear(); // Readers have come and gone while nothing was drained.
      }
      arrived.put(new String(record.key(), UTF_8), new String(stamp, UTF_8));
    }
  }

  /** Does not wait for the thread to close its connections. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
