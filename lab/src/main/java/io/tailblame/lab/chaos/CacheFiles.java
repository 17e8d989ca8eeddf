package io.tailblame.lab.chaos;

import io.tailblame.lab.fleet.Fleet;
import io.tailblame.lab.fleet.Node;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/** What can become of the cache file that a stopped server leaves. For one thread at a time. */
final class CacheFiles {
  enum Fate {
    KEPT,
    /** It goes back to the first that this server left, which has missed many writes. */
    OLD,
    /** It is cut short, or a bit is flipped near its end, where it says what it holds. */
    DAMAGED,
    /** It is replaced by the first that another server left. */
    SWAPPED
  }

  private static final int END_BYTES = 256;
  private static final int SEAL_BYTES = 12;

  private final Fleet fleet;
  private final RandomGenerator random;
  private final Map<Node, Path> backups = new LinkedHashMap<>();
  private final Map<String, Integer> suffered = new ConcurrentSkipListMap<>();

  CacheFiles(Fleet fleet, RandomGenerator random) {
    this.fleet = fleet;
    this.random = random;
  }

  /** Does nothing if the server left no file. One that has no stand-in yet is kept. */
  void suffer(Node server, Fate wanted) {
    Path file = fleet.cacheFile(server).orElse(null);
    if (file == null) {
      return;
    }
    Optional<Path> standIn =
        backups.keySet().stream()
            .filter(owner -> owner.equals(server) ? wanted == Fate.OLD : wanted == Fate.SWAPPED)
            .findFirst()
            .map(backups::get);
    try {
      if (!backups.containsKey(server)) {
        backups.put(
            server, Files.copy(file, fleet.dataDirectory(server).resolveSibling("old.cache")));
      }
      if (standIn.isPresent()) {
        try (OutputStream out = Files.newOutputStream(file)) {
          Files.copy(standIn.get(), out);
        }
        reseal(file);
      } else if (wanted == Fate.DAMAGED) {
        damage(file, random);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Fate met = standIn.isPresent() || wanted == Fate.DAMAGED ? wanted : Fate.KEPT;
    suffered.merge(Faults.lower(met), 1, Integer::sum);
  }

  /** Reseals the file too, unless that would undo the damage. */
  static void damage(Path path, RandomGenerator random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() < END_BYTES || random.nextBoolean()) {
        file.setLength(random.nextLong(file.length() + 1));
      } else {
        long at = file.length() - 1 - random.nextInt(END_BYTES);
        file.seek(at);
        int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
        file.seek(at);
        file.write(flipped);
        long timeAt = file.length() - SEAL_BYTES;
        if (at >= timeAt && at < timeAt + Long.BYTES) {
          return;
        }
      }
    }
    reseal(path);
  }

  /** A server refuses a file that changed after the time in its seal, whatever the file holds. */
  private static void reseal(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() >= SEAL_BYTES) {
        file.seek(file.length() - SEAL_BYTES);
        file.writeLong(System.currentTimeMillis());
      }
    }
  }

  /** Returns how many files have met each fate. */
  Map<String, Integer> suffered() {
    return suffered;
  }
}
