package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.time.Clock;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bursts, compaction and moves, as one reader of a service's topics meets them. */
class TopicReadingTest {
  private static final KafkaCluster UNUSED = KafkaCluster.at("127.0.0.1:1");

  private long nowNanos;

  @Test
  void aBurstOfLargeRecordsThatPackWellComesWholeInSmallPolls() throws Exception {
    ScratchKafka kafka = ScratchKafka.shared();
    TopicPartition partition = new TopicPartition(kafka.newTopic(1), 0);
    try (var producer =
        kafka.producer(Map.of("compression.type", "gzip", "max.request.size", 8 << 20))) {
      for (int each = 0; each < 12; each++) {
        producer
            .send(new ProducerRecord<>(partition.topic(), new byte[1], new byte[5 << 20]))
            .get();
      }
    }
    List<Long> offsets = new ArrayList<>();
    try (KafkaClients clients = kafka.cluster().connect()) {
      var consumer = clients.newConsumer();
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      while (consumer.position(partition) < 12) {
        var records = consumer.poll(Duration.ofSeconds(1));
        assertThat(records.count()).isLessThanOrEqualTo(2);
        records.forEach(record -> offsets.add(record.offset()));
      }
    }

    assertThat(offsets).isEqualTo(LongStream.range(0, 12).boxed().toList());
  }

  @Test
  void closingTheClientsNeedsNoClassThatVersion3Lacks() throws Exception {
    try (InputStream code = KafkaClients.class.getResourceAsStream("KafkaClients.class")) {
      assertThat(new String(code.readAllBytes(), ISO_8859_1)).doesNotContain("CloseOptions");
    }
  }

  @Test
  void aGapThatCompactionMayHaveLeftResetsAFeedThatCarriesValues() {
    ProbedTopics reader =
        reader(FeedChecks.unsweptService(UNUSED).topicWithValues("t", "$key", "$header.v"), 1);
    Position before = reader.changesSince(null).join().to();
    nowNanos += SECONDS.toNanos(9);
    reader.take(delivered(record("t", 0, "7", "older", "v", "2"), 0, 2));
    probe(reader, 0, 3);

    assertThat(reader.changesSince(before).join().from()).isNull();
  }

  @Test
  void aNewReaderTakesNoGapForCompactionWhileItsRecordsAreTooNewForThat() {
    var topic = new TopicFacts("t", Uuid.ONE_UUID, 1, DAYS.toNanos(1), DAYS.toNanos(1));
    EventFormat format =
        FeedChecks.unsweptService(UNUSED).topic("t", "$key").pipeline().formats().get("t");
    PartitionChanges partition =
        new PartitionChanges(
            topic,
            format,
            DatabaseHistory.UNWATCHED,
            1,
            new Tally(new Allowance()),
            "",
            () -> nowNanos);
    var sent = new ProducerRecord<>("t", 0, System.currentTimeMillis(), new byte[1], new byte[1]);
    partition.moveTo(delivered(sent, 0, 0));
    partition.moveTo(delivered(sent, 0, 2));
    partition.takeProbe("", 1, nowNanos);
    Position start = new Position(partition.feed().changesSince(null).join().to().epoch(), 0);

    assertThat(partition.feed().changesSince(start).join().from()).isEqualTo(start);
  }

  @Test
  void aBurstInOneOfManyPartitionsResetsNothing() {
    ProbedTopics reader = reader(FeedChecks.unsweptService(UNUSED).topic("t", "$key"), 256);
    Position before = reader.changesSince(null).join().to();
    for (int offset = 1; offset <= 30_000; offset++) {
      reader.take(delivered(record("t", 0, new UUID(0, offset).toString(), ""), 0, offset));
    }
    probe(reader, 0, 30_001);

    assertThat(reader.changesSince(before).join().from()).isEqualTo(before);
  }

  private ProbedTopics reader(KafkaFeed feed, int partitions) {
    var topic = new TopicFacts("t", Uuid.ONE_UUID, partitions, 0, DAYS.toNanos(1));
    ProbedTopics reader =
        new ProbedTopics(
            feed.pipeline(), List.of(topic), DatabaseHistory.UNWATCHED, "", () -> nowNanos);
    for (int partition = 0; partition < partitions; partition++) {
      probe(reader, partition, 0);
    }
    return reader;
  }

  private void probe(ProbedTopics reader, int partition, long offset) {
    reader.take(
        delivered(
            record("t", partition, reader.name(), null, Probes.HEADER, "" + nowNanos), 0, offset));
  }

  @Test
  void aHealthyFeedConnectsAgainWhenItsBrokersNameMoves() {
    ScratchKafka kafka = ScratchKafka.shared();
    AlwaysProven pipeline = new AlwaysProven(Set.of(kafka.newTopic(1)), new AtomicInteger());
    AtomicReference<String> address = new AtomicReference<>("127.0.0.1");
    OpenFeed feed =
        TopicFollower.start(
            kafka.cluster(), pipeline, uncached(host -> InetAddress.getAllByName(address.get())));
    try (feed) {
      int before = eventually().until(pipeline.connections()::get, count -> count > 0);
      address.set("127.0.0.2");

      eventually().until(pipeline.connections()::get, count -> count > before);
    }
  }

  @Test
  void aNameThatRotatesAmongOneClustersAddressesCostsNoConnection() {
    ScratchKafka kafka = ScratchKafka.shared();
    AlwaysProven pipeline = new AlwaysProven(Set.of(kafka.newTopic(1)), new AtomicInteger());
    AtomicInteger answers = new AtomicInteger();
    OpenFeed feed =
        TopicFollower.start(
            KafkaCluster.at(kafka.address().replace("127.0.0.1", "localhost")),
            pipeline,
            uncached(
                host ->
                    InetAddress.getAllByName(
                        host.equals("localhost")
                            ? "127.0.0." + (1 + answers.incrementAndGet() % 3)
                            : host)));
    try (feed) {
      int before = eventually().until(pipeline.connections()::get, count -> count > 0);
      int enough = answers.get() + 10;
      eventually().until(() -> answers.get() > enough);

      assertThat(pipeline.connections()).hasValue(before);
    }
  }

  private static BrokerNames.Resolvers uncached(NameWatch.Resolver dns) {
    return new BrokerNames.Resolvers(dns, dns);
  }

  @Test
  void aFeedLeavesABrokerWhoseOwnNameHasMovedThoughTheJvmStillCachesIt() throws Exception {
    ScratchKafka kafka = ScratchKafka.shared();
    AlwaysProven pipeline = new AlwaysProven(Set.of(kafka.newTopic(1)), new AtomicInteger());
    AtomicReference<String> address = new AtomicReference<>("127.0.0.1");
    NameWatch.Resolver dns =
        host -> InetAddress.getAllByName(host.equals("localhost") ? host : address.get());
    OpenFeed feed =
        TopicFollower.start(
            KafkaCluster.at(kafka.address().replace("127.0.0.1", "localhost")),
            pipeline,
            new BrokerNames.Resolvers(dns, InetAddress::getAllByName));
    try (feed) {
      int before = eventually().until(pipeline.connections()::get, count -> count > 0);
      address.set("127.0.0.2");
      Thread.sleep(2000);

      assertThat(pipeline.connections()).hasValueGreaterThan(before);
    }
  }

  @Test
  void aNameThatTheJvmCachesWronglyStopsProbesOnlyWhileItsBrokerLeads() throws Exception {
    ScratchKafka kafka = ScratchKafka.shared();
    NameWatch.Resolver dns =
        host -> InetAddress.getAllByName(host.equals("localhost") ? host : "127.0.0.2");
    BrokerNames names =
        new BrokerNames(
            KafkaCluster.at(kafka.address().replace("127.0.0.1", "localhost")),
            new BrokerNames.Resolvers(dns, InetAddress::getAllByName));
    names.noteBrokers(kafka.admin());
    List<TopicFacts> led = TopicFacts.of(kafka.admin(), Set.of(kafka.newTopic(1)));

    assertThatCode(() -> names.check(kafka.admin(), List.of())).doesNotThrowAnyException();
    assertThatCode(() -> names.check(kafka.admin(), led)).hasMessageContaining("still caches");
  }

  @Test
  void aListedNameThatOnlyItsAddressWouldReachIsNotDialled() {
    BrokerNames names =
        new BrokerNames(
            KafkaCluster.at(ScratchKafka.shared().address().replace("127.0.0.1", "localhost")),
            new BrokerNames.Resolvers(DatabaseUrlTest::withNoSpelling, InetAddress::getAllByName));

    assertThatCode(() -> names.connect().close()).hasMessageContaining("localhost has moved");
  }

  @Test
  void aFeedInAJvmThatCachesNamesDialsItsNamesNewAddress(@TempDir Path folder) throws Exception {
    ScratchKafka kafka = ScratchKafka.shared();
    int port = Integer.parseInt(kafka.address().replaceFirst(".*:", ""));
    Process app =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + pointNameAt("127.0.0.1", folder),
                "-Dsun.net.inetaddr.ttl=60",
                "--class-path=" + System.getProperty("java.class.path"),
                App.class.getName(),
                "kafka:" + port,
                kafka.newTopic(1))
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    try (var successor = new ServerSocket(port, 10, InetAddress.getByName("127.0.0.2"))) {
      eventually()
          .until(() -> Files.readString(folder.resolve("log")), log -> log.contains("READY"));
      pointNameAt("127.0.0.2", folder);
      successor.setSoTimeout(30_000);

      assertThatCode(() -> successor.accept().close()).doesNotThrowAnyException();
    } finally {
      app.destroyForcibly().waitFor();
    }
  }

  /** Lists every spelling, since the JVM's hosts file heeds case and DNS does not. */
  private static Path pointNameAt(String address, Path folder) throws Exception {
    StringBuilder line = new StringBuilder(address);
    for (int capitals = 0; capitals < 32; capitals++) {
      line.append(' ');
      for (int i = 0; i < 5; i++) {
        line.append((((capitals >> i) & 1) == 0 ? "kafka" : "KAFKA").charAt(i));
      }
    }
    Path next = Files.writeString(folder.resolve("next"), line + "\n");
    return Files.move(next, folder.resolve("hosts"), ATOMIC_MOVE);
  }

  /** Follows a topic until its input ends. A JVM's cache of names is set up only once. */
  static final class App {
    private App() {}

    public static void main(String[] args) throws Exception {
      AlwaysProven pipeline = new AlwaysProven(Set.of(args[1]), new AtomicInteger());
      OpenFeed feed = TopicFollower.start(KafkaCluster.at(args[0]), pipeline);
      try (feed) {
        eventually().until(() -> pipeline.connections().get() > 0);
        System.out.println("READY");
        System.in.readAllBytes();
      }
    }
  }

  private record AlwaysProven(Set<String> topics, AtomicInteger connections)
      implements Pipeline, TopicReader {
    @Override
    public TopicReader newReader(List<TopicFacts> facts, String reason, Clock clock) {
      return this;
    }

    @Override
    public Prober newProber(KafkaClients clients) {
      connections.incrementAndGet();
      return nanos -> {};
    }

    @Override
    public boolean canReplay() {
      return false;
    }

    @Override
    public void take(ConsumerRecord<byte[], byte[]> record) {}

    @Override
    public long settle() {
      return Clock.SYSTEM.nanos();
    }

    @Override
    public void close() {}

    @Override
    public String whyStalled() {
      return "";
    }

    @Override
    public CompletableFuture<Changes> changesSince(Position since) {
      return new CompletableFuture<>();
    }
  }
}
