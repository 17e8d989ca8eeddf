package io.tailblame;

import io.tailblame.engine.Engine;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Visits pages every so often, to do what their callers have not. Nearly all callers do it first,
 * so pages share one timer: one each would wake the timer's thread for every page. Any thread may
 * call it.
 */
final class PageSweeper<P> {
  private static final long NOT_SET = Long.MIN_VALUE;

  /** A timer this late is set again, as the cell whose thread was to run it may have closed. */
  private static final long LOST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How often the thread that keeps deadlines looks too, in case the sweeps are held up. */
  static final long RESCUE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Engine engine;
  private final long firstNanos;
  private final long againNanos;
  private final Consumer<P> visit;
  private final Consumer<P> rescue;
  private final AtomicBoolean rescueSet = new AtomicBoolean();
  private final Set<P> pages = ConcurrentHashMap.newKeySet(256);
  private final AtomicLong lostAtNanos = new AtomicLong(NOT_SET);

  /** The first sweep comes {@code firstNanos} after an idle spell, and more follow as needed. */
  PageSweeper(
      Engine engine, long firstNanos, long againNanos, Consumer<P> visit, Consumer<P> rescue) {
    this.engine = engine;
    this.firstNanos = firstNanos;
    this.againNanos = againNanos;
    this.visit = visit;
    this.rescue = rescue;
  }

  void add(P page) {
    pages.add(page);
    setIn(firstNanos);
    setRescue();
  }

  void remove(P page) {
    pages.remove(page);
  }

  /** Visits every page now. */
  void visitAll() {
    pages.forEach(visit);
  }

  private void setIn(long delayNanos) {
    long nowNanos = engine.scheduler().nanos();
    long setUntilNanos = lostAtNanos.get();
    if (nowNanos > setUntilNanos
        && lostAtNanos.compareAndSet(setUntilNanos, nowNanos + LOST_NANOS)) {
      engine.sendTimers().schedule(delayNanos, this::sweep);
    }
  }

  private void setRescue() {
    if (!rescueSet.get() && !rescueSet.getAndSet(true)) {
      engine.deadlines().schedule(RESCUE_NANOS, this::rescueAll);
    }
  }

  private void rescueAll() {
    rescueSet.set(false);
    if (!pages.isEmpty()) {
      setRescue();
      pages.forEach(rescue);
    }
  }

  /** It is set again before any visit, so one that throws strands no other page. */
  private void sweep() {
    lostAtNanos.set(NOT_SET);
    if (!pages.isEmpty()) {
      setIn(againNanos);
      visitAll();
    }
  }
}
