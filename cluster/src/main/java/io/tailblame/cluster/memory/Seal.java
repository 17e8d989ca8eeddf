package io.tailblame.cluster.memory;

import io.tailblame.data.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The end of a cache file, which says whose the file is, and shows that only that server has
 * written to it. A copy that is put back may lack drops, or have been taken while the file changed.
 *
 * <pre>
 * hash of the boot | hash of server and fleet | last seen in use | last changed | "tbl-kept"
 * </pre>
 *
 * <p>Each has 8 bytes. The kernel notes the time of a file's last change, which nobody can set. A
 * server writes only through pages that it has mapped, which leaves that time alone. So the time is
 * as the seal gives it, unless something else has touched the file. It is compared only for
 * equality, and so holds however the clock is set.
 */
final class Seal {
  static final int BYTES = 5 * Long.BYTES;

  /** A file that has waited for this long is not used, and any server that starts deletes it. */
  static final Duration LONGEST_WAIT = Duration.ofHours(1);

  /** Ends the file, as "tbl-kept". */
  private static final long MARK = 0x74626c2d6b657074L;

  /** Takes its place, as "tbl-disk", if the process has a disk. */
  private static final long DISK_MARK = 0x74626c2d6469736bL;

  private static final int BOOT = 0;
  private static final int OWNER = 8;
  private static final int SEEN_MILLIS = 16;
  private static final int CHANGED_NANOS = 24;
  private static final int END = 32;

  private final SharedFile file;
  private final ByteBuffer mapped;

  /** Seals a file, given its last bytes as they are mapped. */
  Seal(SharedFile file, ByteBuffer mapped, CacheMemory.Owner owner, boolean hasDisk)
      throws IOException {
    this.file = file;
    this.mapped = mapped.order(ByteOrder.BIG_ENDIAN);
    mapped.putLong(BOOT, boot()).putLong(OWNER, hash(owner.id() + " " + owner.fleet()));
    renew();
    mapped.putLong(END, hasDisk ? DISK_MARK : MARK);
  }

  /** Notes that the file is in use. A page that comes back from swap counts as a change. */
  void renew() throws IOException {
    mapped.putLong(SEEN_MILLIS, System.currentTimeMillis());
    mapped.putLong(CHANGED_NANOS, file.changedNanos());
  }

  /** Returns whether a file is empty, or its first process was killed before it had sealed it. */
  static boolean isUnused(SharedFile file) throws IOException {
    long length = file.length();
    return length == 0
        || (length >= BYTES && ByteBuffer.wrap(file.read(length - BYTES, BYTES)).getLong(END) == 0);
  }

  /** Returns whether any process may have had a file with no disk. */
  static boolean wasUsedWithoutDisk(SharedFile file) throws IOException {
    ByteBuffer seal = read(file);
    return file.length() > 0 && (seal == null || seal.getLong(END) != DISK_MARK);
  }

  /** Returns why a server cannot take up a file, or null if it can. */
  static @Nullable String doubt(SharedFile file, CacheMemory.Owner owner) throws IOException {
    ByteBuffer seal = read(file);
    if (seal == null) {
      return "it is damaged, or from a release that kept its cache in another way";
    }
    if (seal.getLong(BOOT) != boot()) {
      return "it is from another boot or machine";
    }
    // A fleet may take a name.
    if (seal.getLong(OWNER) != hash(owner.id() + " " + owner.fleet())
        && seal.getLong(OWNER) != hash(owner.id() + " " + owner.unnamedFleet())) {
      return "it belongs to another server";
    }
    if (seal.getLong(CHANGED_NANOS) != file.changedNanos()) {
      return "it has been copied or changed since its server last had it";
    }
    return waitedTooLong(file) ? "it is over an hour old" : null;
  }

  static boolean waitedTooLong(SharedFile file) throws IOException {
    ByteBuffer seal = read(file);
    long seenMillis =
        seal == null ? Files.getLastModifiedTime(file.path).toMillis() : seal.getLong(SEEN_MILLIS);
    return seenMillis < System.currentTimeMillis() - LONGEST_WAIT.toMillis();
  }

  private static @Nullable ByteBuffer read(SharedFile file) throws IOException {
    if (file.length() < BYTES) {
      return null;
    }
    ByteBuffer seal = ByteBuffer.wrap(file.read(file.length() - BYTES, BYTES));
    return seal.getLong(END) == MARK || seal.getLong(END) == DISK_MARK ? seal : null;
  }

  private static long boot() throws IOException {
    return hash(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));
  }

  private static long hash(String text) {
    return Key.of(text).hash();
  }
}
