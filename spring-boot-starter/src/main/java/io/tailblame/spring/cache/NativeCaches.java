package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tailblame.AsideCache;
import io.tailblame.spring.SpringTransactions;
import io.tailblame.time.Clock;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the age of what the app's native caches hold. Its loaders and its own code may fill those,
 * and no other instance's eviction reaches them. So each is emptied as it is used. Thread-safe.
 */
final class NativeCaches {
  /** A value may be this old as it is stored, and is then kept for this long. */
  private static final long KEPT_NANOS = MILLISECONDS.toNanos(750);

  interface Use<T, E extends Throwable> {
    @Nullable T run() throws E;
  }

  private final String name;

  /** By the identity of each native cache. */
  private final Map<Object, Long> emptiedNanos =
      Caffeine.newBuilder().weakKeys().<Object, Long>build().asMap();

  NativeCaches(String name) {
    this.name = name;
  }

  /** Takes a cache whose native cache is Caffeine's, or a map. */
  <T, E extends Throwable> @Nullable T use(org.springframework.cache.Cache apps, Use<T, E> use)
      throws E {
    Object store =
        requireNonNullElse(SpringsCaches.field(apps, "asyncCache"), apps.getNativeCache());
    long askedNanos = Clock.SYSTEM.nanos();
    Long emptied = emptiedNanos.get(store);
    if (emptied == null || askedNanos - emptied > KEPT_NANOS || AsideCache.isInLoader()) {
      empty(store);
    }
    try {
      T found = use.run();
      if (found != null) {
        CallScope.noteRead(name, askedNanos - 2 * KEPT_NANOS);
      }
      return found;
    } finally {
      if (Clock.SYSTEM.nanos() - SpringTransactions.beganNanos().orElse(askedNanos) > KEPT_NANOS) {
        empty(store);
      }
    }
  }

  private void empty(Object store) {
    long nowNanos = Clock.SYSTEM.nanos();
    Map<?, ?> map =
        store instanceof AsyncCache<?, ?> async
            ? async.asMap()
            : store instanceof Cache<?, ?> cache ? cache.asMap() : (Map<?, ?>) store;
    map.keySet().forEach(map::remove); // Clearing would wait for every load.
    emptiedNanos.put(store, nowNanos);
  }
}
