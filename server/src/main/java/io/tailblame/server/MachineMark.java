package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailblame.data.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link LastRun}'s mark, outside the state directory. A volume that has both that
 * directory and the disk may be missing for one run, and nothing on the volume can show that later.
 *
 * <p>The copy is in /var/tmp, which any user may write and which outlasts a reboot, unless the
 * environment names another place, as for a service whose /var/tmp is private. It can only discard
 * a disk, so a server that cannot keep it is as safe as its state directory makes it.
 */
final class MachineMark {
  private static final Logger LOG = LoggerFactory.getLogger(MachineMark.class);
  private static final String VARIABLE = "TAILBLAME_RUN_MARKS";
  static final Path PLACE =
      Path.of(
          Optional.ofNullable(System.getenv(VARIABLE))
              .filter(it -> !it.isEmpty())
              .orElse("/var/tmp"));

  private final Path file;

  MachineMark(Path state, String id) {
    String server = "=" + state.toAbsolutePath().normalize() + "\0" + id;
    file = PLACE.resolve("tailblame-last-run-%016x".formatted(Key.of(server).hash()));
  }

  boolean exists() {
    return Files.isRegularFile(file, NOFOLLOW_LINKS);
  }

  /**
   * Returns whether the last run here left another mark. Another user's file counts for nothing,
   * and nor does the empty one that a full file system leaves.
   */
  boolean contradicts(long mark) {
    try {
      return exists()
          && Files.isWritable(file)
          && Files.size(file) > 0
          && !Files.readString(file, ISO_8859_1).equals(lineOf(mark));
    } catch (IOException e) {
      LOG.debug("Cannot read {}", file, e);
      return false;
    }
  }

  void write(long mark) {
    try (FileChannel bytes = FileChannel.open(file, WRITE, CREATE, NOFOLLOW_LINKS);
        FileChannel entries = FileChannel.open(PLACE)) {
      bytes.write(ByteBuffer.wrap(lineOf(mark).getBytes(ISO_8859_1)));
      bytes.force(true);
      entries.force(true);
    } catch (IOException e) {
      LOG.debug("Cannot note this run in {}", file, e);
    }
  }

  private static String lineOf(long mark) {
    return "%016x\n".formatted(mark);
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
