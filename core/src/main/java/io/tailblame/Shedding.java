package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Says when new misses should fail at once, because the process is short of processor time. Any
 * thread may call it.
 *
 * <p>The app's threads start misses, and the cache's few threads end them. When there are not cores
 * for all, those few fall behind without limit. A timer shows it, by running late. Once it has been
 * late for a while, which a pause alone is not, only a few pages may wait for misses. That number
 * grows back while the timer is on time: lifting the limit at once would let the whole crowd in.
 */
final class Shedding {
  static final int FEW_PAGES = 16;
  static final long LATE_NANOS = MILLISECONDS.toNanos(20);
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  /** It starts to watch when more pages than this wait. */
  static final int MANY_PAGES = 256;

  private static final long PROBE_NANOS = MILLISECONDS.toNanos(10);
  private static final int GROWTH_DIVISOR = 32;
  private static final int UNLIMITED = 1 << 14;
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final AtomicInteger waitingPages = new AtomicInteger();
  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile int maxPages = UNLIMITED;
  private volatile long probeDueNanos = NEVER;

  /** When the timer was first seen to be late, if it has not been on time since. */
  private volatile long lateSinceNanos = NEVER;

  Shedding(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void pageBeganToWait() {
    if (waitingPages.incrementAndGet() > MANY_PAGES && probing.compareAndSet(false, true)) {
      setProbe();
    }
  }

  void pageStoppedWaiting() {
    waitingPages.decrementAndGet();
  }

  /** Returns whether the misses of a round that begins now should be shed. */
  boolean isOn() {
    if (!probing.get()) {
      return false;
    }
    var unused = checkLateness();
    return maxPages < UNLIMITED && waitingPages.get() >= maxPages;
  }

  private boolean checkLateness() {
    long nowNanos = scheduler.nanos();
    if (nowNanos - LATE_NANOS <= probeDueNanos) {
      return false;
    }
    if (lateSinceNanos == NEVER) {
      lateSinceNanos = nowNanos;
    } else if (maxPages < UNLIMITED || nowNanos - lateSinceNanos > PATIENCE_NANOS) {
      maxPages = FEW_PAGES;
    }
    return true;
  }

  private void setProbe() {
    probeDueNanos = scheduler.nanos() + PROBE_NANOS;
    scheduler.schedule(PROBE_NANOS, this::probe);
  }

  private void probe() {
    boolean late = checkLateness();
    probeDueNanos = NEVER;
    if (!late) {
      lateSinceNanos = NEVER;
      maxPages = Math.min(UNLIMITED, maxPages + 1 + maxPages / GROWTH_DIVISOR);
    }
    if (late || maxPages < UNLIMITED || waitingPages.get() > MANY_PAGES) {
      setProbe();
    } else {
      probing.set(false);
    }
  }
}
