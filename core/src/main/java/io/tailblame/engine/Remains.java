package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Bar;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What still holds of backends that have been removed, in case they are added again. Thread-safe.
 */
final class Remains {
  /** The keys that a backend may be at work on, by its name: two datasets may share a service. */
  private final Map<String, Map<Key, Bar>> outstanding = new ConcurrentHashMap<>();

  /** When a backend's feed may be believed again, by its name and dataset. */
  private final Map<String, Long> distrustedUntilNanos = new ConcurrentHashMap<>();

  void add(Backend removed, Map<Key, Bar> bars) {
    outstanding.put(removed.name(), bars);
    distrustedUntilNanos.put(removed.identity, removed.freshness.checks().distrustedUntilNanos());
  }

  void passTo(Backend added) {
    Map<Key, Bar> bars = outstanding.remove(added.name());
    if (bars != null) {
      added.fetcher.inherit(bars);
    }
    Long untilNanos = distrustedUntilNanos.remove(added.identity);
    if (untilNanos != null) {
      added.freshness.checks().distrustUntil(untilNanos);
    }
  }

  void forgetWhatIsOver(long nowNanos) {
    outstanding
        .values()
        .removeIf(bars -> bars.values().stream().allMatch(bar -> bar.isOver(nowNanos)));
    distrustedUntilNanos.values().removeIf(untilNanos -> nowNanos >= untilNanos);
  }
}
