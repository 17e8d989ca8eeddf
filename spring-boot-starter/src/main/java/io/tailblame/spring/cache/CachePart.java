package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The cache that Spring and the app are given: one of the {@link Parts} of a backend. Thread-safe.
 *
 * @param store what the app would have kept these entries in. Only its identity matters.
 * @param replaced the app's own cache, if its code may still read that. It gets the evictions too.
 */
record CachePart(TailblameCache whole, Object store, @Nullable Cache replaced) implements Cache {
  @Override
  public String getName() {
    return whole.name();
  }

  @Override
  public CachePart getNativeCache() {
    return this;
  }

  @Override
  public @Nullable ValueWrapper get(Object key) {
    ValueWrapper hit = whole.get(whole.numberOf(store), key);
    // An annotation has its method to run. The app's own code may rely on the loader.
    if (hit == null && replaced != null && answersThisCall(replaced)) {
      whole.explain(
          "has no bound on what your own code gets from it",
          "its CacheLoader or data grid keeps those values. With Caffeine, pass the loader to Cache.get");
      return replaced.get(key);
    }
    return hit;
  }

  private static boolean answersThisCall(Cache apps) {
    return CallScope.ofAnnotation() == null
        && (SpringsCaches.nativeOf(apps) instanceof LoadingCache || WriteThrough.isDataGrid(apps));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T get(Object key, @Nullable Class<T> type) {
    ValueWrapper hit = get(key);
    Object value = hit == null ? null : hit.get();
    if (value != null && type != null && !type.isInstance(value)) {
      throw new IllegalStateException("the cached value is no " + type.getName());
    }
    return (T) value;
  }

  @Override
  public <T> @Nullable T get(Object key, Callable<T> loader) {
    if (replaced != null && CallScope.ofAnnotation() == null && WriteThrough.isDataGrid(replaced)) {
      return replaced.get(key, loader);
    }
    return whole.get(whole.numberOf(store), key, loader);
  }

  /** A value that comes on another thread has no known age, so none is kept. */
  @Override
  public @Nullable CompletableFuture<?> retrieve(Object key) {
    return null;
  }

  @Override
  public <T> CompletableFuture<T> retrieve(Object key, Supplier<CompletableFuture<T>> loader) {
    return loader.get();
  }

  @Override
  public void put(Object key, @Nullable Object value) {
    boolean followsMiss = whole.completeLoad(whole.numberOf(store), key, value);
    if (replaced != null && Parts.NO_STORE.equals(store)) {
      // A class that is not known may write through, and an eviction would then delete a row.
      if (!followsMiss) {
        whole.announce(CacheKey.of(key).change());
      }
      if (!followsMiss || answersThisCall(replaced)) {
        replaced.put(key, value);
      } else if (CallScope.ofAnnotation() == null && WriteThrough.isRuledOut(replaced)) {
        replaced.evict(key);
      }
    } else if (!followsMiss) {
      evict(key);
    } else if (CallScope.ofAnnotation() == null) {
      unload(loading -> loading.evict(key));
    }
  }

  @Override
  public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object value) {
    if (replaced == null
        || !(WriteThrough.isDataGrid(replaced) || WriteThrough.isRuledOut(replaced))) {
      return Cache.super.putIfAbsent(key, value);
    }
    whole.announce(CacheKey.of(key).change());
    ValueWrapper present = replaced.putIfAbsent(key, value);
    return WriteThrough.isDataGrid(replaced) ? present : null; // Redis's value has no bound.
  }

  @Override
  public void evict(Object key) {
    whole.announce(CacheKey.of(key).change());
    if (replaced != null) {
      replaced.evict(key);
    }
    unload(loading -> loading.evict(key));
  }

  @Override
  public void clear() {
    whole.announce(CacheKey.EVERY_KEY);
    if (replaced != null) {
      replaced.clear();
    }
    unload(Cache::clear);
  }

  /** Unlike {@link #evict}, this is put off neither by a decorator nor by Redis's writer. */
  @Override
  public boolean evictIfPresent(Object key) {
    whole.announce(CacheKey.of(key).change());
    if (replaced != null) {
      replaced.evictIfPresent(key);
    }
    unload(loading -> loading.evict(key));
    return false;
  }

  @Override
  public boolean invalidate() {
    whole.announce(CacheKey.EVERY_KEY);
    if (replaced != null) {
      replaced.invalidate();
    }
    unload(Cache::clear);
    return false;
  }

  /** Evicts a loader's values now, and again once no thread can load the rows as they were. */
  private void unload(Consumer<Cache> eviction) {
    if (replaced == null || !(SpringsCaches.nativeOf(replaced) instanceof LoadingCache)) {
      return;
    }
    Cache loading = SpringsCaches.undecorated(replaced);
    eviction.accept(loading);
    if (TransactionSynchronizationManager.isSynchronizationActive()) {
      Repeats.ofTransaction().tasks.add(() -> eviction.accept(loading));
    }
  }

  /** A transaction has only one, since Spring sorts its hooks whenever it lists them. */
  private static final class Repeats implements TransactionSynchronization {
    final List<Runnable> tasks = new ArrayList<>();

    static Repeats ofTransaction() {
      for (var hook : TransactionSynchronizationManager.getSynchronizations()) {
        if (hook instanceof Repeats found) {
          return found;
        }
      }
      Repeats first = new Repeats();
      TransactionSynchronizationManager.registerSynchronization(first);
      return first;
    }

    @Override
    public void afterCompletion(int status) {
      tasks.forEach(Runnable::run);
    }
  }
}
