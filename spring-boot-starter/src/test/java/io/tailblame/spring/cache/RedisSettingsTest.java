package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.springframework.data.redis.cache.RedisCacheConfiguration.defaultCacheConfig;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.cache.autoconfigure.RedisCacheManagerBuilderCustomizer;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.NoOp;
import org.springframework.context.annotation.Bean;
import org.springframework.data.redis.cache.RedisCacheConfiguration;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.data.redis.serializer.RedisSerializationContext.SerializationPair;
import org.springframework.data.redis.serializer.StringRedisSerializer;

/** Apps whose Redis manager Spring Boot would have made. */
@Timeout(120)
class RedisSettingsTest {
  private static final ThreadLocal<String> TENANT = new ThreadLocal<>();

  static class Prefix {
    @Bean
    static RedisCacheConfiguration settings() {
      return defaultCacheConfig().computePrefixWith(name -> TENANT.get() + name);
    }
  }

  static class PrefixOfOneCache {
    @Bean
    RedisCacheManagerBuilderCustomizer settings() {
      return builder -> builder.withCacheConfiguration("sales", Prefix.settings());
    }
  }

  static class Serializer extends StringRedisSerializer {
    @Bean
    RedisCacheManagerBuilderCustomizer settings() {
      return builder ->
          builder.cacheDefaults(
              defaultCacheConfig().serializeKeysWith(SerializationPair.fromSerializer(this)));
    }

    @Override
    public byte[] serialize(String key) {
      return super.serialize(TENANT.get() + key);
    }
  }

  static class BesideACacheBean extends Prefix {
    @Bean
    Cache tokens(CacheManager manager) {
      return manager.getCache("tokens");
    }
  }

  static class PrefixOfListedCaches {
    @Bean
    RedisCacheManagerBuilderCustomizer settings() {
      return builder ->
          List.copyOf(builder.getConfiguredCaches())
              .forEach(name -> builder.withCacheConfiguration(name, Prefix.settings()));
    }
  }

  static class KeyConverter {
    @Bean
    RedisCacheConfiguration settings() {
      RedisCacheConfiguration settings = defaultCacheConfig();
      settings.configureKeyConverters(
          all -> all.addConverter(Integer.class, String.class, id -> TENANT.get() + id));
      return settings;
    }
  }

  public abstract static class TenantsConnections implements RedisConnectionFactory {}

  static class Routed {
    @Bean
    RedisConnectionFactory connections() {
      return (RedisConnectionFactory) Enhancer.create(TenantsConnections.class, NoOp.INSTANCE);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Prefix.class,
        KeyConverter.class,
        Routed.class,
        PrefixOfOneCache.class,
        Serializer.class,
        BesideACacheBean.class,
        PrefixOfListedCaches.class
      })
  void noTenantGetsAnothersValue(Class<?> setup) {
    try (Shop shop = Shop.withNoDatabase(setup, "spring.cache.cache-names=sales")) {
      for (String tenant : List.of("north", "south", "east")) {
        TENANT.set(tenant);
        assertThat(shop.sales().find(1, TENANT::get)).isEqualTo(tenant);
      }
    }
  }

  static class Harmless {
    @Bean
    RedisCacheConfiguration settings() {
      return defaultCacheConfig()
          .entryTtl(Duration.ofHours(1))
          .prefixCacheNameWith("shop:")
          .serializeKeysWith(SerializationPair.fromSerializer(new StringRedisSerializer()));
    }
  }

  @Test
  void settingsThatAreTheSameForEveryCallerCostNoHits() {
    try (Shop shop = Shop.withNoDatabase(Harmless.class)) {
      eventually().until(() -> shop.find(1).equals(shop.find(1)));
    }
  }
}
