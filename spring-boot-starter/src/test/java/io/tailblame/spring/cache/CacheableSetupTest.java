package io.tailblame.spring.cache;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Part;
import io.tailblame.Tailblame;
import io.tailblame.spring.TailblameAutoConfiguration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.AdviceMode;

class CacheableSetupTest {
  private final ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(
                  TailblameAutoConfiguration.class, CacheableAutoConfiguration.class))
          .withBean(ConcurrentMapCacheManager.class)
          .withUserConfiguration(Prices.class);
  private final ApplicationContextRunner enabled =
      app.withPropertyValues("tailblame.cacheable.enabled=true");

  @EnableCaching
  static class Prices {
    @Cacheable("prices")
    public long price(String sku) {
      return System.nanoTime();
    }
  }

  static class LaterPrices {
    @Cacheable("prices")
    public CompletableFuture<Long> price(String sku) {
      return CompletableFuture.completedFuture(1L);
    }
  }

  @Test
  void anAppKeepsItsOwnCacheManagerUntilItAsksForOurs() {
    app.run(
        context ->
            assertThat(context.getBean(CacheManager.class))
                .isInstanceOf(ConcurrentMapCacheManager.class));
  }

  @Test
  @StdIo
  void withNoChangeTableValuesLastUnderTwoSecondsAndTheLogSaysWhy(StdOut log) {
    enabled.run(
        context -> {
          Prices prices = context.getBean(Prices.class);
          prices.price("so that classes are loaded");
          long first = prices.price("a");
          assertThat(prices.price("a")).isEqualTo(first);
          Thread.sleep(2000);

          assertThat(prices.price("a")).isNotEqualTo(first);
        });

    assertThat(log.capturedString())
        .contains("Cache prices keeps", "Set tailblame.cacheable.change-table");
  }

  @Test
  void aCachedMethodThatReturnsAFutureIsRefusedByName() {
    enabled
        .withBean(LaterPrices.class)
        .run(context -> assertThat(context).getFailure().hasMessageContaining("LaterPrices.price"));
  }

  static class StagedPrices {
    @Cacheable("prices")
    public CompletionStage<Long> price(String sku) {
      return CompletableFuture.completedFuture(1L);
    }
  }

  @Test
  void aCachedMethodThatReturnsACompletionStageIsRefusedByName() {
    enabled
        .withBean(StagedPrices.class)
        .run(
            context -> assertThat(context).getFailure().hasMessageContaining("StagedPrices.price"));
  }

  @ParameterizedTest
  @CsvSource({"caches.prices.watch.prices=sku, change-table", "time-to-live=600, give it a unit"})
  void aMistakeInThePropertiesNamesItsFix(String property, String fix) {
    enabled
        .withPropertyValues("tailblame.cacheable." + property)
        .run(context -> assertThat(context).getFailure().rootCause().hasMessageContaining(fix));
  }

  static class LoginCodes {
    @CachePut(cacheNames = "codes", key = "#p0")
    public String issue(String user) {
      return "1234";
    }
  }

  @Test
  void aCacheThatOnlyPutsFillMustBeDeclared() {
    enabled
        .withBean(LoginCodes.class)
        .withPropertyValues("tailblame.cacheable.leave-unnamed-caches=true")
        .run(context -> assertThat(context).getFailure().hasMessageContaining("[codes]"))
        .withPropertyValues("tailblame.cacheable.caches.codes.enabled=false")
        .run(
            context -> {
              context.getBean(LoginCodes.class).issue("ann");

              assertThat(context.getBean(CacheManager.class).getCache("codes").get("ann").get())
                  .isEqualTo("1234");
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("try")
  void aValueIsNotStoredIfItsPageLeftAPartOutOnAnotherThread(boolean inBulk) {
    try (Shop shop =
        Shop.withNoDatabase(
            "tailblame.pages[0].name=product", "tailblame.pages[0].optional.tips=5ms")) {
      Tailblame cache = shop.context().getBean(Tailblame.class);
      var hung = cache.backend("tips", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());
      try (Page page = cache.openPage();
          Page.Binding binding = page.bind()) {
        Supplier<Part<String>> tip =
            () ->
                inBulk
                    ? page.getParts(hung, List.of("17")).join().get("17")
                    : page.getPart(hung, "17").join();

        assertThat(shop.sales().find(1, () -> supplyAsync(tip).join().isLeftOut())).isTrue();
      }

      assertThat(shop.sales().find(1, () -> false)).isFalse();
    }
  }

  @EnableCaching(mode = AdviceMode.ASPECTJ)
  static class Woven {}

  @Test
  void annotationsThatAspectJWeavesAreRefused() {
    new ApplicationContextRunner()
        .withConfiguration(
            AutoConfigurations.of(
                TailblameAutoConfiguration.class, CacheableAutoConfiguration.class))
        .withBean(ConcurrentMapCacheManager.class)
        .withUserConfiguration(Woven.class)
        .withPropertyValues("tailblame.cacheable.enabled=true")
        .run(context -> assertThat(context).getFailure().hasMessageContaining("remove the mode"));
  }
}
