package io.tailblame.spring.cache;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Part;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.engine.Inspector;
import io.tailblame.spring.TailblameAutoConfiguration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.cache.annotation.CacheDefaults;
import javax.cache.annotation.CacheResult;
import javax.cache.annotation.CacheValue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.AdviceMode;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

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

  static class Logins {
    @CacheEvict(cacheNames = "codes", key = "#p0")
    public void logIn(String user) {}
  }

  private static Cache codesOf(BeanFactory beans) {
    return beans.getBean(CacheManager.class).getCache("codes");
  }

  @Test
  @SuppressWarnings("unchecked")
  void noPutIsSilentlyLostInACacheThatOnlyEvictionsName() {
    enabled
        .withBean(Logins.class)
        .run(
            context -> {
              Cache codes = codesOf(context);
              var map = (ConcurrentMap<Object, Object>) codes.getNativeCache();
              List<ThrowingCallable> puts =
                  List.of(
                      () -> codes.put("ann", codes.get("ann") == null ? 1 : 2),
                      () -> codes.put("bob", "1234"),
                      () -> codes.putIfAbsent("bob", "1234"),
                      () -> map.putAll(Map.of("bob", "1234")),
                      () -> map.merge("bob", 1, (old, one) -> one),
                      () -> map.compute("bob", (user, old) -> 1),
                      () -> map.replace("bob", 1),
                      () -> map.replace("bob", 1, 2));

              context.getBean(Logins.class).logIn("ann");
              assertThat(codes.get("cy", () -> "a copy")).isEqualTo("a copy");
              puts.forEach(put -> assertThatThrownBy(put).hasMessageContaining("[codes]"));
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeclaredCacheThatOnlyEvictionsNameTakesPuts(boolean holdsCopies) {
    enabled
        .withBean(Logins.class)
        .withPropertyValues("tailblame.cacheable.caches.codes.enabled=" + holdsCopies)
        .run(
            context -> {
              codesOf(context).put("ann", "1234");

              assertThat(codesOf(context).get("ann", String.class)).isEqualTo("1234");
              assertThat(codesOf(context).getNativeCache() instanceof MapStore)
                  .isEqualTo(holdsCopies);
            });
  }

  static class CodeLookups implements UnaryOperator<String> {
    @Override
    @Cacheable("codes")
    public String apply(String user) {
      return "1234";
    }
  }

  static class LazyCodes {
    @Bean
    @Lazy
    UnaryOperator<String> lookups() {
      return new CodeLookups();
    }
  }

  static class LazyCodesFromAFactory {
    @Bean
    @Lazy
    UnaryOperator<String> lookups() {
      return new LazyCodes().lookups();
    }
  }

  @Test
  void aPutIsTakenIfALazyBeanThatIsDeclaredByItsInterfaceFillsTheCache() {
    enabled
        .withBean(Logins.class)
        .withUserConfiguration(LazyCodes.class)
        .run(
            context -> {
              codesOf(context).put("ann", "old");

              assertThat(context.getBeanFactory().containsSingleton("lookups")).isFalse();
              assertThat(codesOf(context).get("ann", String.class)).isEqualTo("old");
            });
  }

  @Test
  void aPutIsTakenOnceALazyBeanFromAFactoryHasBeenMade() {
    enabled
        .withBean(Logins.class)
        .withUserConfiguration(LazyCodesFromAFactory.class)
        .run(
            context -> {
              assertThatThrownBy(() -> codesOf(context).put("ann", "old"))
                  .hasMessageContaining("[codes]");
              context.getBean("lookups");
              codesOf(context).put("ann", "old");

              assertThat(codesOf(context).get("ann", String.class)).isEqualTo("old");
            });
  }

  @Test
  void anOperatorMayNameAKeyByItsArgument() {
    enabled
        .withPropertyValues("tailblame.cacheable.caches.prices.max-staleness=1h")
        .run(
            context -> {
              Prices prices = context.getBean(Prices.class);
              Inspector server = new Inspector(context.getBean(Tailblame.class).engine());
              long other = prices.price("18");
              for (String typed : List.of("17", "{17}", "caf\u00e9 17", "{caf\u00e9 17}")) {
                String sku = typed.replaceAll("[{}]", "");
                long old = prices.price(sku);
                assertThat(server.explain("prices", Key.of(typed)).orElseThrow().wouldHit())
                    .as(typed)
                    .isTrue();

                server.drop("prices", List.of(Key.of(typed))).join();

                assertThat(prices.price(sku)).as(typed).isNotEqualTo(old);
              }
              assertThat(prices.price("18")).isEqualTo(other);
              assertThat(
                      server.drop("prices", List.of(Key.of("17"))).join().orElseThrow().respelt())
                  .containsExactly(Key.of("{17}*"));
            });
  }

  static class EarlyCodes {
    EarlyCodes(CacheManager caches) {
      caches.getCache("codes").put("ann", "1234");
    }
  }

  @Test
  void aPutThatWouldBeLostAsTheAppStartsStopsIt() {
    enabled
        .withBean(Logins.class)
        .withBean(EarlyCodes.class)
        .run(context -> assertThat(context).getFailure().hasMessageContaining("[codes]"));
  }

  static class StandardCodes {
    @javax.cache.annotation.CachePut(cacheName = "codes")
    public void issue(String user, @CacheValue String code) {}
  }

  @CacheDefaults(cacheName = "codes")
  static class StandardLookups {
    @CacheResult
    public String find(String user) {
      return "1234";
    }
  }

  @Test
  void jCachesPutIsRefusedUnlessOneOfItsResultsFillsTheCache() {
    enabled
        .withBean(StandardCodes.class)
        .run(
            context ->
                assertThatThrownBy(() -> context.getBean(StandardCodes.class).issue("ann", "1"))
                    .hasMessageContaining("[codes]"))
        .withBean(StandardLookups.class)
        .run(
            context -> {
              context.getBean(StandardCodes.class).issue("ann", "1");

              assertThat(context.getBean(StandardLookups.class).find("ann")).isEqualTo("1");
            });
  }

  /** Gives a test an app, and an unread part that a closed page has left out. */
  private static void withAPartLeftOut(BiConsumer<Shop, Part<String>> test) {
    try (Shop shop =
        Shop.withNoDatabase(
            "tailblame.pages[0].name=product", "tailblame.pages[0].optional.tips=5ms")) {
      Tailblame cache = shop.context().getBean(Tailblame.class);
      var hung = cache.backend("tips", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());
      test.accept(shop, hung.getPart("17"));
    }
  }

  @SuppressWarnings("try")
  private static Object findInPage(Shop shop, int id, Callable<Object> load) {
    try (Page page = shop.context().getBean(Tailblame.class).openPage();
        Page.Binding binding = page.bind()) {
      return shop.sales().find(id, load);
    }
  }

  @Test
  @ExpectedToFail(
      value = "nothing ties text that an earlier page took from a part to that part",
      withExceptions = AssertionError.class)
  void aValueIsNotStoredIfAnEarlierPageReadAPartForIt() {
    withAPartLeftOut(
        (shop, tip) -> {
          String text = supplyAsync(() -> tip.value().orElse("thin")).join();
          var unused = findInPage(shop, 1, () -> text);

          assertThat(findInPage(shop, 1, () -> "whole")).isEqualTo("whole");
        });
  }

  record Tipped(List<Part<String>> tips) {}

  @Test
  @SuppressWarnings("try")
  void aValueIsNotStoredIfItIsMadeFromAPartThatAnotherPageLeftOut() {
    withAPartLeftOut(
        (shop, tip) -> {
          var unused = findInPage(shop, 1, () -> tip.value().orElse("thin"));
          unused = findInPage(shop, 2, () -> tip.isNotFound() ? "absent" : "thin");
          unused = findInPage(shop, 3, () -> new Tipped(List.of(tip)));
          try (Page page = shop.context().getBean(Tailblame.class).openPage();
              Page.Binding binding = page.bind()) {
            String readBefore = tip.isLeftOut() ? "thin" : "whole";
            unused = shop.sales().find(4, () -> readBefore);
          }

          for (int id = 1; id <= 4; id++) {
            assertThat(findInPage(shop, id, () -> "whole")).isEqualTo("whole");
            assertThat(findInPage(shop, id, () -> "again")).isEqualTo("whole");
          }
        });
  }

  @Test
  void aValueIsNotStoredIfAnotherThreadReadAnotherPagesPartForIt() {
    withAPartLeftOut(
        (shop, tip) -> {
          String text = supplyAsync(() -> tip.value().orElse("thin")).join();
          var unused = shop.sales().find(1, () -> text);

          assertThat(shop.sales().find(1, () -> "whole")).isEqualTo("whole");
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
