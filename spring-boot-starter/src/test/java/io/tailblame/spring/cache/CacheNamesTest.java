package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.core.env.SystemEnvironmentPropertySource;

class CacheNamesTest {
  static class Codes {
    @Cacheable({"loginCodes", "login:links"})
    public String find(Supplier<String> load) {
      return load.get();
    }
  }

  @ParameterizedTest
  @CsvSource({"logincodes, loginCodes", "login-codes, loginCodes", "login:links, login:links"})
  void aPropertyFindsItsCacheInTheSpellingThatSpringBootLeavesIt(String given, String name) {
    try (Shop shop =
        Shop.withNoDatabase(
            Codes.class,
            "tailblame.cacheable.caches.%s.enabled=false".formatted(given.replace(":", "")))) {
      Object store = shop.context().getBean(CacheManager.class).getCache(name).getNativeCache();

      assertThat(store).isNotInstanceOf(CaffeineStore.class);
    }
  }

  @Test
  void anEnvironmentVariableOverridesTheFileForACacheThatBothName() {
    var variables =
        new SystemEnvironmentPropertySource(
            "systemEnvironment", Map.of("TAILBLAME_CACHEABLE_CACHES_LOGINCODES_ENABLED", "false"));
    new ApplicationContextRunner()
        .withUserConfiguration(Shop.AppWithNoDatabase.class, Codes.class)
        .withPropertyValues(
            "spring.cache.type=caffeine",
            "tailblame.cacheable.enabled=true",
            "tailblame.cacheable.caches.loginCodes.max-staleness=1h")
        .withInitializer(app -> app.getEnvironment().getPropertySources().addFirst(variables))
        .run(
            app ->
                assertThat(app.getBean(CacheManager.class).getCache("loginCodes").getNativeCache())
                    .isNotInstanceOf(CaffeineStore.class));
  }

  @ParameterizedTest
  @CsvSource({
    "loginCode.enabled=false, correct it",
    "lgoinCodes.max-staleness=1h, correct it",
    "login.codes.enabled=false, in brackets",
    "loginCodes.enable=false, no setting of a cache"
  })
  void aPropertyThatWouldMissItsCacheStopsTheApp(String property, String cure) {
    assertThatThrownBy(
            () ->
                Shop.withNoDatabase(Codes.class, "tailblame.cacheable.caches." + property).close())
        .hasStackTraceContaining(cure);
  }
}
