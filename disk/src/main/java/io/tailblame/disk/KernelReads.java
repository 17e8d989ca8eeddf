package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;

import io.tailblame.time.Tasks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads by Linux's asynchronous I/O. The caller hands a read to the kernel itself, and one thread
 * takes all the results, so a read wakes one thread at most where a pool would wake one twice.
 * Unlike io_uring, these calls are allowed in containers. The kernel is told to refuse a read that
 * would make the caller wait, and such a read goes to the fallback. See journal/disk-log.md.
 */
final class KernelReads {
  /** Takes the reads that this class cannot do. */
  interface Fallback {
    void read(long position, int length, Consumer<@Nullable ByteBuffer> done);
  }

  private static final int REQUESTS = 128;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int EVENT_BYTES = 32;
  private static final int IOCB_BYTES = 64;
  private static final int RWF_NOWAIT = 8;

  private final int fd;
  private final long context;
  private final Fallback fallback;
  private final Request[] requests = new Request[REQUESTS];
  private final Deque<Request> idle = new ArrayDeque<>();
  private int made;
  private boolean usable = true;

  private KernelReads(int fd, long context, Fallback fallback) {
    this.fd = fd;
    this.context = context;
    this.fallback = fallback;
  }

  /** Returns null if the file or the kernel does not allow it. */
  static @Nullable KernelReads open(String path, Fallback fallback) {
    int fd = Linux.open(path, Linux.O_DIRECT | Linux.O_NOATIME | Linux.O_CLOEXEC, 0);
    if (fd < 0) {
      return null;
    }
    ByteBuffer context = direct(Long.BYTES);
    if (Linux.syscall(Linux.IO_SETUP, REQUESTS, Linux.addressOf(context), 0, 0, 0) < 0) {
      Linux.close(fd);
      return null;
    }
    KernelReads reads = new KernelReads(fd, context.getLong(0), fallback);
    Tasks.daemons("tailblame-disk-results").newThread(reads::takeResults).start();
    return reads;
  }

  void read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    int blocksBytes = Geometry.roundUp((int) (position % BLOCK) + length, BLOCK);
    Request request = blocksBytes <= BUFFER_BYTES ? borrow(position, length, done) : null;
    if (request == null) {
      fallback.read(position, length, done);
      return;
    }
    request.iocb.putLong(32, blocksBytes).putLong(40, position & -BLOCK);
    if (Linux.syscall(Linux.IO_SUBMIT, context, 1, request.list, 0, 0) != 1) {
      giveBack(request, Linux.errno() != Linux.EOPNOTSUPP);
      fallback.read(position, length, done);
    }
  }

  /** Waits for the reads that are under way. */
  void close() {
    synchronized (this) {
      usable = false;
    }
    Linux.syscall(Linux.IO_DESTROY, context, 0, 0, 0, 0);
    Linux.close(fd);
  }

  private void takeResults() {
    ByteBuffer events = direct(REQUESTS * EVENT_BYTES);
    long address = Linux.addressOf(events);
    byte[] heap = new byte[BUFFER_BYTES];
    while (true) {
      long count = Linux.syscall(Linux.IO_GETEVENTS, context, 1, REQUESTS, address, 0);
      if (count < 0 && Linux.errno() != Linux.EINTR) {
        return;
      }
      for (int i = 0; i < count; i++) {
        int number = (int) events.getLong(i * EVENT_BYTES);
        long result = events.getLong(i * EVENT_BYTES + 16);
        Tasks.runLogged(() -> finish(number, result, heap));
      }
    }
  }

  private void finish(int number, long result, byte[] heap) {
    Request request;
    long position;
    int length;
    Consumer<@Nullable ByteBuffer> done;
    synchronized (this) {
      request = requests[number];
      position = request.position;
      length = request.length;
      done = request.done;
    }
    int skipped = (int) (position % BLOCK);
    request.buffer.get(skipped, heap, 0, length);
    giveBack(request, result != -Linux.EOPNOTSUPP);
    if (result >= skipped + length) {
      done.accept(ByteBuffer.wrap(heap, 0, length));
    } else {
      fallback.read(position, length, done);
    }
  }

  private synchronized @Nullable Request borrow(
      long position, int length, Consumer<@Nullable ByteBuffer> done) {
    if (idle.isEmpty() && made < REQUESTS && usable) {
      requests[made] = new Request(made, fd);
      idle.push(requests[made++]);
    }
    Request request = usable ? idle.poll() : null;
    if (request != null) {
      request.position = position;
      request.length = length;
      request.done = done;
    }
    return request;
  }

  private synchronized void giveBack(Request request, boolean supported) {
    request.done = Request.NOBODY;
    idle.push(request);
    usable &= supported;
  }

  private static ByteBuffer direct(int bytes) {
    return ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder());
  }

  private static final class Request {
    static final Consumer<@Nullable ByteBuffer> NOBODY = bytes -> {};

    final ByteBuffer buffer = FileDevice.alignedBuffer(BUFFER_BYTES);

    /** The kernel's {@code struct iocb} for a read, and then a list with one pointer to it. */
    final ByteBuffer iocb = direct(IOCB_BYTES + Long.BYTES);

    final long list = Linux.addressOf(iocb) + IOCB_BYTES;
    long position;
    int length;
    Consumer<@Nullable ByteBuffer> done = NOBODY;

    Request(int number, int fd) {
      iocb.putLong(0, number).putInt(12, RWF_NOWAIT).putInt(20, fd);
      iocb.putLong(24, Linux.addressOf(buffer)).putLong(IOCB_BYTES, Linux.addressOf(iocb));
    }
  }
}
