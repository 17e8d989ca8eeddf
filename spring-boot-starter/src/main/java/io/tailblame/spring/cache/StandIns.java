package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;

/**
 * Keeps tailblame's caches inside the managers that they replace, so that code which still names or
 * looks up a manager reaches them. Spring has no way to do that but through its managers' fields. A
 * manager that lacks those is left alone. Thread-safe.
 */
final class StandIns implements AutoCloseable {
  private static final long PAUSE_MILLIS = 500;

  private final Imitations imitations;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Tasks.daemons("tailblame-stand-ins"));

  StandIns(Imitations imitations) {
    this.imitations = imitations;
  }

  /**
   * Moves into a manager, or those that it wraps.
   *
   * @param isHeld whether the app can reach this cache or native cache past the manager
   */
  @SuppressWarnings("unchecked")
  void enter(CacheManager manager, List<TailblameCache> backends, Predicate<Cache> isHeld) {
    if (SpringsCaches.field(manager, "cacheMap") instanceof Map<?, ?> caches) {
      for (TailblameCache whole : backends) {
        Place place = new Place(manager, (Map<String, Cache>) caches, whole, isHeld);
        if (place.take()) {
          var unused = Tasks.repeat(timer, PAUSE_MILLIS, PAUSE_MILLIS, MILLISECONDS, place::keep);
        }
      }
    } else if (SpringsCaches.field(manager, "targetCacheManager") instanceof CacheManager inner) {
      enter(inner, backends, isHeld);
    } else if (SpringsCaches.field(manager, "cacheManagers") instanceof List<?> inners) {
      inners.forEach(inner -> enter((CacheManager) inner, backends, isHeld));
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  /** One name in one manager. Once it is taken, it belongs to the timer's thread. */
  private final class Place {
    private final CacheManager manager;
    private final Map<String, Cache> caches;
    private final TailblameCache whole;
    private final Predicate<Cache> isHeld;
    private @Nullable Cache displaced;

    Place(
        CacheManager manager,
        Map<String, Cache> caches,
        TailblameCache whole,
        Predicate<Cache> isHeld) {
      this.manager = manager;
      this.caches = caches;
      this.whole = whole;
      this.isHeld = isHeld;
    }

    /** Returns whether it has put a stand-in there. */
    boolean take() {
      Cache apps = occupant();
      if (apps == null || !SpringsCaches.isPlain(apps) || !Imitations.canImitate(apps)) {
        return false;
      }
      Object store = apps.getNativeCache();
      if (store instanceof LoadingCache) {
        return false; // Code that looks it up relies on its loader.
      }
      // The app may have named this manager to get a cache apart, so only evictions are shared.
      CachePart named = new CachePart(whole, this, apps);
      caches.put(whole.name(), imitations.of(apps, named, new CachePart(whole, store, apps)));
      if (!isHeld.test(apps)) {
        whole.noteExpiryOf(store);
        whole.parts().hear(store);
        whole.parts().hear(this);
      }
      displaced = apps;
      return true;
    }

    private @Nullable Cache occupant() {
      try {
        var unused = caches.containsKey(whole.name()) ? null : manager.getCache(whole.name());
      } catch (RuntimeException needsATenant) {
        return null;
      }
      Cache held = caches.get(whole.name());
      return held == null ? null : SpringsCaches.undecorated(held);
    }

    void keep() {
      if (displaced != null) {
        displaced.invalidate(); // A bean may have taken it before the start, and still read it.
      }
      if (take()) {
        whole.announce(CacheKey.EVERY_KEY); // The manager was reset, and evictions went unheard.
      }
    }
  }
}
