package io.tailblame.lab.fleet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads how long a JVM has spent compiling, from what Linux says of its threads. */
final class Compilers {
  private static final Pattern STAT =
      Pattern.compile("\\(C[12] CompilerThre\\)(?: \\S+){11} (\\d+) (\\d+)");
  private static final long NANOS_A_TICK = 10_000_000;

  private Compilers() {}

  /** Returns 0 if the process has ended, or if this is not Linux. */
  static long cpuNanos(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      return threads.mapToLong(Compilers::ticks).sum() * NANOS_A_TICK;
    } catch (IOException | UncheckedIOException gone) {
      return 0;
    }
  }

  private static long ticks(Path thread) {
    try {
      Matcher stat = STAT.matcher(Files.readString(thread.resolve("stat"), ISO_8859_1));
      return stat.find() ? Long.parseLong(stat.group(1)) + Long.parseLong(stat.group(2)) : 0;
    } catch (IOException ended) {
      return 0;
    }
  }
}
