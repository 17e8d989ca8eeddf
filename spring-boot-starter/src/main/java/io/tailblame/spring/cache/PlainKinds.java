package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.RemovalListener;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.util.ReflectionUtils;

/**
 * The only managers and caches that tailblame serves. Their code is Spring's, so it is known that
 * every caller gets the same cache for a name, that nothing is added to a key, and that no {@code
 * get} or {@code put} goes past this process. An app may lack some of these classes.
 */
final class PlainKinds {
  private static final String SPRINGS = "org.springframework.cache.";
  private static final String CAFFEINE = SPRINGS + "caffeine.CaffeineCache";

  private PlainKinds() {}

  /** A subclass counts if it has no public method of its own, and so only sets its caches up. */
  static boolean isPlain(CacheManager manager) {
    Class<?> type = manager.getClass();
    if (Modifier.isFinal(type.getModifiers())
        || !Stream.of(type.getMethods())
            .map(Method::getDeclaringClass)
            .allMatch(owner -> owner == Object.class || isSprings(owner))) {
      return false;
    }
    while (type != Object.class && !isSprings(type)) {
      type = type.getSuperclass();
    }
    return switch (type.getName()) {
      case SPRINGS + "caffeine.CaffeineCacheManager",
          SPRINGS + "concurrent.ConcurrentMapCacheManager",
          SPRINGS + "support.SimpleCacheManager",
          SPRINGS + "support.NoOpCacheManager" ->
          true;
      case SPRINGS + "transaction.TransactionAwareCacheManagerProxy" ->
          isPlain((CacheManager) field(manager, "targetCacheManager"));
      case SPRINGS + "support.CompositeCacheManager" ->
          ((List<?>) field(manager, "cacheManagers"))
              .stream().allMatch(inner -> isPlain((CacheManager) inner));
      default -> false;
    };
  }

  static boolean isPlain(Cache cache) {
    if (cache.getClass() == ConcurrentMapCache.class) {
      return storeOf(cache).getClass() == ConcurrentHashMap.class
          && !((ConcurrentMapCache) cache).isStoreByValue();
    }
    return cache.getClass().getName().equals(CAFFEINE)
        && storeOf(cache).getClass().getPackage().equals(LoadingCache.class.getPackage())
        && !(storeOf(cache) instanceof LoadingCache)
        && new DirectFieldAccessor(cache).getPropertyValue("asyncCache") == null
        && !hasListener(storeOf(cache));
  }

  /**
   * Returns the native store that the app gave a cache, even if tailblame's has taken its place.
   */
  static Object storeOf(Cache cache) {
    Object store = cache.getNativeCache();
    if (store instanceof MapStore map) {
      return map.store.appsStore;
    }
    return store instanceof CaffeineStore caffeine ? caffeine.apps() : store;
  }

  @SuppressWarnings("unchecked")
  static ConcurrentMap<Object, Object> asMap(Object store) {
    return store instanceof com.github.benmanes.caffeine.cache.Cache<?, ?> caffeine
        ? (ConcurrentMap<Object, Object>) caffeine.asMap()
        : (ConcurrentMap<Object, Object>) store;
  }

  /** A listener may save each entry as it leaves. Caffeine has no method that tells of one. */
  private static boolean hasListener(Object caffeine) {
    Object store = field(caffeine, "cache");
    List<Field> listeners = new ArrayList<>();
    ReflectionUtils.doWithFields(
        store.getClass(), listeners::add, it -> it.getType() == RemovalListener.class);
    var fields = new DirectFieldAccessor(store);
    return listeners.stream().anyMatch(it -> fields.getPropertyValue(it.getName()) != null);
  }

  /**
   * Returns a cache of the same kind as a plain one, over another store. The plain one gets that
   * store too, since the app may hold it, or its manager, from before either was a bean.
   */
  static Cache over(ServedStore store, Cache plain) {
    Cache ours =
        plain instanceof ConcurrentMapCache map
            ? new ConcurrentMapCache(map.getName(), new MapStore(store), map.isAllowNullValues())
            : CaffeineStore.cacheOver(store, plain);
    String field = plain instanceof ConcurrentMapCache ? "store" : "cache";
    Field slot = requireNonNull(ReflectionUtils.findField(plain.getClass(), field));
    ReflectionUtils.makeAccessible(slot);
    ReflectionUtils.setField(slot, plain, ours.getNativeCache());
    return ours;
  }

  /** Takes off the decorator that waits for a commit, as tailblame does anyway. */
  static Cache undecorated(Cache cache) {
    String type = cache.getClass().getName();
    return type.equals(SPRINGS + "transaction.TransactionAwareCacheDecorator")
        ? (Cache) field(cache, "targetCache")
        : cache;
  }

  private static boolean isSprings(Class<?> type) {
    return type.getName().startsWith(SPRINGS);
  }

  private static Object field(Object owner, String name) {
    return requireNonNull(new DirectFieldAccessor(owner).getPropertyValue(name));
  }
}
