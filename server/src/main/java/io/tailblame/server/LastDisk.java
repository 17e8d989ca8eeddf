package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in the state directory that names the disk of the server's last run, and is empty if that
 * run had none. A disk that a run went without has missed drops, and cannot know it.
 */
final class LastDisk {
  private static final Logger LOG = LoggerFactory.getLogger(LastDisk.class);
  private static final String FILE = "last-disk";

  private LastDisk() {}

  /**
   * Records this run's disk, or that it has none.
   *
   * @param empty is run first, if the last run did not use that disk
   */
  static void record(Path state, @Nullable Path disk, Runnable empty) {
    Path file = state.resolve(FILE);
    byte[] name = (disk == null ? "" : disk.toAbsolutePath().normalize() + "\n").getBytes(UTF_8);
    boolean known = Files.exists(file);
    try {
      if (known ? Arrays.equals(name, Files.readAllBytes(file)) : disk == null) {
        return;
      }
      if (known) {
        empty.run();
      }
      write(state, file, name);
    } catch (IOException e) {
      if (known && disk == null) {
        throw new ConfigException(
            "cannot note in %s that this run has no disk (%s). Delete the disk's directory, and that file"
                .formatted(file, e));
      }
      if (known) {
        empty.run();
      }
      LOG.warn("Cannot note this run's disk in {}: {}", file, e.toString());
    }
  }

  private static void write(Path state, Path file, byte[] name) throws IOException {
    if (!Files.isDirectory(state)) {
      Files.createDirectories(state);
    }
    Files.write(file, name);
    try (FileChannel bytes = FileChannel.open(file, StandardOpenOption.WRITE);
        FileChannel entries = FileChannel.open(state)) {
      bytes.force(true);
      entries.force(true);
    }
  }
}
