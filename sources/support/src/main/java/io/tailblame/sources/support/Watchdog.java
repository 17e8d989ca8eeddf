package io.tailblame.sources.support;

import io.tailblame.time.Tasks;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Aborts one request that has outlived its lifetime. Any thread may call it.
 *
 * <p>A socket's timeout covers only reads. A write to a host that has gone silent blocks until TCP
 * gives up, which takes about a quarter of an hour.
 */
final class Watchdog {
  /** Lets the backend's own timeout come first, which costs no connection. */
  private static final long GRACE_MILLIS = 500;

  private final ThreadFactory threads;
  private final Runnable abort;
  private final AtomicBoolean armed = new AtomicBoolean();
  private final AtomicBoolean running = new AtomicBoolean(true);

  Watchdog(ThreadFactory threads, Runnable abort) {
    this.threads = threads;
    this.abort = abort;
  }

  /** Says that the lifetime has ended. It does not block, though closing a socket may. */
  void arm() {
    if (running.get() && armed.compareAndSet(false, true)) {
      threads.newThread(() -> Tasks.runLogged(this::abortAfterGrace)).start();
    }
  }

  private void abortAfterGrace() {
    try {
      Thread.sleep(GRACE_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (running.getAndSet(false)) {
      abort.run();
    }
  }

  /** Says that the request has ended, and returns false if it was aborted. */
  boolean tryDisarm() {
    return running.getAndSet(false);
  }
}
