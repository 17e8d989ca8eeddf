package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The processes of a {@link KafkaTrial}: PostgreSQL, brokers, a pipeline, two relays and a server.
 */
final class TrialRig implements AutoCloseable {
  static final int KEYS = 100_000;
  static final int PARTITIONS = Integer.getInteger("trial.partitions", 12);

  private static final String FLEET =
      """
      cache: 64MB
      relays: [%d, %d]
      backends:
        - name: p
          type: postgres
          source: {url: "%s", user: postgres, query: "SELECT id, id || '=' || v FROM p WHERE id = ANY(?)"}
          feed: {type: kafka, brokers: "%s", proof: %s, %s, database: {url: "%3$s", user: postgres}}
      """;

  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  final ScratchPostgres database = own(new ScratchPostgres());
  final ScratchKafka controller = own(new ScratchKafka(""));
  final List<Child> relays = List.of(own(new Child()), own(new Child()));
  final Child server = own(new Child());
  final int httpPort = Child.freePort();
  final Child writer;

  /** Leads half the partitions. Null unless the trial has faults. */
  final ScratchKafka broker;

  /** The outbox's publisher, or Debezium, or else the writer. */
  final Child publisher;

  private final String brokers;

  TrialRig(String proof, boolean replicated) throws IOException {
    broker = replicated ? own(controller.join(1, "")) : null;
    brokers = (replicated ? broker.address() + "," : "") + controller.address();
    createTopic(proof.equals("debezium") ? "shop.public.p" : "events", PARTITIONS);
    Stream.of("probes", "shop.transaction", "shop." + ProbeTable.NAME)
        .forEach(topic -> createTopic(topic, 1));
    database.sql(
        "CREATE TABLE p (id int PRIMARY KEY, v int); CREATE TABLE outbox (id bigserial PRIMARY KEY, key int)");
    database.sql("INSERT INTO p SELECT generate_series(0, %d), 0; ANALYZE".formatted(2 * KEYS));
    database.sql(ProbeTable.sql(ScratchPostgres.USER));
    writer = app(proof);
    publisher =
        switch (proof) {
          case "debezium" -> own(ScratchDebezium.start(controller, database));
          case "outbox" -> app("publisher");
          default -> writer;
        };
    database.sql("UPDATE p SET v = 0 WHERE id = 0");
    startFleet(proof);
  }

  private void createTopic(String name, int partitions) {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    for (int each = 0; each < partitions; each++) {
      replicas.put(each, broker == null ? List.of(0) : List.of(1 - each % 2, each % 2));
    }
    controller.create(new NewTopic(name, replicas));
  }

  private Child app(String role) {
    Child app = own(new Child());
    app.start(ScratchKafka.java(TrialApp.class, role, "" + app.port(), brokers, database.url()));
    return app;
  }

  private void startFleet(String proof) throws IOException {
    String fields =
        switch (proof) {
          case "debezium" -> "topic_prefix: shop, watch: {p: id}";
          case "outbox" -> "probes: probes, topics: {events: $key}";
          default -> "topics: {events: $key}";
        };
    String fleet =
        FLEET.formatted(
            relays.get(0).port(), relays.get(1).port(), database.url(), brokers, proof, fields);
    String file = Files.writeString(server.directory().resolve("fleet.yaml"), fleet).toString();
    String launcher =
        Path.of(System.getProperty("trial.launcher", "../../tailblame"))
            .toAbsolutePath()
            .toString();
    relays.forEach(
        relay -> relay.start(List.of(launcher, "relay", file, "--listen", "" + relay.port())));
    server.start(
        List.of(
            launcher,
            "server",
            file,
            "--listen",
            "" + server.port(),
            "--http",
            "" + httpPort,
            "--shared-memory",
            "off"));
    eventually()
        .atMost(Duration.ofMinutes(2))
        .until(() -> server.output().lines().anyMatch(line -> line.startsWith("ready")));
  }

  private <T extends AutoCloseable> T own(T process) {
    started.push(process);
    return process;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable process : started) {
      process.close();
    }
  }
}
