package io.tailblame.spring.cache;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheOperationInvocationContext;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.SimpleCacheResolver;

/** What Spring's interceptors are given in place of their resolver. Thread-safe. */
final class Takeover {
  private final TailblameCacheManager manager;
  private final @Nullable CacheResolver apps;
  private final @Nullable CacheManager configured;

  /** Takes the resolver that they had from a {@code CachingConfigurer}, which outranks any bean. */
  Takeover(TailblameCacheManager manager, @Nullable CacheResolver apps) {
    this.manager = manager;
    this.apps = apps;
    // The app's resolver may override this field's getter, and need a tenant there.
    configured =
        apps != null
                && SpringsCaches.field(apps, "cacheManager") instanceof CacheManager known
                && !manager.equals(known)
            ? known
            : null;
  }

  TailblameCacheManager manager() {
    return manager;
  }

  AppCaches caches() {
    return manager.appCaches();
  }

  /** Returns the managers that would serve the annotations and the app's beans: usually one. */
  List<CacheManager> oldManagers() {
    return Stream.of(configured, manager.replaced()).filter(Objects::nonNull).distinct().toList();
  }

  Collection<? extends Cache> resolve(CacheOperationInvocationContext<?> call) {
    if (apps == null || apps.getClass() == SimpleCacheResolver.class) {
      return call.getOperation().getCacheNames().stream().map(this::cacheNamed).toList();
    }
    return apps.resolveCaches(call).stream()
        .map(cache -> caches().inPlaceOf(cache, call.getOperation().getCacheNames()))
        .toList();
  }

  /** Returns the manager in which JCache's interceptor finds its caches of exceptions. */
  CacheManager asManager() {
    return new CacheManager() {
      @Override
      public Cache getCache(String name) {
        return cacheNamed(name);
      }

      @Override
      public Collection<String> getCacheNames() {
        return manager.getCacheNames();
      }
    };
  }

  private Cache cacheNamed(String name) {
    Cache cache = manager.inPlaceOf(configured != null ? configured : manager.replaced(), name);
    if (cache == null) {
      throw new IllegalArgumentException("the app's CacheManager has no cache named " + name);
    }
    return cache;
  }
}
