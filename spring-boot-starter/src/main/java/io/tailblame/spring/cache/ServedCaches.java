package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationInvocationContext;
import org.springframework.cache.support.NoOpCache;

/**
 * Leads annotations to tailblame's caches. Advice is made before any other bean, so this finds the
 * manager only when the app first evicts, or has started. Thread-safe.
 */
final class ServedCaches {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCaches.class);

  private final BeanFactory beans;
  private volatile @Nullable TailblameCacheManager bare;
  private volatile @Nullable Takeover takeover;
  private volatile boolean mustWaitForStart;
  private volatile boolean started;

  // Guarded by this object's lock.
  private final Set<String> toClear = new HashSet<>();
  private boolean clearsAll;

  ServedCaches(BeanFactory beans) {
    this.beans = beans;
  }

  void noteManager(TailblameCacheManager made) {
    bare = made;
  }

  /** Returns the manager that is behind its bean, which the app may have wrapped or advised. */
  TailblameCacheManager managerIn(CacheManager bean) {
    if (bean instanceof TailblameCacheManager manager && !AopUtils.isAopProxy(bean)) {
      return manager;
    }
    TailblameCacheManager manager = requireNonNull(bare);
    manager.noteWrapper(bean);
    return manager;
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

  /** JCache's interceptor is at work even while the app starts. */
  Collection<? extends Cache> resolveForJCache(CacheOperationInvocationContext<?> call) {
    openEarly();
    Takeover known = takeover;
    if (known != null) {
      return known.resolve(call);
    }
    clearAtStart(call.getOperation().getCacheNames());
    return call.getOperation().getCacheNames().stream().map(NoOpCache::new).toList();
  }

  /**
   * Returns an annotation's caches while Spring's interceptor resolves none. Only a resolver could
   * say which are meant by an annotation with no names, so all are cleared at the start.
   */
  List<TailblameCache> namedBy(CacheOperation operation) {
    Takeover known = takeover;
    Set<String> names = operation.getCacheNames();
    boolean isServed =
        operation.getCacheManager().isEmpty() && operation.getCacheResolver().isEmpty();
    if (((known == null || !isServed || names.isEmpty()) && clearAtStart(names)) || known == null) {
      return List.of();
    }
    return (names.isEmpty() ? known.caches().served() : names)
        .stream()
            .filter(name -> isServed || known.caches().isServed(name))
            .map(known.manager()::backendOf)
            .toList();
  }

  boolean hasUsualKeyGenerator() {
    Takeover known = takeover;
    return known != null && known.hasUsualKeyGenerator;
  }

  /** Returns false if it is too late for that. */
  private synchronized boolean clearAtStart(Collection<String> names) {
    if (!started) {
      toClear.addAll(names);
      clearsAll |= names.isEmpty();
    }
    return !started;
  }

  /** Starts the manager, once all the app's beans are made. */
  void start(Takeover made, RenewalSurvey survey) throws SQLException {
    TailblameCacheManager manager = made.manager();
    takeover = made;
    manager.start(survey, made.oldManagers());
    synchronized (this) {
      started = true;
      survey.cacheNames().stream()
          .filter(name -> clearsAll || toClear.contains(name))
          .forEach(name -> manager.backendOf(name).announce(CacheKey.EVERY_KEY));
    }
  }
}
