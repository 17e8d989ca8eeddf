package io.tailblame.lab.chaos;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can become of a dead server's policy and second tier. For one thread at a time. */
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

  /** Each file's copy. */
  private final Map<Path, Path> backup = new HashMap<>();

  Disk(Path directory, RandomGenerator random) {
    this.directory = directory;
    this.random = random;
  }

  void suffer(Fate fate) {
    try {
      boolean first = backup.isEmpty();
      for (Path file : files()) {
        if (first) {
          Path copy = directory.resolveSibling(directory.getFileName() + ".old" + backup.size());
          backup.put(file, Files.copy(file, copy, REPLACE_EXISTING));
        }
        switch (fate) {
          case KEPT -> {}
          case OLD -> Files.copy(backup.getOrDefault(file, file), file, REPLACE_EXISTING);
          case EMPTY -> Files.delete(file);
          case CORRUPT -> corrupt(file);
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

  private void corrupt(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() == 0) {
        return;
      }
      int at = random.nextInt((int) Math.min(file.length(), Integer.MAX_VALUE));
      if (random.nextBoolean()) {
        file.setLength(at);
        return;
      }
      file.seek(at);
      int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
      file.seek(at);
      file.write(flipped);
    }
  }
}
