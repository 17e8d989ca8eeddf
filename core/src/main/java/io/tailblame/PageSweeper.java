package io.tailblame;

import io.tailblame.time.Scheduler;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Visits pages every so often, to do what their callers have not. Nearly all callers do it first,
 * so pages share one timer: one each would wake the timer's thread for every page. Any thread may
 * call it.
 */
final class PageSweeper {
  private final Scheduler scheduler;
  private final long firstNanos;
  private final long againNanos;
  private final Consumer<Page> visit;
  private final Set<Page> pages = ConcurrentHashMap.newKeySet(256);
  private final AtomicBoolean set = new AtomicBoolean();

  /** The first sweep comes {@code firstNanos} after an idle spell, and more follow as needed. */
  PageSweeper(Scheduler scheduler, long firstNanos, long againNanos, Consumer<Page> visit) {
    this.scheduler = scheduler;
    this.firstNanos = firstNanos;
    this.againNanos = againNanos;
    this.visit = visit;
  }

  void add(Page page) {
    pages.add(page);
    setIn(firstNanos);
  }

  void remove(Page page) {
    pages.remove(page);
  }

  /** Visits every page now. */
  void visitAll() {
    pages.forEach(visit);
  }

  private void setIn(long delayNanos) {
    if (!set.get() && set.compareAndSet(false, true)) {
      scheduler.schedule(delayNanos, this::sweep);
    }
  }

  /** It is set again before any visit, so one that throws strands no other page. */
  private void sweep() {
    set.set(false);
    if (!pages.isEmpty()) {
      setIn(againNanos);
      visitAll();
    }
  }
}
