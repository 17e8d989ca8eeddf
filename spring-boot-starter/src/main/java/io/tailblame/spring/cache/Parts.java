package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Numbers the app's caches that have one name, as those of its tenants may. Their entries are kept
 * apart. Their evictions are not, since no other instance knows these numbers. Thread-safe.
 */
final class Parts {
  /** The part that stores nothing. */
  static final long NONE = -1;

  /** The store of that part. */
  static final Object NO_STORE = new Object();

  /** The part whose keys are spelt with no number. */
  static final long FIRST = 0;

  /** Weak keys are compared by identity. */
  private final Map<Object, Long> numbers =
      Caffeine.newBuilder().weakKeys().<Object, Long>build().asMap();

  private final Set<Long> heard = ConcurrentHashMap.newKeySet();
  private volatile boolean several;

  // Guarded by this object's lock.
  private long next = FIRST;
  private final Set<Object> heardStores =
      Collections.newSetFromMap(Caffeine.newBuilder().weakKeys().<Object, Boolean>build().asMap());

  Parts() {
    numbers.put(NO_STORE, NONE);
  }

  /**
   * Returns the number of the part that replaces a store of the app's.
   *
   * @param dropAll bars loads that an eviction has overtaken before it could be widened
   */
  long numberOf(Object store, Runnable dropAll) {
    Long number = numbers.get(store);
    return number != null ? number : add(store, dropAll);
  }

  private synchronized long add(Object store, Runnable dropAll) {
    if (next > FIRST && !several && !numbers.containsKey(store)) {
      several = true;
      dropAll.run();
    }
    long number = numbers.computeIfAbsent(store, first -> next++);
    if (heardStores.contains(store)) {
      heard.add(number);
    }
    return number;
  }

  /** Says that each eviction that the app makes from a store reaches tailblame. */
  synchronized void hear(Object store) {
    heardStores.add(store);
    Long number = numbers.get(store);
    if (number != null) {
      heard.add(number);
    }
  }

  boolean isHeard(long number) {
    return heard.contains(number);
  }

  /** Returns a change that covers this one in every part: that of its whole group. */
  String widen(String change) {
    return several ? change.substring(0, change.indexOf('}') + 1) + '*' : change;
  }
}
