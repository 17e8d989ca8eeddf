package io.tailblame.cluster.memory;

import static io.tailblame.cluster.memory.Libc.check;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import io.tailblame.internal.store.ArenaStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file in shared memory that this process has locked, and may map. For one thread at a time. */
final class SharedFile implements AutoCloseable {
  static final int HUGE_PAGE_BYTES = 2 << 20;
  static final int PAGE_BYTES = 4 << 10;

  private static final int OWNER_ONLY = 0b110_000_000;
  private static final int ZERO_PAGES = Libc.MAP_PRIVATE | Libc.MAP_ANONYMOUS | Libc.MAP_NORESERVE;

  final Path path;

  private final int fd;
  private final RandomAccessFile file;
  private long address;
  private long mappedBytes;

  /** Keeps the reads of {@link #touch} from being left out. */
  @SuppressWarnings("UnusedVariable")
  private volatile int touched;

  private SharedFile(Path path, int fd, RandomAccessFile file) {
    this.path = path;
    this.fd = fd;
    this.file = file;
  }

  /** Opens a file, creating it if need be, or returns null if someone else has it locked. */
  static @Nullable SharedFile tryLock(Path path) throws IOException {
    return tryLock(path, Libc.LOCK_EX);
  }

  /** Does the same with a lock that others may share, and that keeps {@link #tryLock} out. */
  static @Nullable SharedFile tryShare(Path path) throws IOException {
    return tryLock(path, Libc.LOCK_SH);
  }

  private static @Nullable SharedFile tryLock(Path path, int mode) throws IOException {
    int flags = Libc.O_RDWR | Libc.O_CREAT | Libc.O_CLOEXEC;
    int fd = (int) check("opening " + path, Libc.open(path.toString(), flags, OWNER_ONLY));
    SharedFile locked = null;
    try {
      // The directory's path is not enough to go by, since a disk can be mounted over a tmpfs.
      long[] statfs = new long[32];
      check("fstatfs", Libc.fstatfs(fd, statfs));
      if (statfs[0] != Libc.TMPFS_MAGIC) {
        Files.deleteIfExists(path);
        throw new IOException(path.getParent() + " is not a tmpfs, so values could reach a disk");
      }
      // Whoever had the lock may have deleted the file since it was opened.
      Path opened = Path.of("/proc/self/fd/" + fd);
      if (Libc.flock(fd, mode | Libc.LOCK_NB) == 0 && isAt(path, fd)) {
        locked = new SharedFile(path, fd, new RandomAccessFile(opened.toFile(), "rw"));
      }
      return locked;
    } finally {
      if (locked == null) {
        Libc.close(fd);
      }
    }
  }

  /** Lets others {@linkplain #tryShare share} its lock from now on. */
  void share() throws IOException {
    check("flock", Libc.flock(fd, Libc.LOCK_SH));
  }

  /** Deletes it if nobody else has it locked. Only close it next. */
  void deleteUnlessShared() throws IOException {
    if (Libc.flock(fd, Libc.LOCK_EX | Libc.LOCK_NB) == 0 && isAt(path, fd)) {
      Files.delete(path);
    }
  }

  private static boolean isAt(Path path, int fd) throws IOException {
    return Files.exists(path) && Files.isSameFile(path, Path.of("/proc/self/fd/" + fd));
  }

  /** Rounds up. */
  static long inHugePages(long bytes) {
    return (bytes + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
  }

  long length() throws IOException {
    return file.length();
  }

  byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(position);
    file.readFully(bytes);
    return bytes;
  }

  /** Returns the kernel's time of the file's last change. */
  long changedNanos() throws IOException {
    Path opened = Path.of("/proc/self/fd/" + fd);
    return ((FileTime) Files.getAttribute(opened, "unix:ctime")).to(NANOSECONDS);
  }

  /**
   * Gives the file this length, and makes the kernel back every byte. A later write can then not
   * find the tmpfs full, which would be a SIGBUS. It then maps the file, as {@link #map} does.
   */
  boolean reserveAndMap(long bytes, long hugeBytes) throws IOException {
    file.setLength(bytes);
    // A huge page is made round one small page, which is far quicker than round all of them.
    for (long from = 0; from < hugeBytes; from += HUGE_PAGE_BYTES) {
      reserve(from, PAGE_BYTES);
    }
    boolean huge = mapUntouched(hugeBytes);
    for (long from = 0; from < bytes; from += HUGE_PAGE_BYTES) {
      reserve(from, Math.min(HUGE_PAGE_BYTES, bytes - from));
    }
    touch(huge ? hugeBytes : 0);
    return huge;
  }

  /**
   * Maps a file whose every byte is backed, without changing it. Returns whether the kernel has put
   * its first {@code hugeBytes} in huge pages.
   */
  boolean map(long hugeBytes) throws IOException {
    boolean huge = mapUntouched(hugeBytes);
    touch(huge ? hugeBytes : 0);
    return huge;
  }

  private boolean mapUntouched(long hugeBytes) throws IOException {
    long bytes = length();
    // Java's own mappings are not aligned, and so could not use huge pages.
    long room = check("mmap", Libc.mmap(0, bytes + HUGE_PAGE_BYTES, 0, ZERO_PAGES, -1, 0));
    address = inHugePages(room);
    mappedBytes = bytes;
    remap(Libc.MAP_SHARED, fd);
    check("madvise", Libc.madvise(address, bytes, Libc.MADV_DONTDUMP));
    int hugePages = (int) (hugeBytes / HUGE_PAGE_BYTES);
    return IntStream.range(0, hugePages).parallel().filter(this::makeHuge).count() == hugePages;
  }

  /** Returns a part of the mapped file, in pieces of the size that a store takes. */
  List<ByteBuffer> chunks(long from, long to) {
    List<ByteBuffer> chunks = new ArrayList<>();
    for (long at = from; at < to; at += ArenaStore.CHUNK_BYTES) {
      chunks.add(new Pointer(address).getByteBuffer(at, Math.min(ArenaStore.CHUNK_BYTES, to - at)));
    }
    return chunks;
  }

  /**
   * A tmpfs has small pages unless it was mounted otherwise, which doubles the time of a load that
   * misses the cache. From Linux 6.1 a huge one can be asked for, round one page that exists.
   */
  private boolean makeHuge(int page) {
    long from = (long) page * HUGE_PAGE_BYTES;
    return Libc.madvise(address + from, HUGE_PAGE_BYTES, Libc.MADV_COLLAPSE) == 0;
  }

  private void reserve(long from, long bytes) throws IOException {
    int result;
    do {
      result = Libc.fallocate(fd, Libc.FALLOC_FL_KEEP_SIZE, from, bytes);
    } while (result == -1 && Native.getLastError() == Libc.EINTR);
    check("reserving shared memory", result);
  }

  /**
   * Takes each page's fault now, so that no lookup does. A fault that a write took would also count
   * as a change to the file, and break its {@link Seal}.
   */
  private void touch(long hugeBytes) {
    touched = touch(0, hugeBytes, HUGE_PAGE_BYTES) + touch(hugeBytes, mappedBytes, PAGE_BYTES);
  }

  private int touch(long from, long to, int pageBytes) {
    return chunks(from, to).parallelStream()
        .mapToInt(
            chunk -> {
              int sum = 0;
              for (int offset = 0; offset < chunk.limit(); offset += pageBytes) {
                sum += chunk.get(offset);
              }
              return sum;
            })
        .sum();
  }

  private void remap(int flags, int source) throws IOException {
    check(
        "mmap",
        Libc.mmap(address, mappedBytes, Libc.PROT_READ_WRITE, flags | Libc.MAP_FIXED, source, 0));
  }

  /**
   * Lets go of the file. Its addresses stay valid, as zeros that take no memory, since a reader
   * that was descheduled may still be among them.
   */
  @Override
  public void close() throws IOException {
    try (file) {
      if (mappedBytes > 0) {
        remap(ZERO_PAGES, -1);
      }
    } finally {
      Libc.flock(fd, Libc.LOCK_UN);
      Libc.close(fd);
    }
  }
}
