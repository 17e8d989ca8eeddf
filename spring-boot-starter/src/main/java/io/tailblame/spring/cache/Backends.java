package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static java.util.Collections.max;
import static java.util.Collections.min;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import io.tailblame.AsideCache;
import io.tailblame.Tailblame;
import io.tailblame.time.Clock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.cache.Cache;
import org.springframework.core.env.Environment;

/** Makes each served cache a backend, and decides which the change table may renew. Thread-safe. */
final class Backends {
  private static final Duration USUAL_BOUND = Duration.ofSeconds(2);
  private static final Duration DEFAULT_TIME_TO_LIVE = Duration.ofMinutes(10);
  private static final long DEFAULT_MAX_ON_HEAP = 100_000;

  private final Tailblame tailblame;
  private final ServedCaches served;
  private final CacheableProperties properties;
  private final @Nullable AppChangeTables table;
  private final @Nullable Duration timeToLive;
  private final long maxOnHeap;
  private final PlainData plain = new PlainData();
  private final Map<String, TailblameCache> caches = new ConcurrentHashMap<>();

  /** Judges a new cache, once the app has started. Guarded by this object's lock. */
  private Consumer<TailblameCache> judge = cache -> {};

  Backends(
      Tailblame tailblame,
      ServedCaches served,
      Environment environment,
      @Nullable AppChangeTables table) {
    Policy<Object, Object> before =
        Caffeine.from(environment.getProperty("spring.cache.caffeine.spec", ""))
            .build(key -> key)
            .policy();
    this.tailblame = tailblame;
    this.served = served;
    this.properties = served.properties();
    this.table = table;
    this.maxOnHeap = before.eviction().map(Policy.Eviction::getMaximum).orElse(DEFAULT_MAX_ON_HEAP);
    this.timeToLive =
        properties.timeToLive() != null
            ? properties.timeToLive()
            : before.expireAfterWrite().map(it -> it.getExpiresAfter()).orElse(null);
    AsideCache.watchOtherLookups(
        tailblame, () -> CallScope.noteRead("a BackendCache", OpenLoad.UNDATED));
  }

  /** Takes the app's annotations, once all its beans are known. Until then nothing is renewed. */
  synchronized void start(
      Set<String> named,
      RenewalSurvey survey,
      ManagerFront front,
      ConfigurableListableBeanFactory beans)
      throws SQLException {
    Set<String> all = new TreeSet<>(named);
    properties.caches().keySet().stream()
        .filter(name -> properties.of(name).enabled())
        .forEach(all::add);
    front.requirePlain(all);
    HeldStores held = new HeldStores(beans, front.beanName);
    judge =
        cache -> {
          String flaw = survey.flawOf(cache.name());
          judge(
              cache,
              flaw != null ? flaw : front.wayPast(cache.name(), beans, held),
              expiryOf(front.appsCache(cache.name())));
        };
    if (table != null) {
      table.watches.start(this::judgeAgain);
      table.flag.afterDoubt(() -> caches.keySet().forEach(this::dropAll));
    }
    caches.values().forEach(judge);
    for (String name : all) {
      TailblameCache cache = of(name);
      if (!named.contains(name)) {
        cache.explain("has properties, but may be misspelt", "annotations name " + named);
      }
    }
  }

  TailblameCache of(String name) {
    TailblameCache cache = caches.get(name);
    return cache != null ? cache : open(name);
  }

  private synchronized TailblameCache open(String name) {
    TailblameCache cache = caches.get(name);
    if (cache == null) {
      Duration bound = boundOf(name);
      Puts puts = new Puts();
      KeySpelling spelling =
          new KeySpelling(name, served.annotations, served::hasUsualKeyGenerator);
      CacheFeed feed = table == null ? null : feedOf(name, table, puts, spelling);
      AsideCache entries = new AsideCache(tailblame, name, feed, bound);
      entries.spellKeysBy(CacheKey::meantBy);
      cache =
          new TailblameCache(
              name,
              bound,
              entries,
              puts,
              spelling,
              whyOnHeap -> new EntryCodec(plain, maxOnHeap, spanOf(name).plus(bound), whyOnHeap),
              table);
      judge.accept(cache);
      caches.put(name, cache);
    }
    return cache;
  }

  private CacheFeed feedOf(String name, AppChangeTables tables, Puts puts, KeySpelling spelling) {
    Runnable drop = () -> dropAll(name);
    Holds holds =
        new Holds(
            Clock.SYSTEM,
            () -> {
              drop.run(); // The hold stops limiting the evidence now, before the next look.
              tables.flag.stragglers.follow(drop);
            });
    return new CacheFeed(tables.feedOf(name), name, holds, tables.flag, puts, spelling);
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

  private synchronized void judgeAgain(String name) {
    TailblameCache cache = of(name);
    cache.renew(0, null);
    dropAll(name);
    judge.accept(cache);
  }

  /** Returns the longest that the app's own cache would surely have kept an entry, if it says. */
  private static @Nullable Duration expiryOf(@Nullable Cache apps) {
    if (apps == null
        || !(apps.getNativeCache() instanceof com.github.benmanes.caffeine.cache.Cache<?, ?> it)) {
      return null;
    }
    Policy<?, ?> policy = it.policy();
    if (policy.expireVariably().isPresent()
        || policy.eviction().filter(size -> size.getMaximum() == 0).isPresent()) {
      return Duration.ZERO;
    }
    return Stream.concat(policy.expireAfterWrite().stream(), policy.expireAfterAccess().stream())
        .map(Policy.FixedExpiration::getExpiresAfter)
        .min(Duration::compareTo)
        .orElse(null);
  }

  private void judge(
      TailblameCache cache, @Nullable String ofEvictions, @Nullable Duration expiry) {
    String name = cache.name();
    String flaw = flawOf(name, ofEvictions);
    if (flaw == null) {
      Duration span = spanOf(name);
      if (expiry != null && properties.timeToLive() == null) {
        span = min(List.of(span, expiry.minus(boundOf(name))));
      }
      cache.renew(
          Math.max(0, span.toNanos()),
          table != null && properties.of(name).watchesAColumn() ? table.watches.idsOf(name) : null);
    } else if (properties.of(name).maxStaleness() == null) {
      cache.explain("keeps each value for under 2 s", flaw);
    }
  }

  private @Nullable String flawOf(String name, @Nullable String ofEvictions) {
    if (table == null) {
      return "nothing tells it of other instances' writes. Set " + PREFIX + ".change-table";
    }
    if (table.sources().isRouted) {
      return "the DataSource routes to several databases, and only one has the change table";
    }
    if (table.readsUncommitted) {
      return "the pool reads uncommitted rows, and no rollback evicts those. Use READ_COMMITTED";
    }
    String doubt = table.watches.doubtOf(name);
    if (doubt != null) {
      return doubt;
    }
    String flaw =
        table.sources().isOneDatabase
            ? ofEvictions
            : "a write may be in another database than the change table. Keep one DataSource and"
                + " one transaction manager";
    return flaw == null || !properties.of(name).watch().isEmpty()
        ? null
        : "%s, or list its tables under %s.caches.%s.watch".formatted(flaw, PREFIX, name);
  }
}
