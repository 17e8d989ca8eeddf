package io.tailblame.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Says how to start each process.
 *
 * <p>Servers and relays get the JVM options that they ship with. Those size the heap and threads
 * for a process that has the machine to itself, so here each is given its part.
 */
final class CommandLines {
  private static final int MAX_THREADS = 4;
  private static final long LEAST_HEAP_MB = 192;
  private static final long SHIPPED_HEAP_MB = 1024;

  /** Heaps are taken whole at the start, so together they get this fraction of the memory. */
  private static final int MEMORY_OVER_HEAPS = 8;

  private static final List<String> COMMON =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:MaxDirectMemorySize=4096g",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "--enable-native-access=ALL-UNNAMED");
  private static final List<String> CONTROLLER =
      List.of("-XX:+AlwaysActAsServerClassMachine", "-Xms64m", "-Xmx4g");

  /** They keep every written row, and a full collection would be an outage that no event names. */
  private static final List<String> BACKENDS =
      List.of(
          "-XX:+AlwaysActAsServerClassMachine",
          "-XX:MaxGCPauseMillis=10",
          "-Xms256m",
          "-Xmx2g",
          "-XX:CICompilerCount=2",
          "-Dio.netty.leakDetection.level=disabled");

  private final Setup setup;
  private final FleetFiles files;
  private final int sharing;
  private final int threadsEach;
  private final long heapMb;

  CommandLines(Setup setup, FleetFiles files) {
    this.files = files;
    this.setup = setup;
    this.sharing =
        (int)
            Math.max(
                1,
                setup.localNodes().stream()
                    .filter(node -> node.role() == Role.SERVER || node.role() == Role.RELAY)
                    .count());
    this.threadsEach = Math.max(1, Math.min(MAX_THREADS, setup.launch().cores() / sharing));
    long partMb = (Setup.memoryBytes() >> 20) / MEMORY_OVER_HEAPS / sharing;
    this.heapMb = Math.max(LEAST_HEAP_MB, Math.min(SHIPPED_HEAP_MB, partMb));
  }

  /**
   * Returns the command of a node whose own file has been written.
   *
   * @param id what it goes by in the fleet
   */
  List<String> of(Node node, String id, Path file, Path data) throws IOException {
    List<String> words = new ArrayList<>();
    List<Integer> cpus = setup.launch().cpus();
    if (node.role().isCache() && !cpus.isEmpty()) {
      words.addAll(
          List.of("taskset", "-c", cpus.stream().map(String::valueOf).collect(joining(","))));
    }
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(javaOptions(node.role()));
    Launch.Embedding app = setup.launch().app();
    if (app != null && node.role() == Role.SERVER) {
      Path plan = file.resolveSibling("app.json");
      new AppPlan(
              app.cache(),
              setup.layout(),
              node.index(),
              setup.pooled(),
              threadsEach,
              String.valueOf(file.getParent()))
          .write(plan);
      words.add("-XX:ActiveProcessorCount=" + threadsEach);
      words.addAll(List.of(app.main().getName(), plan.toString()));
      return words;
    }
    words.add(Child.class.getName());
    words.add(node.role().label());
    words.add(file.toString());
    if (node.role() == Role.BACKENDS) {
      words.add(data.toString());
    } else {
      words.add("--id=" + id);
      words.addAll(flags(node, data));
    }
    return words;
  }

  private List<String> javaOptions(Role role) {
    List<String> options = new ArrayList<>(COMMON);
    if (role == Role.BACKENDS) {
      options.addAll(BACKENDS);
    } else if (role == Role.CONTROLLER) {
      options.addAll(CONTROLLER);
    } else {
      options.addAll(shippedOptions());
      options.add("-Xmx" + (heapMb + cacheOnHeapMb(role)) + "m");
      options.add("-XX:ParallelGCThreads=" + threadsEach);
      if (sharing > 1) {
        options.add("-XX:CICompilerCount=2"); // Each would count all the cores that they share.
      }
    }
    if (role == Role.SERVER) {
      options.addAll(setup.launch().javaOptions());
    }
    Path jars = setup.launch().jars();
    if (jars != null && role != Role.BACKENDS) {
      options.addAll(List.of("-cp", jars.toAbsolutePath() + "/*"));
    }
    return options;
  }

  private long cacheOnHeapMb(Role role) {
    Launch.Embedding app = setup.launch().app();
    return app == null || role != Role.SERVER
        ? 0
        : (long) (app.heapShare() * setup.layout().scenario().cacheBytes()) >> 20;
  }

  private static List<String> shippedOptions() {
    try (InputStream in =
        requireNonNull(CommandLines.class.getResourceAsStream("/server.options"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> flags(Node node, Path data) {
    Layout layout = setup.layout();
    List<String> flags = new ArrayList<>();
    flags.add("--http=" + layout.admin(node));
    if (node.role() != Role.SERVER) {
      flags.add("--listen=" + layout.link(node));
      return flags;
    }
    flags.add("--listen=" + layout.client(node));
    flags.add("--threads=" + threadsEach);
    flags.add("--state=" + data);
    if (layout.scenario().disk() != null) {
      flags.add("--disk=" + data.resolve("disk"));
    }
    if (setup.pooled()) {
      flags.add("--peer-listen=" + layout.link(node));
      flags.add("--advertise=" + files.peerAddress(node));
      flags.add("--cell=" + layout.cell(node));
    }
    return flags;
  }
}
