package io.tailblame.spring.cache;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.interceptor.CacheOperationInvocationContext;
import org.springframework.cache.support.NoOpCache;

/**
 * Leads annotations to tailblame's caches. Advice is made before any other bean, so this finds the
 * manager only when the app first evicts, or has started. Thread-safe.
 */
final class ServedCaches {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCaches.class);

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
    return known.resolve(call);
  }

  /** JCache's interceptor is at work even while the app starts. */
  Collection<? extends Cache> resolveForJCache(CacheOperationInvocationContext<?> call) {
    openEarly();
    if (takeover != null) {
      return resolve(call);
    }
    clearAtStart(call.getOperation().getCacheNames());
    return call.getOperation().getCacheNames().stream().map(NoOpCache::new).toList();
  }

  /** Returns the backend of a cache that an annotation was given, if it has one yet. */
  @Nullable TailblameCache backendOf(Cache cache) {
    Takeover known = takeover;
    CachePart part = known == null ? null : known.caches().recognise(cache);
    return part == null ? null : part.whole();
  }

  synchronized void clearAtStart(Collection<String> names) {
    if (!started) {
      toClear.addAll(names);
    }
  }

  /** Starts the manager, once all the app's beans are made. */
  void start(Takeover made, RenewalSurvey survey) throws SQLException {
    TailblameCacheManager manager = made.manager();
    takeover = made;
    manager.start(survey, made.oldManagers());
    synchronized (this) {
      started = true;
      toClear.retainAll(survey.cacheNames());
      toClear.forEach(name -> manager.backendOf(name).announce(CacheKey.EVERY_KEY));
    }
  }
}
