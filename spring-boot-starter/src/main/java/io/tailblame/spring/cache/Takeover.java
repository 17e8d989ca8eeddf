package io.tailblame.spring.cache;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperationInvocationContext;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.SimpleCacheResolver;
import org.springframework.cache.interceptor.SimpleKeyGenerator;

/** What Spring's interceptors are given in place of their resolver. Thread-safe. */
final class Takeover {
  final boolean hasUsualKeyGenerator;

  private final TailblameCacheManager manager;
  private final @Nullable CacheResolver apps;
  private final @Nullable CacheManager configured;

  /**
   * Takes an interceptor whose resolver, if any, is a {@code CachingConfigurer}'s. That outranks
   * any bean.
   */
  Takeover(TailblameCacheManager manager, CacheInterceptor springs) {
    this.manager = manager;
    apps = springs.getCacheResolver();
    hasUsualKeyGenerator = springs.getKeyGenerator().getClass() == SimpleKeyGenerator.class;
    // The app's resolver may override this field's getter, and need a tenant there.
    configured =
        apps != null
                && SpringsCaches.field(apps, "cacheManager") instanceof CacheManager known
                && !manager.equals(known)
                && !known.equals(manager.wrapper())
            ? known
            : null;
  }

  TailblameCacheManager manager() {
    return manager;
  }

  AppCaches caches() {
    return manager.appCaches();
  }

  /** Returns the managers that would serve the annotations and the app's beans: usually one. */
  List<CacheManager> oldManagers() {
    return Stream.of(configured, manager.replaced()).filter(Objects::nonNull).distinct().toList();
  }

  Collection<? extends Cache> resolve(CacheOperationInvocationContext<?> call) {
    if (apps == null || apps.getClass() == SimpleCacheResolver.class) {
      return call.getOperation().getCacheNames().stream().map(this::cacheNamed).toList();
    }
    return apps.resolveCaches(call).stream()
        .map(cache -> caches().inPlaceOf(cache, call.getOperation().getCacheNames()))
        .toList();
  }

  /** Tells the call which caches Spring's interceptor has been given, so that nobody asks again. */
  Collection<? extends Cache> noting(Collection<? extends Cache> given) {
    CallScope scope = CallScope.ofAnnotation();
    if (scope != null) {
      scope.evictions.noteGiven(
          given.stream()
              .map(caches()::recognise)
              .filter(Objects::nonNull)
              .map(CachePart::whole)
              .toList(),
          given.stream().anyMatch(SpringsCaches::waitsForCommit));
    }
    return given;
  }

  /**
   * Returns the app's beans, with that done for the resolvers and managers that annotations name.
   */
  BeanFactory noting(ConfigurableListableBeanFactory beans) {
    MethodInterceptor wrap =
        call -> {
          Object bean = call.proceed();
          List<?> asked = Arrays.asList(call.getArguments());
          if (bean instanceof CacheResolver named && asked.contains(CacheResolver.class)) {
            return (CacheResolver) context -> noting(named.resolveCaches(context));
          }
          if (bean instanceof CacheManager named && asked.contains(CacheManager.class)) {
            return managerOf(
                name -> {
                  Cache cache = named.getCache(name);
                  var unused = noting(Stream.ofNullable(cache).toList());
                  return cache;
                });
          }
          return bean;
        };
    ProxyFactory proxies = new ProxyFactory(ConfigurableListableBeanFactory.class, wrap);
    proxies.setTarget(beans);
    return (BeanFactory) proxies.getProxy(BeanFactory.class.getClassLoader());
  }

  /** Returns the manager in which JCache's interceptor finds its caches of exceptions. */
  CacheManager asManager() {
    return managerOf(this::cacheNamed);
  }

  private CacheManager managerOf(Function<String, @Nullable Cache> caches) {
    return new CacheManager() {
      @Override
      public @Nullable Cache getCache(String name) {
        return caches.apply(name);
      }

      @Override
      public Collection<String> getCacheNames() {
        return manager.getCacheNames();
      }
    };
  }

  private Cache cacheNamed(String name) {
    CacheManager wrapper = manager.wrapper();
    Cache cache =
        configured == null && wrapper != null
            ? caches().inPlaceOf(wrapper, name)
            : manager.inPlaceOf(configured != null ? configured : manager.replaced(), name);
    if (cache == null) {
      throw new IllegalArgumentException("the app's CacheManager has no cache named " + name);
    }
    return cache;
  }
}
