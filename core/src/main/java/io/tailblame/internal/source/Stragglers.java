package io.tailblame.internal.source;

import io.tailblame.data.Key;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The keys whose fetches have been cancelled, and have yet to stop. Any thread may call it.
 *
 * <p>Cancelling only asks. A thread in a JDBC call ignores an interrupt, and most servlets ignore a
 * closed socket, so a second fetch would run beside the first. It waits instead. A fetch that never
 * stops must not bar its keys for good, so each counts for only five more lifetimes.
 */
public final class Stragglers {
  private static final int LIFETIMES_OF_PATIENCE = 5;

  private record Straggler(CompletableFuture<?> stopped, long sinceNanos, long patienceNanos) {}

  private final Clock clock;
  private final Map<Key, Straggler> byKey = new ConcurrentHashMap<>();

  public Stragglers(Clock clock) {
    this.clock = clock;
  }

  /** Returns how long a fetch with this lifetime counts for, once it has been cancelled. */
  public static long patienceNanos(long lifetimeNanos) {
    return LIFETIMES_OF_PATIENCE * Math.min(lifetimeNanos, Long.MAX_VALUE / 16);
  }

  /** Takes the keys of a fetch that is being cancelled now. */
  public void add(List<Key> keys, long lifetimeNanos, CompletableFuture<?> stopped) {
    Straggler straggler = new Straggler(stopped, clock.nanos(), patienceNanos(lifetimeNanos));
    keys.forEach(key -> byKey.put(key, straggler));
    var unused = stopped.thenRun(() -> keys.forEach(key -> byKey.remove(key, straggler)));
  }

  /**
   * Starts the items whose keys are free at once, and the others in groups as their stragglers
   * stop. That may be never, or after the items' own lifetime, which {@code start} must check.
   */
  public <T> void whenFree(List<T> items, Function<T, Key> keyOf, Consumer<List<T>> start) {
    if (byKey.isEmpty()) {
      start.accept(items);
      return;
    }
    long nowNanos = clock.nanos();
    List<T> free = new ArrayList<>();
    Map<Straggler, List<T>> held = new HashMap<>();
    for (T item : items) {
      Straggler straggler = byKey.get(keyOf.apply(item));
      if (straggler == null || nowNanos - straggler.sinceNanos() >= straggler.patienceNanos()) {
        free.add(item);
      } else {
        held.computeIfAbsent(straggler, first -> new ArrayList<>()).add(item);
      }
    }
    if (!free.isEmpty()) {
      start.accept(free);
    }
    held.forEach(
        (straggler, group) -> {
          var unused = straggler.stopped().thenRun(() -> start.accept(group));
        });
  }
}
