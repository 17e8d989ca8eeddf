package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import io.tailblame.disk.Disk;
import io.tailblame.internal.disk.RunMark;
import io.tailblame.internal.store.Store;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in the state directory that has the {@link RunMark} of the server's last run. It has one
 * line: a hash of the server's id, the mark, and 1 if that run had a disk. Release 0.9.0 wrote a
 * path there, so a run of either release ends a disk that only the other could vouch for.
 */
record LastRun(long mark, boolean hadDisk) {
  private static final Logger LOG = LoggerFactory.getLogger(LastRun.class);
  private static final String FILE = "last-disk";

  /** Stands for the mark of a run that is not on record. Every real mark is odd. */
  private static final long UNKNOWN = 2;

  private static final Pattern LINE = Pattern.compile("([0-9a-f]{16}) ([0-9a-f]{16}) ([01])\n");

  /** Records this run, and ends whatever the tiers hold that the last run did not use. */
  static void record(Path state, String id, Store store, @Nullable Disk disk) {
    Path file = state.resolve(FILE);
    String owner = owner(id);
    LastRun last = read(file, owner);
    MachineMark copy = new MachineMark(state, id);
    boolean missedARun = last.mark != RunMark.NONE && copy.contradicts(last.mark);
    boolean sameDisk = disk != null && RunMark.on(disk) == last.mark;
    if (disk != null && (missedARun || !sameDisk) && disk.usage().values() > 0) {
      LOG.warn(
          "The disk is emptied, since {} does not name it as the last run's",
          sameDisk ? copy : file);
    }
    long mark = new SecureRandom().nextLong() | 1;
    try {
      write(state, file, "%s %016x %d\n".formatted(owner, mark, disk == null ? 0 : 1));
    } catch (IOException e) {
      if (last.hadDisk && !sameDisk && !(disk instanceof HungDisk)) {
        throw new ConfigException(
            "cannot note in %s that this run lacks the last run's disk (%s). Delete that file"
                .formatted(file, e));
      }
      LOG.warn("Cannot note this run in {}: {}", file, e.toString());
      mark = last.mark == RunMark.NONE ? mark : last.mark;
    }
    if (disk != null || copy.exists()) {
      copy.write(mark);
    }
    RunMark.pass(store, disk, missedARun ? UNKNOWN : last.mark, mark);
  }

  /** Returns whether this server has recorded a run. */
  static boolean exists(Path state, String id) {
    return read(state.resolve(FILE), owner(id)).mark != RunMark.NONE;
  }

  /** Returns whether the last run is known to have had a disk, even one that had failed. */
  static boolean hadDisk(Path state, String id) {
    return read(state.resolve(FILE), owner(id)).hadDisk;
  }

  private static String owner(String id) {
    return "%016x".formatted(Key.of("=" + id).hash());
  }

  private static LastRun read(Path file, String owner) {
    try {
      Matcher line = LINE.matcher(Files.readString(file, ISO_8859_1));
      if (line.matches() && line.group(1).equals(owner)) {
        return new LastRun(Long.parseUnsignedLong(line.group(2), 16), line.group(3).equals("1"));
      }
    } catch (IOException e) {
      LOG.debug("Cannot read {}", file, e);
    }
    return new LastRun(RunMark.NONE, false);
  }

  /** It writes in place, so that a full file system has room. */
  private static void write(Path state, Path file, String line) throws IOException {
    if (!Files.isDirectory(state)) {
      Files.createDirectories(state);
    }
    try (FileChannel bytes =
            FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.CREATE);
        FileChannel entries = FileChannel.open(state)) {
      bytes.write(ByteBuffer.wrap(line.getBytes(ISO_8859_1)));
      bytes.truncate(line.length());
      bytes.force(true);
      entries.force(true);
    }
  }
}
