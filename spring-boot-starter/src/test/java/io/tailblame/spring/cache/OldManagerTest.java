package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tailblame.spring.TailblameAutoConfiguration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.cache.actuate.endpoint.CachesEndpoint;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.CachingConfigurer;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.support.NoOpCacheManager;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Fallback;

/** Code that was written for the app's own caches, in one instance with no database. */
@Timeout(120)
class OldManagerTest {
  private ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(
                  TailblameAutoConfiguration.class, CacheableAutoConfiguration.class))
          .withUserConfiguration(Caching.class, Shop.Sales.class)
          .withPropertyValues(
              "tailblame.cacheable.enabled=true",
              "tailblame.cacheable.caches.sales.max-staleness=1h");

  @EnableCaching
  static class Caching {}

  static class OldMaps {
    @Bean
    ConcurrentMapCacheManager old() {
      return new ConcurrentMapCacheManager();
    }

    @Bean
    CachesEndpoint endpoint(Map<String, CacheManager> managers) {
      return new CachesEndpoint(managers);
    }
  }

  private void run(List<Class<?>> beans, Consumer<Shop> check) {
    app.withUserConfiguration(beans.toArray(Class<?>[]::new))
        .run(context -> check.accept(new Shop(context)));
  }

  private static boolean evicts(Shop shop, Runnable step) {
    eventually().until(() -> shop.find(1).equals(shop.find(1)));
    UUID before = shop.find(1);
    step.run();
    return !shop.find(1).equals(before);
  }

  private static Cache ofOldManager(Shop shop) {
    return shop.context().getBean("old", CacheManager.class).getCache("sales");
  }

  @Test
  void caffeinesNativeCacheMayBeCountedAndEvictedFrom() {
    Consumer<Shop> check =
        shop -> {
          for (CacheManager manager : shop.context().getBeansOfType(CacheManager.class).values()) {
            Cache cache = manager.getCache("sales");
            var keys =
                ((com.github.benmanes.caffeine.cache.Cache<?, ?>) cache.getNativeCache()).asMap();

            assertThat(cache).isInstanceOf(CaffeineCache.class);
            assertThat(evicts(shop, () -> assertThat(keys.keySet().size()).isZero())).isFalse();
            assertThat(evicts(shop, () -> keys.keySet().forEach(cache::evict))).isTrue();
          }
        };
    run(List.of(), check);
    run(List.of(CaffeineCacheManager.class), check);
  }

  static class OldLoading extends CaffeineCacheManager {
    OldLoading() {
      setCacheLoader(key -> null);
    }
  }

  @Test
  void aLoadingCacheMayBeCastAndEvictedFrom() {
    run(
        List.of(OldLoading.class),
        shop ->
            assertThat(
                    evicts(
                        shop, ((LoadingCache<?, ?>) shop.cache().getNativeCache())::invalidateAll))
                .isTrue());
  }

  @Test
  void aNativeMapMayBeEvictedFrom() {
    run(
        List.of(OldMaps.class),
        shop -> {
          for (Cache cache : List.of(shop.cache(), ofOldManager(shop))) {
            var map = (ConcurrentHashMap<?, ?>) cache.getNativeCache();

            assertThat(evicts(shop, () -> map.keySet().removeIf(key -> true))).isTrue();
          }
        });
  }

  @Test
  void theActuatorClearsACacheByItsNameAlone() {
    run(
        List.of(OldMaps.class),
        shop -> {
          CachesEndpoint actuator = shop.context().getBean(CachesEndpoint.class);

          assertThat(evicts(shop, () -> actuator.clearCache("sales", null))).isTrue();
        });
  }

  @Test
  void anIdleInstanceNoticesThatItsOldManagerHasDroppedACache() {
    run(
        List.of(OldMaps.class),
        shop -> {
          Cache kept = shop.cache();
          eventually().until(() -> kept.get(1, () -> "old") != null && kept.get(1) != null);

          shop.context().getBean(ConcurrentMapCacheManager.class).removeCache("sales");

          eventually().until(() -> kept.get(1) == null);
          assertThat(evicts(shop, () -> ofOldManager(shop).evict(1))).isTrue();
        });
  }

  static class EarlyBird {
    final Cache cache;

    EarlyBird(ConcurrentMapCacheManager old) {
      cache = old.getCache("sales");
    }
  }

  @Test
  void aCacheThatWasTakenBeforeTheStartGetsEvictionsAndKeepsNothingForLong() {
    run(
        List.of(OldMaps.class, EarlyBird.class),
        shop -> {
          Cache taken = shop.context().getBean(EarlyBird.class).cache;
          taken.put(1L, "old");
          taken.put(2L, "old");

          shop.sales().write(1, () -> {});

          assertThat(taken.get(1L)).isNull();
          eventually().until(() -> taken.get(2L) == null);
        });
  }

  static class SideManager {
    @Bean(defaultCandidate = false)
    CacheManager old() {
      return new CaffeineCacheManager();
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {SideManager.class, OldMaps.class})
  void aMethodThatNamesItsManagerSharesNoValueWithOneThatDoesNot(Class<?> manager) {
    run(
        List.of(manager, AppManagersTest.Naming.class),
        shop -> {
          UUID named = shop.context().getBean(AppManagersTest.Naming.class).find(1);

          assertThat(shop.find(1L)).isNotEqualTo(named);
        });
  }

  static class Later {
    @Cacheable(cacheNames = "sales", cacheManager = "old")
    public CompletableFuture<UUID> find() {
      return CompletableFuture.completedFuture(UUID.randomUUID());
    }
  }

  @Test
  void aFutureStaysCachedInTheManagerThatItsMethodNames() {
    run(
        List.of(OldMaps.class, Later.class),
        shop -> {
          Later later = shop.context().getBean(Later.class);
          UUID first = later.find().join();

          assertThat(later.find().join()).isEqualTo(first);
        });
  }

  /** Its name sorts after tailblame's own configuration. */
  static class Library {
    @Bean
    @ConditionalOnMissingBean
    CacheManager chosen() {
      return new NoOpCacheManager();
    }
  }

  static class BesideAFallback {
    @Bean
    CacheManager chosen() {
      return new NoOpCacheManager();
    }

    @Bean
    @Fallback
    CacheManager spare() {
      return new CaffeineCacheManager();
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Library.class, BesideAFallback.class})
  void theManagerThatSpringWouldChooseIsAsked(Class<?> setup) {
    app = app.withConfiguration(AutoConfigurations.of(setup));

    run(List.of(), shop -> assertThat(List.of(shop.find(1), shop.find(1))).doesNotHaveDuplicates());
  }

  @Test
  void ofSeveralManagersTailblamesIsInjectedIfSpringWouldChooseNone() {
    run(
        List.of(CaffeineCacheManager.class, ConcurrentMapCacheManager.class),
        shop -> assertThat(evicts(shop, () -> shop.cache().evict(1))).isTrue());
  }

  static class NamesOfTenants implements CachingConfigurer {
    @Override
    public CacheResolver cacheResolver() {
      CacheManager own = new CaffeineCacheManager();
      return call -> List.of(own.getCache(call.getArgs()[0] + "-sales"));
    }
  }

  @Test
  void thereMayBeMoreNamesThanAServerHasBackends() {
    run(
        List.of(NamesOfTenants.class),
        shop -> {
          for (int tenant : IntStream.range(0, 1100).toArray()) {
            Cache byHand = shop.context().getBean(CacheManager.class).getCache("of " + tenant);

            assertThat(shop.sales().find(tenant, () -> tenant)).isEqualTo(tenant);
            assertThat(byHand.get("key", () -> tenant)).isEqualTo(tenant);
          }
        });
  }
}
