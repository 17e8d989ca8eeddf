package io.tailblame.audit;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Four servers, two controllers, two relays and the backends, started as an operator would start
 * them. Each reads its own copy of the fleet file, whose addresses lead through links that can be
 * cut.
 */
final class Fleet {
  private static final int SERVERS = 4;

  record Server(
      Child child,
      int port,
      int httpPort,
      long capacityBytes,
      Link peers,
      List<Link> controllers,
      List<Link> relays) {}

  record Controller(Child child, int port, int httpPort) {}

  record Relay(Child child, int port) {}

  final List<Server> servers = new ArrayList<>();
  final List<Controller> controllers = new ArrayList<>();
  final List<Relay> relays = new ArrayList<>();
  final Child redis;
  final Postgres postgres;
  final Leaks leaks;
  final boolean pool;

  private final String secret = UUID.randomUUID().toString();
  private final String backendPassword = UUID.randomUUID().toString();
  private final Map<Backend, HttpService> services = new EnumMap<>(Backend.class);
  private final Path root;
  private final Release release;
  private final Verdict verdict;
  private final int redisPort;

  /** Below any ephemeral range, so that no connection takes a dead process's port. */
  private int nextPort = 12_000 + (int) (ProcessHandle.current().pid() % 100) * 40;

  Fleet(Path root, boolean pool, Release release, History history, Verdict verdict)
      throws IOException {
    this.root = root;
    this.pool = pool;
    this.release = release;
    this.verdict = verdict;
    Set<Backend> pooled = pool ? EnumSet.complementOf(EnumSet.of(Backend.ACCOUNTS)) : Set.of();
    Key.range(Backend.MEDIA, 1, Backend.MEDIA.keys).forEach(key -> key.value(0));
    leaks = new Leaks(List.of(secret, backendPassword), pooled, verdict);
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
            data, command, Map.of(), () -> answers(redisPort, backendPassword, "DBSIZE"), verdict);
    postgres = new Postgres(root.resolve("postgres"), freePort(), verdict);
  }

  void start() throws IOException, InterruptedException {
    redis.restart();
    postgres.start(backendPassword);
    for (int i = 0; i < 2; i++) {
      int port = freePort();
      int http = freePort();
      String flags = "--listen " + port + " --http " + http;
      String file = file(List.of(), List.of());
      Child child = launch("controller", i, file, flags, () -> !status(http).isEmpty());
      controllers.add(new Controller(child, port, http));
    }
    for (int i = 0; i < 2; i++) {
      int port = freePort();
      int http = freePort();
      String flags = "--listen " + port + " --http " + http;
      String file = file(List.of(), List.of(new Link(port, leaks::onLink)));
      relays.add(new Relay(launch("relay", i, file, flags, () -> !status(http).isEmpty()), port));
    }
    for (int i = 0; i < SERVERS; i++) {
      servers.add(startServer(i));
    }
    for (Child child : product()) {
      child.awaitAnswer();
    }
  }

  private Server startServer(int index) throws IOException {
    int port = freePort();
    int peerPort = freePort();
    int http = freePort();
    var peers = new Link(peerPort, leaks.peerTap("server-" + index));
    List<Link> toControllers = new ArrayList<>();
    for (Controller controller : controllers) {
      toControllers.add(new Link(controller.port(), leaks::onLink));
    }
    List<Link> toRelays = new ArrayList<>();
    for (Relay relay : relays) {
      toRelays.add(new Link(relay.port(), leaks::onLink));
    }
    long capacityMb = 8 + 2L * index;
    String flags =
        "--listen %d --http %d --peer-listen %d --advertise %s --state state --threads 2 --capacity %dMB"
            .formatted(port, http, peerPort, peers.address(), capacityMb);
    String file = file(toControllers, toRelays);
    Child child = launch("server", index, file, flags, () -> answers(port, secret, "INFO"));
    return new Server(child, port, http, capacityMb << 20, peers, toControllers, toRelays);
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
    return new Client(server.child().name, server.port(), secret, server.child()::starts);
  }

  /** Has both databases keep a record of the queries that they get from now on. */
  void logQueries() throws IOException {
    redis("CONFIG SET slowlog-max-len 100000 slowlog-log-slower-than 0");
    postgres.must("ALTER SYSTEM SET log_statement = 'all'");
    postgres.must("SELECT pg_reload_conf()");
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

  Client redisClient() {
    return new Client("redis", redisPort, backendPassword, redis::starts);
  }

  boolean leads(Controller controller) {
    return status(controller.httpPort()).contains("\"LEADING\"");
  }

  /** Those above zero. Empty too if it does not answer. */
  Map<Backend, Double> fetchBudgets(Controller controller) {
    Map<Backend, Double> budgets = meters(controller.httpPort(), "tailblame_fleet_fetch_budget");
    budgets.values().removeIf(budget -> budget <= 0);
    return budgets;
  }

  /** How many of that server's lookups have found an entry too old. */
  long expired(Server server, Backend backend) {
    Double expired = meters(server.httpPort(), "tailblame_expired_total").get(backend);
    return Objects.requireNonNull(expired).longValue();
  }

  private Map<Backend, Double> meters(int httpPort, String name) {
    Map<Backend, Double> meters = new EnumMap<>(Backend.class);
    Pattern meter = Pattern.compile(name + "\\{cache=\"(\\w+)\"} (\\S+)");
    for (Matcher line = meter.matcher(get(httpPort, "/metrics")); line.find(); ) {
      meters.put(
          Backend.valueOf(line.group(1).toUpperCase(Locale.ROOT)), Double.valueOf(line.group(2)));
    }
    return meters;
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

  private Child launch(String role, int index, String file, String flags, BooleanSupplier answers)
      throws IOException {
    String id = role + "-" + index;
    Path directory = Files.createDirectories(root.resolve(id));
    Files.writeString(directory.resolve("fleet.yaml"), file);
    var command =
        List.of("tailblame %s fleet.yaml --id %s %s".formatted(role, id, flags).split(" "));
    var environment = Map.of("AUDIT_SECRET", secret, "AUDIT_PASSWORD", backendPassword);
    var child = new Child(directory, command, environment, answers, verdict);
    child.use(release);
    child.start();
    return child;
  }

  private String file(List<Link> toControllers, List<Link> toRelays) throws IOException {
    try (var template = Objects.requireNonNull(Fleet.class.getResourceAsStream("fleet.yaml"))) {
      String file =
          new String(template.readAllBytes(), StandardCharsets.UTF_8)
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

  private static boolean answers(int port, String password, String command) {
    try (var client = new Client("", port, password, () -> 0)) {
      return client.call(command).isPresent();
    }
  }

  private String status(int httpPort) {
    return get(httpPort, "/status");
  }

  /** Empty if it does not answer. */
  private String get(int httpPort, String path) {
    try {
      var url = URI.create("http://127.0.0.1:" + httpPort + path).toURL();
      var request = (HttpURLConnection) url.openConnection();
      request.setRequestProperty("Authorization", "Bearer " + secret);
      request.setReadTimeout(5000);
      try (var body = request.getInputStream()) {
        return new String(body.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException e) {
      return "";
    }
  }

  private int freePort() throws IOException {
    try (var socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (BindException taken) {
      return freePort();
    }
  }
}
