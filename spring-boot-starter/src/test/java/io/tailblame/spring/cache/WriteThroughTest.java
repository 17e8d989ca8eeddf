package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.benmanes.caffeine.jcache.spi.CaffeineCachingProvider;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.fake.GridMap;
import com.oracle.coherence.fake.ClientMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import javax.cache.configuration.MutableConfiguration;
import org.aopalliance.intercept.MethodInterceptor;
import org.ehcache.jsr107.EhcacheCachingProvider;
import org.ehcache.spi.loaderwriter.CacheLoaderWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.cache.autoconfigure.JCacheManagerCustomizer;
import org.springframework.cache.Cache;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cache.jcache.JCacheCache;
import org.springframework.cache.transaction.TransactionAwareCacheDecorator;
import org.springframework.context.annotation.Bean;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.cache.RedisCacheWriter;
import org.springframework.data.redis.serializer.RedisSerializer;

/** Caches whose puts save the app's rows, and whose evictions delete them. */
@Timeout(120)
class WriteThroughTest {
  private static final ConcurrentMap<Object, Object> ROWS = new ConcurrentHashMap<>();

  @BeforeEach
  void fillTable() {
    ROWS.clear();
    ROWS.putAll(Map.of(1L, "old", 2L, "old"));
  }

  private static void assertPutsAreSaved(Shop shop) {
    shop.cache().put(1L, "new");
    Long[] created = shop.sales().create(() -> new Long[] {2L});

    assertThat(ROWS).containsEntry(1L, "new").containsEntry(2L, created);
  }

  static class OwnClass {
    @Bean
    Cache salesCache() {
      return new ConcurrentMapCache("sales", ROWS, true) {};
    }
  }

  @Test
  void anUnknownClassGetsAPutAsAPut() {
    try (Shop shop = Shop.withNoDatabase(OwnClass.class)) {
      assertPutsAreSaved(shop);
    }
  }

  @Test
  void aLoadOverwritesNoRowOfAnUnknownClass() {
    try (Shop shop = Shop.withNoDatabase(OwnClass.class)) {
      var unused = shop.find(1L);
      shop.cache().putIfAbsent(2L, "default");

      assertThat(ROWS).isEqualTo(Map.of(1L, "old", 2L, "old"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "it may as well be a local cache, whose values are stale",
      withExceptions = AssertionError.class)
  void aRowOfAnUnknownClassMayBeReadAndThenWritten() {
    try (Shop shop = Shop.withNoDatabase(OwnClass.class)) {
      shop.cache().put(1L, shop.cache().get(1L, String.class) + "er");

      assertThat(ROWS).containsEntry(1L, "older");
    }
  }

  static class Grid {
    final GridMap rows = new GridMap();

    @Bean
    Cache salesCache() {
      rows.putAll(ROWS);
      return new ConcurrentMapCache("sales", rows, true) {};
    }
  }

  @Test
  void aGridAnswersTheAppsOwnCallsButNoAnnotatedMethod() {
    try (Shop shop = Shop.withNoDatabase(Grid.class)) {
      shop.cache().put(1L, shop.cache().get(1L, String.class) + "er");
      shop.cache().putIfAbsent(3L, "new");

      assertThat(shop.sales().find(2L, () -> "loaded")).isEqualTo("loaded");
      assertThat(shop.context().getBean(Grid.class).rows)
          .isEqualTo(Map.of(1L, "older", 2L, "old", 3L, "new"));
    }
  }

  @Test
  void aGridsRowOutranksTheLoaderThatTheAppPasses() {
    try (Shop shop = Shop.withNoDatabase(Grid.class)) {
      assertThat(shop.cache().get(1L, () -> "default")).isEqualTo("old");
    }
  }

  @Test
  void aGridThatSpringBootWouldHaveManagedStopsTheApp() {
    assertThatThrownBy(() -> Shop.withNoDatabase("spring.cache.type=hazelcast").close())
        .hasMessageContaining("declare a HazelcastCacheManager bean");
  }

  @Test
  void aHazelcastInstanceStopsTheAppOnlyIfSpringBootPrefersNothingElse() {
    String noJCache = "spring.cache.jcache.provider=";
    assertThatThrownBy(() -> Shop.withNoDatabase(HazelcastInstance.class, noJCache).close())
        .hasMessageContaining("declare a HazelcastCacheManager bean");

    Shop.withNoDatabase(HazelcastInstance.class, JCaches.class, noJCache).close();
    Shop.withNoDatabase(HazelcastInstance.class).close();
    try (Shop shop = Shop.withNoDatabase(HazelcastInstance.class, OwnClass.class, noJCache)) {
      assertPutsAreSaved(shop);
    }
  }

  @Test
  void coherencesGrpcClientIsAGrid() {
    assertThat(WriteThrough.isDataGrid(new ConcurrentMapCache("sales", new ClientMap(), true)))
        .isTrue();
  }

  static class Deferring extends OwnClass {
    @Bean
    @Override
    Cache salesCache() {
      return new TransactionAwareCacheDecorator(super.salesCache());
    }
  }

  @Test
  void anImmediateEvictionDoesNotWaitForTheCommit() {
    try (Shop shop = Shop.withNoDatabase(Deferring.class, LoadsTest.Manager.class)) {
      shop.transactions()
          .executeWithoutResult(
              status -> {
                shop.cache().evictIfPresent(1L);
                assertThat(ROWS).containsOnlyKeys(2L);
                shop.cache().invalidate();
                ROWS.put(1L, "later");
              });

      assertThat(ROWS).isEqualTo(Map.of(1L, "later"));
    }
  }

  static class Redis {
    final List<String> calls = new ArrayList<>();

    @Bean
    RedisCacheManager redis() {
      return RedisCacheManager.builder(
              ProxyFactory.getProxy(
                  RedisCacheWriter.class,
                  (MethodInterceptor)
                      call -> {
                        calls.add(call.getMethod().getName());
                        return switch (call.getMethod().getName()) {
                          case "evictIfPresent", "invalidate" -> true;
                          case "putIfAbsent" -> RedisSerializer.java().serialize("stale");
                          default -> null;
                        };
                      }))
          .build();
    }
  }

  @Test
  void aPutThatFollowsAGetEvictsFromRedis() {
    try (Shop shop = Shop.withNoDatabase(Redis.class)) {
      assertThat(shop.cache().get(1L)).isNull();
      shop.cache().put(1L, "new");

      assertThat(shop.context().getBean(Redis.class).calls).containsExactly("evict");
    }
  }

  @Test
  void putIfAbsentNeitherDeletesNorReturnsWhatRedisHas() {
    try (Shop shop = Shop.withNoDatabase(Redis.class)) {
      assertThat(shop.cache().putIfAbsent(1L, "new")).isNull();

      assertThat(shop.context().getBean(Redis.class).calls).containsExactly("putIfAbsent");
    }
  }

  @Test
  void redisGetsAnImmediateEvictionAsOne() {
    try (Shop shop = Shop.withNoDatabase(Redis.class)) {
      shop.cache().evictIfPresent(1L);
      shop.cache().invalidate();

      assertThat(shop.context().getBean(Redis.class).calls)
          .containsExactly("evictIfPresent", "invalidate");
    }
  }

  static class Keeping implements JCacheManagerCustomizer {
    final List<javax.cache.CacheManager> kept = new ArrayList<>();

    @Override
    public void customize(javax.cache.CacheManager jcaches) {
      kept.add(jcaches);
    }
  }

  @Test
  void aCustomizerMayMakeAJCacheAfterTheStart() {
    try (Shop shop = Shop.withNoDatabase(Keeping.class)) {
      shop.context()
          .getBean(Keeping.class)
          .kept
          .get(0)
          .createCache(
              "sales",
              new MutableConfiguration<>()
                  .setReadThrough(true)
                  .setCacheLoaderFactory(AppLoadersTest.ReadThrough::new));

      assertThat(shop.cache().get("EUR", String.class)).isEqualTo("rate");
    }
  }

  public static class Rows implements CacheLoaderWriter<Object, Object> {
    @Override
    public Object load(Object key) {
      return ROWS.get(key);
    }

    @Override
    public void write(Object key, Object value) {
      ROWS.put(key, value);
    }

    @Override
    public void delete(Object key) {
      ROWS.remove(key);
    }
  }

  @Test
  void anEhcacheTemplateReadsAndWritesThrough(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("ehcache.xml"),
            """
        <config xmlns="http://www.ehcache.org/v3" xmlns:jsr107="http://www.ehcache.org/v3/jsr107">
          <service><jsr107:defaults default-template="saved"/></service>
          <cache-template name="saved">
            <loader-writer><class>%s</class></loader-writer>
            <heap>100</heap>
          </cache-template>
        </config>
        """
                .formatted(Rows.class.getName()));
    try (Shop shop =
        Shop.withNoDatabase(
            "spring.cache.jcache.provider=" + EhcacheCachingProvider.class.getName(),
            "spring.cache.jcache.config=" + file.toUri(),
            "spring.cache.cache-names=sales")) {
      assertThat(shop.cache().get(1L, String.class)).isEqualTo("old");
      assertPutsAreSaved(shop);
    }
  }

  @Test
  void aPlainEhcacheDoesNot() {
    try (var provider = new EhcacheCachingProvider()) {
      var plain = provider.getCacheManager().createCache("sales", new MutableConfiguration<>());

      assertThat(WriteThrough.isSetInJCache(new JCacheCache(plain))).isFalse();
    }
  }

  static class DecoratedJCache {
    @Bean
    Cache salesCache() {
      return (Cache) new ProxyFactory(AppLoadersTest.ReadThrough.salesCache()).getProxy();
    }
  }

  @Test
  void aJCacheReadsThroughBehindADecorator() {
    try (Shop shop = Shop.withNoDatabase(DecoratedJCache.class)) {
      assertThat(shop.cache().get("EUR", String.class)).isEqualTo("rate");
    }
  }

  static class JCaches {
    @Bean
    javax.cache.CacheManager jcaches() {
      return new CaffeineCachingProvider().getCacheManager();
    }
  }

  @Test
  void aJCacheMayBeMadeAfterTheStart() {
    try (Shop shop = Shop.withNoDatabase(JCaches.class)) {
      shop.context()
          .getBean(javax.cache.CacheManager.class)
          .createCache(
              "sales",
              new MutableConfiguration<>()
                  .setReadThrough(true)
                  .setCacheLoaderFactory(AppLoadersTest.ReadThrough::new));

      assertThat(shop.cache().get("EUR", String.class)).isEqualTo("rate");
    }
  }
}
