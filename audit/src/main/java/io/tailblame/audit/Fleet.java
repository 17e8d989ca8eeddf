package io.tailblame.audit;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Servers, two controllers and two relays, started as an operator would start them. Each reads its
 * own copy of the fleet file, whose addresses lead through links that can be cut.
 */
public abstract class Fleet {
  /** The manual allows a server this long to start, with its warm-up. */
  private static final int START_S = 115;

  /**
   * Audits that run side by side are other fleets, or their servers would end each other's caches.
   */
  public static final String NAME = "fleet: audit-" + ProcessHandle.current().pid() + "\n";

  public static final String BACKEND_PASSWORD = UUID.randomUUID().toString();

  /** {@code upgrading} says that it starts on an older release, which the app cannot embed. */
  public record Choices(boolean pool, boolean tls, boolean named, boolean upgrading) {}

  public record Server(
      Child child,
      boolean embedded,
      int port,
      HttpPort http,
      long capacityBytes,
      Link peers,
      List<Link> controllers,
      List<Link> relays) {
    public void awaitReady() throws IOException {
      child.await(() -> !http.get("/ready").isEmpty(), START_S);
    }
  }

  public record Controller(Child child, int port, HttpPort http) {}

  public record Relay(Child child, int port, HttpPort http) {}

  public final List<Server> servers = new ArrayList<>();
  public final List<Controller> controllers = new ArrayList<>();
  public final List<Relay> relays = new ArrayList<>();

  public final Leaks leaks;
  public final boolean pool;

  public final Access oldAccess;
  public final Access newAccess;

  protected final Choices choices;
  private final Path root;
  private final Verdict verdict;

  /** What apps and scrapers have been given. */
  private volatile Access given;

  /** Only the values of {@code poolable} backends may cross between servers. */
  public Fleet(Path root, Choices choices, Set<Backend> poolable, Verdict verdict) {
    this.root = root;
    this.choices = choices;
    this.verdict = verdict;
    pool = choices.pool();
    oldAccess = new Access(UUID.randomUUID().toString(), choices.tls());
    newAccess = new Access(UUID.randomUUID().toString(), choices.tls());
    given = oldAccess;
    List<String> secrets = List.of(oldAccess.secret(), newAccess.secret(), BACKEND_PASSWORD);
    leaks = new Leaks(secrets, choices.tls(), pool ? poolable : Set.of(), verdict);
  }

  /** The lines of the fleet file that follow {@code backends:}. */
  protected abstract String backends() throws IOException;

  /** Whether the fleet file lists the {@link Kind}s. */
  public boolean hasKinds() {
    return false;
  }

  protected abstract long capacityMb(int server);

  /** The address that leads a server's peers into that link. */
  protected String advertise(String server, Link peers) throws IOException {
    return peers.address();
  }

  /** More of a process's environment. */
  protected Map<String, String> environment(Path directory) throws IOException {
    return Map.of();
  }

  protected final void start(Release release, int serverCount) throws Exception {
    if (choices.tls()) {
      Certificates.make(root);
    }
    for (int i = 0; i < 2; i++) {
      int port = FreePorts.next();
      var http = new HttpPort(FreePorts.next(), () -> given);
      String flags = "--listen " + port + " --http " + http.port();
      String file = file(List.of(), List.of());
      Child child = newChild(role("controller"), "controller-" + i, file, flags, http::answers);
      controllers.add(new Controller(child, port, http));
    }
    for (int i = 0; i < 2; i++) {
      int port = FreePorts.next();
      var http = new HttpPort(FreePorts.next(), () -> given);
      String flags = "--listen " + port + " --http " + http.port();
      String file = file(List.of(), List.of(new Link("relay-" + i, port, leaks::onLink)));
      relays.add(
          new Relay(newChild(role("relay"), "relay-" + i, file, flags, http::answers), port, http));
    }
    for (int i = 0; i < serverCount; i++) {
      servers.add(newMember(i));
    }
    if (choices.upgrading()) {
      product().forEach(child -> child.use(release));
    }
    for (Child child : product()) {
      child.start();
    }
    for (Child child : product()) {
      child.awaitStart();
    }
    Threads.forEach(servers, Server::awaitReady).run();
  }

  /** Every other one is embedded in an app, whose own ports need no TLS. */
  public Server newMember(int index) throws IOException {
    boolean embedded = index % 2 == 1 && !choices.upgrading();
    Supplier<Access> access = embedded ? () -> new Access("none", false) : () -> given;

    return newServer("server-" + index, embedded, capacityMb(index), file -> file, access);
  }

  /** Stops a process for good, and looks through what it leaves. */
  public void retire(Child child) throws IOException, InterruptedException {
    child.end("TERM");
    leaks.inFiles(child.directory);
  }

  /** Call it while every feed has been honest. */
  public void checkNoFeedAccused() throws IOException {
    for (Server server : servers) {
      Child child = server.child();
      verdict.check(
          Promise.NO_FALSE_ALARM, !child.hasLogged("with no word from its feed"), () -> child.name);
    }
  }

  public List<Server> sidecars() {
    return servers.stream().filter(server -> !server.embedded()).toList();
  }

  /** The release that an upgrade starts on does not. */
  public boolean servesHttpPages(Server server) {
    return !server.embedded() && !choices.upgrading();
  }

  public void checkPooled(List<Server> among) {
    leaks.checkPooled(among.stream().map(server -> server.child().name).toList());
  }

  /** Starts a server that is no part of the fleet, on a changed copy of its file. */
  public Server startVisitor(String name, UnaryOperator<String> change, Access access)
      throws IOException {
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
    int port = FreePorts.next();
    int peerPort = FreePorts.next();
    var http = new HttpPort(FreePorts.next(), access);
    var peers = new Link("peers to " + name, peerPort, () -> leaks.peerTaps(name));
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
                .formatted(port, http.port(), peerPort, advertise(name, peers))
            + (embedded ? "--capacity-mb %d" : "--threads 2 --capacity %dMB").formatted(capacityMb);
    String file = change.apply(file(toControllers, toRelays));
    List<String> command = embedded ? Release.current().app() : role("server");
    Child child = newChild(command, name, file, flags, () -> Client.answers(port, access, "INFO"));
    child.allowStartsOf(START_S); // Its port may open only after the warm-up.
    return new Server(
        child, embedded, port, http, capacityMb << 20, peers, toControllers, toRelays);
  }

  private static List<String> role(String role) {
    return List.of(Release.current().launcher(), role);
  }

  public void giveNewSecret() {
    given = newAccess;
  }

  /** Those that a well fleet keeps open. */
  public List<Link> dialledLinks() {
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

  public List<HttpPort> httpPorts() {
    return Stream.of(
            sidecars().stream().map(Server::http),
            relays.stream().map(Relay::http),
            controllers.stream().map(Controller::http))
        .flatMap(ports -> ports)
        .toList();
  }

  public List<Child> product() {
    return Stream.of(
            servers.stream().map(Server::child),
            relays.stream().map(Relay::child),
            controllers.stream().map(Controller::child))
        .flatMap(children -> children)
        .toList();
  }

  public Client client(Server server) {
    return new Client(
        server.child().name, server.port(), server.http().access(), server.child()::starts);
  }

  public static boolean refreshes(Child server) throws IOException {
    return Files.readString(server.directory.resolve("fleet.yaml")).contains("refresh: true");
  }

  /** Turns the HTTP backends' {@code refresh} off, or on again, under a running server. */
  public static void toggleRefresh(Child server) throws IOException {
    boolean refresh = !refreshes(server);
    edit(server, text -> text.replaceAll("refresh: \\w+", "refresh: " + refresh));
  }

  public static void edit(Child child, UnaryOperator<String> change) throws IOException {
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
    Map<String, String> environment = new HashMap<>(environment(directory));
    environment.put("AUDIT_SECRET", oldAccess.secret());
    environment.put("AUDIT_NEW_SECRET", newAccess.secret());
    environment.put("AUDIT_PASSWORD", BACKEND_PASSWORD);
    return new Child(directory, command, environment, answers, verdict);
  }

  private String file(List<Link> toControllers, List<Link> toRelays) throws IOException {
    return template("fleet.yaml")
            .replace("@fleet\n", choices.named() ? NAME : "")
            .replace("@secret", given.equals(oldAccess) ? "AUDIT_SECRET" : "AUDIT_NEW_SECRET")
            .replace("@tls\n", given.tls() ? Certificates.setting(Certificates.FLEET) : "")
            .replace("@pool", Boolean.toString(pool))
            .replace("@deadline", (int) PageJudge.DEADLINE_MS + "ms")
            .replace("@controllers", addresses(toControllers))
            .replace("@relays", addresses(toRelays))
        + backends()
        + (hasKinds() ? Kind.setting() : "");
  }

  protected static String template(String name) throws IOException {
    try (var template = Fleet.class.getResourceAsStream("/io/tailblame/audit/" + name)) {
      return new String(Objects.requireNonNull(template).readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String addresses(List<Link> links) {
    return links.stream().map(Link::address).collect(joining(", "));
  }
}
