package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.jcache.spi.CaffeineCachingProvider;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.cache.configuration.MutableConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.cache.autoconfigure.CacheManagerCustomizer;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.jcache.JCacheCache;
import org.springframework.context.annotation.Bean;

/** Caches that load their own misses, and native caches that the app reads. */
@Timeout(120)
class AppLoadersTest {
  private static final CacheLoader<Object, Object> RATES =
      key -> key.equals("EUR") ? "rate " + UUID.randomUUID() : null;

  static class LoadingManager extends CaffeineCacheManager {
    LoadingManager() {
      setCacheLoader(RATES);
    }
  }

  static class AsyncManager extends LoadingManager {
    AsyncManager() {
      setAsyncCacheMode(true);
    }
  }

  static class LoaderBean {
    @Bean
    CacheLoader<Object, Object> rates() {
      return RATES;
    }
  }

  static class Customizers {
    @Bean
    CacheManagerCustomizer<CaffeineCacheManager> loading() {
      return manager -> manager.setCacheLoader(RATES);
    }

    @Bean
    CacheManagerCustomizer<ConcurrentMapCacheManager> ofAnotherManager() {
      return manager -> manager.setAllowNullValues(false);
    }
  }

  static class OwnClass extends CaffeineCacheManager {
    @Override
    protected Cache createCaffeineCache(String name) {
      return new CaffeineCache(name, Caffeine.newBuilder().build(RATES)) {};
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        LoadingManager.class,
        AsyncManager.class,
        LoaderBean.class,
        Customizers.class,
        OwnClass.class
      })
  void aMissAsksTheLoaderFirstAndItsValueLastsUnderTwoSeconds(Class<?> setup) {
    try (Shop shop = Shop.withNoDatabase(setup)) {
      Cache unnamed = shop.context().getBean(CacheManager.class).getCache("rates");
      Supplier<List<String>> lookups =
          () ->
              List.of(
                  String.valueOf(unnamed.get("EUR", String.class)),
                  shop.sales().find("EUR", () -> "the method's"));
      List<String> before = lookups.get();

      assertThat(before).allMatch(it -> it.startsWith("rate"));
      assertThat(unnamed.get("XXX")).isNull();
      assertThat(shop.sales().find("XXX", () -> "the method's")).isEqualTo("the method's");
      eventually().until(() -> lookups.get().equals(lookups.get()));
      letTheBoundPass();
      assertThat(lookups.get()).doesNotContainAnyElementsOf(before);
    }
  }

  @Test
  void whatTheAppLoadsThroughANativeCacheLastsUnderTwoSeconds() {
    try (Shop plain = Shop.withNoDatabase();
        Shop loading = Shop.withNoDatabase(LoadingManager.class)) {
      var map = ((CaffeineCache) plain.cache()).getNativeCache();
      var rates = (LoadingCache<Object, Object>) ((CaffeineCache) loading.cache()).getNativeCache();
      Supplier<List<Object>> lookups =
          () -> List.of(map.get(1, key -> UUID.randomUUID()), rates.get("EUR"));

      eventually().until(() -> lookups.get().equals(lookups.get()));
      List<Object> before = lookups.get();
      letTheBoundPass();

      assertThat(lookups.get()).doesNotContainAnyElementsOf(before);
    }
  }

  @Test
  void anAsyncCacheMayBeCastReadAndEvictedFrom() {
    try (Shop shop = Shop.withNoDatabase(AsyncManager.class)) {
      var async =
          (AsyncLoadingCache<Object, Object>) ((CaffeineCache) shop.cache()).getAsyncCache();
      assertThat(async.get("EUR").join()).asString().startsWith("rate");
      eventually().until(() -> shop.find(1).equals(shop.find(1)));
      UUID before = shop.find(1);

      async.synchronous().invalidate(1);

      assertThat(shop.find(1)).isNotEqualTo(before);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Caffeine shares a load of any age",
      withExceptions = AssertionError.class)
  void aLookupDoesNotJoinALoadersOldLoad() throws Exception {
    try (Shop shop = Shop.withNoDatabase(CaffeineCacheManager.class)) {
      ThreadLocal<Runnable> afterLoad = ThreadLocal.withInitial(() -> () -> {});
      shop.context()
          .getBean(CaffeineCacheManager.class)
          .registerCustomCache(
              "rates",
              Caffeine.newBuilder()
                  .maximumSize(9)
                  .executor(upkeep -> afterLoad.get().run())
                  .build());
      var rates =
          ((CaffeineCache) shop.context().getBean(CacheManager.class).getCache("rates"))
              .getNativeCache();
      FutureTask<Object> late = new FutureTask<>(() -> rates.get(1, key -> "new"));
      // The loading thread would remove its old value, so it is held while the other wakes.
      afterLoad.set(() -> Shop.call(late::get));
      Thread caller = new Thread(late);

      var unused =
          rates.get(
              1,
              key -> {
                letTheBoundPass();
                caller.start();
                eventually().until(() -> late.isDone() || waitsInAMap(caller));
                return "old";
              });

      assertThat(late.get()).isEqualTo("new");
    }
  }

  @Test
  void aLookupDoesNotWaitForAnotherKeysLoad() {
    try (Shop shop = Shop.withNoDatabase()) {
      var rates = ((CaffeineCache) shop.cache()).getNativeCache();
      FutureTask<Object> other = new FutureTask<>(() -> rates.get(2, key -> "quick"));

      var unused =
          rates.get(
              1,
              key -> {
                letTheBoundPass();
                new Thread(other).start();
                assertThat(other).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("quick");
                return "slow";
              });
    }
  }

  private static boolean waitsInAMap(Thread thread) {
    return thread.getState() == Thread.State.BLOCKED
        && Stream.of(thread.getStackTrace())
            .anyMatch(it -> it.getMethodName().startsWith("compute"));
  }

  static class ReadThrough implements javax.cache.integration.CacheLoader<Object, Object> {
    @Bean
    static Cache salesCache() {
      return new JCacheCache(
          new CaffeineCachingProvider()
              .getCacheManager()
              .createCache(
                  "sales",
                  new MutableConfiguration<>()
                      .setReadThrough(true)
                      .setCacheLoaderFactory(ReadThrough::new)));
    }

    @Override
    public Object load(Object key) {
      return "rate";
    }

    @Override
    public Map<Object, Object> loadAll(Iterable<?> keys) {
      return Map.of();
    }
  }

  @Test
  void aJCacheThatReadsThroughStillDoes() {
    try (Shop shop = Shop.withNoDatabase(ReadThrough.class)) {
      assertThat(shop.cache().get("EUR", String.class)).isEqualTo("rate");
    }
  }
}
