package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cglib.proxy.Callback;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.InvocationHandler;
import org.springframework.cglib.proxy.NoOp;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Puts tailblame's caches inside the manager that they replace, so that code which still names or
 * looks up that manager reaches them. Spring has no way to do that but through its managers'
 * fields. A manager that lacks those is left alone. Thread-safe.
 */
final class StandIns {
  /** The methods by which Caffeine's own cache, or its map, may be changed. */
  private static final Pattern CHANGING =
      Pattern.compile(
          "(invalidate|clear|remove|put|replace|compute|merge).*|keySet|entrySet|values");

  private record Owner(CacheManager manager, Map<String, Cache> caches) {}

  private final List<Owner> owners = new CopyOnWriteArrayList<>();

  /** By the identity of each stand-in, and of its native cache. */
  private final Map<Object, CachePart> parts =
      Caffeine.newBuilder().weakKeys().<Object, CachePart>build().asMap();

  /** Takes a manager, or those that it wraps. */
  @SuppressWarnings("unchecked")
  void enter(CacheManager manager) {
    if (springsField(manager, "cacheMap") instanceof Map<?, ?> caches) {
      owners.add(new Owner(manager, (Map<String, Cache>) caches));
    } else if (springsField(manager, "targetCacheManager") instanceof CacheManager inner) {
      enter(inner);
    } else if (springsField(manager, "cacheManagers") instanceof List<?> inners) {
      inners.forEach(inner -> enter((CacheManager) inner));
    }
  }

  static @Nullable Object springsField(Object owner, String name) {
    Field field = ReflectionUtils.findField(owner.getClass(), name);
    return field != null && AppCaches.isSprings(field.getDeclaringClass())
        ? new DirectFieldAccessor(owner).getPropertyValue(name)
        : null;
  }

  /** Returns the managers' caches of a name, which they may make only now. */
  List<Cache> cachesNamed(String name) {
    List<Cache> found = new ArrayList<>();
    for (Owner owner : owners) {
      try {
        var unused = owner.manager().getCache(name);
      } catch (RuntimeException needsATenant) {
        continue;
      }
      Cache held = owner.caches().get(name);
      if (held != null) {
        found.add(AppCaches.undecorated(held));
      }
    }
    return found;
  }

  /** Puts a part in the place of a cache of Spring's own class, and returns whether it could. */
  boolean replace(Cache apps, CachePart part) {
    for (Owner owner : owners) {
      Cache held = owner.caches().get(part.getName());
      Cache standIn =
          held != null && AppCaches.undecorated(held).equals(apps) ? imitate(apps, part) : null;
      if (standIn != null) {
        parts.put(standIn, part);
        parts.put(standIn.getNativeCache(), part);
        owner.caches().put(part.getName(), standIn);
        return true;
      }
    }
    return false;
  }

  /** Returns the part behind a stand-in, or behind its native cache. */
  @Nullable CachePart behind(Object standIn) {
    return standIn instanceof CachePart part ? part : parts.get(standIn);
  }

  private static @Nullable Cache imitate(Cache apps, CachePart part) {
    Class<?> caffeines = com.github.benmanes.caffeine.cache.Cache.class;
    Object store = apps.getNativeCache();
    if (apps instanceof ConcurrentMapCache) {
      return subclass(apps, part, ConcurrentMap.class, new ConcurrentHashMap<>());
    }
    return caffeines.isInstance(store) && !(store instanceof LoadingCache)
        ? subclass(apps, part, caffeines, clearing(part, caffeines, store))
        : null;
  }

  /** The app may cast its cache, whose final methods rule out a plain proxy. */
  private static Cache subclass(Cache apps, CachePart part, Class<?> storeType, Object store) {
    Enhancer subclass = new Enhancer();
    subclass.setSuperclass(apps.getClass());
    InvocationHandler toPart =
        (self, method, arguments) ->
            AopUtils.invokeJoinpointUsingReflection(
                part, requireNonNull(ofCache(method)), arguments);
    subclass.setCallbacks(new Callback[] {toPart, NoOp.INSTANCE});
    subclass.setCallbackFilter(method -> ofCache(method) != null ? 0 : 1);
    return (Cache)
        subclass.create(
            new Class<?>[] {String.class, storeType, boolean.class},
            new Object[] {apps.getName(), store, true});
  }

  private static @Nullable Method ofCache(Method method) {
    return ClassUtils.getMethodIfAvailable(
        Cache.class, method.getName(), method.getParameterTypes());
  }

  /** Caffeine's cache holds none of the part's keys, so any change to it stands for them all. */
  private static Object clearing(CachePart part, Class<?> type, Object store) {
    MethodInterceptor advice =
        call -> {
          String name = call.getMethod().getName();
          if (CHANGING.matcher(name).matches()) {
            part.clear();
          }
          Object result = call.proceed();
          return result != null && name.equals("asMap")
              ? clearing(part, ConcurrentMap.class, result)
              : result;
        };
    ProxyFactory proxies = new ProxyFactory(type, advice);
    proxies.setTarget(store);
    return proxies.getProxy();
  }
}
