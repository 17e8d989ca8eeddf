package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.Hearing;
import io.tailblame.audit.Link;
import io.tailblame.audit.Release;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A fleet with room for all of one backend's keys: three servers, or two in each of three zones.
 */
final class TrialFleet extends Fleet {
  static final int ZONES = 3;
  static final List<String> RELAYS = List.of("relay-0", "relay-1");

  /** The name of an outbox's publisher, or of Debezium. */
  static final String PUBLISHER = "publisher";

  /** The backend's fields, a line each. */
  final List<String> settings = new ArrayList<>(List.of("refresh: true"));

  /** The ways to everything that stands behind the fleet. */
  final List<Circuit> backendCircuits = new ArrayList<>();

  private final Backend backend;
  private final boolean zoned;
  private final Map<String, Circuit> peerCircuits = new HashMap<>();
  private final List<String> serverNames;
  private final List<String> callers = new ArrayList<>(List.of("others", PUBLISHER));

  TrialFleet(Hearing hearing, Choices choices, Backend backend, boolean zoned) {
    super(hearing.root, choices, Set.of(backend), hearing.verdict);
    this.backend = backend;
    this.zoned = zoned;
    serverNames = IntStream.range(0, zoned ? 2 * ZONES : 3).mapToObj(i -> "server-" + i).toList();
    callers.addAll(RELAYS);
    callers.addAll(serverNames);
  }

  void start(Release release) throws Exception {
    start(release, serverNames.size());
  }

  Circuit circuitTo(int port) throws IOException {
    var circuit = new Circuit(callers, port);
    backendCircuits.add(circuit);
    return circuit;
  }

  /** A sidecar and an app. */
  List<Server> zone(int zone) {
    return List.of(servers.get(zone), servers.get(zone + ZONES));
  }

  static List<String> names(List<Server> servers) {
    return servers.stream().map(server -> server.child().name).toList();
  }

  /** The links that some servers dial to others. */
  List<Link> peerLinks(List<Server> from, List<Server> to) {
    return names(to).stream()
        .flatMap(name -> Objects.requireNonNull(peerCircuits.get(name)).from(names(from)).stream())
        .toList();
  }

  /** Writes a process's hosts file, and returns the JVM option that names it. */
  String hostsOption(Path directory) throws IOException {
    String name = directory.getFileName().toString();
    String address = Circuit.addressFor(callers.contains(name) ? name : callers.get(0), callers);
    String machine = Files.readString(Path.of("/proc/sys/kernel/hostname"));
    Path file = Files.createDirectories(directory).resolve("hosts");
    Files.writeString(file, address + " " + Circuit.HOST + "\n127.0.0.1 localhost " + machine);
    return "-Djdk.net.hosts.file=" + file;
  }

  /** What {@code tailblame sql} prints, which is nothing if the backend needs none. */
  String sql(Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("fleet.yaml"), "cache: 8MB\nrelays: [1]\nbackends:\n" + backends());
    var command = new ProcessBuilder(Release.current().launcher(), "sql", file.toString());
    command.environment().put("AUDIT_PASSWORD", BACKEND_PASSWORD);
    command.redirectError(Redirect.appendTo(directory.resolve("log").toFile()));
    return new String(command.start().getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  protected String backends() {
    return "  - name: " + backend.label + "\n" + String.join("\n", settings).indent(4);
  }

  @Override
  protected long capacityMb(int server) {
    return 48;
  }

  @Override
  protected String advertise(String server, Link peers) throws IOException {
    var circuit = new Circuit(callers, peers.port());
    peerCircuits.put(server, circuit);
    return circuit.address();
  }

  /**
   * Heaps are small, so that trials fit side by side. A release that has no zones ignores the zone.
   */
  @Override
  protected Map<String, String> environment(Path directory) throws IOException {
    Map<String, String> environment = new HashMap<>();
    environment.put("JAVA_TOOL_OPTIONS", hostsOption(directory));
    environment.put(
        "TAILBLAME_JAVA_OPTS",
        "-Xmx512m " + System.getenv().getOrDefault("TAILBLAME_JAVA_OPTS", ""));
    int server = serverNames.indexOf(directory.getFileName().toString());
    if (zoned && server >= 0) {
      environment.put("TAILBLAME_ZONE", "zone-" + server % ZONES);
    }
    return environment;
  }
}
