package io.tailblame.faults;

import java.util.Comparator;
import java.util.PriorityQueue;

/** True time, which moves only when a test says so. No server can read it. */
final class Time {
  static final long MS = 1_000_000;
  static final long SECOND = 1000 * MS;

  private record Event(long atNanos, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
  private long nowNanos;
  private long order;
  private Runnable afterEachEvent = () -> {};

  long now() {
    return nowNanos;
  }

  void after(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, order++, task));
  }

  void afterEachEvent(Runnable check) {
    afterEachEvent = check;
  }

  void pass(long nanos) {
    long endNanos = nowNanos + nanos;
    while (!events.isEmpty() && events.peek().atNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.atNanos();
      event.task().run();
      afterEachEvent.run();
    }
    nowNanos = endNanos;
  }
}
