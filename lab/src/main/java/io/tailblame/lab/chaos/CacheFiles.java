package io.tailblame.lab.chaos;

import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.lab.fleet.Fleet;
import io.tailblame.lab.fleet.Node;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
    /** It is cut short, or a bit is flipped in a part that is in use. */
    DAMAGED,
    /** It is replaced by the first that another server left. */
    SWAPPED
  }

  /** The seal has the time of the file's last change this far from the end. */
  private static final int TIME_FROM_END = 16;

  private static final int TRIES_FOR_A_USED_BYTE = 10_000;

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

  /** Reseals the file too. The time in the seal is spared, or that would undo the damage. */
  static void damage(Path path, RandomGenerator random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() <= TIME_FROM_END || random.nextBoolean()) {
        file.setLength(random.nextLong(Math.max(1, file.length())));
      } else {
        int found = 0;
        for (int tries = 0; found == 0 && tries < TRIES_FOR_A_USED_BYTE; tries++) {
          file.seek(random.nextLong(file.length() - TIME_FROM_END));
          found = file.read();
        }
        file.seek(file.getFilePointer() - 1);
        file.write(found ^ (1 << random.nextInt(Byte.SIZE)));
      }
    }
    reseal(path);
  }

  /**
   * A server refuses a file whose last change was not at the time in its seal, whatever the file
   * holds. Only the first write to a mapped page counts as a change.
   */
  private static void reseal(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      if (file.size() >= TIME_FROM_END) {
        ByteBuffer time =
            file.map(READ_WRITE, file.size() - TIME_FROM_END, Long.BYTES).putLong(0, 0);
        time.putLong(0, ((FileTime) Files.getAttribute(path, "unix:ctime")).to(NANOSECONDS));
      }
    }
  }

  /** Returns how many files have met each fate. */
  Map<String, Integer> suffered() {
    return suffered;
  }
}
