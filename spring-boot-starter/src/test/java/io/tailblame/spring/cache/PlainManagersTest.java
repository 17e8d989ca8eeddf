package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.jdbc.DataSourceBuilder;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.support.CompositeCacheManager;
import org.springframework.cache.support.SimpleCacheManager;
import org.springframework.cache.transaction.TransactionAwareCacheManagerProxy;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.transaction.annotation.Transactional;

/** The usual ways to set Caffeine up, each in two instances of an app. */
@Timeout(120)
class PlainManagersTest {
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

  static class ListedCaches {
    @Bean
    CacheManager listed() {
      SimpleCacheManager manager = new SimpleCacheManager();
      manager.setCaches(List.of(new CaffeineCache("sales", Caffeine.newBuilder().build())));
      return manager;
    }
  }

  static class SizeForEachName extends CaffeineCacheManager {
    @Override
    protected com.github.benmanes.caffeine.cache.Cache<Object, Object> createNativeCaffeineCache(
        String name) {
      return Caffeine.newBuilder().maximumSize(100L * name.length()).build();
    }
  }

  static class PrimaryWrappers {
    @Bean
    @Primary
    CacheManager wrappers() {
      return new TransactionAwareCacheManagerProxy(
          new CompositeCacheManager(new ConcurrentMapCacheManager()));
    }

    @Bean
    CacheManager unrelated() {
      return new CaffeineCacheManager("sales");
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        PlainCodeTest.Holder.class,
        ListedCaches.class,
        SizeForEachName.class,
        PrimaryWrappers.class
      })
  void valuesLastUntilAnotherInstanceEvictsThemByAnnotationOrByHand(Class<?> setup) {
    postgres.sql("TRUNCATE sales");
    try (Shop reader = start(setup);
        Shop writer = start(setup)) {
      reader.awaitRenewals();
      Supplier<List<UUID>> lookups = () -> LongStream.of(1, 2, 3).mapToObj(reader::find).toList();
      List<UUID> before = lookups.get();

      writer.sell(1);
      writer.cache().evict(2L);

      letTheBoundPass();
      assertThat(lookups.get()).filteredOn(before::contains).containsExactly(before.get(2));
      assertThat(
              postgres.sql(
                  "SELECT key FROM tailblame.evictions e, sales s WHERE e.xid::xid = s.xmin"))
          .isEqualTo("sales::{1}");
    }
  }

  static class CacheBean {
    @Bean
    static Cache salesCache() {
      return new CaffeineCache("sales", Caffeine.newBuilder().build());
    }
  }

  static class NativeBean {
    @Bean
    static com.github.benmanes.caffeine.cache.Cache<Object, Object> store() {
      return Caffeine.newBuilder().build();
    }

    @Bean
    static CacheManager custom(com.github.benmanes.caffeine.cache.Cache<Object, Object> store) {
      CaffeineCacheManager manager = new CaffeineCacheManager();
      manager.registerCustomCache("sales", store);
      return manager;
    }
  }

  static class NativeInAField {
    final com.github.benmanes.caffeine.cache.Cache<Object, Object> store =
        Caffeine.newBuilder().build();

    @Bean
    CacheManager custom() {
      return NativeBean.custom(store);
    }
  }

  static class ReadsOnAReplica {
    @Bean
    static DataSource pool() {
      return DataSourceBuilder.create().url(postgres.url()).username(ScratchPostgres.USER).build();
    }

    @Bean
    @Primary
    static DataSource lazy(@Qualifier("pool") DataSource pool) {
      var proxy = new LazyConnectionDataSourceProxy(pool);
      proxy.setReadOnlyDataSource(new DelegatingDataSource(pool));
      return proxy;
    }
  }

  static class ReplicaBean {
    @Bean(defaultCandidate = false)
    static DataSource replica() {
      return new DriverManagerDataSource(
          postgres.url().replace("127.0.0.1", "localhost"), ScratchPostgres.USER, "");
    }
  }

  static class InnerManagerBean {
    @Bean
    static CaffeineCacheManager inner() {
      return new CaffeineCacheManager();
    }

    @Bean
    @Primary
    static CacheManager outer(CaffeineCacheManager inner) {
      return new TransactionAwareCacheManagerProxy(inner);
    }
  }

  static class EvictingResolver {
    @Bean
    static CacheResolver chooser(CacheManager manager) {
      return call -> List.of(requireNonNull(manager.getCache("sales")));
    }

    @CacheEvict(cacheResolver = "chooser")
    @Transactional
    public void write(long id) {}
  }

  static class ExpiryForEachEntry extends CaffeineCacheManager {
    ExpiryForEachEntry() {
      setCaffeine(
          Caffeine.newBuilder().expireAfter(Expiry.creating((key, value) -> Duration.ofHours(1))));
    }
  }

  @Test
  void aCacheWhoseValuesMayEndUnheardHitsButDoesNotLast() {
    try (Shop bean = start(CacheBean.class, "spring.cache.type=generic");
        Shop store = start(NativeBean.class);
        Shop inner = start(InnerManagerBean.class);
        Shop resolver = start(EvictingResolver.class);
        Shop expiring = start(ExpiryForEachEntry.class);
        Shop field = start(NativeInAField.class);
        Shop lazy = start(ReadsOnAReplica.class);
        Shop replica = start(ReplicaBean.class, "tailblame.cacheable.caches.sales.watch.sales=id");
        Shop plain = start()) {
      plain.awaitRenewals();
      Supplier<List<UUID>> lookups =
          () ->
              Stream.of(bean, store, inner, resolver, expiring, field, lazy, replica)
                  .map(it -> it.find(1L))
                  .toList();
      List<UUID> before = eventually().until(lookups::get, first -> lookups.get().equals(first));

      letTheBoundPass();

      assertThat(lookups.get()).doesNotContainAnyElementsOf(before);
    }
  }

  @Test
  void anInstanceThatTurnsCachingOffStillSendsItsEvictions() {
    try (Shop reader = start();
        Shop writer = start("spring.cache.type=none")) {
      reader.awaitRenewals();
      UUID before = reader.find(1L);

      writer.sales().write(1, () -> {});

      letTheBoundPass();
      assertThat(reader.find(1L)).isNotEqualTo(before);
    }
  }
}
