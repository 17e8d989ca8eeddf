package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.cache2k.Cache2kBuilder;
import org.cache2k.io.CacheWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.cache.autoconfigure.Cache2kBuilderCustomizer;
import org.springframework.boot.cache.autoconfigure.CacheManagerCustomizer;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.CachingConfigurer;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.support.CompositeCacheManager;
import org.springframework.cache.transaction.TransactionAwareCacheManagerProxy;
import org.springframework.context.annotation.Bean;
import org.springframework.data.redis.connection.RedisConnectionFactory;

/**
 * Managers and caches that tailblame cannot prove safe. Each stops the app, or is left as it is.
 */
@Timeout(120)
class UnservedCachesTest {
  private static final ThreadLocal<String> TENANT = ThreadLocal.withInitial(() -> "north");
  private static final String LEAVE_SALES = "tailblame.cacheable.caches.sales.enabled=false";
  private static final String LEAVE_UNNAMED = "tailblame.cacheable.leave-unnamed-caches=true";

  private static void assertStops(String cure, Object... setup) {
    assertThatThrownBy(() -> Shop.withNoDatabase(setup).close()).hasMessageContaining(cure);
  }

  static class SavingCache2k {
    @Bean
    @SuppressWarnings("unchecked")
    Cache2kBuilderCustomizer saves() {
      return builder ->
          ((Cache2kBuilder<Object, Object>) builder)
              .writer(ProxyFactory.getProxy(CacheWriter.class, (MethodInterceptor) call -> null));
    }

    @Bean
    RedisConnectionFactory connections() {
      return ProxyFactory.getProxy(
          RedisConnectionFactory.class,
          (MethodInterceptor) call -> call.getMethod().getName().equals("toString") ? "" : null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache2k", "jcache", "redis"})
  void springBootsOtherManagersStopTheAppUntilItAsksForCaffeine(String type) {
    assertStops("spring.cache.type=caffeine", SavingCache2k.class, "spring.cache.type=" + type);

    try (Shop shop = Shop.withNoDatabase(SavingCache2k.class, "spring.cache.type=caffeine")) {
      eventually().until(() -> shop.find(1).equals(shop.find(1)));
    }
  }

  static class NamePerTenant extends CaffeineCacheManager {
    @Override
    public Cache getCache(String name) {
      return requireNonNull(super.getCache(TENANT.get() + name));
    }
  }

  static class ResolverPerTenant implements CachingConfigurer {
    private final CacheManager tenants = new NamePerTenant();

    @Override
    public CacheResolver cacheResolver() {
      return call -> List.of(requireNonNull(tenants.getCache("sales")));
    }
  }

  static class TenantsInsidePlainWrappers {
    @Bean
    CacheManager wrapped() {
      return new TransactionAwareCacheManagerProxy(new CompositeCacheManager(new NamePerTenant()));
    }
  }

  /** It would pass over any other class than that of Spring Boot's manager. */
  static class WrapperByClass implements BeanPostProcessor {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      if (bean.getClass() != CaffeineCacheManager.class) {
        return bean;
      }
      ProxyFactory proxies = new ProxyFactory(bean);
      proxies.setProxyTargetClass(true);
      proxies.addAdvice(
          (MethodInterceptor)
              call -> {
                if (call.getMethod().getName().equals("getCache")) {
                  call.getArguments()[0] = TENANT.get() + call.getArguments()[0];
                }
                return call.proceed();
              });
      return proxies.getProxy();
    }
  }

  static class WrapperByName implements BeanPostProcessor {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      return name.equals("cacheManager") ? new NamePerTenant() : bean;
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        NamePerTenant.class,
        ResolverPerTenant.class,
        TenantsInsidePlainWrappers.class,
        WrapperByClass.class,
        WrapperByName.class
      })
  void whatMayAddATenantStopsTheApp(Class<?> setup) {
    assertStops("Put any tenant in the key", setup);
  }

  static class ManagerThatIsNoBean implements CachingConfigurer {
    @Override
    public CacheManager cacheManager() {
      return new CaffeineCacheManager();
    }
  }

  @Test
  void aManagerThatIsNoBeanStopsTheApp() {
    assertStops("Make it a singleton @Bean", ManagerThatIsNoBean.class);
  }

  static class Loader implements CacheLoader<Object, Object> {
    @Override
    public Object load(Object key) {
      return UUID.randomUUID();
    }
  }

  static class Async {
    @Bean
    CacheManagerCustomizer<CaffeineCacheManager> async() {
      return manager -> manager.setAsyncCacheMode(true);
    }
  }

  static class OwnClass extends ConcurrentMapCacheManager {
    @Override
    protected Cache createConcurrentMapCache(String name) {
      return new ConcurrentMapCache(name) {};
    }
  }

  @SuppressWarnings("serial")
  static class OwnMap extends ConcurrentMapCacheManager {
    @Override
    protected Cache createConcurrentMapCache(String name) {
      return new ConcurrentMapCache(name, new ConcurrentHashMap<>() {}, true);
    }
  }

  static class SavesAtEviction extends CaffeineCacheManager {
    SavesAtEviction() {
      setCaffeine(Caffeine.newBuilder().maximumSize(10).evictionListener((key, value, why) -> {}));
    }
  }

  static class SavesAtRemoval extends CaffeineCacheManager {
    SavesAtRemoval() {
      setCaffeine(Caffeine.newBuilder().maximumSize(10).removalListener((key, value, why) -> {}));
    }
  }

  static class SavesAtRemovalWithNoLimit extends CaffeineCacheManager {
    SavesAtRemovalWithNoLimit() {
      setCaffeine(Caffeine.newBuilder().removalListener((key, value, why) -> {}));
    }
  }

  @Test
  void aLoaderThatIsAddedAfterTheStartIsRefusedUntilItIsRemoved() {
    try (Shop shop = Shop.withNoDatabase()) {
      var manager = shop.context().getBean(CaffeineCacheManager.class);

      assertThatThrownBy(
              () -> manager.registerCustomCache("sales", Caffeine.newBuilder().build(new Loader())))
          .hasMessageContaining(LEAVE_SALES);
      assertThatThrownBy(() -> shop.find(1)).hasMessageContaining(LEAVE_SALES);

      manager.registerCustomCache("sales", Caffeine.newBuilder().build());
      eventually().until(() -> shop.find(1).equals(shop.find(1)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Loader.class,
        Async.class,
        OwnClass.class,
        OwnMap.class,
        SavesAtEviction.class,
        SavesAtRemoval.class,
        SavesAtRemovalWithNoLimit.class
      })
  void aCacheThatIsNotPlainStopsTheAppUntilItIsLeftAsItIs(Class<?> setup) {
    assertStops(LEAVE_SALES, setup);

    try (Shop shop =
        Shop.withNoDatabase(setup, LEAVE_SALES, LEAVE_SALES.replace("sales", "loose"))) {
      shop.cache().put(1L, "old");
      shop.cache().put(1L, shop.cache().get(1L, String.class) + "er");
      Long[] created = shop.sales().create(() -> new Long[] {2L});

      assertThat(shop.sales().find(1L, () -> "loaded")).isEqualTo("older");
      assertThat(shop.cache().get(2L, Long[].class)).isSameAs(created);
    }
  }

  @Test
  void aCacheThatNothingNamesStopsTheAppUntilAPropertySaysWhatItHolds() {
    String listed = "spring.cache.cache-names=sales,loose,codes";
    assertStops("no annotation names the caches [codes]", listed);

    for (boolean served : List.of(true, false)) {
      try (Shop shop =
          Shop.withNoDatabase(listed, "tailblame.cacheable.caches.codes.enabled=" + served)) {
        Cache codes = requireNonNull(shop.context().getBean(CacheManager.class).getCache("codes"));
        codes.put("login", 17);
        assertThat(codes.get("login", Integer.class)).isEqualTo(17);
        assertThat(codes.getNativeCache() instanceof CaffeineStore).isEqualTo(served);
      }
    }
  }

  @Test
  void aCacheThatNothingNamesIsRefusedAfterTheStartAndSpoilsNoOther() {
    try (Shop shop = Shop.withNoDatabase()) {
      CacheManager manager = shop.context().getBean(CacheManager.class);

      assertThatThrownBy(() -> manager.getCache("codes")).hasMessageContaining(LEAVE_UNNAMED);
      assertThat(manager.getCacheNames()).contains("sales").doesNotContain("codes");
    }
  }

  @Test
  void anUnnamedCacheThatIsLeftAloneKeepsWhatTheAppPutsThere() {
    try (Shop shop = Shop.withNoDatabase(LEAVE_UNNAMED)) {
      CacheManager manager = shop.context().getBean(CacheManager.class);
      for (int tenant : IntStream.range(0, 1100).toArray()) {
        requireNonNull(manager.getCache("codes of " + tenant)).put("login", tenant);

        assertThat(requireNonNull(manager.getCache("codes of " + tenant)).get("login", () -> -1))
            .isEqualTo(tenant);
      }
    }
  }

  static class KeyFromACache {
    @Cacheable(cacheNames = "sales", key = "@cacheManager.getCache('codes').get('login').get()")
    public String find() {
      return "loaded";
    }
  }

  @Test
  void aCacheThatOnlyAnAnnotationsKeyReadsKeepsWhatTheAppPutsThere() {
    try (Shop shop = Shop.withNoDatabase(KeyFromACache.class, LEAVE_UNNAMED)) {
      CacheManager manager = shop.context().getBean(CacheManager.class);
      requireNonNull(manager.getCache("codes")).put("login", 17);

      assertThat(shop.context().getBean(KeyFromACache.class).find()).isEqualTo("loaded");
    }
  }

  static class SideManager {
    @Bean(defaultCandidate = false)
    static CacheManager side() {
      return new CaffeineCacheManager();
    }

    @Bean
    static CacheManager usual() {
      return new CaffeineCacheManager();
    }

    @Bean
    static CacheResolver tenants(CacheManager usual) {
      return call -> List.of(requireNonNull(usual.getCache(TENANT.get() + "-sales")));
    }

    @Cacheable(cacheNames = "sales", cacheManager = "side")
    public CompletableFuture<UUID> later() {
      return CompletableFuture.completedFuture(UUID.randomUUID());
    }

    @Cacheable(cacheNames = "sales", cacheManager = "side")
    public String find(long id) {
      return "loaded";
    }

    @Cacheable(cacheNames = "sales", cacheResolver = "tenants")
    public String ofTenant(long id) {
      return TENANT.get();
    }
  }

  @Test
  void aManagerThatAnnotationsNameIsLeftAsItIs() {
    try (Shop shop = Shop.withNoDatabase(SideManager.class)) {
      CacheManager side = shop.context().getBean("side", CacheManager.class);
      requireNonNull(side.getCache("sales")).put(1L, "kept");

      assertThat(side).isExactlyInstanceOf(CaffeineCacheManager.class);
      assertThat(shop.context().getBean(SideManager.class).find(1)).isEqualTo("kept");
      assertThat(shop.sales().find(1L, () -> "its own")).isEqualTo("its own");
    }
  }

  @Test
  void aResolverThatAnnotationsNameKeepsItsTenantsApart() {
    try (Shop shop = Shop.withNoDatabase(SideManager.class, LEAVE_UNNAMED)) {
      for (String tenant : List.of("south", "east", "north")) {
        TENANT.set(tenant);
        assertThat(shop.context().getBean(SideManager.class).ofTenant(1)).isEqualTo(tenant);
      }
    }
  }

  @Test
  void anAppThatTurnsCachingOffKeepsNothing() {
    try (Shop shop = Shop.withNoDatabase("spring.cache.type=none")) {
      assertThat(Stream.generate(() -> shop.find(1L)).limit(5)).doesNotHaveDuplicates();
    }
  }
}
