package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.io.RandomAccessFile;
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
  DAMAGED_END,
  CUT_SHORT,
  HOUR_OLD,
  /** Under a new id, with the old id's file. */
  SWAPPED,
  /** Under a new id, with no file. */
  REPLACED;

  public static final String SHARED_MEMORY = "TAILBLAME_SHARED_MEMORY";

  /** Whether the server must have entries from its last process. If not, it must have none. */
  boolean reattaches() {
    return this == CLEAN;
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
      case DAMAGED_END -> reseal(write(file, flip(bytes, bytes.length() - 100)), Duration.ZERO);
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

  private static String flip(String bytes, int at) {
    return bytes.substring(0, at) + (char) (bytes.charAt(at) ^ 0x10) + bytes.substring(at + 1);
  }

  /**
   * A server refuses any file that changed after the time in its last 12 bytes, which would hide a
   * fault in its other checks.
   */
  private static void reseal(Path path, Duration age) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() - 12);
      file.writeLong(System.currentTimeMillis());
    }
    Files.setLastModifiedTime(path, FileTime.from(Instant.now().minus(age)));
  }

  private static Path write(Path file, String bytes) throws IOException {
    return Files.writeString(file, bytes, ISO_8859_1);
  }
}
