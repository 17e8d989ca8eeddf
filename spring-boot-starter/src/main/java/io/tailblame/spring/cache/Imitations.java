package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.cache.Cache;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cglib.proxy.Callback;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.InvocationHandler;
import org.springframework.cglib.proxy.NoOp;
import org.springframework.util.ClassUtils;

/**
 * Gives tailblame's caches the classes of those that they replace, since apps cast their caches and
 * native caches. Thread-safe.
 */
final class Imitations {
  private static final Class<?> CAFFEINES = com.github.benmanes.caffeine.cache.Cache.class;
  private static final Set<String> VIEWS =
      Set.of("asMap", "keySet", "entrySet", "values", "synchronous");

  /** The methods of a native cache that neither evict nor find keys to evict. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(get|contains).*|size|estimatedSize|mappingCount|isEmpty|stats|policy|cleanUp|toString");

  /** No proxy can be defined in the JDK's own package. */
  @SuppressWarnings("serial")
  static class MapToProxy extends ConcurrentHashMap<Object, Object> {}

  /** By the identity of each imitation, and of its native cache. */
  private final Map<Object, CachePart> parts =
      Caffeine.newBuilder().weakKeys().<Object, CachePart>build().asMap();

  /** Takes a cache of Spring's own class. */
  static boolean canImitate(Cache apps) {
    Object store = apps.getNativeCache();
    return store.getClass() == ConcurrentHashMap.class || CAFFEINES.isInstance(store);
  }

  /**
   * Returns a subclass of the app's cache, whose final methods rule out a plain proxy.
   *
   * @param called where its own calls go
   * @param meant what {@link #behind} gives for it
   */
  Cache of(Cache apps, CachePart called, CachePart meant) {
    Object async = SpringsCaches.field(apps, "asyncCache");
    Class<?> type =
        apps instanceof ConcurrentMapCache
            ? ConcurrentMap.class
            : async == null ? CAFFEINES : AsyncCache.class;
    Object store = clearing(called.whole(), type, requireNonNullElse(async, apps.getNativeCache()));
    Enhancer subclass = new Enhancer();
    subclass.setSuperclass(apps.getClass());
    InvocationHandler toPart =
        (self, method, arguments) ->
            AopUtils.invokeJoinpointUsingReflection(
                called, requireNonNull(ofPart(method)), arguments);
    subclass.setCallbacks(new Callback[] {toPart, NoOp.INSTANCE});
    subclass.setCallbackFilter(method -> ofPart(method) != null ? 0 : 1);
    Cache imitation =
        (Cache)
            subclass.create(
                new Class<?>[] {String.class, type, boolean.class},
                new Object[] {apps.getName(), store, true});
    parts.put(imitation, meant);
    parts.put(imitation.getNativeCache(), meant);
    return imitation;
  }

  /** Returns the part that an imitation or its native cache stands for. */
  @Nullable CachePart behind(Object imitation) {
    return imitation instanceof CachePart part ? part : parts.get(imitation);
  }

  private static @Nullable Method ofPart(Method method) {
    return method.getName().equals("getNativeCache")
        ? null
        : ClassUtils.getMethodIfAvailable(
            Cache.class, method.getName(), method.getParameterTypes());
  }

  /**
   * Returns a proxy of a native cache, or of a view of it. That holds none of tailblame's keys, so
   * changing or listing it stands for all.
   */
  private static Object clearing(TailblameCache whole, Class<?> type, Object view) {
    MethodInterceptor advice =
        call -> {
          Method method = call.getMethod();
          boolean isView = VIEWS.contains(method.getName()) && method.getReturnType().isInterface();
          if (!isView && !HARMLESS.matcher(method.getName()).matches()) {
            whole.explain(
                "is cleared on every instance by calls to its native cache",
                method.getName()
                    + " may be part of an eviction. Call evict, or ask only for sizes");
            whole.announce(CacheKey.EVERY_KEY);
          }
          Object result =
              AopUtils.invokeJoinpointUsingReflection(view, method, call.getArguments());
          return isView ? clearing(whole, method.getReturnType(), requireNonNull(result)) : result;
        };
    ProxyFactory proxies = new ProxyFactory();
    proxies.setTargetClass(
        view instanceof ConcurrentHashMap
            ? MapToProxy.class
            : Stream.<Class<?>>of(LoadingCache.class, AsyncLoadingCache.class)
                .filter(it -> it.isInstance(view))
                .findFirst()
                .orElse(type));
    proxies.addAdvice(advice);
    return proxies.getProxy(Imitations.class.getClassLoader());
  }
}
