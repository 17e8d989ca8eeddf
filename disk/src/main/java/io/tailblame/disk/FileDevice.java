package io.tailblame.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Device} in one file, whose space is reserved when it is opened. It bypasses the page
 * cache wherever the file system allows, since that would hold in memory what was put on disk to
 * save memory.
 */
public final class FileDevice implements Device {
  /** The file's name in its directory. */
  public static final String FILE = "cache.log";

  private static final Logger LOG = LoggerFactory.getLogger(FileDevice.class);
  private static final int PIECE_BYTES = 256 << 10;
  private static final int READERS = 8;

  /** A directory can no longer be used, as when its disk is full or broken. */
  public static final class FailedException extends IOException {
    private final boolean mayHoldLog;

    private FailedException(IOException cause, boolean mayHoldLog) {
      super(cause.getMessage(), cause);
      this.mayHoldLog = mayHoldLog;
    }

    /** Returns whether a later process might still recover values from it. */
    public boolean mayHoldLog() {
      return mayHoldLog;
    }
  }

  private static final class InUseException extends IOException {
    InUseException() {
      super("another server is using it");
    }
  }

  private interface Call {
    void run() throws IOException;
  }

  private final Path path;
  private final long sizeBytes;
  private final FileChannel lock;
  private final FileChannel file;
  private final ExecutorService worker = threads("tailblame-disk", 1);
  private final ExecutorService writer = threads("tailblame-disk-writes", 1);
  private final ExecutorService readers = threads("tailblame-disk-reads", READERS);

  @SuppressWarnings("ThreadLocalUsage") // The threads are this device's own.
  private final ThreadLocal<ByteBuffer> pieces =
      ThreadLocal.withInitial(() -> alignedBuffer(PIECE_BYTES));

  private final AtomicLong tasks = new AtomicLong();
  private @Nullable KernelReads kernelReads;
  private String lastFailure = "";

  private FileDevice(Path path, long sizeBytes, FileChannel lock, FileChannel file) {
    this.path = path;
    this.sizeBytes = sizeBytes;
    this.lock = lock;
    this.file = file;
  }

  /**
   * Locks the directory and opens its file, making either if need be. This blocks.
   *
   * @param hadDisk whether the server's last run had a disk, here or anywhere
   * @throws FailedException if the fault may be the disk's
   * @throws IOException if the fault is surely the operator's: another server has the directory, or
   *     a first disk's directory is forbidden, too small or not a directory
   */
  public static FileDevice open(Path directory, long sizeBytes, boolean hadDisk)
      throws IOException {
    Path path = directory.resolve(FILE);
    // Where an error hides the answer, a file neither exists nor does not.
    boolean isNew = Files.notExists(path) || isBelowAFile(path);
    try {
      return lockAndOpen(directory, sizeBytes, true);
    } catch (InUseException e) {
      throw e;
    } catch (IOException e) {
      if (isNew) {
        boolean unused = path.toFile().delete(); // Or the next start would take it for a used one.
      }
      if (!hadDisk && (isNew || e instanceof AccessDeniedException)) {
        throw e;
      }
      throw new FailedException(e, !isEmpty(path));
    }
  }

  private static boolean isBelowAFile(Path path) {
    Path parent = path.getParent();
    return parent != null
        && (Files.exists(parent) ? !Files.isDirectory(parent) : isBelowAFile(parent));
  }

  private static boolean isEmpty(Path path) {
    try {
      return Files.size(path) == 0;
    } catch (IOException e) {
      return false;
    }
  }

  static FileDevice lockAndOpen(Path directory, long sizeBytes, boolean kernelReads)
      throws IOException {
    Files.createDirectories(directory);
    FileChannel lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new InUseException();
      }
      Path path = directory.resolve(FILE);
      long wholeBlocks = sizeBytes & -BLOCK;
      reserve(path, wholeBlocks);
      FileDevice device = new FileDevice(path, wholeBlocks, lock, openDirect(path));
      if (kernelReads && hasLinuxCalls()) {
        device.kernelReads =
            KernelReads.open(KernelReads.Kernel.REAL, path.toString(), device::readInPool);
      }
      return device;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static void reserve(Path path, long sizeBytes) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            path,
            Set.of(CREATE, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      file.truncate(sizeBytes);
      if (file.size() < sizeBytes) {
        long room = file.size() + Files.getFileStore(path).getUsableSpace();
        if (room < sizeBytes) {
          throw new IOException("it has room for only " + (room >> 20) + "MB");
        }
        if (!allocate(path, sizeBytes)) {
          file.write(ByteBuffer.allocate(1), sizeBytes - 1);
        }
      }
    }
  }

  private static boolean allocate(Path path, long sizeBytes) {
    int fd = hasLinuxCalls() ? Linux.open(path.toString(), Linux.O_RDWR | Linux.O_CLOEXEC, 0) : -1;
    if (fd < 0) {
      return false;
    }
    boolean allocated = Linux.fallocate(fd, 0, 0, sizeBytes) == 0;
    Linux.close(fd);
    return allocated;
  }

  private static FileChannel openDirect(Path path) throws IOException {
    try {
      // Java aligns to the file system's blocks, which may be larger than these.
      if (Files.getFileStore(path).getBlockSize() <= BLOCK) {
        return FileChannel.open(path, READ, WRITE, ExtendedOpenOption.DIRECT);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("no direct I/O", e);
    }
    LOG.warn("{} does not allow direct I/O, so the page cache will hold copies of it", path);
    return FileChannel.open(path, READ, WRITE);
  }

  private static boolean hasLinuxCalls() {
    try {
      Linux.errno();
      return true;
    } catch (LinkageError e) {
      return false;
    }
  }

  static ByteBuffer alignedBuffer(int bytes) {
    return ByteBuffer.allocateDirect(bytes + BLOCK - 1).alignedSlice(BLOCK);
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public void execute(Runnable task) {
    tasks.incrementAndGet();
    worker.execute(() -> Tasks.runLogged(task));
  }

  /** Returns a count that rises as a recovery goes on, and stands still while the file hangs. */
  public long headway() {
    return tasks.get();
  }

  @Override
  public void read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    if (kernelReads != null) {
      kernelReads.read(position, length, done);
    } else {
      readInPool(position, length, done);
    }
  }

  private void readInPool(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    readers.execute(() -> Tasks.runLogged(() -> done.accept(readNow(position, length))));
  }

  private @Nullable ByteBuffer readNow(long position, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        long at = position + bytes.position();
        int skipped = (int) (at % BLOCK);
        int wanted = Math.min(PIECE_BYTES, skipped + bytes.remaining());
        ByteBuffer piece = pieces.get().clear().limit(Geometry.roundUp(wanted, BLOCK));
        int got = file.read(piece, at - skipped);
        if (got <= skipped) {
          // The file was erased, and has not yet grown back this far.
          break;
        }
        bytes.put(piece.limit(Math.min(got, wanted)).position(skipped));
      }
      return bytes.clear();
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      return null;
    }
  }

  @Override
  public void write(long position, ByteBuffer bytes, Consumer<Boolean> done) {
    change(
        () -> {
          for (int from = 0; from < bytes.remaining(); ) {
            int length = Math.min(PIECE_BYTES, bytes.remaining() - from);
            ByteBuffer piece = pieces.get().clear().put(0, bytes, bytes.position() + from, length);
            from += file.write(piece.limit(length), position + from);
          }
        },
        done);
  }

  @Override
  public void flush(Consumer<Boolean> done) {
    change(() -> file.force(false), done);
  }

  @Override
  public void erase(Consumer<Boolean> done) {
    change(() -> file.truncate(0).force(true), done);
  }

  private void change(Call call, Consumer<Boolean> done) {
    writer.execute(
        () -> {
          boolean worked = tryTo(call);
          execute(() -> done.accept(worked));
        });
  }

  /**
   * Whatever goes wrong, the caller must hear. Direct memory can run out while the heap is well.
   */
  private boolean tryTo(Call call) {
    try {
      call.run();
      return true;
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      if (!lastFailure.equals(e.toString())) {
        lastFailure = e.toString();
        LOG.warn("{}: {}", path, lastFailure);
      }
      return false;
    }
  }

  @Override
  public void close() {
    worker.shutdown();
    readers.shutdown();
    // Once the file is closed, no write can follow the next owner's.
    try (lock;
        file) {
      writer.execute(() -> Optional.ofNullable(kernelReads).ifPresent(KernelReads::close));
      writer.shutdown();
    } catch (IOException e) {
      LOG.warn("cannot close {}: {}", path, e.getMessage());
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  static ExecutorService threads(String name, int count) {
    return new ThreadPoolExecutor(
        count,
        count,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Tasks.daemons(name),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
