package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.CachingConfigurer;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.support.CompositeCacheManager;
import org.springframework.cache.support.NoOpCache;
import org.springframework.cache.support.SimpleCacheManager;
import org.springframework.cache.transaction.TransactionAwareCacheManagerProxy;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.transaction.annotation.Transactional;

/** Apps that have managers, resolvers or caches of their own. */
@Timeout(120)
class AppManagersTest {
  /** So that only an eviction ends a value, however slow the machine is. */
  private static final String LAX = "tailblame.cacheable.caches.sales.max-staleness=1h";

  private static final ThreadLocal<String> TENANT = new ThreadLocal<>();

  private static ScratchPostgres postgres;

  @BeforeAll
  static void startDatabase() {
    postgres = new ScratchPostgres();
    postgres.sql(Shop.SCHEMA);
  }

  @AfterAll
  static void stopDatabase() {
    postgres.close();
  }

  private static Shop start(Object... extras) {
    return Shop.start(postgres.url(), ScratchPostgres.USER, extras);
  }

  private static <T> T as(String tenant, Supplier<T> work) {
    TENANT.set(tenant);
    try {
      return work.get();
    } finally {
      TENANT.remove();
    }
  }

  private static Cache prefixingKeys(Cache shared) {
    ProxyFactory decorator =
        new ProxyFactory(
            Cache.class,
            (MethodInterceptor)
                call -> {
                  Object[] arguments = call.getArguments();
                  if (arguments.length > 0) {
                    arguments[0] = TENANT.get() + ':' + arguments[0];
                  }
                  return call.proceed();
                });
    decorator.setTarget(shared);
    return (Cache) decorator.getProxy();
  }

  static class ManagerPerTenant implements CacheManager {
    private final Map<String, CacheManager> managers = new ConcurrentHashMap<>();

    @Override
    public Cache getCache(String name) {
      return managers
          .computeIfAbsent(TENANT.get(), it -> new CaffeineCacheManager())
          .getCache(name);
    }

    @Override
    public List<String> getCacheNames() {
      return List.of();
    }
  }

  static class NamePerTenant extends CaffeineCacheManager {
    @Override
    public Cache getCache(String name) {
      return super.getCache(TENANT.get().concat(name));
    }
  }

  static class ResolverPerTenant implements CachingConfigurer {
    private final CacheManager managers = new ManagerPerTenant();

    @Override
    public CacheResolver cacheResolver() {
      return call ->
          List.of(TENANT.get() == null ? new NoOpCache("sales") : managers.getCache("sales"));
    }
  }

  static class BeanPerTenant implements CachingConfigurer {
    @Autowired CacheManager north;
    @Autowired CacheManager south;

    @Bean
    static CacheManager north() {
      return new CaffeineCacheManager();
    }

    @Bean
    static CacheManager south() {
      return new CaffeineCacheManager();
    }

    @Override
    public CacheResolver cacheResolver() {
      return call -> List.of((TENANT.get().equals("north") ? north : south).getCache("sales"));
    }
  }

  static class DecoratingResolver implements CachingConfigurer {
    @Autowired CacheManager injected;

    @Override
    public CacheResolver cacheResolver() {
      return call -> List.of(prefixingKeys(injected.getCache("sales")));
    }
  }

  static class DecoratingManager extends CaffeineCacheManager {
    @Override
    public Cache getCache(String name) {
      return prefixingKeys(super.getCache(name));
    }
  }

  static class ManagerOfDecorators extends ConcurrentMapCacheManager {
    @Override
    protected Cache createConcurrentMapCache(String name) {
      return prefixingKeys(super.createConcurrentMapCache(name));
    }
  }

  /** Spring Boot would make a manager of this cache. */
  static class DecoratorBean {
    @Bean
    Cache salesCache() {
      return prefixingKeys(new ConcurrentMapCache("sales"));
    }
  }

  static class AdviceOnNames implements BeanPostProcessor {
    @Nullable Object getCache(MethodInvocation call) throws Throwable {
      call.getArguments()[0] = TENANT.get().concat((String) call.getArguments()[0]);
      return call.proceed();
    }

    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      if (!(bean instanceof CacheManager)) {
        return bean;
      }
      ProxyFactory proxies = new ProxyFactory(bean);
      proxies.setProxyTargetClass(true);
      proxies.addAdvice(
          (MethodInterceptor)
              call ->
                  call.getMethod().getName().equals("getCache") ? getCache(call) : call.proceed());
      return proxies.getProxy();
    }
  }

  static class AdviceOnCaffeine extends AdviceOnNames {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      return bean instanceof CaffeineCacheManager
          ? super.postProcessAfterInitialization(bean, name)
          : bean;
    }
  }

  @Test
  @ExpectedToFail(
      value = "Spring Boot makes no manager for it to wrap",
      withExceptions = AssertionError.class)
  void aWrapperThatPicksBootsManagerByClassKeepsTenantsApart() {
    noTenantGetsAnothersValueByAnnotationOrByHand(AdviceOnCaffeine.class);
  }

  @Test
  void aWrapperThatPicksTheAppsManagerByClassKeepsTenantsApart() {
    try (Shop shop =
        start(
            AdviceOnCaffeine.class,
            CaffeineCacheManager.class,
            AppSetupsTest.Standard.class,
            LAX)) {
      assertThat(valuesOfTenants(shop)).doesNotHaveDuplicates();
    }
  }

  static class AdviceOnKeys extends AdviceOnNames {
    @Override
    Object getCache(MethodInvocation call) throws Throwable {
      return prefixingKeys((Cache) call.proceed());
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {AdviceOnNames.class, AdviceOnKeys.class, BootsManagerTest.Wrapping.class})
  void aWrappedManagerHitsButNothingLasts(Class<?> setup) {
    try (Shop shop = start(setup);
        Shop plain = start()) {
      plain.awaitRenewals();
      Supplier<Object> lookup = () -> as("north", () -> shop.find(1L));

      eventually().until(() -> lookup.get().equals(lookup.get()));
      assertThat(Shop.lasts(lookup)).isFalse();
    }
  }

  /** Looks up a key in each of four ways, for each of two tenants. */
  private static List<UUID> valuesOfTenants(Shop shop) {
    Supplier<Stream<UUID>> lookups =
        () ->
            Stream.of(
                shop.find(1L),
                shop.sales().findOnce(2L, UUID::randomUUID),
                shop.context().getBean(AppSetupsTest.Standard.class).find(3),
                shop.find(List.of(4L, "EUR")));
    return Stream.of("north", "south").flatMap(tenant -> as(tenant, lookups)).toList();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ResolverPerTenant.class,
        BeanPerTenant.class,
        ManagerPerTenant.class,
        NamePerTenant.class,
        DecoratingResolver.class,
        DecoratingManager.class
      })
  void eachTenantHitsItsOwnValuesUntilAnyInstanceEvictsThem(Class<?> setup) {
    try (Shop reader = start(setup, AppSetupsTest.Standard.class, LAX);
        Shop writer = start(setup)) {
      Supplier<UUID> second = () -> as("south", () -> reader.find(1L));
      assertThat(valuesOfTenants(reader)).doesNotHaveDuplicates();
      eventually().until(() -> Shop.lasts(() -> valuesOfTenants(reader)));
      assertThat(valuesOfTenants(reader)).doesNotHaveDuplicates();

      UUID before = second.get();
      as("south", () -> writer.sales().create(() -> new Long[] {1L}));
      letTheBoundPass();
      UUID after = second.get();
      as("south", () -> reader.sales().create(() -> new Long[] {1L}));

      assertThat(List.of(before, after, second.get())).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ManagerPerTenant.class,
        ManagerOfDecorators.class,
        DecoratorBean.class,
        AdviceOnNames.class,
        AdviceOnKeys.class
      })
  void noTenantGetsAnothersValueByAnnotationOrByHand(Class<?> setup) {
    try (Shop shop = start(setup, AppSetupsTest.Standard.class, LAX)) {
      assertThat(valuesOfTenants(shop)).doesNotHaveDuplicates();
      for (String tenant : List.of("north", "south")) {
        assertThat(as(tenant, () -> shop.cache().get(9, TENANT::get))).isEqualTo(tenant);
      }
    }
  }

  @Test
  void aResolversNoOpCacheKeepsNothing() {
    try (Shop shop = start(ResolverPerTenant.class, LAX)) {
      assertThat(Stream.generate(() -> shop.find(1L)).limit(5)).doesNotHaveDuplicates();
    }
  }

  static class HeldCache {
    @Autowired Cache cache;

    @Bean
    static Cache salesCache() {
      return new ConcurrentMapCache("sales");
    }
  }

  static class AsyncBean {
    @Bean
    static AsyncCache<Object, Object> store() {
      return Caffeine.newBuilder().buildAsync();
    }

    @Bean
    static CacheManager old(AsyncCache<Object, Object> store) {
      CaffeineCacheManager manager = new CaffeineCacheManager();
      manager.registerCustomCache("sales", store);
      return manager;
    }
  }

  @Test
  void aCacheWhoseAsyncCacheIsABeanDoesNotLast() {
    try (Shop shop = start(AsyncBean.class);
        Shop plain = start()) {
      plain.awaitRenewals();

      assertThat(Shop.lasts(() -> shop.find(1L))).isFalse();
    }
  }

  static class HolderOfJCaches {
    @Autowired javax.cache.CacheManager jcaches;
  }

  @Test
  void nothingLastsWhileABeanHoldsTheJCacheManager() {
    try (Shop holding =
            start(
                WriteThroughTest.JCaches.class, HolderOfJCaches.class, "spring.cache.type=jcache");
        Shop plain = start(WriteThroughTest.JCaches.class, "spring.cache.type=jcache")) {
      plain.awaitRenewals();

      assertThat(Shop.lasts(() -> holding.find(1L))).isFalse();
    }
  }

  static class LookedUpCache {
    @Bean
    static Cache salesCache() {
      return new ConcurrentMapCache("sales");
    }
  }

  @Test
  void anEvictionThroughACacheBeanThatIsLookedUpEndsTheValue() {
    try (Shop shop = start(LookedUpCache.class);
        Shop plain = start()) {
      plain.awaitRenewals();
      UUID before = shop.find(1L);

      shop.context().getBean(Cache.class).evict(1L);
      letTheBoundPass();

      assertThat(shop.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void aCacheWhoseOwnEvictionsCannotBeHeardDoesNotLast() {
    try (Shop hidden = start(ResolverPerTenant.class);
        Shop decorated = start(DecoratingResolver.class);
        Shop held = start(HeldCache.class);
        Shop plain = start()) {
      plain.awaitRenewals();
      Supplier<List<UUID>> lookups =
          () -> List.of(hidden.find(1L), decorated.find(1L), held.find(1L));
      List<UUID> before = as("north", lookups);

      letTheBoundPass();

      assertThat(as("north", lookups)).doesNotContainAnyElementsOf(before);
    }
  }

  static class OldCaffeine {
    @Bean
    @Primary
    CacheManager old() {
      return new CaffeineCacheManager();
    }
  }

  static class OldWrappers {
    @Bean
    CacheManager old() {
      SimpleCacheManager simple = new SimpleCacheManager();
      simple.setCaches(List.of(new ConcurrentMapCache("sales")));
      simple.initializeCaches();
      return new TransactionAwareCacheManagerProxy(new CompositeCacheManager(simple));
    }
  }

  static class Naming {
    @Cacheable(cacheNames = "sales", cacheManager = "old")
    public UUID find(long id) {
      return UUID.randomUUID();
    }

    @CacheEvict(cacheNames = "sales", key = "#p0", cacheManager = "old")
    @Transactional
    public void write(long id, Runnable work) {
      work.run();
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {OldCaffeine.class, OldWrappers.class})
  void annotationsThatNameTheOldManagerShareEvictionsWithThoseThatDoNot(Class<?> setup) {
    postgres.sql("TRUNCATE sales");
    try (Shop reader = start(setup, Naming.class);
        Shop writer = start(setup, Naming.class)) {
      reader.awaitRenewals();
      Supplier<List<UUID>> lookups =
          () -> List.of(reader.find(1L), reader.context().getBean(Naming.class).find(2));
      List<UUID> before = lookups.get();

      writer.context().getBean(Naming.class).write(1, () -> writer.insert(1));
      writer.sell(2);

      letTheBoundPass();
      assertThat(lookups.get()).doesNotContainAnyElementsOf(before);
      assertThat(
              postgres.sql(
                  "SELECT key FROM tailblame.evictions e, sales s WHERE e.xid::xid = s.xmin AND s.id = 1"))
          .isEqualTo("sales::{1}");
    }
  }

  @Test
  void evictionsThroughAnOldManagerThatIsLookedUpReachOtherInstances() {
    try (Shop reader = start(OldCaffeine.class);
        Shop writer = start(OldCaffeine.class)) {
      reader.awaitRenewals();
      List<UUID> before = LongStream.of(1, 2).mapToObj(reader::find).toList();
      var old =
          (CaffeineCache) writer.context().getBean("old", CacheManager.class).getCache("sales");

      old.evictIfPresent(1L);
      letTheBoundPass();
      assertThat(before).doesNotContain(reader.find(1L)).contains(reader.find(2L));

      old.getNativeCache().asMap().keySet().removeIf(key -> true);
      letTheBoundPass();
      assertThat(before).doesNotContain(reader.find(2L));
    }
  }
}
