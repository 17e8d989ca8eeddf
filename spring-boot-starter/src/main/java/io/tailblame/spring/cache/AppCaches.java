package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.support.NoOpCache;

/**
 * Gives tailblame's cache for one of the app's own. Thread-safe.
 *
 * <p>The app's manager or resolver may keep tenants apart, so it still chooses the cache of every
 * call. Two calls share entries only if they are given the same store, by classes that are known to
 * add nothing to a key.
 */
final class AppCaches {
  private static final String SPRINGS = "org.springframework.cache.";
  private static final Set<String> PLAIN_CACHES =
      Set.of(
          SPRINGS + "caffeine.CaffeineCache",
          SPRINGS + "concurrent.ConcurrentMapCache",
          SPRINGS + "jcache.JCacheCache");
  private static final Set<String> PACKAGES_OF_PLAIN_STORES =
      Set.of(
          "java.util.concurrent",
          "com.github.benmanes.caffeine.cache",
          "com.github.benmanes.caffeine.jcache",
          "com.google.common.cache",
          "org.ehcache.jsr107");

  private final Function<String, TailblameCache> backends;
  private final StandIns standIns = new StandIns();

  /** The app's manager may wrap tailblame's. */
  private final ThreadLocal<Boolean> asking = ThreadLocal.withInitial(() -> false);

  private volatile Set<String> served = Set.of();

  AppCaches(Function<String, TailblameCache> backends) {
    this.backends = backends;
  }

  static boolean isSprings(Class<?> type) {
    return type.getName().startsWith(SPRINGS);
  }

  private static boolean isPlain(Cache cache) {
    return PLAIN_CACHES.contains(cache.getClass().getName())
        && PACKAGES_OF_PLAIN_STORES.contains(cache.getNativeCache().getClass().getPackageName());
  }

  /** Takes off the decorator that waits for a commit, as tailblame does anyway. */
  static Cache undecorated(Cache cache) {
    return cache.getClass().getName().equals(SPRINGS + "transaction.TransactionAwareCacheDecorator")
        ? (Cache) requireNonNull(new BeanWrapperImpl(cache).getPropertyValue("targetCache"))
        : cache;
  }

  /**
   * Puts the caches that annotations or properties name inside the managers that used to serve
   * them.
   */
  void moveInto(List<CacheManager> managers, Set<String> names) {
    managers.forEach(standIns::enter);
    for (String name : names) {
      for (Cache apps : standIns.cachesNamed(name)) {
        var unused = isPlain(apps) && standIn(backends.apply(name), apps);
      }
    }
    served = names;
  }

  private boolean standIn(TailblameCache whole, Cache apps) {
    CachePart part = whole.partFor(apps.getNativeCache(), null);
    boolean replaced = standIns.replace(apps, part);
    if (replaced) {
      whole.parts().hear(part.number());
    }
    return replaced;
  }

  /** Returns tailblame's cache, if that is what the app has been given. */
  @Nullable CachePart recognise(Cache cache) {
    return standIns.behind(undecorated(cache));
  }

  /** Returns what replaces the cache that the app's manager, if any, gives this thread. */
  @Nullable Cache inPlaceOf(@Nullable CacheManager manager, String name) {
    if (manager != null && !asking.get()) {
      asking.set(true);
      try {
        Cache apps = manager.getCache(name);
        // A fixed list of names need not have this one. The app's own class may be refusing it.
        if (apps != null || !isSprings(manager.getClass())) {
          return apps == null ? null : inPlaceOf(name, apps);
        }
      } finally {
        asking.set(false);
      }
    }
    TailblameCache whole = backends.apply(name);
    CachePart own = whole.partFor(this, null);
    whole.parts().hear(own.number());
    return own;
  }

  Cache inPlaceOf(String name, Cache given) {
    Cache apps = undecorated(given);
    CachePart ours = standIns.behind(apps);
    if (ours != null || apps.getClass() == NoOpCache.class) {
      return ours != null ? ours : apps;
    }
    if (isPlain(apps)) {
      TailblameCache whole = backends.apply(name);
      if (served.contains(name) && standIn(whole, apps)) {
        whole.announce(CacheKey.EVERY_KEY); // The app has had its manager drop the last stand-in.
      }
      return whole.partFor(apps.getNativeCache(), given);
    }
    CachePart inside = partInside(apps);
    if (inside != null) {
      inside
          .whole()
          .neverRenew(
              apps.getClass().getName()
                  + " evicts only after the commit. Put what it adds to a key in a KeyGenerator, and remove it");
      return apps;
    }
    TailblameCache whole = backends.apply(name);
    whole.explain(
        "stores nothing",
        apps.getClass().getName()
            + " may keep callers apart by more than their keys. Put any tenant in the key, as with a KeyGenerator, and remove the CacheManager or CacheResolver that gives that class");
    return new CachePart(whole, Parts.NONE, given);
  }

  private @Nullable CachePart partInside(Cache decorator) {
    try {
      return standIns.behind(decorator.getNativeCache());
    } catch (RuntimeException hasNone) {
      return null;
    }
  }
}
