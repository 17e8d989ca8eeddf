package io.tailblame.audit;

import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/** The ways in which a server stops, and what becomes of its cache file before it starts again. */
public enum Restart {
  CLEAN,
  CRASH,
  /** With the file of the clean stop before this one, which has missed more changes. */
  OLD_COPY,
  DAMAGED_VALUES,

  /** The notes near its end, which say what its entries are, do not match their checksums. */
  DAMAGED_END,

  CUT_SHORT,
  HOUR_OLD,
  /** Under a new id, with the old id's file. */
  SWAPPED,
  /** Under a new id, with no file. */
  REPLACED;

  public static final String SHARED_MEMORY = "TAILBLAME_SHARED_MEMORY";
  private static final int HEADS = 1024;
  private static final int HEAD_WORDS = 16;

  /** Whether the server must have entries from its last process. If not, it must have none. */
  boolean reattaches() {
    return this == CLEAN || this == CRASH;
  }

  public void stop(Child server) throws IOException, InterruptedException {
    server.end(this == CRASH ? "KILL" : "TERM");
    Path file = file(server, ".cache");
    if (this == SWAPPED || this == REPLACED) {
      server.takeNewId();
    }
    if (this == CRASH || !Files.exists(file)) {
      return;
    }
    String bytes = Files.readString(file, ISO_8859_1);
    Path copy = file(server, ".copy");
    switch (this) {
      case OLD_COPY -> write(file, Files.exists(copy) ? Files.readString(copy, ISO_8859_1) : bytes);
      case DAMAGED_VALUES -> reseal(write(file, bytes.replace(Key.MARK, "val?")), Duration.ZERO);
      case DAMAGED_END -> reseal(write(file, withWrongChecksums(bytes)), Duration.ZERO);
      case CUT_SHORT -> write(file, bytes.substring(0, bytes.length() / 2));
      case HOUR_OLD -> reseal(file, Duration.ofMinutes(61));
      case SWAPPED ->
          reseal(
              Files.move(file, file(server, ".cache"), StandardCopyOption.ATOMIC_MOVE),
              Duration.ZERO);
      case REPLACED -> Files.delete(file);
      default -> write(copy, bytes);
    }
  }

  /** Where docs/deploying.md says it is. */
  private static Path file(Child server, String suffix) {
    return sharedMemory()
        .resolve("tailblame-" + new UnixSystem().getUid())
        .resolve(server.id() + suffix);
  }

  public static Path sharedMemory() {
    return Path.of(System.getenv().getOrDefault(SHARED_MEMORY, "/dev/shm"));
  }

  /**
   * The notes' part of a file begins with a mark, and has a head of sixteen words for each backend
   * from its third. From a head's third word on, each one's last byte is of a note's checksum.
   */
  private static String withWrongChecksums(String bytes) throws IOException {
    int start = bytes.lastIndexOf("annx") - Integer.BYTES;
    if (start < 0 || start % 4096 != 0) {
      throw new IOException("the cache's file has no notes where they should be");
    }
    char[] damaged = bytes.toCharArray();
    for (int word = 2 * HEAD_WORDS; word < HEADS * HEAD_WORDS; word++) {
      int at = start + word * Long.BYTES;
      if (word % HEAD_WORDS >= 2 && !bytes.startsWith("\0".repeat(Long.BYTES), at)) {
        damaged[at + Long.BYTES - 1] = (char) (damaged[at + Long.BYTES - 1] ^ 0x10);
      }
    }
    return new String(damaged);
  }

  /**
   * A file's last 24 bytes begin with when it was last in use, and when it last changed. A server
   * refuses a file that changed at another time, which would hide a fault in its other checks. Only
   * the first write to a mapped page counts as a change.
   */
  private static void reseal(Path path, Duration age) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      ByteBuffer times = file.map(READ_WRITE, file.size() - 24, 16);
      times.putLong(Instant.now().minus(age).toEpochMilli());
      times.putLong(((FileTime) Files.getAttribute(path, "unix:ctime")).to(NANOSECONDS));
    }
  }

  private static Path write(Path file, String bytes) throws IOException {
    return Files.writeString(file, bytes, ISO_8859_1);
  }
}
