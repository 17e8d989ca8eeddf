package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;

import io.tailblame.time.Tasks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads by Linux's asynchronous I/O. One thread hands reads to the kernel, and another takes all
 * the results, so reads that come together share their wake-ups. The caller never enters the
 * kernel, since starting a read can wait for the file system's own metadata. Unlike io_uring, these
 * calls are allowed in containers. The kernel is told to refuse a read that would hold up the
 * others, and such a read goes to the fallback. See journal/disk-log.md.
 */
final class KernelReads {
  /** Takes the reads that this class cannot do. */
  interface Fallback {
    void read(long position, int length, Consumer<@Nullable ByteBuffer> done);
  }

  /** Makes a system call as {@link Linux#syscall} does, but returns an error's number, negated. */
  interface Kernel {
    Kernel REAL =
        (number, a, b, c, d, e) -> {
          long result = Linux.syscall(number, a, b, c, d, e);
          return result < 0 ? -Linux.errno() : result;
        };

    long call(long number, long a, long b, long c, long d, long e);
  }

  private static final Logger LOG = LoggerFactory.getLogger(KernelReads.class);
  private static final int REQUESTS = 128;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int EVENT_BYTES = 32;
  private static final int IOCB_BYTES = 64;
  private static final int RWF_NOWAIT = 8;

  private final Kernel kernel;
  private final int fd;
  private final long context;
  private final Fallback fallback;
  private final Request[] requests = new Request[REQUESTS];
  private final Deque<Request> idle = new ArrayDeque<>();
  private final ExecutorService starter = FileDevice.threads("tailblame-disk-starts", 1);
  private int made;
  private boolean usable = true;
  private boolean closed;

  private KernelReads(Kernel kernel, int fd, long context, Fallback fallback) {
    this.kernel = kernel;
    this.fd = fd;
    this.context = context;
    this.fallback = fallback;
  }

  /** Returns null if the file or the kernel does not allow it. */
  static @Nullable KernelReads open(Kernel kernel, String path, Fallback fallback) {
    int fd = Linux.open(path, Linux.O_DIRECT | Linux.O_NOATIME | Linux.O_CLOEXEC, 0);
    if (fd < 0) {
      return null;
    }
    ByteBuffer context = direct(Long.BYTES);
    if (kernel.call(Linux.IO_SETUP, REQUESTS, Linux.addressOf(context), 0, 0, 0) < 0) {
      Linux.close(fd);
      return null;
    }
    KernelReads reads = new KernelReads(kernel, fd, context.getLong(0), fallback);
    Tasks.daemons("tailblame-disk-results").newThread(reads::takeResults).start();
    return reads;
  }

  void read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    Read read = new Read(position, length, done);
    if (read.blocksBytes() <= BUFFER_BYTES) {
      starter.execute(() -> Tasks.runLogged(() -> start(read)));
    } else {
      fallBack(read);
    }
  }

  private void start(Read read) {
    Request request = borrow(read);
    if (request == null) {
      fallBack(read);
      return;
    }
    request.iocb.putLong(32, read.blocksBytes()).putLong(40, read.position & -BLOCK);
    long result = kernel.call(Linux.IO_SUBMIT, context, 1, request.list, 0, 0);
    if (result != 1) {
      fallBack(giveBack(request, result != -Linux.EOPNOTSUPP));
    }
  }

  private void fallBack(@Nullable Read read) {
    if (read != null) {
      fallback.read(read.position, read.length, read.done);
    }
  }

  /** Waits for the reads that are under way. */
  void close() {
    synchronized (this) {
      usable = false;
      closed = true;
    }
    starter.shutdown();
    kernel.call(Linux.IO_DESTROY, context, 0, 0, 0, 0);
    Linux.close(fd);
  }

  private void takeResults() {
    try {
      ByteBuffer events = direct(REQUESTS * EVENT_BYTES);
      long address = Linux.addressOf(events);
      byte[] heap = new byte[BUFFER_BYTES];
      long count;
      do {
        count = kernel.call(Linux.IO_GETEVENTS, context, 1, REQUESTS, address, 0);
        for (int i = 0; i < count; i++) {
          int number = (int) events.getLong(i * EVENT_BYTES);
          long result = events.getLong(i * EVENT_BYTES + 16);
          Tasks.runLogged(() -> finish(number, result, heap));
        }
      } while (count >= 0 || count == -Linux.EINTR);
      giveUp("error " + -count);
    } catch (OutOfMemoryError e) {
      giveUp(e.toString());
    }
  }

  /** The kernel may still fill the requests' buffers, so those are kept, and never used again. */
  private synchronized void giveUp(String why) {
    usable = false;
    if (!closed) {
      LOG.warn(
          "The kernel's asynchronous reads failed ({}), so threads read the disk instead", why);
      for (int number = 0; number < made; number++) {
        fallBack(giveBack(requests[number], false));
      }
    }
  }

  private void finish(int number, long result, byte[] heap) {
    Request request;
    Read read;
    synchronized (this) {
      request = requests[number];
      read = Objects.requireNonNull(request.read);
    }
    request.buffer.get(read.skipped(), heap, 0, read.length);
    giveBack(request, result != -Linux.EOPNOTSUPP);
    if (result >= read.skipped() + read.length) {
      read.done.accept(ByteBuffer.wrap(heap, 0, read.length));
    } else {
      fallBack(read);
    }
  }

  private synchronized @Nullable Request borrow(Read read) {
    if (idle.isEmpty() && made < REQUESTS && usable) {
      try {
        requests[made] = new Request(made, fd);
        idle.push(requests[made++]);
      } catch (OutOfMemoryError e) {
        usable = false;
      }
    }
    Request request = usable ? idle.poll() : null;
    if (request != null) {
      request.read = read;
    }
    return request;
  }

  /** Returns its read, unless another thread has taken that. */
  private synchronized @Nullable Read giveBack(Request request, boolean supported) {
    Read read = request.read;
    request.read = null;
    idle.push(request);
    usable &= supported;
    return read;
  }

  private static ByteBuffer direct(int bytes) {
    return ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
  }

  private record Read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    int skipped() {
      return (int) (position % BLOCK);
    }

    int blocksBytes() {
      return Geometry.roundUp(skipped() + length, BLOCK);
    }
  }

  private static final class Request {
    final ByteBuffer buffer = FileDevice.alignedBuffer(BUFFER_BYTES);

    /** The kernel's {@code struct iocb} for a read, and then a list with one pointer to it. */
    final ByteBuffer iocb = direct(IOCB_BYTES + Long.BYTES);

    final long list = Linux.addressOf(iocb) + IOCB_BYTES;
    @Nullable Read read;

    Request(int number, int fd) {
      iocb.putLong(0, number).putInt(12, RWF_NOWAIT).putInt(20, fd);
      iocb.putLong(24, Linux.addressOf(buffer)).putLong(IOCB_BYTES, Linux.addressOf(iocb));
    }
  }
}
