package io.tailblame.sources.support.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a statement again and again on a connection of its own, until nobody has wanted it for a
 * minute. Any thread may call it.
 */
final class StatementLoop {
  private static final Logger LOG = LoggerFactory.getLogger(StatementLoop.class);
  private static final long WANTED_NANOS = MINUTES.toNanos(1);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(1000);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Tasks.daemons("tailblame-replicas"));

  /** What is done each time. */
  interface Step {
    void run() throws Exception;
  }

  /** An open connection, and what to do on it. */
  record Opened(Connection connection, Step step) {}

  private final String purpose;
  private final long periodNanos;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile long wantedUntilNanos = Long.MIN_VALUE;

  /** That of the last backend to ask, since each has its own password and may be closed. */
  private volatile @Nullable Callable<Opened> opener;

  private volatile String problem = "";

  /** Takes the words that follow "cannot" in the log. */
  StatementLoop(String purpose, long periodNanos) {
    this.purpose = purpose;
    this.periodNanos = periodNanos;
  }

  void want(Callable<Opened> newOpener) {
    opener = newOpener;
    wantedUntilNanos = Clock.SYSTEM.nanos() + WANTED_NANOS;
    if (running.compareAndSet(false, true)) {
      THREADS.execute(this::run);
    }
  }

  /** Stops until it is wanted again. */
  void rest() {
    wantedUntilNanos = Long.MIN_VALUE;
  }

  private void run() {
    try {
      while (Clock.SYSTEM.nanos() < wantedUntilNanos) {
        runOnOneConnection();
      }
    } finally {
      running.set(false);
    }
  }

  private void runOnOneConnection() {
    try {
      Opened opened = requireNonNull(opener).call();
      try (Connection connection = opened.connection()) {
        while (Clock.SYSTEM.nanos() < wantedUntilNanos) {
          opened.step().run();
          problem = "";
          LockSupport.parkNanos(periodNanos);
        }
      }
    } catch (Exception e) {
      String reason = Refusal.reasonFor(e).replaceFirst("\\(conn=\\d+\\) ", "");
      if (!reason.equals(problem)) {
        problem = reason;
        LOG.warn("Cannot {}, so its misses go to the primary: {}", purpose, reason);
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }
}
