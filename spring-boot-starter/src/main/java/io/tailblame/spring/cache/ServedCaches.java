package io.tailblame.spring.cache;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.BeanWrapper;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.interceptor.AbstractCacheResolver;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperationInvocationContext;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.SimpleCacheResolver;

/**
 * Leads annotations to tailblame's caches. Advice is made before any other bean, so this finds the
 * manager only when the app first evicts, or has started. Thread-safe.
 */
final class ServedCaches {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCaches.class);

  /** The resolver that Spring's interceptor has been given in place of its own. */
  record Takeover(CacheResolver resolver) {
    /** A {@code CachingConfigurer} outranks a primary bean. It still chooses the caches' names. */
    static Takeover of(CacheInterceptor springs, TailblameCacheManager manager) {
      CacheResolver apps = springs.getCacheResolver();
      CacheResolver ours =
          apps == null
              ? new SimpleCacheResolver(manager)
              : call ->
                  apps.resolveCaches(call).stream()
                      .map(cache -> manager.getCache(cache.getName()))
                      .toList();
      springs.setCacheResolver(ours);
      return new Takeover(ours);
    }

    /** Does the same for JCache's operations, whose classes the app may lack. */
    static void ofJCache(Object operationSource, TailblameCacheManager manager) {
      BeanWrapper source = new BeanWrapperImpl(operationSource);
      source.setPropertyValue("cacheManager", manager);
      if (source.getPropertyValue("cacheResolver") instanceof AbstractCacheResolver made) {
        made.setCacheManager(manager);
      }
    }
  }

  private final BeanFactory beans;
  private volatile @Nullable Takeover takeover;
  private volatile boolean mustWaitForStart;
  private volatile boolean started;

  // Guarded by this object's lock.
  private final Set<String> toClear = new HashSet<>();

  ServedCaches(BeanFactory beans) {
    this.beans = beans;
  }

  boolean hasStarted() {
    return started;
  }

  /** Makes the manager now, unless it needs a bean that is being made, as during a migration. */
  void openEarly() {
    if (takeover == null && !mustWaitForStart) {
      try {
        takeover = beans.getBean(Takeover.class);
      } catch (BeansException e) {
        mustWaitForStart = true;
        LOG.warn("Evictions will be sent only once the app has started: {}", e.getMessage());
      }
    }
  }

  Collection<? extends Cache> resolve(CacheOperationInvocationContext<?> call) {
    Takeover known = takeover;
    if (known == null) {
      throw new IllegalStateException("the caches are not made yet");
    }
    return known.resolver().resolveCaches(call);
  }

  synchronized void clearAtStart(Collection<String> names) {
    if (!started) {
      toClear.addAll(names);
    }
  }

  /** Starts the manager, once all the app's beans are made. */
  void start(TailblameCacheManager manager, RenewalSurvey survey) throws SQLException {
    takeover = beans.getBean(Takeover.class);
    manager.start(survey);
    synchronized (this) {
      started = true;
      toClear.retainAll(survey.cacheNames());
      toClear.forEach(name -> manager.getCache(name).clear());
    }
  }
}
