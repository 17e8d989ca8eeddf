package io.tailblame.spring.cache;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Warns all instances of writes that may commit without their evictions: those made while a
 * transaction is suspended, and those whose transaction could not insert its rows.
 *
 * <p>One of {@link Holds} commits before any such write can. Twice a second the evictions are sent,
 * with that hold's release and the next hold. So a living writer only delays the feed a little, and
 * a crash leaves a hold open, which ends every entry. It belongs to one transaction's thread.
 */
final class Forewarning {
  private static final long PAUSE_MILLIS = 500;

  /** The caches for which a hold is known to have committed. */
  private final Set<TailblameCache> held = new HashSet<>();

  /** See {@link RowWriter#show}. */
  private final Map<Connection, Runnable> marks = new HashMap<>();

  // Guarded by this object's lock, which the timer takes too.
  private final Map<TailblameCache, Eviction> holds = new HashMap<>();
  private final Set<Eviction> owed = new LinkedHashSet<>();
  private final Set<Eviction> lasting = new LinkedHashSet<>();

  /** Returns once a crash can no longer hide a write that these evictions are for. */
  void begin(Collection<Eviction> evictions) {
    Eviction.byApp(open(evictions))
        .forEach(
            (tables, own) -> {
              if (tables.insertAhead(own, marks)) {
                own.forEach(hold -> held.add(hold.cache()));
              }
            });
  }

  /** Returns the holds that must still commit. */
  private synchronized List<Eviction> open(Collection<Eviction> evictions) {
    if (holds.isEmpty() && !evictions.isEmpty()) {
      repeatLater();
    }
    lasting.addAll(evictions);
    owed.addAll(evictions);
    return evictions.stream()
        .map(Eviction::cache)
        .distinct()
        .filter(cache -> !held.contains(cache))
        .map(cache -> holds.computeIfAbsent(cache, Eviction::newHold))
        .toList();
  }

  /** Says that those writes are over, so their evictions are sent only once more. */
  synchronized void pause() {
    lasting.clear();
  }

  /** Says that the transaction has ended. */
  void end() {
    synchronized (this) {
      send(settled());
      holds.clear();
      owed.clear();
    }
    marks.values().forEach(Runnable::run);
  }

  private List<Eviction> settled() {
    List<Eviction> rows = new ArrayList<>(owed);
    holds.values().forEach(hold -> rows.add(hold.release()));
    return rows;
  }

  private static void send(List<Eviction> rows) {
    rows.forEach(Eviction::dropHere);
    Eviction.queue(rows);
  }

  private void repeatLater() {
    delayedExecutor(PAUSE_MILLIS, MILLISECONDS, Runnable::run).execute(this::repeat);
  }

  private synchronized void repeat() {
    if (!holds.isEmpty()) {
      List<Eviction> last = settled();
      holds.replaceAll((cache, old) -> Eviction.newHold(cache));
      List<Eviction> rows = new ArrayList<>(holds.values());
      rows.addAll(last);
      send(rows);
      owed.retainAll(lasting);
      repeatLater();
    }
  }
}
