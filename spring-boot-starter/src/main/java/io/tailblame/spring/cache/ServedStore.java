package io.tailblame.spring.cache;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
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
 * <p>The keys cannot be listed. Code that goes through them may be looking for some to evict, and
 * so evicts them all. Its size is always 1, since code may skip an eviction from an empty cache
 * while another instance has the key.
 */
final class ServedStore extends AbstractMap<Object, Object>
    implements ConcurrentMap<Object, Object> {
  private final Cache apps;
  private final KnownCopies copies;
  private final Supplier<@Nullable TailblameCache> backend;

  /**
   * Makes the store that takes the place of the app's cache.
   *
   * @param apps gets the evictions too, since the app may hold it
   * @param backend gives null if it is too early in the app's start. The cache is then cleared
   *     later.
   */
  ServedStore(Cache apps, KnownCopies copies, Supplier<@Nullable TailblameCache> backend) {
    this.apps = apps;
    this.copies = copies;
    this.backend = backend;
  }

  @Override
  public @Nullable Object get(Object key) {
    TailblameCache cache = backend.get();
    Object value = cache == null ? null : cache.get(key);
    if (value == null) {
      copies.noteLookup(apps.getName());
    }
    return value;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable Object computeIfAbsent(Object key, Function<? super Object, ?> loader) {
    copies.noteLookup(apps.getName());
    TailblameCache cache = backend.get();
    return cache == null ? loader.apply(key) : cache.get(key, () -> loader.apply(key));
  }

  @Override
  public @Nullable Object put(Object key, Object value) {
    requireCopies(key);
    TailblameCache cache = backend.get();
    return cache != null && cache.completeLoad(key, value) ? null : remove(key);
  }

  @Override
  public @Nullable Object putIfAbsent(Object key, Object value) {
    Object present = get(key);
    return present != null ? present : put(key, value);
  }

  /**
   * This and the next methods evict whatever the value is, since other instances have their own.
   */
  @Override
  public @Nullable Object compute(
      Object key, BiFunction<? super Object, ? super @Nullable Object, ?> change) {
    Object value = change.apply(key, get(key));
    if (value != null) {
      requireCopies(key);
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
  public @Nullable Object replace(Object key, Object value) {
    requireCopies(key);
    return remove(key);
  }

  @Override
  public boolean replace(Object key, Object expected, Object value) {
    requireCopies(key);
    return remove(key, expected);
  }

  @Override
  public boolean remove(Object key, Object expected) {
    remove(key);
    return true;
  }

  @Override
  public @Nullable Object remove(Object key) {
    announce(CacheKey.of(key).change());
    apps.evict(key);
    return null;
  }

  @Override
  public void clear() {
    announce(CacheKey.EVERY_KEY);
    apps.clear();
  }

  /** A put that is refused may still follow a write, so it evicts. */
  private void requireCopies(Object key) {
    try {
      copies.requireForPut(apps.getName());
    } catch (IllegalStateException refused) {
      remove(key);
      throw refused;
    }
  }

  private void announce(String change) {
    TailblameCache cache = backend.get();
    if (cache != null) {
      cache.announce(change);
    }
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return new Unlisted<>();
  }

  @Override
  public Set<Object> keySet() {
    return new Unlisted<>() {
      @Override
      public boolean contains(Object key) {
        return containsKey(key);
      }
    };
  }

  @Override
  public Collection<Object> values() {
    return new Unlisted<>();
  }

  private class Unlisted<T> extends AbstractSet<T> {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public Iterator<T> iterator() {
      TailblameCache cache = backend.get();
      if (cache != null) {
        cache.explain(
            "is cleared on every instance when the app goes through its keys",
            "they cannot be listed, and may be wanted for an eviction. Call evict");
      }
      ServedStore.this.clear();
      return Collections.emptyIterator();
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
    return "tailblame's cache " + apps.getName();
  }
}
