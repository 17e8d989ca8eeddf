package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.cache.Cache;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationInvoker;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CacheableOperation;

/**
 * Works out a method's evictions inside its transaction. Spring's own interceptor is usually
 * outside it, and evicts only after the commit. This one is Spring's too, so keys and conditions
 * mean the same.
 */
@SuppressWarnings("serial")
final class EarlyEvictions extends CacheInterceptor {
  EarlyEvictions(CacheInterceptor springs, CacheOperationSource annotations) {
    // Spring's interceptor finds its cache manager only once every bean is made.
    configure(
        null,
        springs::getKeyGenerator,
        () -> call -> requireNonNull(springs.getCacheResolver()).resolveCaches(call),
        null);
    setCacheOperationSource(
        (method, type) -> {
          Collection<CacheOperation> all = annotations.getCacheOperations(method, type);
          return all == null ? null : all.stream().filter(EarlyEvictions::evicts).toList();
        });
  }

  static boolean evicts(CacheOperation operation) {
    return !(operation instanceof CacheableOperation);
  }

  /** Spring evicts nothing after an exception, though it commits after a checked one. */
  @Override
  protected @Nullable Object execute(
      CacheOperationInvoker invoker, Object target, Method method, @Nullable Object[] arguments) {
    try {
      return super.execute(invoker, target, method, arguments);
    } catch (CacheOperationInvoker.ThrowableWrapper thrown) {
      Class<?> type = AopProxyUtils.ultimateTargetClass(target);
      Collection<CacheOperation> evictions =
          requireNonNull(
              requireNonNull(getCacheOperationSource()).getCacheOperations(method, type));
      // An operation prints its key and its conditions.
      if (evictions.toString().contains("#result")) {
        for (CacheOperation each : evictions) {
          var call = getOperationContext(each, method, arguments, target, type);
          getCaches(call, requireNonNull(getCacheResolver()))
              .forEach(cache -> doClear(cache, false));
        }
      } else {
        try {
          var unused = super.execute(() -> null, target, method, arguments);
        } catch (RuntimeException noKey) {
          thrown.getOriginal().addSuppressed(noKey);
        }
      }
      throw thrown;
    }
  }

  @Override
  protected void doPut(Cache cache, Object key, @Nullable Object value) {
    doEvict(cache, key, false);
  }

  @Override
  protected void doEvict(Cache cache, Object key, boolean immediate) {
    if (cache instanceof TailblameCache ours) {
      ours.announceEarly(CacheKey.of(key).change());
    }
  }

  @Override
  protected void doClear(Cache cache, boolean immediate) {
    if (cache instanceof TailblameCache ours) {
      ours.announceEarly(CacheKey.EVERY_KEY);
    }
  }
}
