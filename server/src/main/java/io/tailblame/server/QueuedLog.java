package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Tasks;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes the place of standard error until it is closed, and writes to that on a thread of its own.
 * Event loops and timers log, so a reader that stalls would otherwise stop lookups. Lines are
 * dropped and counted instead. Any thread may call it.
 */
final class QueuedLog extends OutputStream {
  /** Each is a line, or up to 8 KB of a longer one. */
  private static final int MAX_WRITES = 4096;

  private static final long CLOSE_SECONDS = 2;

  private final PrintStream target = System.err;
  private final AtomicLong dropped = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_WRITES),
          Tasks.daemons("tailblame-log"),
          (write, full) -> dropped.incrementAndGet());

  private QueuedLog() {}

  static QueuedLog install() {
    QueuedLog log = new QueuedLog();
    System.setErr(new PrintStream(log, /* autoFlush= */ true, UTF_8));
    return log;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writer.execute(() -> pass(copy));
  }

  private void pass(byte[] bytes) {
    target.write(bytes, 0, bytes.length);
    long lost = writer.getQueue().isEmpty() ? dropped.getAndSet(0) : 0;
    if (lost > 0) {
      target.printf(
          "%nAbout %d lines of this log were dropped, since it was not being read%n", lost);
    }
    target.flush();
  }

  /** Writes what is queued, and gives standard error back unless that has stalled. */
  @Override
  public void close() {
    writer.shutdown();
    try {
      if (writer.awaitTermination(CLOSE_SECONDS, SECONDS)) {
        System.setErr(target);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
