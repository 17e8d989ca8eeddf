package io.tailblame.lab.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Says how to start each process.
 *
 * <p>The JVM sizes its heap and threads as if it had the machine to itself, so here each is given
 * its part. When processes outnumber cores, they also keep to the quick compiler: the optimising
 * one would spend the first minute of the run on the same methods in every process.
 */
final class CommandLines {
  private static final int MAX_THREADS = 8;
  private static final int MANY_SERVERS = 200;
  private static final List<String> SMALL_HEAP =
      List.of("-XX:+UseSerialGC", "-Xms64m", "-Xmn32m", "-Xmx1g");
  private static final List<String> LARGE_HEAP = List.of("-XX:+UseG1GC", "-Xmx1g");
  private static final List<String> GROWING_HEAP =
      List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", "-Xms256m", "-Xmx1g");

  private final Setup setup;
  private final FleetFiles files;
  private final int coresEach;

  CommandLines(Setup setup, FleetFiles files) {
    this.files = files;
    this.setup = setup;
    int processes = setup.localNodes().size();
    this.coresEach = Runtime.getRuntime().availableProcessors() / Math.max(1, processes);
  }

  List<String> of(Node node, Path file, Path data) {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(javaOptions(node));
    words.add(Child.class.getName());
    words.add(node.role().name().toLowerCase(Locale.ROOT));
    words.add(file.toString());
    if (node.role() == Role.BACKENDS) {
      words.add(data.toString());
    } else {
      words.addAll(flags(node, data));
    }
    return words;
  }

  private List<String> javaOptions(Node node) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:MaxDirectMemorySize=4096g",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:CICompilerCount=2",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED"));
    options.addAll(heap(node.role()));
    if (coresEach == 0) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (node.role() == Role.SERVER) {
      options.addAll(setup.javaOptions());
    }
    return options;
  }

  private List<String> heap(Role role) {
    if (role == Role.BACKENDS) {
      // They keep every written row, and a full collection would be an outage that no event names.
      return GROWING_HEAP;
    }
    // A controller's heap grows with the fleet.
    boolean large = role == Role.CONTROLLER && setup.layout().scenario().servers() > MANY_SERVERS;
    return large ? LARGE_HEAP : SMALL_HEAP;
  }

  private List<String> flags(Node node, Path data) {
    Layout layout = setup.layout();
    List<String> flags = new ArrayList<>();
    flags.add("--id=" + node);
    flags.add("--http=" + layout.admin(node));
    if (node.role() != Role.SERVER) {
      flags.add("--listen=" + layout.link(node));
      return flags;
    }
    flags.add("--listen=" + layout.client(node));
    flags.add("--threads=" + Math.max(1, Math.min(MAX_THREADS, coresEach)));
    flags.add("--state=" + data);
    if (setup.pooled()) {
      flags.add("--peer-listen=" + layout.link(node));
      flags.add("--advertise=" + files.peerAddress(node));
      flags.add("--cell=" + FleetFiles.cell(layout.scenario(), node));
    }
    return flags;
  }
}
