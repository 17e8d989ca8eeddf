package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evictions that no transaction carries. One thread sends them, and retries until they are
 * sent, so that the app never fails for them. Thread-safe.
 */
final class EvictionQueue implements AutoCloseable {
  /** Past this many, each cache's evictions become one of the whole cache. */
  static final int MAX_WAITING = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(EvictionQueue.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long OVERDUE_NANOS = SECONDS.toNanos(1);
  private static final long NEVER = Long.MAX_VALUE;
  private static final long IDLE_SECONDS = 5;
  private static final long CLOSING_SECONDS = 2;

  /** Commits the rows of evictions. */
  interface Sender {
    void send(Collection<Eviction> evictions) throws SQLException;
  }

  private record Batch(List<Eviction> evictions, CompletableFuture<Boolean> sent) {}

  private final Sender sender;
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          IDLE_SECONDS,
          SECONDS,
          new LinkedBlockingQueue<>(),
          Tasks.daemons("tailblame-evictions"));
  private volatile boolean closed;

  // Guarded by this object's lock.
  private final Set<Eviction> waiting = new LinkedHashSet<>();
  private CompletableFuture<Boolean> waitingSent = new CompletableFuture<>();
  private boolean draining;

  /** When the oldest was added, of those that wait and of those that are being sent. */
  private long waitingSinceNanos = NEVER;

  private long sendingSinceNanos = NEVER;

  EvictionQueue(Sender sender) {
    this.sender = sender;
  }

  synchronized void add(Collection<Eviction> evictions) {
    if (waiting.addAll(evictions)) {
      waitingSinceNanos = Math.min(waitingSinceNanos, Clock.SYSTEM.nanos());
    }
    if (waiting.size() > MAX_WAITING) {
      List<Eviction> wholes = waiting.stream().map(Eviction::ofWholeCache).toList();
      waiting.clear();
      waiting.addAll(wholes);
    }
    if (!draining && !waiting.isEmpty()) {
      thread.execute(this::drain);
      draining = true;
    }
  }

  /** Adds them, and returns whether they committed before the queue was overdue. */
  boolean sendNow(Collection<Eviction> evictions) {
    CompletableFuture<Boolean> sent;
    long leftNanos;
    synchronized (this) {
      add(evictions);
      sent = waitingSent;
      leftNanos =
          Math.min(waitingSinceNanos, sendingSinceNanos) + OVERDUE_NANOS - Clock.SYSTEM.nanos();
    }
    return leftNanos > 0 && sent.copy().completeOnTimeout(false, leftNanos, NANOSECONDS).join();
  }

  /** Returns whether an eviction has been unsent for so long that it may come too late. */
  synchronized boolean isOverdue() {
    return Math.min(waitingSinceNanos, sendingSinceNanos) < Clock.SYSTEM.nanos() - OVERDUE_NANOS;
  }

  private synchronized void putBack(Batch batch) {
    add(batch.evictions());
    waitingSinceNanos = sendingSinceNanos;
    if (!isOverdue()) {
      var unused = waitingSent.thenAccept(batch.sent()::complete);
    }
  }

  private synchronized Batch take() {
    sendingSinceNanos = waitingSinceNanos;
    waitingSinceNanos = NEVER;
    Batch taken = new Batch(List.copyOf(waiting), waitingSent);
    draining = !waiting.isEmpty();
    waiting.clear();
    waitingSent = new CompletableFuture<>();
    return taken;
  }

  private void drain() {
    boolean failing = false;
    for (Batch batch = take(); !batch.evictions().isEmpty(); batch = take()) {
      try {
        sender.send(batch.evictions());
        batch.sent().complete(true);
        failing = false;
      } catch (SQLException | RuntimeException e) {
        if (closed) {
          LOG.warn(
              "The app stopped before {} evictions were sent: {}",
              batch.evictions().size(),
              e.toString());
          continue;
        }
        if (!failing) {
          LOG.warn(
              "Evictions cannot reach the change table, and will be retried: {}", e.toString());
        }
        failing = true;
        putBack(batch);
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  /** Waits briefly for what is queued. Each later eviction is tried once. */
  @Override
  public void close() {
    closed =
        CompletableFuture.supplyAsync(() -> true, thread)
            .completeOnTimeout(true, CLOSING_SECONDS, SECONDS)
            .join();
  }
}
