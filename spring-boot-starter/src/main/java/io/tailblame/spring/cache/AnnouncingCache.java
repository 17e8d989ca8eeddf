package io.tailblame.spring.cache;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.support.NoOpCache;

/**
 * The cache of an instance that has caching off. It stores nothing, but tells other instances of
 * each change. Thread-safe.
 */
final class AnnouncingCache extends NoOpCache {
  private final Supplier<@Nullable TailblameCache> backend;

  AnnouncingCache(String name, Supplier<@Nullable TailblameCache> backend) {
    super(name);
    this.backend = backend;
  }

  /** A cached method's own result changes nothing. */
  @Override
  public void put(Object key, @Nullable Object value) {
    if (!CallScope.takeUncachedMiss(this, key)) {
      evict(key);
    }
  }

  @Override
  public @Nullable ValueWrapper get(Object key) {
    CallScope.noteUncachedMiss(this, key);
    return null;
  }

  @Override
  public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object value) {
    evict(key);
    return null;
  }

  @Override
  public void evict(Object key) {
    announce(CacheKey.of(key).change());
  }

  @Override
  public boolean evictIfPresent(Object key) {
    evict(key);
    return false;
  }

  @Override
  public void clear() {
    announce(CacheKey.EVERY_KEY);
  }

  @Override
  public boolean invalidate() {
    clear();
    return false;
  }

  private void announce(String change) {
    TailblameCache cache = backend.get();
    if (cache != null) {
      cache.announce(change);
    }
  }
}
