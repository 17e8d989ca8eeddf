package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.support.AbstractValueAdaptingCache;
import org.springframework.cache.support.NoOpCache;

/**
 * Gives tailblame's cache for one of the app's own. Thread-safe.
 *
 * <p>The app's manager or resolver may keep tenants apart, so it still chooses the cache of every
 * call. Two calls share entries only if they are given the same store, by classes that are known to
 * add nothing to a key.
 */
final class AppCaches implements AutoCloseable {
  /** The backend of caches that get none of their own. */
  static final String OTHERS = "other-caches";

  private final Function<String, TailblameCache> backends;
  private final Supplier<CacheManager> fallback;
  private final Imitations imitations = new Imitations();
  private final StandIns standIns = new StandIns(imitations);

  /** What the app's own code was last given in place of each of its caches. */
  private final Map<Cache, Cache> handedOut =
      Caffeine.newBuilder().weakKeys().weakValues().<Cache, Cache>build().asMap();

  private volatile Set<String> served = Set.of();

  /** Takes the manager to ask if the app has none, or its own lacks a name. */
  AppCaches(Function<String, TailblameCache> backends, Supplier<CacheManager> fallback) {
    this.backends = backends;
    this.fallback = fallback;
  }

  /** Puts the caches that annotations or properties name inside the managers that served them. */
  void moveInto(List<CacheManager> managers, Set<String> names, RenewalSurvey survey) {
    served = names;
    List<TailblameCache> movable =
        names.stream().filter(name -> !survey.holdsFutures(name)).map(backends).toList();
    managers.forEach(manager -> standIns.enter(manager, movable, survey::isBean));
    for (String name : names) {
      if (inPlaceOf(fallback.get(), name) instanceof CachePart part
          && (part.replaced() == null || !survey.isBean(part.replaced()))) {
        part.whole().noteExpiryOf(part.store());
        part.whole().parts().hear(part.store());
      }
    }
  }

  Set<String> served() {
    return served;
  }

  boolean isServed(String name) {
    return served.contains(name);
  }

  /** Returns tailblame's cache, if that is what the app has been given. */
  @Nullable CachePart recognise(Cache cache) {
    return imitations.behind(SpringsCaches.undecorated(cache));
  }

  /** Returns what replaces the cache that the app's manager, if any, gives this thread. */
  @Nullable Cache inPlaceOf(@Nullable CacheManager manager, String name) {
    Cache apps = manager == null ? null : manager.getCache(name);
    // A fixed list of names need not have this one. The app's own class may be refusing it.
    if (apps == null && (manager == null || SpringsCaches.isSprings(manager.getClass()))) {
      apps = fallback.get().getCache(name);
    }
    return apps == null ? null : replace(apps, name);
  }

  /**
   * Returns what replaces a resolver's cache. Its name may hold a tenant, so its backend is that of
   * the longest annotated name within it.
   */
  Cache inPlaceOf(Cache given, Collection<String> annotated) {
    String name =
        Stream.concat(served.stream(), annotated.stream())
            .filter(given.getName()::contains)
            .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .orElse(OTHERS);
    return replace(given, name);
  }

  private Cache replace(Cache given, String name) {
    Cache apps = SpringsCaches.undecorated(given);
    CachePart ours = imitations.behind(apps);
    if (ours != null || apps.getClass() == NoOpCache.class) {
      return ours != null ? ours : apps;
    }
    if (WriteThrough.isSetInJCache(apps)) {
      backends
          .apply(name)
          .explain("stays the app's own, with no bound", "its JCache reads or writes through");
      return given;
    }
    if (SpringsCaches.isPlain(apps)) {
      return new CachePart(backends.apply(name), apps.getNativeCache(), given);
    }
    Object store = SpringsCaches.nativeOf(apps);
    CachePart inside = store == null ? null : imitations.behind(store);
    // A subclass of a plain cache is no decorator: it uses the native cache itself.
    if (inside != null && !(apps instanceof AbstractValueAdaptingCache)) {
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
    return new CachePart(whole, Parts.NO_STORE, given);
  }

  /** Returns a cache in the class that the app's own code expects, if that can be done. */
  Cache imitating(Cache cache) {
    if (cache instanceof CachePart part && part.replaced() != null) {
      Cache apps = SpringsCaches.undecorated(part.replaced());
      if (SpringsCaches.isPlain(apps) && Imitations.canImitate(apps)) {
        Cache last = handedOut.get(apps);
        if (last == null || !part.equals(imitations.behind(last))) {
          last = imitations.of(apps, part, part);
          handedOut.put(apps, last);
        }
        return last;
      }
    }
    return cache;
  }

  @Override
  public void close() {
    standIns.close();
  }
}
