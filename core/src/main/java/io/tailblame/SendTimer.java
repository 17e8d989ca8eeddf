package io.tailblame;

import io.tailblame.engine.Round;
import io.tailblame.time.Scheduler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the misses of pages that nobody has waited for. Nearly all pages are sent sooner, so they
 * share one timer: one each would wake the timer's thread for every page. Any thread may call it.
 */
final class SendTimer {
  /** How long a round gathers lookups. */
  static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final Map<Round, Page> gathering = new ConcurrentHashMap<>(256);
  private final AtomicBoolean set = new AtomicBoolean();
  private volatile boolean closed;

  SendTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes a round that is ready to be sent, which it may be inside this call. */
  void add(Round round, Page page) {
    gathering.put(round, page);
    if (closed) {
      page.send();
    } else {
      setIn(GATHER_NANOS);
    }
  }

  void remove(Round round) {
    gathering.remove(round);
  }

  /** Sends every round at once from now on, since no timer will. The engine must be closed. */
  void close() {
    closed = true;
    gathering.values().forEach(Page::send);
  }

  private void setIn(long delayNanos) {
    if (!set.get() && set.compareAndSet(false, true)) {
      scheduler.schedule(delayNanos, this::sendDue);
    }
  }

  /** It is set again before anything is sent, so a send that throws strands no other page. */
  private void sendDue() {
    set.set(false);
    if (!gathering.isEmpty()) {
      setIn(GATHER_NANOS / 4);
      gathering.values().forEach(Page::sendIfAged);
    }
  }
}
