package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.Cache;
import org.springframework.util.ReflectionUtils;

/** What is known of Spring's own cache classes, some of which an app may lack. */
final class SpringsCaches {
  private static final String PACKAGE = "org.springframework.cache.";
  private static final Set<String> PLAIN_CACHES =
      Set.of(
          PACKAGE + "caffeine.CaffeineCache",
          PACKAGE + "concurrent.ConcurrentMapCache",
          PACKAGE + "jcache.JCacheCache");
  private static final Set<String> PACKAGES_OF_PLAIN_STORES =
      Set.of(
          "java.util.concurrent",
          "com.github.benmanes.caffeine.cache",
          "com.github.benmanes.caffeine.jcache",
          "com.google.common.cache",
          "org.ehcache.jsr107");

  private SpringsCaches() {}

  static boolean isSprings(Class<?> type) {
    return type.getName().startsWith(PACKAGE);
  }

  /** Returns whether a cache is known to add nothing to its keys. */
  static boolean isPlain(Cache cache) {
    return PLAIN_CACHES.contains(cache.getClass().getName())
        && PACKAGES_OF_PLAIN_STORES.contains(cache.getNativeCache().getClass().getPackageName());
  }

  static boolean waitsForCommit(Cache cache) {
    return cache
        .getClass()
        .getName()
        .equals(PACKAGE + "transaction.TransactionAwareCacheDecorator");
  }

  /** Takes off the decorator that waits for a commit, as tailblame does anyway. */
  static Cache undecorated(Cache cache) {
    return waitsForCommit(cache)
        ? (Cache) requireNonNull(new BeanWrapperImpl(cache).getPropertyValue("targetCache"))
        : cache;
  }

  /** Returns the value of a field, if one of these classes declares it. */
  static @Nullable Object field(Object owner, String name) {
    Field field = ReflectionUtils.findField(owner.getClass(), name);
    return field != null && isSprings(field.getDeclaringClass())
        ? new DirectFieldAccessor(owner).getPropertyValue(name)
        : null;
  }

  /** A decorator may have none. */
  static @Nullable Object nativeOf(Cache cache) {
    try {
      return cache.getNativeCache();
    } catch (RuntimeException hasNone) {
      return null;
    }
  }
}
