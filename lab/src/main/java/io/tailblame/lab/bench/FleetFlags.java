package io.tailblame.lab.bench;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.cluster.link.Security;
import io.tailblame.disk.DiskSettings;
import io.tailblame.internal.peer.Pool;
import io.tailblame.lab.app.App;
import io.tailblame.lab.fleet.Launch;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Ports;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.rival.Rival;
import io.tailblame.lab.scenario.Event;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Units;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how many processes run, and where. A bad one is a {@link ConfigException}. */
final class FleetFlags {
  private static final int MAX_PORT = 65_535;
  private static final int MAX_PAGES_A_SECOND = 1_000_000;
  private static final int MAX_HELPERS = 100;
  private static final int BACKENDS_A_PROCESS = 10;
  private static final long LEAST_JVM_BYTES = 300 << 20;

  /** How long after a run's end the driver may still wait for its apps. */
  private static final long LAST_REPLIES_NANOS = MINUTES.toNanos(1);

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Server i speaks the Redis protocol on port P+i. Default: free ports.")
  private @Nullable Integer port;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Replaces the number of servers, and scales traffic and workers with it.")
  private @Nullable Integer servers;

  @Option(
      names = "--rate",
      paramLabel = "PAGES",
      description = "Scales traffic to this peak of pages a second, and workers with it.")
  private @Nullable Integer rate;

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description = "Divides the sizes of caches, disks and values by this.")
  private int shrink = 1;

  @Option(
      names = "--cell-size",
      paramLabel = "N",
      description = "The most servers in a cell. Default: 64.")
  private @Nullable Integer cellSize;

  @Option(names = "--controllers", paramLabel = "N", description = "Default: 2.")
  private @Nullable Integer controllers;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description = "Default: 0, for direct feeds; 2 under --chaos or with relays_down.")
  private @Nullable Integer relays;

  @Option(
      names = "--backend-processes",
      paramLabel = "N",
      description = "Default: one for every ten backends.")
  private @Nullable Integer backendProcesses;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "Adds a JVM option for the servers.")
  private List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--jars",
      paramLabel = "DIR",
      description = "Runs servers, relays and controllers from these jars of another release.")
  private @Nullable Path jars;

  @Option(
      names = "--cpus",
      paramLabel = "FIRST-LAST",
      description = "Keeps servers, relays and controllers on these processors (Linux).")
  private @Nullable String cpus;

  @Option(
      names = "--servers-on",
      paramLabel = "HOST",
      split = ",",
      description = "Spreads the servers over these machines.")
  private List<String> serverHosts = new ArrayList<>();

  @Option(
      names = "--backends-on",
      paramLabel = "HOST",
      split = ",",
      description = "The machines for backends, controllers and relays.")
  private List<String> backendHosts = new ArrayList<>();

  @Option(
      names = "--controllers-on",
      paramLabel = "HOST",
      split = ",",
      description = "With --backends-on: other machines for the controllers.")
  private List<String> controllerHosts = new ArrayList<>();

  @Option(
      names = "--load-on",
      paramLabel = "HOST",
      split = ",",
      description = "With --servers-on: the machines that send the pages. Default: that of bench.")
  private List<String> loadHosts = new ArrayList<>();

  @Option(
      names = "--no-pages-on",
      paramLabel = "HOST",
      split = ",",
      description = "With --servers-on: machines whose servers pool but get no pages.")
  private List<String> pagelessHosts = new ArrayList<>();

  private Launch.@Nullable Embedding app;

  /** Puts each server, with the cache of this name, inside an app that makes its own pages. */
  void embed(Scenario scenario, String cache, double heapShare) {
    if (jars != null || !serverHosts.isEmpty()) {
      throw new ConfigException("--embedded: it cannot be used with --jars or --servers-on");
    }
    if (scenario.events().stream().anyMatch(event -> !appsCanPlay(event, scenario))) {
      throw new ConfigException(
          "--embedded: an app makes its own pages, so no event may stop or split servers,"
              + " but for a loss that lasts until a minute after the run");
    }
    if (scenario.disk() != null) {
      throw new ConfigException("--embedded: only a server of its own has a disk; add --no-disk");
    }
    app = new Launch.Embedding(App.class, cache, heapShare);
  }

  /** The other apps take over a lost one's pages, but it cannot join the run again. */
  private static boolean appsCanPlay(Event event, Scenario scenario) {
    Event.Effect effect = event.effect();
    if (effect.playedAs() == Event.Effect.RESTART_SERVERS) {
      return event.atNanos() + event.forNanos() >= scenario.endNanos() + LAST_REPLIES_NANOS;
    }
    return !effect.hitsServers() && !effect.hitsZones() && effect != Event.Effect.SPLIT_SERVERS;
  }

  /** Puts a rival in each app. It has no use for controllers or relays. */
  void embedRival(Scenario scenario, String name, @Nullable Double givenNearShare) {
    Rival rival = Rival.named(name);
    rival.check(scenario);
    double nearShare = requireNonNullElse(givenNearShare, rival.usualNearShare());
    if (!(nearShare > 0 && nearShare < 1)) {
      throw new ConfigException("--near-share: write a number between 0 and 1");
    }
    controllers = count("--controllers", controllers, 0, 0, 0);
    relays = count("--relays", relays, 0, 0, 0);
    javaOptions.addAll(0, rival.javaOptions(nearShare));
    embed(scenario, name, rival.heapShare(nearShare));
  }

  /** Where no flag says otherwise, asks for two processes of every role. */
  void suitChaos(Scenario scenario) {
    relays = requireNonNullElse(relays, 2);
    backendProcesses =
        requireNonNullElse(backendProcesses, Math.min(2, scenario.backends().size()));
  }

  /** Plans a fleet, of which this machine is {@code host}. */
  Setup setup(Scenario given, String host, String policy, boolean pooled) {
    Scenario scenario = resize(given);
    int backends = scenario.backends().size();
    int usualHolders = Math.max(backendHosts.size(), (backends - 1) / BACKENDS_A_PROCESS + 1);
    Map<Role, Integer> counts = new EnumMap<>(Role.class);
    counts.put(Role.SERVER, scenario.servers());
    counts.put(Role.CONTROLLER, count("--controllers", controllers, 2, 0, MAX_HELPERS));
    counts.put(
        Role.RELAY,
        count("--relays", relays, scenario.relays(), Math.min(1, scenario.relays()), MAX_HELPERS));
    counts.put(
        Role.BACKENDS,
        count(
            "--backend-processes",
            backendProcesses,
            Math.min(usualHolders, backends),
            1,
            backends));
    Layout layout =
        serverHosts.isEmpty() && backendHosts.isEmpty() && loadHosts.isEmpty()
            ? onLoopback(scenario, counts)
            : spread(scenario, counts);
    Setup setup = new Setup(layout, host, policy, pooled, launch(), Set.copyOf(pagelessHosts));
    if (layout.isSpread()) {
      checkMemory(scenario, setup.localNodes());
    }
    return setup;
  }

  private Launch launch() {
    if (jars != null && !Files.isDirectory(jars)) {
      throw new ConfigException("--jars: " + jars + " is no directory; name a release's lib");
    }
    return new Launch(List.copyOf(javaOptions), jars, cpus == null ? List.of() : range(cpus), app);
  }

  private static List<Integer> range(String text) {
    Matcher ends = Pattern.compile("(\\d{1,4})-(\\d{1,4})").matcher(text);
    List<Integer> range =
        ends.matches()
            ? IntStream.rangeClosed(
                    Integer.parseInt(ends.group(1)), Integer.parseInt(ends.group(2)))
                .boxed()
                .toList()
            : List.of();
    if (range.isEmpty()) {
      throw new ConfigException("--cpus: cannot use '" + text + "'; write a range, such as 0-7");
    }
    return range;
  }

  /** A server takes its whole cache at once, so too many would set off the kernel's killer. */
  private static void checkMemory(Scenario scenario, List<Node> nodes) {
    long cacheBytes = scenario.cacheBytes();
    long servers = nodes.stream().filter(node -> node.role() == Role.SERVER).count();
    long neededBytes = servers * cacheBytes + nodes.size() * LEAST_JVM_BYTES;
    long memoryBytes = Setup.memoryBytes();
    if (neededBytes > memoryBytes) {
      throw new ConfigException(
          "the fleet needs at least %d MB and this machine has %d MB; use --shrink or --servers"
              .formatted(neededBytes >> 20, memoryBytes >> 20));
    }
  }

  private Scenario resize(Scenario given) {
    Scenario scenario =
        given
            .scaledTo(count("--servers", servers, given.servers(), 1, ScenarioReader.MAX_SERVERS))
            .shrunk(count("--shrink", shrink, 1, 1, 1_000_000));
    if (rate != null) {
      if (scenario.pages().peakPerSecond() == 0) {
        throw new ConfigException("--rate: the scenario has no pages to scale");
      }
      scenario = scenario.withPeakRate(count("--rate", rate, 1, 1, MAX_PAGES_A_SECOND));
    }
    try {
      Fleet.capacityBytes(scenario.cacheBytes() + "B");
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "cache: " + Units.formatSize(scenario.cacheBytes()) + " is too small; " + e.getMessage());
    }
    if (scenario.disk() != null && scenario.disk().bytes() < DiskSettings.MIN_BYTES) {
      throw new ConfigException("--shrink: that leaves a disk of under 1MB; shrink less");
    }
    return scenario;
  }

  private Layout onLoopback(Scenario scenario, Map<Role, Integer> counts) {
    Layout unplaced = new Layout(scenario, counts, Map.of(), cellSize(), 0, 0);
    checkMemory(scenario, unplaced.nodes());
    int clients = scenario.servers();
    int first = port == null ? Ports.findFree(clients) : firstPort(clients);
    if (port != null && !Ports.claim(first, clients)) {
      throw new ConfigException(
          "--port: %d is in use; the servers need %d free ports in a row"
              .formatted(Ports.firstTaken(first, clients).orElse(first), clients));
    }
    int other = Ports.findFree(unplaced.otherPorts());
    return new Layout(scenario, counts, Map.of(), cellSize(), first, other);
  }

  private Layout spread(Scenario scenario, Map<Role, Integer> counts) {
    if (serverHosts.isEmpty() || backendHosts.isEmpty() || port == null) {
      throw new ConfigException("--servers-on, --backends-on and --port go together; give all");
    }
    checkSpreadEvents(scenario);
    String secret = System.getenv(Setup.SECRET_VARIABLE);
    if (secret == null || secret.strip().length() < Security.MIN_SECRET_CHARS) {
      throw new ConfigException(
          "a fleet on several machines needs a secret; set %s to the same %d or more characters on each"
              .formatted(Setup.SECRET_VARIABLE, Security.MIN_SECRET_CHARS));
    }
    Map<Role, List<String>> hosts = new EnumMap<>(Role.class);
    counts
        .keySet()
        .forEach(role -> hosts.put(role, role == Role.SERVER ? serverHosts : backendHosts));
    if (!controllerHosts.isEmpty()) {
      hosts.put(Role.CONTROLLER, controllerHosts);
    }
    hosts.put(Role.DRIVER, loadHosts.stream().distinct().toList());
    int clients = scenario.servers();
    int first =
        firstPort(clients + new Layout(scenario, counts, hosts, cellSize(), 0, 0).otherPorts());
    return new Layout(scenario, counts, hosts, cellSize(), first, first + clients);
  }

  /** Only a machine that sends pages is told the time, so only its servers can be stopped. */
  private void checkSpreadEvents(Scenario scenario) {
    if (scenario.events().stream()
        .map(event -> event.effect().playedAs())
        .filter(effect -> effect != Event.Effect.DEPLOY_SERVERS && effect != Event.Effect.SURGE)
        .anyMatch(effect -> !effect.hitsBackends() && effect != Event.Effect.RESTART_SERVERS)) {
      throw new ConfigException(
          "events: on several machines only deploy_servers, restart_servers, crash_servers,"
              + " lose_zone, surge and those with 'backends' can be played");
    }
    Timeline timeline = new Timeline(scenario);
    Stream.concat(
            timeline.spells(Event.Effect.RESTART_SERVERS).stream().map(Spell::target),
            timeline.deploys().stream()
                .flatMap(deploy -> deploy.groups().stream().flatMap(List::stream)))
        .map(server -> serverHosts.get(server % serverHosts.size()))
        .filter(host -> !loadHosts.contains(host))
        .findFirst()
        .ifPresent(
            host -> {
              throw new ConfigException("--load-on: list " + host + ", whose server is stopped");
            });
  }

  private int cellSize() {
    return count("--cell-size", cellSize, 64, 1, Pool.MAX_MEMBERS);
  }

  private int firstPort(int needed) {
    return count("--port", port, 0, 1, MAX_PORT + 1 - needed);
  }

  private static int count(String flag, @Nullable Integer given, int usual, int min, int max) {
    int count = given == null ? usual : given;
    if (count < min || count > max) {
      throw new ConfigException(
          "%s: cannot use %d; write a number from %d to %d".formatted(flag, count, min, max));
    }
    return count;
  }
}
