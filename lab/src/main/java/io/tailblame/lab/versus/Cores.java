package io.tailblame.lab.versus;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The cores that a server under test is held to, as a list for {@code taskset}. */
record Cores(int count, String list) {
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Takes the first of the cores that this process may use, and moves it to the rest. */
  static Cores setAside(int count, int loadThreads) throws IOException, InterruptedException {
    List<String> allowed =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED))
            .flatMap(line -> Arrays.stream(line.substring(ALLOWED.length()).strip().split(",")))
            .flatMap(range -> numbers(range.split("-")).mapToObj(String::valueOf))
            .toList();
    if (count < 1 || loadThreads < 1 || count + loadThreads > allowed.size()) {
      throw new ConfigException(
          "--cores and --threads must fit in the " + allowed.size() + " cores here");
    }
    String rest = String.join(",", allowed.subList(count, allowed.size()));
    new ProcessBuilder("taskset", "-acp", rest, String.valueOf(ProcessHandle.current().pid()))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
    return new Cores(count, String.join(",", allowed.subList(0, count)));
  }

  private static IntStream numbers(String[] ends) {
    return IntStream.rangeClosed(
        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
  }
}
