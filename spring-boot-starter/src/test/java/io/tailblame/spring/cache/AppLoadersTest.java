package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.CaffeineSpec;
import com.github.benmanes.caffeine.jcache.spi.CaffeineCachingProvider;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.cache.configuration.MutableConfiguration;
import javax.cache.integration.CacheWriter;
import javax.cache.spi.CachingProvider;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.cache.autoconfigure.CacheManagerCustomizer;
import org.springframework.boot.cache.autoconfigure.JCacheManagerCustomizer;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.jcache.JCacheCache;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.NoOp;
import org.springframework.context.annotation.Bean;
import org.springframework.transaction.support.TransactionSynchronizationManager;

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
  void theAppsOwnMissAsksTheLoaderOnce(Class<?> setup) {
    try (Shop shop = Shop.withNoDatabase(setup)) {
      Cache unnamed = shop.context().getBean(CacheManager.class).getCache("rates");
      Supplier<List<String>> lookups =
          () ->
              Stream.of(unnamed, shop.cache())
                  .map(it -> String.valueOf(it.get("EUR", String.class)))
                  .toList();
      List<String> before = lookups.get();

      assertThat(before).allMatch(it -> it.startsWith("rate"));
      assertThat(unnamed.get("XXX")).isNull();
      // This stands in for a freeze, and must go if such values get a bound in another way.
      // Each further load would take Caffeine's lock, for which others wait with no limit.
      letTheBoundPass();
      assertThat(lookups.get()).isEqualTo(before);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Caffeine keeps these values itself",
      withExceptions = AssertionError.class)
  void whatCaffeineLoadsItselfLastsUnderTwoSeconds() {
    try (Shop shop = Shop.withNoDatabase()) {
      var rates =
          ((CaffeineCache) shop.context().getBean(CacheManager.class).getCache("rates"))
              .getNativeCache();
      var unused = rates.get(1, key -> "old");

      letTheBoundPass();

      assertThat(rates.get(1, key -> "new")).isEqualTo("new");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Caffeine keeps these values itself",
      withExceptions = AssertionError.class)
  void aLoadersValueLastsUnderTwoSeconds() {
    try (Shop shop = Shop.withNoDatabase(LoadingManager.class)) {
      Cache rates = shop.context().getBean(CacheManager.class).getCache("rates");
      String before = rates.get("EUR", String.class);

      letTheBoundPass();

      assertThat(rates.get("EUR", String.class)).isNotEqualTo(before);
    }
  }

  static class NamedLoading {
    @Bean
    CacheManager old() {
      return new LoadingManager();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a loading cache stays in the app's manager",
      withExceptions = AssertionError.class)
  void aLoadingCacheWhoseManagerIsNamedLastsUnderTwoSeconds() {
    try (Shop shop =
        Shop.withNoDatabase(
            NamedLoading.class,
            AppManagersTest.Naming.class,
            "tailblame.cacheable.caches.sales.max-staleness=2s")) {
      var naming = shop.context().getBean(AppManagersTest.Naming.class);
      UUID before = naming.find(1);

      letTheBoundPass();

      assertThat(naming.find(1)).isNotEqualTo(before);
    }
  }

  static class MoreNames extends LoaderBean {
    @Bean
    CacheManagerCustomizer<CaffeineCacheManager> menu() {
      return manager -> manager.setCacheNames(List.of("menu"));
    }
  }

  @Test
  void aCustomizerThatListsNamesLosesNoOtherCache() {
    try (Shop shop = Shop.withNoDatabase(MoreNames.class, "spring.cache.cache-names=rates")) {
      assertThat(shop.sales().find(1, () -> "sold")).isEqualTo("sold");
      assertThat(shop.context().getBean(CacheManager.class).getCache("rates").get("EUR"))
          .isNotNull();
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

  static class BootsReadThrough {
    @Bean
    JCacheManagerCustomizer sales() {
      return manager ->
          manager.createCache(
              "sales",
              new MutableConfiguration<>()
                  .setReadThrough(true)
                  .setCacheLoaderFactory(ReadThrough::new));
    }
  }

  @Test
  void aJCacheOfSpringBootsManagerStillReadsThrough() {
    try (Shop shop = Shop.withNoDatabase(BootsReadThrough.class)) {
      assertThat(shop.cache().get("EUR", String.class)).isEqualTo("rate");
    }
  }

  static class BootsWriteThrough {
    static final List<String> CALLS = new CopyOnWriteArrayList<>();

    @Bean
    JCacheManagerCustomizer sales() {
      return manager ->
          manager.createCache(
              "sales",
              new MutableConfiguration<>()
                  .setWriteThrough(true)
                  .setCacheWriterFactory(BootsWriteThrough::writer));
    }

    @SuppressWarnings("unchecked")
    private static CacheWriter<Object, Object> writer() {
      return ProxyFactory.getProxy(
          CacheWriter.class,
          (MethodInterceptor)
              call -> CALLS.add(call.getMethod().getName() + " " + spell(call.getArguments()[0])));
    }

    private static String spell(@Nullable Object argument) {
      return argument instanceof javax.cache.Cache.Entry<?, ?> it
          ? it.getKey() + "=" + it.getValue()
          : String.valueOf(argument);
    }
  }

  @Test
  void aJCacheOfSpringBootsManagerStillWritesThrough() {
    try (Shop shop = Shop.withNoDatabase(BootsWriteThrough.class)) {
      shop.cache().put(1, "sold");
      assertThat(shop.cache().get(2)).isNull();
      shop.cache().put(2, "kept");
      shop.cache().evict(1);

      assertThat(BootsWriteThrough.CALLS)
          .containsExactly("write 1=sold", "write 2=kept", "delete 1");
    }
  }

  static class NoSettings {}

  public abstract static class OtherProvider implements CachingProvider {}

  @Test
  void settingsForAJCacheProviderThatMayJoinAClusterStopTheApp() {
    String provider =
        "spring.cache.jcache.provider="
            + Enhancer.create(OtherProvider.class, NoOp.INSTANCE).getClass().getName();
    ClassLoader usual = Thread.currentThread().getContextClassLoader();
    // JCache remembers each provider that it has loaded, by class loader.
    Thread.currentThread().setContextClassLoader(new ClassLoader(usual) {});
    try {
      assertThatThrownBy(() -> Shop.withNoDatabase(BootsWriteThrough.class, provider).close())
          .hasMessageContaining("spring.cache.type=caffeine");
      assertThatThrownBy(() -> Shop.withNoDatabase(NoSettings.class, provider).close())
          .as("its own files may have it write through")
          .hasMessageContaining("spring.cache.type=caffeine");
      Shop.withNoDatabase(BootsWriteThrough.class, provider, "spring.cache.type=caffeine").close();
    } finally {
      Thread.currentThread().setContextClassLoader(usual);
    }
  }

  static class BuilderBean {
    @Bean
    Caffeine<Object, Object> builder() {
      return Caffeine.newBuilder().maximumSize(7);
    }
  }

  static class RawBuilderBean {
    @Bean
    @SuppressWarnings("rawtypes")
    Caffeine builder() {
      return Caffeine.newBuilder().maximumSize(7);
    }
  }

  static class UnrelatedBuilderBean {
    @Bean
    Caffeine<String, String> builder() {
      return Caffeine.newBuilder()
          .refreshAfterWrite(Duration.ofMinutes(1))
          .<String, String>removalListener((key, value, cause) -> {});
    }
  }

  @Test
  void aBuilderOfOtherTypesIsIgnoredAsBySpringBoot() {
    try (Shop shop = Shop.withNoDatabase(UnrelatedBuilderBean.class)) {
      assertThat(((CaffeineCache) shop.cache()).getNativeCache().policy().refreshAfterWrite())
          .isEmpty();
    }
  }

  static class SpecBean {
    @Bean
    CaffeineSpec spec() {
      return CaffeineSpec.parse("maximumSize=7");
    }
  }

  @Test
  void theAppsLimitsApplyToWhatCaffeineKeepsItself() {
    for (Object limit :
        List.<Object>of(
            "spring.cache.caffeine.spec=maximumSize=7",
            BuilderBean.class,
            RawBuilderBean.class,
            SpecBean.class)) {
      try (Shop shop = Shop.withNoDatabase(LoaderBean.class, limit)) {
        var policy = ((CaffeineCache) shop.cache()).getNativeCache().policy();
        assertThat(policy.eviction().map(it -> it.getMaximum())).contains(7L);
      }
    }
  }

  static class Stock implements CacheLoader<Object, Object> {
    final AtomicInteger committed = new AtomicInteger(100);

    @Override
    public Object load(Object key) {
      return committed.get();
    }
  }

  @Test
  void aPutThatFollowsAGetEndsTheLoadersValue() {
    try (Shop shop = Shop.withNoDatabase(Stock.class)) {
      Cache stock = shop.context().getBean(CacheManager.class).getCache("stock");
      assertThat(stock.get(1, Integer.class)).isEqualTo(100);

      stock.put(1, shop.context().getBean(Stock.class).committed.decrementAndGet());

      letTheBoundPass();
      assertThat(stock.get(1, Integer.class)).isEqualTo(99);
    }
  }

  @Test
  void furtherEvictionsAddNoHooksToTheirTransaction() {
    try (Shop shop = Shop.withNoDatabase(Stock.class, LoadsTest.Manager.class)) {
      shop.transactions()
          .executeWithoutResult(
              status -> {
                shop.cache().evict(1);
                var hooks = TransactionSynchronizationManager.getSynchronizations();

                shop.cache().evict(2);

                assertThat(TransactionSynchronizationManager.getSynchronizations())
                    .isEqualTo(hooks);
              });
    }
  }

  @Test
  void whatALoaderReadsBeforeAnEvictionCommitsIsNotKept() {
    try (Shop shop = Shop.withNoDatabase(Stock.class, LoadsTest.Manager.class)) {
      Supplier<Integer> stock = () -> shop.cache().get(1, Integer.class);

      shop.transactions()
          .executeWithoutResult(
              status -> {
                shop.cache().put(1, 99);
                assertThat(CompletableFuture.supplyAsync(stock).join()).isEqualTo(100);
                shop.context().getBean(Stock.class).committed.set(99);
              });

      assertThat(stock.get()).isEqualTo(99);
    }
  }
}
