package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.Forwarder;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A real broker in a process of its own. Node 0 is also the controller. */
final class ScratchKafka implements AutoCloseable {
  private static final String SETTINGS =
      """
      log.dirs=data
      controller.listener.names=CONTROLLER
      inter.broker.listener.name=BROKERS
      listener.security.protocol.map=CONTROLLER:PLAINTEXT,BROKERS:PLAINTEXT,PLAINTEXT:PLAINTEXT,SECURE:SASL_SSL
      offsets.topic.replication.factor=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      share.coordinator.state.topic.replication.factor=1
      share.coordinator.state.topic.min.isr=1
      share.coordinator.state.topic.num.partitions=1
      log.cleaner.dedupe.buffer.size=2000000
      """;
  private static final AtomicInteger TOPICS = new AtomicInteger();
  private static ScratchKafka shared;

  final Child process = new Child();
  private final int controllerPort;
  private final int brokersPort = Child.freePort();
  private final Forwarder fromBrokers;
  private final Forwarder toController;
  private final Admin admin;
  private final Producer<byte[], byte[]> producer;

  /** Starts a cluster, with more settings for its first node. */
  ScratchKafka(String settings) {
    this(0, Child.freePort(), settings);
  }

  private ScratchKafka(int node, int controllerPort, String settings) {
    this.controllerPort = controllerPort;
    fromBrokers = call(() -> new Forwarder(brokersPort));
    toController = call(() -> new Forwarder(controllerPort));
    String listeners = "PLAINTEXT://" + address() + ",BROKERS://127.0.0.1:";
    String secure =
        settings
            .lines()
            .filter(line -> line.startsWith("SECURE:"))
            .map(line -> "," + line)
            .findAny()
            .orElse("");
    String own =
        String.join(
            "\n",
            "node.id=" + node,
            "process.roles=broker" + (node == 0 ? ",controller" : ""),
            "controller.quorum.voters=0@127.0.0.1:"
                + (node == 0 ? controllerPort : toController.port()),
            "listeners="
                + listeners
                + brokersPort
                + secure
                + (node == 0 ? ",CONTROLLER://127.0.0.1:" + controllerPort : ""),
            "advertised.listeners=" + listeners + fromBrokers.port() + secure,
            settings);
    call(() -> Files.writeString(process.directory().resolve("settings"), SETTINGS + own));
    process.start(java(ScratchKafka.class));
    admin = Admin.create(Map.of("bootstrap.servers", address(), "request.timeout.ms", 3000));
    producer = producer(Map.of());
  }

  /** Returns the broker that lasts as long as this JVM, which no test may stop. */
  static synchronized ScratchKafka shared() {
    if (shared == null) {
      shared = new ScratchKafka("");
    }
    return shared;
  }

  /** Starts another broker of this cluster. */
  ScratchKafka join(int node, String settings) {
    ScratchKafka broker = new ScratchKafka(node, controllerPort, settings);
    eventually()
        .until(
            () ->
                admin.describeCluster().nodes().get().stream().anyMatch(each -> each.id() == node));
    return broker;
  }

  static List<String> java(Class<?> main, String... arguments) {
    List<String> command = new ArrayList<>(Child.java(main));
    command.addAll(
        1,
        List.of("-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=warn"));
    command.addAll(List.of(arguments));
    return command;
  }

  public static void main(String[] arguments) {
    kafka.tools.StorageTool.execute(
        "format -g -t dGFpbGJsYW1lLWNsdXN0ZQ -c settings".split(" "), System.out);
    kafka.Kafka.main(new String[] {"settings"});
  }

  String address() {
    return "127.0.0.1:" + process.port();
  }

  KafkaCluster cluster() {
    return KafkaCluster.at(address());
  }

  Admin admin() {
    return admin;
  }

  Producer<byte[], byte[]> producer(Map<String, Object> more) {
    Map<String, Object> settings =
        new HashMap<>(
            Map.of("bootstrap.servers", address(), "linger.ms", 0, "metadata.max.age.ms", 500));
    settings.putAll(more);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  String newTopic(int partitions) {
    return create(new NewTopic("topic" + TOPICS.incrementAndGet(), partitions, (short) 1));
  }

  String create(NewTopic topic) {
    call(() -> admin.createTopics(List.of(topic)).all().get());
    eventually().ignoreExceptions().until(() -> describe(topic.name()) != null);
    return topic.name();
  }

  TopicDescription describe(String topic) {
    return call(() -> admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
  }

  /** Sends a record, with its headers' names and values in turn, and waits until it is taken. */
  void send(String topic, String key, String value, String... headers) {
    send(record(topic, null, key, value, headers));
  }

  void send(ProducerRecord<byte[], byte[]> record) {
    call(() -> producer.send(record).get());
  }

  static ProducerRecord<byte[], byte[]> record(
      String topic, Integer partition, String key, String value, String... headers) {
    var record = new ProducerRecord<>(topic, partition, bytes(key), bytes(value));
    for (int at = 0; at < headers.length; at += 2) {
      record.headers().add(headers[at], bytes(headers[at + 1]));
    }
    return record;
  }

  /** Returns a record as a consumer would get it. */
  static ConsumerRecord<byte[], byte[]> delivered(
      ProducerRecord<byte[], byte[]> sent, int leaderEpoch, long offset) {
    return new ConsumerRecord<>(
        sent.topic(),
        sent.partition(),
        offset,
        Objects.requireNonNullElse(sent.timestamp(), 0L),
        TimestampType.CREATE_TIME,
        0,
        0,
        sent.key(),
        sent.value(),
        sent.headers(),
        Optional.of(leaderEpoch));
  }

  private static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }

  /** Keeps other brokers from copying its records. Clients still reach it. */
  void cutOffFromReplicas() {
    cut(fromBrokers);
  }

  void cutOffFromController() {
    cut(toController);
  }

  void mendLinks() {
    fromBrokers.moveTo(brokersPort);
    toController.moveTo(controllerPort);
  }

  private static void cut(Forwarder link) {
    link.moveTo(Child.freePort());
    link.silenceOpenConnections();
  }

  static <T> T call(Callable<T> step) {
    try {
      return step.call();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws IOException {
    producer.close(Duration.ZERO);
    admin.close(Duration.ofMillis(1));
    process.close();
    fromBrokers.close();
    toController.close();
  }
}
