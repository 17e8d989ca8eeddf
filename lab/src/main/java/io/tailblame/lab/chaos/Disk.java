package io.tailblame.lab.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can become of a dead server's state directory. For one thread at a time. */
final class Disk {
  enum Fate {
    KEPT,

    /** It goes back to what it held when the server was first killed. */
    OLD,
    EMPTY,

    /** Each file is cut short, or has one bit flipped. */
    CORRUPT
  }

  private final Path directory;
  private final RandomGenerator random;
  private final Map<Path, byte[]> backup = new HashMap<>();

  Disk(Path directory, RandomGenerator random) {
    this.directory = directory;
    this.random = random;
  }

  void suffer(Fate fate) {
    try {
      boolean first = backup.isEmpty();
      for (Path file : files()) {
        byte[] bytes = Files.readAllBytes(file);
        if (first) {
          backup.put(file, bytes);
        }
        switch (fate) {
          case KEPT -> {}
          case OLD -> Files.write(file, backup.getOrDefault(file, bytes));
          case EMPTY -> Files.delete(file);
          case CORRUPT -> Files.write(file, corrupt(bytes));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private byte[] corrupt(byte[] bytes) {
    if (bytes.length == 0) {
      return bytes;
    }
    int at = random.nextInt(bytes.length);
    if (random.nextBoolean()) {
      return Arrays.copyOf(bytes, at);
    }
    byte[] flipped = bytes.clone();
    flipped[at] = (byte) (flipped[at] ^ (1 << random.nextInt(Byte.SIZE)));
    return flipped;
  }
}
