package io.tailblame.lab.chaos;

import io.tailblame.lab.fleet.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;

/**
 * Gives each process a wall clock of its own, through libfaketime, and leaves its monotonic clock
 * and the machine's clock alone.
 *
 * @param directory where each process's offset is kept
 */
record WallClocks(Path library, Path directory) {
  static WallClocks create(Path library) throws IOException {
    Path directory = Files.createTempDirectory("tailblame-clocks-");
    directory.toFile().deleteOnExit();
    return new WallClocks(library, directory);
  }

  /** Returns the environment in which a process follows {@link #shift}, within a second. */
  Map<String, String> environment(Node node) {
    if (!Files.exists(file(node))) {
      shift(node, 0);
      file(node).toFile().deleteOnExit();
    }
    return Map.of(
        "LD_PRELOAD", library.toAbsolutePath().toString(),
        "FAKETIME_TIMESTAMP_FILE", file(node).toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  void shift(Node node, long seconds) {
    try {
      Path next = Files.writeString(directory.resolve(node + ".next"), "%+d%n".formatted(seconds));
      Files.move(next, file(node), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path file(Node node) {
    return directory.resolve(node + ".clock");
  }
}
