package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static java.util.Collections.max;
import static java.util.Collections.min;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import io.tailblame.AsideCache;
import io.tailblame.Tailblame;
import io.tailblame.time.Clock;
import jakarta.annotation.Priority;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.core.env.Environment;

/**
 * Makes each of Spring's caches a backend, and decides which the change table may renew. It is not
 * final, since an app may advise every manager.
 */
@Priority(Integer.MAX_VALUE)
class TailblameCacheManager implements CacheManager, AutoCloseable {
  private static final Duration USUAL_BOUND = Duration.ofSeconds(2);
  private static final Duration DEFAULT_TIME_TO_LIVE = Duration.ofMinutes(10);
  private static final long DEFAULT_MAX_ON_HEAP = 10_000;

  /** Past this many, names that the app makes up share a backend, since a server has a limit. */
  private static final int MAX_BACKENDS = 128;

  private final Tailblame tailblame;
  private final CacheableProperties properties;
  private final @Nullable AppChangeTables table;
  private final ReplacedManager replaced;
  private final BootsManager boots;
  private final AtomicReference<@Nullable CacheManager> fallback = new AtomicReference<>();
  private final AppCaches appCaches;

  /** The app's manager may wrap this one. */
  private final ThreadLocal<Boolean> asking = ThreadLocal.withInitial(() -> false);

  private final @Nullable Duration timeToLive;
  private final long maxOnHeap;
  private final PlainData plain = new PlainData();
  private final Map<String, TailblameCache> caches = new ConcurrentHashMap<>();
  private volatile @Nullable CacheManager wrapper;

  // Guarded by this object's lock.
  private @Nullable RenewalSurvey survey;
  private @Nullable String rival;

  TailblameCacheManager(
      Tailblame tailblame,
      CacheableProperties properties,
      Environment environment,
      @Nullable AppChangeTables table,
      ReplacedManager replaced,
      BootsManager boots) {
    Policy<Object, Object> before =
        Caffeine.from(environment.getProperty("spring.cache.caffeine.spec", ""))
            .build(key -> key)
            .policy();
    this.tailblame = tailblame;
    this.properties = properties;
    this.table = table;
    this.replaced = replaced;
    this.boots = boots;
    this.appCaches = new AppCaches(this::backendOf, this::fallback);
    this.maxOnHeap = before.eviction().map(Policy.Eviction::getMaximum).orElse(DEFAULT_MAX_ON_HEAP);
    this.timeToLive =
        properties.timeToLive() != null
            ? properties.timeToLive()
            : before.expireAfterWrite().map(it -> it.getExpiresAfter()).orElse(null);
    AsideCache.watchOtherLookups(
        tailblame, () -> CallScope.noteRead("a BackendCache", OpenLoad.UNDATED));
  }

  /** Takes the app's annotations, once all its beans are known. Until then nothing is renewed. */
  synchronized void start(RenewalSurvey found, List<CacheManager> oldManagers) throws SQLException {
    Set<String> served = new HashSet<>(found.cacheNames());
    served.addAll(properties.caches().keySet());
    var unused = fallback(); // It may refuse the app's settings.
    appCaches.moveInto(oldManagers, served, found);
    if (table != null) {
      table.watch();
      table.whileEvictionsAreUnsent(() -> caches.keySet().forEach(this::dropAll));
      table.namesakes().follow(name -> judgeAgain(name, found));
    }
    survey = found;
    rival = found.rivalManager();
    if (rival == null && replaced.isBoots()) {
      rival = found.rivalAmong(boots.jcacheBeans());
    }
    caches.values().forEach(cache -> judge(cache, found));
    found.cacheNames().forEach(this::backendOf);
    for (String name : properties.caches().keySet()) {
      if (!found.cacheNames().contains(name)) {
        backendOf(name)
            .explain(
                "has properties, but may be misspelt", "annotations name " + found.cacheNames());
      }
    }
  }

  @Override
  public @Nullable Cache getCache(String name) {
    Cache cache = inPlaceOf(replaced(), name);
    return cache == null ? null : appCaches.imitating(cache);
  }

  @Nullable Cache inPlaceOf(@Nullable CacheManager apps, String name) {
    boolean isNested = asking.get();
    asking.set(true);
    try {
      return appCaches.inPlaceOf(isNested ? null : apps, name);
    } finally {
      asking.set(isNested);
    }
  }

  @Nullable CacheManager replaced() {
    return replaced.get();
  }

  /** Takes what the app has put around this bean, as it would have around Spring Boot's. */
  void noteWrapper(CacheManager apps) {
    if (!replaced.isBoots()) {
      throw new IllegalStateException(
          "%s wraps the bean tailblameCacheManager, which calls your own CacheManager, so it could change a name or a key twice. Have your aspect or BeanPostProcessor skip that bean"
              .formatted(apps.getClass().getName()));
    }
    wrapper = apps;
  }

  @Nullable CacheManager wrapper() {
    return wrapper;
  }

  /** It is made late and under no lock, since the app's beans that it needs may need this one. */
  private CacheManager fallback() {
    if (fallback.get() == null) {
      fallback.compareAndSet(null, replaced.isBoots() ? boots.customized() : boots.plain());
    }
    return requireNonNull(fallback.get());
  }

  AppCaches appCaches() {
    return appCaches;
  }

  TailblameCache backendOf(String name) {
    TailblameCache cache = caches.get(name);
    if (cache != null) {
      return cache;
    }
    return open(caches.size() < MAX_BACKENDS || appCaches.isServed(name) ? name : AppCaches.OTHERS);
  }

  private synchronized TailblameCache open(String name) {
    TailblameCache cache = caches.get(name);
    if (cache == null) {
      Duration bound = boundOf(name);
      Parts parts = new Parts();
      Holds holds = new Holds(Clock.SYSTEM, () -> dropAll(name));
      CacheFeed feed = table == null ? null : new CacheFeed(table.feedOf(name), name, parts, holds);
      cache =
          new TailblameCache(
              name,
              bound,
              new AsideCache(tailblame, name, feed, bound),
              parts,
              whyOnHeap -> new EntryCodec(plain, maxOnHeap, spanOf(name).plus(bound), whyOnHeap),
              table);
      if (survey != null) {
        judge(cache, survey);
      }
      caches.put(name, cache);
    }
    return cache;
  }

  /** Returns how long an entry lasts with no renewal. */
  private Duration boundOf(String name) {
    Duration bound = requireNonNullElse(properties.of(name).maxStaleness(), USUAL_BOUND);
    return timeToLive == null ? bound : min(List.of(bound, max(List.of(timeToLive, USUAL_BOUND))));
  }

  /**
   * Returns how long an entry may be renewed, so that its last bound ends with its time to live.
   */
  private Duration spanOf(String name) {
    Duration life = requireNonNullElse(timeToLive, DEFAULT_TIME_TO_LIVE);
    return max(List.of(Duration.ZERO, life.minus(boundOf(name))));
  }

  private void dropAll(String name) {
    TailblameCache cache = caches.get(name);
    if (cache != null) {
      cache.drop(CacheKey.EVERY_KEY);
    }
  }

  private synchronized void judgeAgain(String name, RenewalSurvey found) {
    TailblameCache cache = backendOf(name);
    cache.renew(0, null);
    dropAll(name);
    judge(cache, found);
  }

  private void judge(TailblameCache cache, RenewalSurvey found) {
    String name = cache.name();
    String flaw = flawOf(name, found);
    if (flaw == null) {
      Duration span = spanOf(name);
      Duration expiry = properties.timeToLive() == null ? cache.appsExpiry() : null;
      if (expiry != null) {
        span = min(List.of(span, expiry.minus(boundOf(name))));
      }
      cache.renew(
          Math.max(0, span.toNanos()),
          table != null && properties.of(name).watchesAColumn() ? table.watchedIdsOf(name) : null);
    } else if (properties.of(name).maxStaleness() == null) {
      cache.explain("keeps each value for under 2 s", flaw);
    }
  }

  private @Nullable String flawOf(String name, RenewalSurvey found) {
    if (table == null) {
      return "nothing tells it of other instances' writes. Set " + PREFIX + ".change-table";
    }
    if (table.sources().isRouted) {
      return "the DataSource routes to several databases, and only one has the change table";
    }
    if (table.readsUncommitted) {
      return "the pool reads uncommitted rows, and no rollback evicts those. Use READ_COMMITTED";
    }
    String ambiguous = table.namesakes().ambiguousNameOf(name);
    if (ambiguous != null) {
      return "several schemas have a table %1$s. Watch it in each schema that the app reads, as in watch.[public.%1$s]"
          .formatted(ambiguous);
    }
    if (wrapper != null) {
      return "the bean tailblameCacheManager is wrapped or advised, which may change or delay evictions. Put any tenant in the key, and have your aspect or BeanPostProcessor skip that bean";
    }
    if (rival != null) {
      return rival;
    }
    String flaw =
        table.sources().isOneDatabase
            ? found.flawOf(name)
            : "a write may be in another database than the change table. Keep one DataSource and"
                + " one transaction manager";
    return flaw == null || !properties.of(name).watch().isEmpty()
        ? null
        : "%s, or list its tables under %s.caches.%s.watch".formatted(flaw, PREFIX, name);
  }

  @Override
  public Collection<String> getCacheNames() {
    Set<String> names = new TreeSet<>(caches.keySet());
    CacheManager apps = replaced();
    if (apps != null && SpringsCaches.field(apps, "cacheMap") != null) {
      names.addAll(apps.getCacheNames());
    }
    return names;
  }

  @Override
  public void close() {
    appCaches.close();
    boots.close();
  }
}
