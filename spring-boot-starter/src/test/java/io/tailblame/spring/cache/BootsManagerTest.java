package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.aopalliance.intercept.MethodInvocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.caffeine.CaffeineCache;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.transaction.TransactionAwareCacheManagerProxy;

/** Apps that rely on the bean of the manager that Spring Boot would have made. */
@Timeout(120)
class BootsManagerTest {
  static class Naming {
    @Cacheable(cacheNames = "sales", cacheManager = "cacheManager")
    public UUID find(long id) {
      return UUID.randomUUID();
    }
  }

  @Test
  void anAnnotationMayNameIt() {
    try (Shop shop = Shop.withNoDatabase(Naming.class)) {
      Naming naming = shop.context().getBean(Naming.class);
      UUID before = eventually().until(() -> naming.find(1), first -> naming.find(1).equals(first));

      shop.sales().write(1, () -> {});

      assertThat(naming.find(1)).isNotEqualTo(before);
    }
  }

  @Test
  @ExpectedToFail(
      value = "tailblame's manager has a class of its own",
      withExceptions = AssertionError.class)
  void itMayBeInjectedByItsClass() {
    try (Shop shop = Shop.withNoDatabase("spring.cache.type=caffeine")) {
      assertThat(shop.context().getBeanNamesForType(CaffeineCacheManager.class)).hasSize(1);
    }
  }

  static class Wrapping implements BeanPostProcessor {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      return bean instanceof CacheManager it ? new TransactionAwareCacheManagerProxy(it) : bean;
    }
  }

  @Test
  void itMayBeWrapped() {
    try (Shop shop = Shop.withNoDatabase(Wrapping.class)) {
      UUID before = eventually().until(() -> shop.find(1L), first -> shop.find(1L).equals(first));

      shop.cache().evict(1L);

      assertThat(shop.find(1L)).isNotEqualTo(before);
    }
  }

  static class Subclassing extends AppManagersTest.AdviceOnNames {
    @Override
    Object getCache(MethodInvocation call) throws Throwable {
      return new CaffeineCache("sales", ((CaffeineCache) call.proceed()).getNativeCache()) {};
    }
  }

  @Test
  void aWrapperThatUsesTheNativeCacheKeepsNothing() {
    try (Shop shop = Shop.withNoDatabase(Subclassing.class)) {
      assertThat(List.of(shop.find(1L), shop.find(1L))).doesNotHaveDuplicates();
    }
  }

  @Test
  @ExpectedToFail(
      value = "the app's own calls go from its wrapper straight to the native cache",
      withExceptions = AssertionError.class)
  void whatTheAppLoadsThroughSuchAWrapperLastsUnderTwoSeconds() {
    try (Shop shop =
        Shop.withNoDatabase(
            Subclassing.class, "tailblame.cacheable.caches.sales.max-staleness=2s")) {
      assertThat(Shop.lasts(() -> shop.cache().get(1L, UUID::randomUUID))).isFalse();
    }
  }

  static class SkippingOurs extends Wrapping {
    @Override
    public Object postProcessAfterInitialization(Object bean, String name) {
      return name.equals("tailblameCacheManager")
          ? bean
          : super.postProcessAfterInitialization(bean, name);
    }
  }

  @Test
  void aWrapperThatWouldApplyTwiceIsRefusedWithItsCure() {
    assertThatThrownBy(
            () -> Shop.withNoDatabase(Wrapping.class, CaffeineCacheManager.class).close())
        .hasMessageContaining("skip that bean");

    Shop.withNoDatabase(SkippingOurs.class, CaffeineCacheManager.class).close();
  }
}
