package io.tailblame.cluster.memory;

import static io.tailblame.cluster.memory.Libc.check;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private SharedFile(Path path, int fd, RandomAccessFile file) {
    this.path = path;
    this.fd = fd;
    this.file = file;
  }

  /** Opens a file, creating it if need be, or returns null if someone else has it locked. */
  static @Nullable SharedFile tryLock(Path path) throws IOException {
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
      if (Libc.flock(fd, Libc.LOCK_EX | Libc.LOCK_NB) == 0
          && Files.exists(path)
          && Files.isSameFile(path, opened)) {
        locked = new SharedFile(path, fd, new RandomAccessFile(opened.toFile(), "rw"));
      }
      return locked;
    } finally {
      if (locked == null) {
        Libc.close(fd);
      }
    }
  }

  /** Rounds up. */
  static long inHugePages(long bytes) {
    return (bytes + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
  }

  long length() throws IOException {
    return file.length();
  }

  void setLength(long bytes) throws IOException {
    file.setLength(bytes);
  }

  byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(position);
    file.readFully(bytes);
    return bytes;
  }

  void append(byte[] bytes) throws IOException {
    file.seek(file.length());
    file.write(bytes);
  }

  /**
   * The file's memory.
   *
   * @param huge whether the kernel has put all of it in huge pages
   */
  record Mapping(List<ByteBuffer> chunks, boolean huge) {}

  /**
   * Maps the whole file, whose length must be a multiple of a huge page, having made the kernel
   * back every byte. A later write can then not find the tmpfs full, which would be a SIGBUS.
   */
  Mapping map(int chunkBytes) throws IOException {
    long bytes = length();
    // Java's own mappings are not aligned, and so could not use huge pages.
    long room = check("mmap", Libc.mmap(0, bytes + HUGE_PAGE_BYTES, 0, ZERO_PAGES, -1, 0));
    address = inHugePages(room);
    mappedBytes = bytes;
    remap(Libc.MAP_SHARED, fd);
    check("madvise", Libc.madvise(address, bytes, Libc.MADV_DONTDUMP));
    List<ByteBuffer> chunks = new ArrayList<>();
    for (long from = 0; from < bytes; from += chunkBytes) {
      chunks.add(new Pointer(address).getByteBuffer(from, Math.min(chunkBytes, bytes - from)));
    }
    int hugePages = (int) (bytes / HUGE_PAGE_BYTES);
    boolean huge =
        IntStream.range(0, hugePages).parallel().filter(this::makeHuge).count() == hugePages;
    for (long from = 0; from < bytes; from += HUGE_PAGE_BYTES) {
      check("reserving shared memory", reserve(from, HUGE_PAGE_BYTES));
    }
    if (!huge) {
      chunks.parallelStream().forEach(SharedFile::touch);
    }
    return new Mapping(chunks, huge);
  }

  /**
   * A tmpfs has small pages unless it was mounted otherwise, which doubles the time of a load that
   * misses the cache. From Linux 6.1 a huge one can be asked for, round one page that exists.
   */
  private boolean makeHuge(int page) {
    long from = (long) page * HUGE_PAGE_BYTES;
    return reserve(from, PAGE_BYTES) == 0
        && Libc.madvise(address + from, HUGE_PAGE_BYTES, Libc.MADV_COLLAPSE) == 0;
  }

  /** Holds room for what will be {@linkplain #append appended}, or returns false. */
  boolean reserveAfterTheEnd(long bytes) throws IOException {
    return reserve(length(), bytes) == 0;
  }

  void freeAfterTheEnd() throws IOException {
    setLength(length());
  }

  private int reserve(long from, long bytes) {
    int result;
    do {
      result = Libc.fallocate(fd, Libc.FALLOC_FL_KEEP_SIZE, from, bytes);
    } while (result == -1 && Native.getLastError() == Libc.EINTR);
    return result;
  }

  /** Takes each page's fault now, so that no lookup does. */
  private static void touch(ByteBuffer chunk) {
    for (int offset = 0; offset < chunk.limit(); offset += PAGE_BYTES) {
      chunk.put(offset, chunk.get(offset));
    }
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
