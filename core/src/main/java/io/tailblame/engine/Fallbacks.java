package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one page's misses may end with their fallbacks. Any thread may call it.
 *
 * <p>A fallback is the answer of a slow fetch that a miss joined late. It is fresh now, but would
 * not last until the miss's deadline, so it must not sit in a page that is still being put
 * together. It is given only once no miss of the page, in any round, is waiting for anything else,
 * and only while its caller is there to take it. Until then the miss goes on seeking a newer value.
 */
final class Fallbacks {
  private static final long LOOK_FOR_CALLER_NANOS = MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final AtomicInteger openMisses = new AtomicInteger();

  // Written under this object's lock.
  private volatile @Nullable Set<OpenMiss> offered;
  private boolean looking;

  Fallbacks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void missesSent(int count) {
    openMisses.addAndGet(count);
  }

  void missEnded() {
    if (openMisses.decrementAndGet() > 0 && offered != null) {
      review();
    }
  }

  /** Notes that a miss has got a fallback. */
  void offer(OpenMiss miss) {
    synchronized (this) {
      Set<OpenMiss> misses = offered == null ? new LinkedHashSet<>() : offered;
      misses.add(miss);
      offered = misses;
    }
    review();
  }

  private void review() {
    takeDue().forEach(OpenMiss::fallBack);
  }

  private synchronized List<OpenMiss> takeDue() {
    Set<OpenMiss> misses = offered;
    if (misses == null || misses.size() < openMisses.get()) {
      return List.of();
    }
    misses.removeIf(miss -> miss.fallback() == null);
    if (misses.size() < openMisses.get()) {
      return List.of();
    }
    List<OpenMiss> due = new ArrayList<>();
    misses.removeIf(miss -> miss.isAwaited() && due.add(miss));
    if (!misses.isEmpty() && !looking) {
      looking = true;
      scheduler.schedule(LOOK_FOR_CALLER_NANOS, this::lookAgain);
    }
    return due;
  }

  private void lookAgain() {
    synchronized (this) {
      looking = false;
    }
    review();
  }
}
