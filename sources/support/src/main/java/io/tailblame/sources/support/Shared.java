package io.tailblame.sources.support;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One instance for each key, for as long as anyone holds it. Any thread may call it.
 *
 * @param <T> what is shared
 */
public final class Shared<T> {
  private final Map<Object, WeakReference<T>> byKey = new HashMap<>();

  public synchronized T get(Object key, Supplier<T> make) {
    byKey.values().removeIf(known -> known.refersTo(null));
    WeakReference<T> known = byKey.get(key);
    T instance = known == null ? null : known.get();
    if (instance == null) {
      instance = make.get();
      byKey.put(key, new WeakReference<>(instance));
    }
    return instance;
  }
}
