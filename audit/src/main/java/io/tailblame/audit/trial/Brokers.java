package io.tailblame.audit.trial;

import static java.util.stream.Collectors.joining;

import io.tailblame.audit.Child;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Link;
import io.tailblame.audit.Release;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** A Kafka cluster: a controller, and two brokers that each have a copy of every partition. */
final class Brokers implements Piece {
  static final int PARTITIONS = 6;

  /** Its timeouts are short, so that leaders move within a fault. */
  private static final String SETTINGS =
      """
      log.dirs=data
      controller.listener.names=CONTROLLER
      inter.broker.listener.name=INSIDE
      listener.security.protocol.map=CONTROLLER:PLAINTEXT,INSIDE:PLAINTEXT,CLIENTS:PLAINTEXT
      default.replication.factor=2
      log.cleaner.dedupe.buffer.size=2000000
      log.index.size.max.bytes=100000
      broker.heartbeat.interval.ms=500
      broker.session.timeout.ms=2500
      replica.lag.time.max.ms=3000
      replica.socket.timeout.ms=3000
      leader.imbalance.check.interval.seconds=3
      """;

  /** For the controller to miss a broker, and for writers to find the new leaders. */
  private static final int ELECTION_MS = 3500;

  /**
   * The other broker and the audit's own writers come in by {@code inside}, and the rest by {@code
   * clients}.
   */
  private record Broker(Child child, Circuit clients, Link inside, Link toController) {}

  /** What an operator must do after a restore, beyond what docs/kafka.md says. */
  final List<Task> afterRestore = new ArrayList<>();

  private final Stage stage;
  private final List<Child> nodes = new ArrayList<>();
  private final List<Broker> brokers = new ArrayList<>();

  Brokers(Stage stage) throws Exception {
    this.stage = stage;
    int controller = FreePorts.next();
    addNode("controller", controller, controller, "listeners=CONTROLLER://127.0.0.1:" + controller);
    for (int i = 0; i < 2; i++) {
      int clientPort = FreePorts.next();
      int insidePort = FreePorts.next();
      Circuit clients = stage.fleet.circuitTo(clientPort);
      var inside = new Link("inside", insidePort, bytes -> {});
      var toController = new Link("to the controller", controller, bytes -> {});
      String listeners =
          """
          listeners=CLIENTS://127.0.0.1:%d,INSIDE://127.0.0.1:%d
          advertised.listeners=CLIENTS://%s,INSIDE://%s
          """
              .formatted(clientPort, insidePort, clients.address(), inside.address());
      brokers.add(
          new Broker(
              addNode("broker", clientPort, toController.port(), listeners),
              clients,
              inside,
              toController));
    }
    List<String> format =
        new ArrayList<>(
            List.of(Release.JAVA, "-XX:TieredStopAtLevel=1", "-cp", Release.AUDIT_CLASS_PATH));
    format.addAll(
        Child.words("kafka.tools.StorageTool format -t dGFpbGJsYW1lLWNsdXN0ZQ -c settings"));
    Threads.forEach(nodes, node -> node.runBeside(format, "")).run();
    Threads.forEach(nodes, Child::restart).run();
  }

  private Child addNode(String role, int port, int controllerPort, String listeners)
      throws IOException {
    int id = nodes.size();
    Child node =
        stage.javaProgram("kafka-" + id, port, Release.AUDIT_CLASS_PATH, "kafka.Kafka settings");
    String own =
        "node.id=%d\nprocess.roles=%s\ncontroller.quorum.voters=0@127.0.0.1:%d\n"
            .formatted(id, role, controllerPort);
    Files.writeString(node.directory.resolve("settings"), SETTINGS + own + listeners);
    nodes.add(node);
    return node;
  }

  /** For the fleet and the publisher. */
  String addresses() {
    return brokers.stream().map(broker -> broker.clients().address()).collect(joining(","));
  }

  /** For this process. */
  String insideAddresses() {
    return brokers.stream().map(broker -> broker.inside().address()).collect(joining(","));
  }

  String feed(String fields) {
    return "feed: {type: kafka, brokers: '%s', %s}".formatted(addresses(), fields);
  }

  void createTopic(String name, int partitions) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", insideAddresses()))) {
      admin.createTopics(List.of(new NewTopic(name, partitions, (short) 2))).all().get();
    }
  }

  /** Each way of stopping the process that sends the records. */
  List<Task> faultsOf(Child publisher, SqlPair database) {
    return List.of(
        stage.kill(publisher),
        stage.pause(publisher),
        cutFromAll(List.of(publisher.name)),
        stage.cut(List.of(publisher.name), "the primary", List.of(database.circuit)));
  }

  @Override
  public List<Task> faults() {
    Task backUp =
        () -> {
          Threads.forEach(nodes, node -> node.signal("STOP")).run();
          Threads.forEach(nodes, node -> node.copy("data", "backup")).run();
        };
    Task resume = Threads.forEach(nodes, node -> node.signal("CONT"));
    return List.of(
        () ->
            stage.striker.end(
                stage.striker.pick(brokers).child(), "KILL", Effect.NONE, ELECTION_MS),
        () ->
            stage.striker.pause(
                stage.striker.pick(brokers).child(), Effect.NONE, ELECTION_MS + stage.outageMs()),
        () ->
            stage.striker.hold(
                "kafka", "paused and copied", Effect.NONE, stage.outageMs(), backUp, resume),
        cutFromAll(TrialFleet.RELAYS),
        this::strandRelaysWithAnOldLeader);
  }

  @Override
  public List<Task> loneFaults() {
    return Stream.of(List.<String>of(), TrialFleet.RELAYS)
        .<Task>map(
            cutOff ->
                () -> stage.striker.during("kafka", "restored", Effect.NONE, () -> restore(cutOff)))
        .toList();
  }

  private Task cutFromAll(List<String> callers) {
    return stage.cut(callers, "the brokers", brokers.stream().map(Broker::clients).toList());
  }

  /**
   * The relays reach only a broker that still thinks that it leads, while writes go to the other.
   */
  private void strandRelaysWithAnOldLeader() throws Exception {
    int index = stage.striker.random.nextInt(2);
    Broker old = brokers.get(index);
    List<Link> links = new ArrayList<>(List.of(old.inside(), old.toController()));
    links.addAll(old.clients().from(List.of(TrialFleet.PUBLISHER)));
    links.addAll(brokers.get(1 - index).clients().from(TrialFleet.RELAYS));
    stage.striker.whileCut(
        old.child().name + " and the relays",
        "the rest",
        links,
        "both",
        Effect.NONE,
        () -> Threads.sleep(ELECTION_MS + stage.outageMs()));
  }

  /** Those relays are cut off throughout. Later all restart, as the manual says. */
  private void restore(List<String> cutOff) throws Exception {
    List<Link> links =
        brokers.stream().flatMap(broker -> broker.clients().from(cutOff).stream()).toList();
    stage.striker.whileCut(
        cutOff.toString(),
        "the brokers",
        links,
        "both",
        Effect.NONE,
        () -> {
          Threads.sleep(1000); // They never see these records.
          Threads.forEach(nodes, node -> node.end("KILL")).run();
          Threads.forEach(nodes, node -> node.copy("backup", "data")).run();
          Threads.forEach(nodes, Child::restart).run();
          Threads.runAll(afterRestore);
          Threads.sleep(ELECTION_MS);
        });
    Threads.sleep(ELECTION_MS + stage.outageMs());
    Threads.forEach(
            stage.fleet.relays, relay -> stage.striker.end(relay.child(), "TERM", Effect.NONE, 0))
        .run();
  }
}
