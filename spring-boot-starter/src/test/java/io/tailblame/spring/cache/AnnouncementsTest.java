package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.interceptor.KeyGenerator;
import org.springframework.context.annotation.Bean;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;

/** What one instance tells another, whatever it caches itself and whichever object it holds. */
@Timeout(120)
class AnnouncementsTest {
  private static ScratchPostgres postgres;
  private static Shop reader;
  private static long lastId;

  enum Region {
    EU
  }

  static class Hashed {
    @Cacheable(cacheNames = "hashed", key = "T(java.util.Objects).hash(#p0, #p1)")
    public UUID find(long id, Region region) {
      return UUID.randomUUID();
    }

    @Cacheable(cacheNames = "joined", keyGenerator = "joiner")
    public UUID findJoined(long id, Region region) {
      return UUID.randomUUID();
    }

    @CacheEvict({"hashed", "joined"})
    @Transactional
    public void evict(int keyAsAnotherJvmHashesIt) {}

    @Bean
    static KeyGenerator joiner() {
      return (bean, method, arguments) -> method.getName() + arguments[0] + arguments[1];
    }
  }

  @BeforeAll
  static void startReader() {
    postgres = new ScratchPostgres();
    reader = start(Hashed.class);
    reader.awaitRenewals();
  }

  @AfterAll
  static void stop() {
    reader.close();
    postgres.close();
  }

  private static Shop start(Object... extras) {
    return Shop.start(postgres.url(), ScratchPostgres.USER, extras);
  }

  private static int rowsLike(String pattern) {
    return Integer.parseInt(
        postgres.sql(
            "SELECT count(*) FROM tailblame.evictions WHERE key LIKE '%%%s'".formatted(pattern)));
  }

  private static void assertCarries(String row, Shop writer, Shop.Work change) {
    writer.in(
        Propagation.REQUIRED,
        () -> {
          change.run();
          lastId = writer.jdbc().queryForObject("SELECT txid_current()", Long.class);
        });

    assertThat(rowsLike(row + "' AND xid::text = '" + lastId)).isOne();
  }

  @Test
  void anInstanceThatHasNeverUsedACacheAnnouncesItsResetAndItsRemoval() {
    try (Shop resets = start();
        Shop removes = start()) {
      var manager = resets.context().getBean(CacheManager.class);

      assertCarries("sales::{}*", resets, manager::resetCaches);
      assertCarries(
          "sales::{}*",
          removes,
          () -> removes.context().getBean(CaffeineCacheManager.class).removeCache("sales"));
      assertThat(manager.getCacheNames()).contains("sales");
    }
  }

  @Test
  void anInstanceWithCachingOffAnnouncesItsChangesByHandButNotItsLoads() {
    try (Shop writer = start("spring.cache.type=none")) {
      writer.find(10L);

      assertCarries("sales::{11}", writer, () -> writer.cache().evict(11L));
      assertCarries("sales::{12}", writer, () -> writer.cache().put(12L, "new"));
      assertCarries("sales::{}*", writer, () -> writer.cache().clear());
    }
    assertThat(rowsLike("sales::{10}")).isZero();
  }

  static class ManagerInAField {
    final CacheManager manager = new CaffeineCacheManager();

    @Bean
    CacheManager cacheManager() {
      return manager;
    }
  }

  @Test
  void anEvictionThroughTheManagerThatAFieldKeptIsAnnounced() {
    try (Shop writer = start(ManagerInAField.class)) {
      CacheManager kept = writer.context().getBean(ManagerInAField.class).manager;

      assertCarries("sales::{13}", writer, () -> kept.getCache("sales").evict(13L));
    }
  }

  @Test
  void aNativeMapMayBeCastToItsClassToEvictByPrefix() {
    try (Shop writer = start("spring.cache.type=simple")) {
      var map = (ConcurrentHashMap<?, ?>) writer.cache().getNativeCache();

      assertCarries(
          "sales::{}*", writer, () -> map.keySet().removeIf(key -> key.toString().startsWith("1")));
      assertCarries("sales::{14}", writer, () -> map.remove(14L));
    }
  }

  @Test
  void anyEvictionEndsAKeyThatIsAHashButNotOneThatIsMadeOfItsArguments() {
    Hashed hashed = reader.context().getBean(Hashed.class);
    Supplier<List<UUID>> lookups =
        () -> List.of(hashed.find(1234567, Region.EU), hashed.findJoined(1234567, Region.EU));
    eventually().until(() -> Shop.lasts(lookups::get));
    List<UUID> before = lookups.get();

    postgres.sql("INSERT INTO tailblame.evictions VALUES ('hashed::{42}'), ('joined::{42}')");
    letTheBoundPass();

    assertThat(lookups.get()).filteredOn(before::contains).containsExactly(before.get(1));
  }
}
