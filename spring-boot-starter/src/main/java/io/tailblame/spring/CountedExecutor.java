package io.tailblame.spring;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the tasks that wait in an executor whose queue cannot be seen. That queue may be bounded,
 * so markers wait beside it. Thread-safe.
 */
final class CountedExecutor implements Executor {
  private record Marker(long behind, Runnable task) {}

  private final Executor apps;
  private final AtomicLong joined = new AtomicLong();
  private final AtomicLong left = new AtomicLong();
  private final Queue<Marker> markers = new ConcurrentLinkedQueue<>();

  CountedExecutor(Executor apps) {
    this.apps = apps;
  }

  RequestQueue queue() {
    return new RequestQueue(this::mark, () -> (int) Math.max(0, joined.get() - left.get()));
  }

  @Override
  public void execute(Runnable task) {
    long number = joined.incrementAndGet();
    apps.execute(
        () -> {
          // Each earlier task has begun too, or was refused or discarded.
          release(left.accumulateAndGet(number, Math::max));
          task.run();
        });
  }

  private void mark(Runnable task) {
    markers.add(new Marker(joined.get(), task));
    release(left.get());
  }

  private void release(long gone) {
    for (Marker first = markers.peek();
        first != null && first.behind() <= gone;
        first = markers.peek()) {
      if (markers.remove(first)) {
        first.task().run();
      }
    }
  }
}
