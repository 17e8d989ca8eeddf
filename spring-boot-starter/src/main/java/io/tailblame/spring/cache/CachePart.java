package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.LoadingCache;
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
    if (hit == null
        && replaced != null
        && CallScope.ofAnnotation() == null
        && SpringsCaches.nativeOf(replaced) instanceof LoadingCache) {
      whole.explain(
          "has no bound on the values of its CacheLoader",
          "Caffeine keeps those itself. Pass the loader to Cache.get");
      return replaced.get(key);
    }
    return hit;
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
    if (!whole.completeLoad(whole.numberOf(store), key, value)) {
      evict(key);
    } else if (CallScope.ofAnnotation() == null) {
      unload(loading -> loading.evict(key));
    }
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

  /** Evicts a loader's values now, and again once no thread can load the rows as they were. */
  private void unload(Consumer<Cache> eviction) {
    if (replaced == null || !(SpringsCaches.nativeOf(replaced) instanceof LoadingCache)) {
      return;
    }
    Cache loading = SpringsCaches.undecorated(replaced);
    eviction.accept(loading);
    if (TransactionSynchronizationManager.isSynchronizationActive()) {
      TransactionSynchronizationManager.registerSynchronization(
          new TransactionSynchronization() {
            @Override
            public void afterCompletion(int status) {
              eviction.accept(loading);
            }
          });
    }
  }
}
