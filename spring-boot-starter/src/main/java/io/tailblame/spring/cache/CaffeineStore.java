package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.stats.CacheStats;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.caffeine.CaffeineCache;

/**
 * A {@link ServedStore} behind Caffeine's interface.
 *
 * @param apps the app's native cache, which still answers for its settings
 */
record CaffeineStore(ServedStore asMap, Cache<Object, Object> apps)
    implements Cache<Object, Object> {

  /** Takes a {@code CaffeineCache}. No signature names that class, which an app may lack. */
  static org.springframework.cache.Cache cacheOver(
      ServedStore store, org.springframework.cache.Cache plain) {
    CaffeineCache apps = (CaffeineCache) plain;
    @SuppressWarnings("unchecked")
    var ours = new CaffeineStore(store, (Cache<Object, Object>) store.appsStore);
    return new CaffeineCache(apps.getName(), ours, apps.isAllowNullValues()) {
      /** Spring would pass the value off as a load, though its age is unknown. */
      @Override
      public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object value) {
        return toValueWrapper(store.putIfAbsent(key, toStoreValue(value)));
      }
    };
  }

  @Override
  public @Nullable Object getIfPresent(Object key) {
    return asMap.get(key);
  }

  @Override
  @SuppressWarnings("NullAway") // As in Caffeine, it is null if the loader's result is.
  public Object get(Object key, Function<? super Object, ?> loader) {
    return asMap.computeIfAbsent(key, loader);
  }

  /**
   * A thread has only one miss open at a time, so a batch is never stored, and finds only values
   * that exist nowhere else.
   */
  @Override
  public Map<Object, Object> getAllPresent(Iterable<?> keys) {
    Map<Object, Object> own = asMap.ownData();
    Map<Object, Object> present = new LinkedHashMap<>();
    keys.forEach(key -> present.computeIfAbsent(key, own::get));
    return present;
  }

  @Override
  public Map<Object, Object> getAll(
      Iterable<?> keys, Function<? super Set<?>, ? extends Map<?, ?>> loader) {
    Cache<Object, Object> batch = Caffeine.newBuilder().build();
    batch.putAll(getAllPresent(keys));
    return batch.getAll(keys, loader);
  }

  @Override
  public void put(Object key, Object value) {
    asMap.put(key, value);
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    asMap.putAll(entries);
  }

  @Override
  public void invalidate(Object key) {
    asMap.remove(key);
  }

  @Override
  public void invalidateAll(Iterable<?> keys) {
    keys.forEach(asMap::remove);
  }

  @Override
  public void invalidateAll() {
    asMap.clear();
  }

  @Override
  public long estimatedSize() {
    return asMap.size();
  }

  @Override
  public CacheStats stats() {
    return CacheStats.empty();
  }

  @Override
  public void cleanUp() {}

  @Override
  public Policy<Object, Object> policy() {
    return apps.policy();
  }
}
