package io.tailblame.sources.kafka;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Tasks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Kafka's clients with one login, which are closed together. One thread makes and closes them. */
final class KafkaClients implements AutoCloseable {
  /** A record's key or value that is longer is cut to a byte more than this. */
  static final int MAX_RECORD_BYTES = 4 << 20;

  /** Short waits, since evidence is worth nothing after 2 s, and another broker may answer. */
  private static final Map<String, Object> COMMON =
      Map.of(
          "metadata.max.age.ms", 1000,
          "request.timeout.ms", 2000,
          "socket.connection.setup.timeout.ms", 2000,
          "socket.connection.setup.timeout.max.ms", 5000,
          "enable.metrics.push", false,
          "metric.reporters", "");

  private static final Map<String, Object> ADMIN = Map.of("default.api.timeout.ms", 10_000);

  /** A record of an open transaction may tell of a write that reads cannot see yet. */
  private static final Map<String, Object> CONSUMER =
      Map.of(
          "isolation.level",
          "read_committed",
          "auto.offset.reset",
          "none",
          "allow.auto.create.topics",
          false,
          "default.api.timeout.ms",
          10_000,
          "fetch.max.bytes",
          4 << 20,
          "max.poll.records",
          100,
          "receive.buffer.bytes",
          -1);

  private static final AtomicLong NUMBER = new AtomicLong();

  private final Map<String, Object> login;
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final Admin admin;

  private KafkaClients(Map<String, Object> login) {
    this.login = login;
    admin = Admin.create(settings(ADMIN));
    closers.push(() -> admin.close(Duration.ofMillis(1)));
  }

  static KafkaClients open(Map<String, Object> login)
      throws ExecutionException, InterruptedException, Refusal {
    KafkaClients clients = new KafkaClients(login);
    try {
      clients.admin.describeCluster().clusterId().get();
      return clients;
    } catch (ExecutionException | InterruptedException e) {
      clients.close();
      if (e.getCause() instanceof RetriableException) {
        throw new Refusal(
            "no broker answers. Check their addresses, and whether they need TLS or a login");
      }
      throw e;
    }
  }

  Admin admin() {
    return admin;
  }

  /** Returns a consumer that is in no group, and so commits no offset. */
  @SuppressWarnings({
    "deprecation",
    "removal"
  }) // Spring Boot 3.5's client has no other quick close.
  KafkaConsumer<byte[], byte[]> newConsumer() {
    Clipped copier = new Clipped();
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings(CONSUMER), copier, copier) {
          @Override
          public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            copier.polledBytes = 0;
            return super.poll(timeout);
          }
        };
    closers.push(() -> consumer.close(Duration.ZERO));
    return consumer;
  }

  /** Returns a producer for probes. It retries none, since the next probe proves more. */
  Producer<byte[], byte[]> newProducer() {
    return newProducer(
        Map.of(
            "enable.idempotence", false,
            "retries", 0,
            "linger.ms", 0,
            "batch.size", 1024,
            "buffer.memory", 8 << 20,
            "delivery.timeout.ms", 2000,
            "max.block.ms", 5000));
  }

  Producer<byte[], byte[]> newProducer(Map<String, Object> own) {
    var producer =
        new KafkaProducer<>(settings(own), new ByteArraySerializer(), new ByteArraySerializer());
    closers.push(() -> producer.close(Duration.ZERO));
    return producer;
  }

  private Map<String, Object> settings(Map<String, Object> own) {
    Map<String, Object> settings = new HashMap<>(COMMON);
    settings.put("client.id", "tailblame-" + NUMBER.incrementAndGet());
    settings.putAll(login);
    settings.putAll(own);
    return settings;
  }

  @Override
  public void close() {
    boolean interrupted = Thread.interrupted(); // Or each client would throw as it closes.
    while (!closers.isEmpty()) {
      Tasks.runLogged(closers.pop());
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * The client limits a poll's bytes only before they are unpacked. But when a deserializer throws,
   * it returns the records that it has, and begins the next poll with the one that failed.
   */
  private static final class Clipped extends ByteArrayDeserializer {
    long polledBytes;

    /** The client logs this whenever a poll is cut short. */
    @Override
    public String toString() {
      return "no fault: tailblame leaves the rest of these large records for its next poll";
    }

    @Override
    public byte @Nullable [] deserialize(String topic, Headers headers, @Nullable ByteBuffer data) {
      if (data == null) {
        return null;
      }
      if (polledBytes >= 2 * MAX_RECORD_BYTES) {
        throw new SerializationException("this poll is full");
      }
      byte[] bytes = new byte[Math.min(data.remaining(), MAX_RECORD_BYTES + 1)];
      data.get(data.position(), bytes);
      polledBytes += bytes.length;
      return bytes;
    }
  }
}
