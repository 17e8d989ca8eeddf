package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Tasks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads by Linux's asynchronous I/O. The caller never enters the kernel, since starting a read can
 * wait for the file system's own metadata. Unlike io_uring, these calls are allowed in containers.
 * The kernel is told to refuse a read that would hold up the others, and such a read goes to the
 * fallback. Any thread may call.
 *
 * <p>Waking a thread or the device costs more than a read does. So one thread works in rounds: it
 * starts all the reads that are waiting with one call, and sleeps until they have all ended. Reads
 * that come meanwhile wake nobody, and make up the next round. The busier the disk, the larger the
 * rounds. See journal/disk-log.md.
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

  /** One slow read holds up its round, and the next, for no longer than this. */
  private static final long LONGEST_ROUND_NANOS = MILLISECONDS.toNanos(1);

  private final Kernel kernel;
  private final int fd;
  private final long context;
  private final Fallback fallback;
  private final Thread thread = Tasks.daemons("tailblame-disk-rounds").newThread(this::run);

  // Guarded by this.
  private final Deque<Read> waiting = new ArrayDeque<>();
  private boolean asleep;
  private boolean usable = true;
  private boolean closed;

  // For the thread alone.
  private final List<Request> requests = new ArrayList<>();
  private final Deque<Request> idle = new ArrayDeque<>();
  private final List<Request> round = new ArrayList<>();
  private final byte[] heap = new byte[BUFFER_BYTES];
  private final Struct events = new Struct(REQUESTS * EVENT_BYTES);
  private final Struct pointers = new Struct(REQUESTS * Long.BYTES);
  private final Struct timeout = new Struct(2 * Long.BYTES);
  private int underWay;

  private KernelReads(Kernel kernel, int fd, long context, Fallback fallback) {
    this.kernel = kernel;
    this.fd = fd;
    this.context = context;
    this.fallback = fallback;
    timeout.bytes.putLong(Long.BYTES, LONGEST_ROUND_NANOS);
  }

  /** Returns null if the file or the kernel does not allow it. */
  static @Nullable KernelReads open(Kernel kernel, String path, Fallback fallback) {
    int fd = Linux.open(path, Linux.O_DIRECT | Linux.O_NOATIME | Linux.O_CLOEXEC, 0);
    if (fd < 0) {
      return null;
    }
    Struct context = new Struct(Long.BYTES);
    if (kernel.call(Linux.IO_SETUP, REQUESTS, context.address, 0, 0, 0) < 0) {
      Linux.close(fd);
      return null;
    }
    KernelReads reads = new KernelReads(kernel, fd, context.bytes.getLong(0), fallback);
    reads.thread.start();
    return reads;
  }

  void read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
    Read read = new Read(position, length, done);
    boolean queued;
    boolean wakes;
    synchronized (this) {
      queued = usable && read.blocksBytes() <= BUFFER_BYTES && waiting.add(read);
      wakes = queued && asleep;
      asleep &= !wakes;
    }
    if (wakes) {
      LockSupport.unpark(thread);
    } else if (!queued) {
      fallBack(read);
    }
  }

  private void fallBack(Read read) {
    fallback.read(read.position, read.length, read.done);
  }

  /** Waits for the reads that are under way. */
  void close() {
    synchronized (this) {
      usable = false;
      closed = true;
    }
    LockSupport.unpark(thread);
    kernel.call(Linux.IO_DESTROY, context, 0, 0, 0, 0);
    Linux.close(fd);
  }

  private void run() {
    String why = "an unexpected error";
    try {
      long ended = 0;
      while (ended >= 0 || ended == -Linux.EINTR) {
        startRound(); // The device works on these while the last round's values are handed over.
        for (int event = 0; event < ended; event++) {
          finish(event);
        }
        ended = underWay > 0 ? awaitResults() : awaitReads();
      }
      why = "error " + -ended;
    } catch (OutOfMemoryError e) {
      why = e.toString();
    } finally {
      giveUp(why);
    }
  }

  /** Returns how many reads have ended, or an error's number, negated. */
  private long awaitResults() {
    return kernel.call(
        Linux.IO_GETEVENTS, context, underWay, REQUESTS, events.address, timeout.address);
  }

  /** Returns 0, or an error's number, negated, once no more reads can come. */
  private long awaitReads() {
    synchronized (this) {
      if (!usable) {
        return -Linux.EOPNOTSUPP;
      }
      asleep = waiting.isEmpty();
      if (!asleep) {
        return 0;
      }
    }
    Thread.interrupted(); // One that a caller's code has left would end every sleep.
    LockSupport.park(this);
    return 0;
  }

  private void startRound() {
    round.clear();
    for (Request request = nextRequest(); request != null; request = nextRequest()) {
      pointers.bytes.putLong(round.size() * Long.BYTES, request.iocb.address);
      round.add(request);
    }
    for (int next = 0; next < round.size(); ) {
      long first = pointers.address + (long) next * Long.BYTES;
      long started = kernel.call(Linux.IO_SUBMIT, context, round.size() - next, first, 0, 0);
      if (started > 0) {
        underWay += (int) started;
        next += (int) started;
      } else {
        fallBack(giveBack(round.get(next++), started));
      }
    }
  }

  /**
   * Returns a request for the oldest read that waits, or null if there is no read or no request.
   */
  private synchronized @Nullable Request nextRequest() {
    asleep = false;
    if (!usable || waiting.isEmpty() || (idle.isEmpty() && requests.size() == REQUESTS)) {
      return null;
    }
    if (idle.isEmpty()) {
      Request made = new Request(requests.size(), fd);
      requests.add(made);
      idle.push(made);
    }
    Request request = idle.pop();
    request.take(waiting.remove());
    return request;
  }

  private void finish(int event) {
    Request request = requests.get((int) events.bytes.getLong(event * EVENT_BYTES));
    long result = events.bytes.getLong(event * EVENT_BYTES + 16);
    underWay--;
    Read read = giveBack(request, result);
    if (result >= read.skipped() + read.length) {
      request.buffer.get(read.skipped(), heap, 0, read.length);
      Tasks.runLogged(() -> read.done.accept(ByteBuffer.wrap(heap, 0, read.length)));
    } else {
      fallBack(read);
    }
  }

  private Read giveBack(Request request, long result) {
    Read read = Objects.requireNonNull(request.read);
    request.read = null;
    idle.push(request);
    if (result == -Linux.EOPNOTSUPP) {
      synchronized (this) {
        usable = false;
      }
    }
    return read;
  }

  /** The kernel may still fill the requests' buffers, so those are kept, and never used again. */
  private synchronized void giveUp(String why) {
    if (usable) {
      LOG.warn(
          "The kernel's asynchronous reads failed ({}), so threads read the disk instead", why);
    }
    usable = false;
    if (!closed) {
      for (Request request : requests) {
        if (request.read != null) {
          fallBack(request.read);
        }
      }
      waiting.forEach(this::fallBack);
    }
    waiting.clear();
  }

  /** Bytes that the kernel is given the address of. */
  private static final class Struct {
    final ByteBuffer bytes;
    final long address;

    Struct(int length) {
      bytes = ByteBuffer.allocateDirect(length).order(ByteOrder.nativeOrder());
      address = Linux.addressOf(bytes);
    }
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

    /** The kernel's {@code struct iocb} for a read. */
    final Struct iocb = new Struct(IOCB_BYTES);

    @Nullable Read read;

    Request(int number, int fd) {
      iocb.bytes.putLong(0, number).putInt(12, RWF_NOWAIT).putInt(20, fd);
      iocb.bytes.putLong(24, Linux.addressOf(buffer));
    }

    void take(Read next) {
      read = next;
      iocb.bytes.putLong(32, next.blocksBytes()).putLong(40, next.position & -BLOCK);
    }
  }
}
