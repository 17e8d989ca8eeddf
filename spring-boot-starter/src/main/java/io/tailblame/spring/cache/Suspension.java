package io.tailblame.spring.cache;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Repeats the evictions of methods whose transaction is suspended. A statement may then commit by
 * itself, and Spring tells nobody. What is loaded within 2 s of a repeat is not renewed, so from
 * the first repeat on, a crash does no harm either. Thread-safe.
 */
final class Suspension {
  /** Most transactions end within this time of being suspended, and so need no repeat. */
  private static final long FIRST_MILLIS = 50;

  private static final long PAUSE_MILLIS = 500;

  private final Consumer<Collection<Eviction>> queue;

  // Guarded by this object's lock.
  private final Set<Eviction> owed = new LinkedHashSet<>();
  private List<Eviction> lasting = List.of();

  Suspension(Consumer<Collection<Eviction>> queue) {
    this.queue = queue;
  }

  synchronized void begin(List<Eviction> evictions) {
    if (owed.isEmpty() && !evictions.isEmpty()) {
      repeatAfter(FIRST_MILLIS);
    }
    lasting = evictions;
    owed.addAll(evictions);
  }

  /** Leaves one more repeat to come. */
  synchronized void end() {
    lasting = List.of();
  }

  /** Says that the transaction has ended, and has sent the evictions itself. */
  synchronized void cancel() {
    owed.clear();
  }

  private void repeatAfter(long millis) {
    delayedExecutor(millis, MILLISECONDS, Runnable::run).execute(this::repeat);
  }

  private synchronized void repeat() {
    queue.accept(List.copyOf(owed));
    owed.clear();
    if (owed.addAll(lasting)) {
      repeatAfter(PAUSE_MILLIS);
    }
  }
}
