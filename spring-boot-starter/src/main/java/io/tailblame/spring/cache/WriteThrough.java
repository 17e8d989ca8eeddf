package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.cache.Cache;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Recognises caches that load and save the app's rows. An app may lack any of their classes. */
final class WriteThrough {
  private static final ClassLoader CLASSES = WriteThrough.class.getClassLoader();
  private static final @Nullable Class<?> JCACHE = optional("javax.cache.Cache");
  private static final @Nullable Class<?> SETTINGS =
      optional("javax.cache.configuration.Configuration");
  private static final @Nullable Class<?> EHCACHE = optional("org.ehcache.Cache");
  private static final @Nullable Class<?> REDIS =
      optional("org.springframework.data.redis.cache.RedisCacheWriter");
  private static final List<String> GRIDS =
      List.of(
          "com.hazelcast.",
          "com.oracle.coherence.",
          "com.tangosol.",
          "org.apache.geode.",
          "org.apache.ignite.",
          "org.infinispan.");

  private WriteThrough() {}

  /** A grid's servers may write through, and its clients cannot tell. */
  static boolean isDataGrid(Cache cache) {
    Object store = SpringsCaches.nativeOf(cache);
    return store != null && GRIDS.stream().anyMatch(store.getClass().getName()::startsWith);
  }

  /** Returns whether it is Spring's cache for Redis, from which an eviction deletes no row. */
  static boolean isRuledOut(Cache cache) {
    Object store = SpringsCaches.nativeOf(cache);
    return REDIS != null && REDIS.isInstance(store);
  }

  /** Returns whether its store is a JCache that loads its misses or saves its puts. */
  static boolean isSetInJCache(Cache cache) {
    Object store = SpringsCaches.nativeOf(cache);
    if (store == null || JCACHE == null || !JCACHE.isInstance(store)) {
      return false;
    }
    Object settings = ask(store, "getConfiguration", SETTINGS);
    // Ehcache runs the loader-writer of a template, though it sets neither flag.
    return Stream.of("readThrough", "writeThrough")
            .anyMatch(it -> Boolean.TRUE.equals(property(settings, it)))
        || (store.getClass().getName().startsWith("org.ehcache.")
            && property(ask(store, "unwrap", EHCACHE), "cacheLoaderWriter") != null);
  }

  private static Object ask(Object jcache, String method, @Nullable Class<?> type) {
    return requireNonNull(
        ReflectionUtils.invokeMethod(
            ClassUtils.getMethod(requireNonNull(JCACHE), method, Class.class),
            jcache,
            requireNonNull(type)));
  }

  private static @Nullable Object property(Object owner, String name) {
    BeanWrapperImpl properties = new BeanWrapperImpl(owner);
    return properties.isReadableProperty(name) ? properties.getPropertyValue(name) : null;
  }

  private static @Nullable Class<?> optional(String name) {
    return ClassUtils.isPresent(name, CLASSES) ? ClassUtils.resolveClassName(name, CLASSES) : null;
  }
}
