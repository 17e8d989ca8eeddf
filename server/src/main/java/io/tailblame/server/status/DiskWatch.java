package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.DiskUsage;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Condition;
import io.tailblame.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** Marks every backend while the server's disk is in trouble, so that controllers hear of it. */
public final class DiskWatch implements AutoCloseable {
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  /** A busy machine makes the odd read late, so a few of them are no trouble. */
  private static final double FAILED_READS_RATIO = 0.1;

  private static final int LEAST_FAILED_READS = 10;

  private final String server;
  private final Engine engine;
  private final Scheduler scheduler;
  private @Nullable DiskUsage before;
  private volatile boolean closed;

  public DiskWatch(String server, Engine engine, Scheduler scheduler) {
    this.server = server;
    this.engine = engine;
    this.scheduler = scheduler;
    check();
  }

  private void check() {
    DiskUsage now = engine.diskUsage().orElse(null);
    if (now == null || closed) {
      return;
    }
    String trouble = trouble(before == null ? now : before, now);
    before = now;
    String reason = trouble == null ? null : "on " + server + ", " + trouble;
    engine.backends().forEach(backend -> backend.note(Condition.DISK_FAILING, reason));
    scheduler.schedule(PERIOD_NANOS, this::check);
  }

  static @Nullable String trouble(DiskUsage before, DiskUsage now) {
    if (now.health() == DiskUsage.Health.FAILING || now.discards() > before.discards()) {
      return "the disk cannot be written, so its values are lost; see the server's log";
    }
    if (now.health() == DiskUsage.Health.SLOW) {
      return "the disk is too slow, or has hung";
    }
    long failed = now.failedReads() - before.failedReads();
    return failed >= LEAST_FAILED_READS
            && failed > FAILED_READS_RATIO * (now.reads() - before.reads())
        ? "many reads of the disk are late or damaged"
        : null;
  }

  @Override
  public void close() {
    closed = true;
  }
}
