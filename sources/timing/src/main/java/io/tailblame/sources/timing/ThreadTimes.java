package io.tailblame.sources.timing;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The processor time of each thread of a JVM on Linux, at one instant. It counts the kernel and the
 * collector, and leaves out the compiler and the thread that asks.
 */
record ThreadTimes(long pid, Map<Path, Long> nanos) {
  static ThreadTimes of(long pid) throws IOException {
    Map<Path, Long> nanos = new HashMap<>();
    Path own = Path.of("/proc/thread-self").toRealPath();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads) {
        try {
          if (!thread.equals(own)
              && !Files.readString(thread.resolve("comm")).contains("Compiler")) {
            String figures = Files.readString(thread.resolve("schedstat"));
            nanos.put(thread, Long.parseLong(figures.substring(0, figures.indexOf(' '))));
          }
        } catch (IOException e) {
          // The thread has ended.
        }
      }
    }
    return new ThreadTimes(pid, nanos);
  }

  long nanosSince() throws IOException {
    return of(pid).nanos.entrySet().stream()
        .mapToLong(now -> now.getValue() - nanos.getOrDefault(now.getKey(), 0L))
        .sum();
  }
}
