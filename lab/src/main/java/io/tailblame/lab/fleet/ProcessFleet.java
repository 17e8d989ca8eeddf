package io.tailblame.lab.fleet;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This machine's processes of a fleet. Any thread may call it.
 *
 * <p>Each node has a folder in one directory, with its {@code fleet.yaml}, {@code log}, {@code pid}
 * and {@code data}. Closing, or the end of this JVM, kills the processes and deletes the directory
 * if it is temporary.
 */
public final class ProcessFleet implements Fleet, AutoCloseable {
  static final String FLEET_FILE = "fleet.yaml";
  static final String DATA = "data";

  private final Layout layout;
  private final Function<Node, Map<String, String>> environment;
  private final Path directory;
  private final Map<Node, NodeProcess> processes = new LinkedHashMap<>();
  private final CommandLines commands;
  private final AtomicInteger replacements = new AtomicInteger();
  private boolean keepFiles;

  /**
   * Starts the processes, without waiting for them to be ready.
   *
   * @param environment gives further variables for a process, each time that it starts
   * @param kept a directory to use and leave in place, with any data from earlier processes
   */
  public ProcessFleet(
      Setup setup,
      Router router,
      Function<Node, Map<String, String>> environment,
      @Nullable Path kept)
      throws IOException {
    this.directory =
        kept == null ? Files.createTempDirectory("tailblame-") : Files.createDirectories(kept);
    this.keepFiles = kept != null;
    this.layout = setup.layout();
    this.environment = environment;
    claimDirectory(setup.localNodes());
    FleetFiles files = new FleetFiles(setup, router);
    commands = new CommandLines(setup, files);
    files.write(Node.DRIVER, fleetFile());
    for (Node node : setup.localNodes()) {
      Path data = Files.createDirectories(dataDirectory(node));
      Path file = data.resolveSibling(node.role() == Role.BACKENDS ? "plan.json" : FLEET_FILE);
      files.write(node, file);
      processes.put(
          node,
          new NodeProcess(
              commands.of(node, node.toString(), file, data), folder(node), layout.isSpread()));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    processes.keySet().forEach(this::start);
  }

  /** A fleet file is an earlier run's only if that run's folders are beside it. */
  private void claimDirectory(List<Node> nodes) throws IOException {
    List<Path> folders =
        (nodes.isEmpty() ? List.of(Node.DRIVER) : nodes).stream().map(this::dataDirectory).toList();
    if (Files.exists(fleetFile()) && folders.stream().noneMatch(Files::isDirectory)) {
      throw new ConfigException(
          "--directory: up would overwrite " + fleetFile() + "; name an empty directory");
    }
    Files.createDirectories(folders.get(0));
  }

  /** Returns a fleet file that has every process's true address, as {@code status} needs. */
  public Path fleetFile() {
    return directory.resolve(FLEET_FILE);
  }

  public Path directory() {
    return directory;
  }

  /** Leaves the directory in place on closing, for its logs. Returns false if it is gone. */
  public synchronized boolean keepFiles() {
    keepFiles = Files.exists(directory);
    return keepFiles;
  }

  /** Returns the nodes whose process has ended without a call to {@link #kill}. */
  public List<Node> dead() {
    return processes.keySet().stream().filter(node -> process(node).hasDied()).toList();
  }

  /** Throws, with the end of its log, if a process has ended by itself. */
  public void requireAlive() {
    for (Node node : dead()) {
      throw new FleetException(node + " has died. Its log ends:\n" + process(node).endOfLog());
    }
  }

  public long pid(Node node) {
    return process(node).pid();
  }

  /** Returns what this machine's processes have used so far, with this one as a driver. */
  public CpuTime cpuTime() {
    Duration own = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    CpuTime usage = new CpuTime(Map.of(Role.DRIVER, own.toNanos()), 0);
    for (Node node : processes.keySet()) {
      long compilingNanos = node.role() == Role.SERVER ? process(node).compilingNanos() : 0;
      usage =
          usage.plus(new CpuTime(Map.of(node.role(), process(node).cpuNanos()), compilingNanos));
    }
    return usage;
  }

  @Override
  public List<Node> nodes(Role role) {
    return layout.nodes(role);
  }

  @Override
  public void kill(Node node) {
    process(node).kill();
  }

  @Override
  public void terminate(Node node) {
    process(node).terminate();
  }

  /** Sends SIGTERM, and waits until the process has gone. It is killed if the grace runs out. */
  public void stop(Node node, long graceNanos) throws InterruptedException {
    Process stopping = process(node).terminate();
    if (stopping != null) {
      stopping.waitFor(graceNanos, NANOSECONDS);
      kill(node);
    }
  }

  @Override
  public void loseMemory(Node server) {
    process(server).loseSharedMemory();
  }

  @Override
  public Optional<Path> cacheFile(Node server) {
    return process(server).cacheFile();
  }

  @Override
  public void replace(Node server) {
    String id = server + "." + replacements.incrementAndGet();
    Path data = dataDirectory(server);
    try {
      delete(data);
      Files.createDirectories(data);
      loseMemory(server);
      process(server).setCommand(commands.of(server, id, data.resolveSibling(FLEET_FILE), data));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a node's process is on this machine. */
  public boolean holds(Node node) {
    return processes.containsKey(node);
  }

  @Override
  public void start(Node node) {
    Map<String, String> variables = new HashMap<>(environment.apply(node));
    // Not a flag, which an earlier release would refuse.
    variables.put("TAILBLAME_ZONE", layout.zone(node).orElse(""));
    process(node).start(variables);
  }

  @Override
  public void pause(Node node) {
    process(node).pause();
  }

  @Override
  public void resume(Node node) {
    process(node).resume();
  }

  @Override
  public Path dataDirectory(Node node) {
    return folder(node).resolve(DATA);
  }

  @Override
  public InetSocketAddress clientAddress(Node server) {
    return Layout.socket(layout.client(server));
  }

  private Path folder(Node node) {
    return directory.resolve(node.toString());
  }

  private NodeProcess process(Node node) {
    NodeProcess process = processes.get(node);
    if (process == null) {
      throw new IllegalArgumentException(node + " is not a process on this machine");
    }
    return process;
  }

  @Override
  public synchronized void close() {
    processes.values().forEach(NodeProcess::retire);
    if (!keepFiles) {
      delete(directory);
    }
  }

  private static void delete(Path tree) {
    if (!Files.exists(tree)) {
      return;
    }
    try (Stream<Path> files = Files.walk(tree)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
