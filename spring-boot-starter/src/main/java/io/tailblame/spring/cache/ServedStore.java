package io.tailblame.spring.cache;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;

/**
 * One of tailblame's caches, as the store behind Spring's own cache class. Annotations, the app's
 * calls and its calls to the native cache all end here. Thread-safe.
 *
 * <p>Only values that exist nowhere else can be listed. Code that goes through the keys may be
 * looking for some to evict, and so evicts all the other values. Its size is never 0, since code
 * may skip an eviction from an empty cache while another instance has the key.
 */
final class ServedStore extends AbstractMap<Object, Object>
    implements ConcurrentMap<Object, Object> {
  /** The native store of the app's own cache, which holds only what exists nowhere else. */
  final Object appsStore;

  private final String name;
  private final ConcurrentMap<Object, Object> own;
  private final KnownCopies copies;
  private final Supplier<@Nullable TailblameCache> backend;

  /**
   * Makes the store that takes the place of that of the app's cache.
   *
   * @param backend gives null if it is too early in the app's start. The cache is then cleared
   *     later.
   */
  ServedStore(Cache apps, KnownCopies copies, Supplier<@Nullable TailblameCache> backend) {
    this.name = apps.getName();
    this.appsStore = PlainKinds.storeOf(apps);
    this.own = PlainKinds.asMap(appsStore);
    this.copies = copies;
    this.backend = backend;
  }

  private @Nullable Object ownValue(Object key) {
    return copies.mayHoldOwnData(name) ? own.get(key) : null;
  }

  @Override
  public @Nullable Object get(Object key) {
    Object value = ownValue(key);
    TailblameCache cache = value == null ? backend.get() : null;
    if (cache != null) {
      value = cache.get(key);
    }
    if (value == null) {
      copies.noteLookup(name);
    }
    return value;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable Object computeIfAbsent(Object key, Function<? super Object, ?> loader) {
    copies.noteLookup(name);
    Object value = ownValue(key);
    if (value != null) {
      return value;
    }
    TailblameCache cache = backend.get();
    return cache == null ? loader.apply(key) : cache.get(key, () -> loader.apply(key));
  }

  @Override
  public @Nullable Object put(Object key, Object value) {
    requireKnown(key);
    TailblameCache cache = backend.get();
    if (cache != null && cache.completeLoad(key, value)) {
      return null;
    }
    if (copies.mayHoldOwnData(name)) {
      return changeOwn(key, () -> own.put(key, value));
    }
    if (cache != null) {
      cache.put(key, value);
    }
    return null;
  }

  /**
   * Changes a value that exists nowhere else, and evicts what other instances have loaded for its
   * key.
   */
  private <T extends @Nullable Object> T changeOwn(Object key, Supplier<T> change) {
    TailblameCache cache = backend.get();
    if (cache == null) {
      return change.get();
    }
    if (copies.hasStarted()) {
      cache.explain(
          "leaves its puts to its manager, with no bound",
          "no cached method could load them again. If they are only copies, set %s=true"
              .formatted(CacheableProperties.switchOf(name)));
    }
    T result = change.get();
    cache.announce(CacheKey.of(key).change());
    return result;
  }

  /** Returns whether a key's value is in the app's own cache, or would go there. */
  private boolean isOwn(Object key) {
    requireKnown(key);
    return copies.mayHoldOwnData(name);
  }

  @Override
  public @Nullable Object putIfAbsent(Object key, Object value) {
    Object present = get(key);
    if (present != null) {
      return present;
    }
    return isOwn(key) ? changeOwn(key, () -> own.putIfAbsent(key, value)) : put(key, value);
  }

  /**
   * This and the next methods evict a copy whatever its value is, since other instances have their
   * own.
   */
  @Override
  public @Nullable Object compute(
      Object key, BiFunction<? super Object, ? super @Nullable Object, ?> change) {
    Object present = get(key);
    if (copies.mayHoldOwnData(name) && isOwn(key)) {
      Object loaded = own.containsKey(key) ? null : present;
      return changeOwn(
          key,
          () -> own.compute(key, (same, old) -> change.apply(key, old != null ? old : loaded)));
    }
    Object value = change.apply(key, present);
    if (value != null) {
      requireKnown(key);
    }
    remove(key);
    return value;
  }

  @Override
  public @Nullable Object computeIfPresent(
      Object key, BiFunction<? super Object, ? super Object, ?> change) {
    return compute(key, (same, old) -> old == null ? null : change.apply(key, old));
  }

  @Override
  public @Nullable Object merge(
      Object key, Object value, BiFunction<? super Object, ? super Object, ?> change) {
    return compute(key, (same, old) -> old == null ? value : change.apply(old, value));
  }

  @Override
  public @Nullable Object replace(Object key, Object value) {
    return isOwn(key) ? changeOwn(key, () -> own.replace(key, value)) : remove(key);
  }

  @Override
  public boolean replace(Object key, Object expected, Object value) {
    return (isOwn(key) && own.containsKey(key))
        ? changeOwn(key, () -> own.replace(key, expected, value))
        : replaceCopy(key, value);
  }

  private boolean replaceCopy(Object key, Object value) {
    remove(key);
    if (copies.mayHoldOwnData(name)) {
      put(key, value);
    }
    return true;
  }

  @Override
  public boolean remove(Object key, Object expected) {
    boolean removed = !copies.mayHoldOwnData(name) || own.remove(key, expected);
    if (removed || !own.containsKey(key)) {
      remove(key);
    }
    return removed;
  }

  @Override
  public @Nullable Object remove(Object key) {
    announce(CacheKey.of(key).change());
    Object old = own.remove(key);
    return copies.mayHoldOwnData(name) ? old : null;
  }

  @Override
  public void clear() {
    announce(CacheKey.EVERY_KEY);
    own.clear();
  }

  /** A put that is refused may still follow a write, so it evicts. */
  private void requireKnown(Object key) {
    try {
      copies.requireForPut(name);
    } catch (IllegalStateException refused) {
      remove(key);
      throw refused;
    }
  }

  /** Returns the values that exist nowhere else, which only the app may remove. */
  ConcurrentMap<Object, Object> ownData() {
    return copies.mayHoldOwnData(name) ? own : new ConcurrentHashMap<>();
  }

  /** Returns what the app may go through, and evicts all else. */
  ConcurrentMap<Object, Object> list() {
    TailblameCache cache = backend.get();
    if (cache != null && !copies.mayHoldOwnData(name)) {
      cache.explain(
          "is cleared on every instance when the app goes through its keys",
          "they cannot be listed, and may be wanted for an eviction. Call evict");
    }
    announce(CacheKey.EVERY_KEY);
    return ownData();
  }

  private void announce(String change) {
    TailblameCache cache = backend.get();
    if (cache != null) {
      cache.announce(change);
    }
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return new View<>(Map::entrySet);
  }

  @Override
  public Set<Object> keySet() {
    return new View<>(Map::keySet) {
      @Override
      public boolean contains(Object key) {
        return containsKey(key);
      }
    };
  }

  @Override
  public Collection<Object> values() {
    return new View<>(Map::values);
  }

  private class View<T> extends AbstractSet<T> {
    private final Function<Map<Object, Object>, Collection<T>> of;

    View(Function<Map<Object, Object>, Collection<T>> of) {
      this.of = of;
    }

    @Override
    public int size() {
      return Math.max(1, ownData().size());
    }

    @Override
    public Iterator<T> iterator() {
      return of.apply(list()).iterator();
    }

    /** As with any concurrent map, a stream must not count on the size. */
    @Override
    public Spliterator<T> spliterator() {
      return Spliterators.spliterator(this, Spliterator.CONCURRENT);
    }
  }

  // The inherited versions of these go through the keys.

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }

  @Override
  public String toString() {
    return "tailblame's cache " + name;
  }
}
