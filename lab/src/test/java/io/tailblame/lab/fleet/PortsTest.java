package io.tailblame.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PortsTest {
  private static final int RUNS = 15;
  private static final int PORTS_A_RUN = 40;

  /** Prints the first port of each run that it finds, binds none, and waits. */
  static final class Finder {
    private Finder() {}

    public static void main(String[] args) throws IOException {
      for (int i = 0; i < RUNS; i++) {
        System.out.println(Ports.findFree(PORTS_A_RUN));
      }
      System.in.readAllBytes();
    }
  }

  @Test
  void processesStartedTogetherNeverShareAPort(@TempDir Path temporary) throws IOException {
    ProcessBuilder finder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + temporary,
            "-cp",
            System.getProperty("java.class.path"),
            Finder.class.getName());
    List<Process> finders = List.of(finder.start(), finder.start(), finder.start());
    List<Integer> ports = new ArrayList<>();
    try {
      for (Process each : finders) {
        each.inputReader()
            .lines()
            .limit(RUNS)
            .map(Integer::parseInt)
            .forEach(first -> IntStream.range(first, first + PORTS_A_RUN).forEach(ports::add));
      }
    } finally {
      finders.forEach(Process::destroy);
    }

    assertThat(ports).hasSize(finders.size() * RUNS * PORTS_A_RUN).doesNotHaveDuplicates();
  }
}
