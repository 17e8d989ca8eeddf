package io.tailblame.audit;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Four servers, two controllers, two relays and the backends, started as an operator would start
 * them. Each reads its own copy of the fleet file, whose addresses lead through links that can be
 * cut.
 */
final class Fleet {
  static final String NAME = "fleet: audit\n";

  private static final int SERVERS = 4;

  record Server(
      Child child,
      boolean embedded,
      int port,
      HttpPort http,
      long capacityBytes,
      Link peers,
      List<Link> controllers,
      List<Link> relays) {
    void awaitReady() throws IOException {
      child.await(() -> !http.get("/ready").isEmpty());
    }
  }

  record Controller(Child child, int port, HttpPort http) {}

  record Relay(Child child, int port, HttpPort http) {}

  final List<Server> servers = new ArrayList<>();
  final List<Controller> controllers = new ArrayList<>();
  final List<Relay> relays = new ArrayList<>();
  final Child redis;
  final Postgres postgres;
  final Leaks leaks;
  final boolean pool;

  final Access oldAccess;
  final Access newAccess;

  private final String backendPassword = UUID.randomUUID().toString();
  private final Map<Backend, HttpService> services = new EnumMap<>(Backend.class);

  /** Whether it starts on an older release, which the audit's app is not built to embed. */
  private final boolean upgrading;

  private final boolean named;
  private final Path root;
  private final Verdict verdict;
  private final int redisPort;

  /** What apps and scrapers have been given. */
  private volatile Access given;

  /** Below any ephemeral range, so that no connection takes a dead process's port. */
  private int nextPort =
      Integer.parseInt(
          System.getenv()
              .getOrDefault(
                  "AUDIT_FIRST_PORT",
                  Long.toString(12_000 + ProcessHandle.current().pid() % 100 * 80)));

  Fleet(
      Path root,
      boolean pool,
      boolean tls,
      boolean named,
      boolean upgrading,
      History history,
      Verdict verdict)
      throws IOException {
    this.root = root;
    this.pool = pool;
    this.named = named;
    this.upgrading = upgrading;
    this.verdict = verdict;
    oldAccess = new Access(UUID.randomUUID().toString(), tls);
    newAccess = new Access(UUID.randomUUID().toString(), tls);
    given = oldAccess;
    Set<Backend> pooled = pool ? EnumSet.complementOf(EnumSet.of(Backend.ACCOUNTS)) : Set.of();
    Key.range(Backend.MEDIA, 1, Backend.MEDIA.keys).forEach(key -> key.value(0));
    leaks =
        new Leaks(
            List.of(oldAccess.secret(), newAccess.secret(), backendPassword), tls, pooled, verdict);
    for (Backend backend : Backend.ALL) {
      if (backend.isHttp()) {
        services.put(backend, new HttpService(backend, freePort(), history));
      }
    }
    redisPort = freePort();
    Path data = root.resolve("redis");
    // It hands each write to the kernel before it replies, so a kill loses none.
    String flags = "--bind 127.0.0.1 --appendonly yes --appendfsync no --port " + redisPort;
    List<String> command = new ArrayList<>(List.of(("redis-server " + flags).split(" ")));
    command.addAll(
        List.of("--save", "", "--dir", data.toString(), "--requirepass", backendPassword));
    redis =
        new Child(
            data,
            command,
            Map.of(),
            () -> Client.answers(redisPort, this::redisAccess, "DBSIZE"),
            verdict);
    postgres = new Postgres(root.resolve("postgres"), freePort(), verdict);
  }

  void start(Release release) throws Exception {
    redis.restart();
    postgres.start(backendPassword);
    for (int i = 0; i < 2; i++) {
      int port = freePort();
      var http = new HttpPort(freePort(), () -> given);
      String flags = "--listen " + port + " --http " + http.port();
      String file = file(List.of(), List.of());
      Child child = newChild(role("controller"), "controller-" + i, file, flags, http::answers);
      controllers.add(new Controller(child, port, http));
    }
    for (int i = 0; i < 2; i++) {
      int port = freePort();
      var http = new HttpPort(freePort(), () -> given);
      String flags = "--listen " + port + " --http " + http.port();
      String file = file(List.of(), List.of(new Link("relay-" + i, port, leaks::onLink)));
      relays.add(
          new Relay(newChild(role("relay"), "relay-" + i, file, flags, http::answers), port, http));
    }
    for (int i = 0; i < SERVERS; i++) {
      servers.add(newMember(i));
    }
    if (upgrading) {
      product().forEach(child -> child.use(release));
    }
    for (Child child : product()) {
      child.start();
    }
    for (Child child : product()) {
      child.awaitAnswer();
    }
    Threads.forEach(servers, Server::awaitReady).run();
  }

  /** Every other one is embedded in an app, whose own ports need no TLS. */
  Server newMember(int index) throws IOException {
    boolean embedded = index % 2 == 1 && !upgrading;
    Supplier<Access> access = embedded ? () -> new Access("none", false) : () -> given;
    long capacityMb = 8 + 2L * (index % SERVERS);
    return newServer("server-" + index, embedded, capacityMb, file -> file, access);
  }

  /** Stops a process for good, and looks through what it leaves. */
  void retire(Child child) throws IOException, InterruptedException {
    child.end("TERM");
    leaks.inFiles(child.directory);
  }

  List<Server> sidecars() {
    return servers.stream().filter(server -> !server.embedded()).toList();
  }

  void checkPooled(List<Server> among) {
    leaks.checkPooled(among.stream().map(server -> server.child().name).toList());
  }

  /** Starts a server that is no part of the fleet, on a changed copy of its file. */
  Server startVisitor(String name, UnaryOperator<String> change, Access access) throws IOException {
    String seeds = addresses(servers.stream().map(Server::peers).toList());
    UnaryOperator<String> seeded =
        file -> change.apply("cells: {default: [" + seeds + "]}\n" + file);
    Server visitor = newServer(name, false, 8, seeded, () -> access);
    visitor.child().restart();
    return visitor;
  }

  private Server newServer(
      String name,
      boolean embedded,
      long capacityMb,
      UnaryOperator<String> change,
      Supplier<Access> access)
      throws IOException {
    int port = freePort();
    int peerPort = freePort();
    var http = new HttpPort(freePort(), access);
    var peers = new Link("peers to " + name, peerPort, leaks.peerTap(name));
    List<Link> toControllers = new ArrayList<>();
    for (Controller controller : controllers) {
      String link = name + " to " + controller.child().name;
      toControllers.add(new Link(link, controller.port(), leaks::onLink));
    }
    List<Link> toRelays = new ArrayList<>();
    for (Relay relay : relays) {
      toRelays.add(new Link(name + " to " + relay.child().name, relay.port(), leaks::onLink));
    }
    String flags =
        "--listen %d --http %d --peer-listen %d --advertise %s --state state "
                .formatted(port, http.port(), peerPort, peers.address())
            + (embedded ? "--capacity-mb %d" : "--threads 2 --capacity %dMB").formatted(capacityMb);
    String file = change.apply(file(toControllers, toRelays));
    List<String> command = embedded ? Release.current().app() : role("server");
    Child child = newChild(command, name, file, flags, () -> Client.answers(port, access, "INFO"));
    return new Server(
        child, embedded, port, http, capacityMb << 20, peers, toControllers, toRelays);
  }

  private static List<String> role(String role) {
    return List.of(Release.current().launcher(), role);
  }

  void giveNewSecret() {
    given = newAccess;
  }

  /** Those that a well fleet keeps open. */
  List<Link> dialledLinks() {
    List<Link> links = new ArrayList<>();
    for (Server server : servers) {
      links.addAll(server.controllers());
      links.addAll(server.relays());
      if (pool) {
        links.add(server.peers());
      }
    }
    return links;
  }

  List<HttpPort> httpPorts() {
    return Stream.of(
            sidecars().stream().map(Server::http),
            relays.stream().map(Relay::http),
            controllers.stream().map(Controller::http))
        .flatMap(ports -> ports)
        .toList();
  }

  List<Child> product() {
    return Stream.of(
            servers.stream().map(Server::child),
            relays.stream().map(Relay::child),
            controllers.stream().map(Controller::child))
        .flatMap(children -> children)
        .toList();
  }

  HttpService service(Backend backend) {
    return Objects.requireNonNull(services.get(backend));
  }

  Client client(Server server) {
    return new Client(
        server.child().name, server.port(), server.http().access(), server.child()::starts);
  }

  /** Has both databases keep a record of the queries that they get from now on. */
  void logQueries() throws IOException {
    redis("CONFIG SET slowlog-max-len 100000 slowlog-log-slower-than 0");
    postgres.set("log_statement", "all");
  }

  void stopLoggingQueries() throws IOException {
    redis("CONFIG SET slowlog-log-slower-than -1");
    postgres.set("log_statement", "none");
  }

  /** How many times its database has been asked for that key's value since {@link #logQueries}. */
  long queries(Key key) throws IOException {
    String queries =
        key.backend().isRedis()
            ? SafeEncoder.encodeObject(redis("SLOWLOG GET -1")).toString()
            : Files.readString(postgres.child.directory.resolve("log"));
    // The lookbehind passes over Redis's other commands, such as PTTL.
    String pattern = key.backend().isRedis() ? "(?<!PTTL, )" + key : Integer.toString(key.rank());
    return Pattern.compile(pattern).matcher(queries).results().count();
  }

  /** Runs a command, whose words hold no spaces, on a connection of its own. */
  Object redis(String command) throws IOException {
    String[] words = command.split(" ", -1);
    try (Client client = redisClient()) {
      return client
          .call(words[0], SafeEncoder.encodeMany(Arrays.copyOfRange(words, 1, words.length)))
          .orElseThrow(() -> new IOException("Redis refused " + command));
    }
  }

  private Access redisAccess() {
    return new Access(backendPassword, false);
  }

  Client redisClient() {
    return new Client("redis", redisPort, this::redisAccess, redis::starts);
  }

  static boolean refreshes(Child server) throws IOException {
    return Files.readString(server.directory.resolve("fleet.yaml")).contains("refresh: true");
  }

  /** Turns the HTTP backends' {@code refresh} off, or on again, under a running server. */
  static void toggleRefresh(Child server) throws IOException {
    boolean refresh = !refreshes(server);
    edit(server, text -> text.replaceAll("refresh: \\w+", "refresh: " + refresh));
  }

  static void edit(Child child, UnaryOperator<String> change) throws IOException {
    Path file = child.directory.resolve("fleet.yaml");
    Files.move(
        Files.writeString(child.directory.resolve("edited"), change.apply(Files.readString(file))),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private Child newChild(
      List<String> program, String id, String file, String flags, BooleanSupplier answers)
      throws IOException {
    Path directory = Files.createDirectories(root.resolve(id));
    Files.writeString(directory.resolve("fleet.yaml"), file);
    List<String> command = new ArrayList<>(program);
    command.addAll(List.of("fleet.yaml --id %s %s".formatted(id, flags).split(" ")));
    var environment =
        Map.of(
            "AUDIT_SECRET",
            oldAccess.secret(),
            "AUDIT_NEW_SECRET",
            newAccess.secret(),
            "AUDIT_PASSWORD",
            backendPassword);
    return new Child(directory, command, environment, answers, verdict);
  }

  private String file(List<Link> toControllers, List<Link> toRelays) throws IOException {
    try (var template = Objects.requireNonNull(Fleet.class.getResourceAsStream("fleet.yaml"))) {
      String file =
          new String(template.readAllBytes(), StandardCharsets.UTF_8)
              .replace("@fleet\n", named ? NAME : "")
              .replace("@secret", given.equals(oldAccess) ? "AUDIT_SECRET" : "AUDIT_NEW_SECRET")
              .replace("@tls\n", given.tls() ? Certificates.setting(Certificates.FLEET) : "")
              .replace("@pool", Boolean.toString(pool))
              .replace("@deadline", (int) PageJudge.DEADLINE_MS + "ms")
              .replace("@max_fetches", Integer.toString(ServerJudge.MAX_FETCHES))
              .replace("@controllers", addresses(toControllers))
              .replace("@relays", addresses(toRelays))
              .replace("@postgres", postgres.url())
              .replace("@redis", "127.0.0.1:" + redisPort);
      for (var service : services.entrySet()) {
        file = file.replace("@" + service.getKey().label, service.getValue().url());
      }
      return file;
    }
  }

  private static String addresses(List<Link> links) {
    return links.stream().map(Link::address).collect(joining(", "));
  }

  private int freePort() throws IOException {
    try (var socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (BindException taken) {
      return freePort();
    }
  }
}
