package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.spring.TailblameAutoConfiguration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.CacheManager;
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
