package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.util.ClassUtils;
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

  /** Takes off the decorator that waits for a commit, as tailblame does anyway. */
  static Cache undecorated(Cache cache) {
    return cache.getClass().getName().equals(PACKAGE + "transaction.TransactionAwareCacheDecorator")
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

  /**
   * Returns a manager of the local caches that Spring Boot gives for a {@code spring.cache.type}.
   */
  static CacheManager localManager(String type) {
    String caffeines = PACKAGE + "caffeine.CaffeineCacheManager";
    ClassLoader loader = SpringsCaches.class.getClassLoader();
    return type.equalsIgnoreCase("simple") || !ClassUtils.isPresent(caffeines, loader)
        ? new ConcurrentMapCacheManager()
        : BeanUtils.instantiateClass(
            ClassUtils.resolveClassName(caffeines, loader), CacheManager.class);
  }
}
