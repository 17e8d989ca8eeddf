package io.tailblame.spring.cache;

import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.interceptor.CacheEvictOperation;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CachePutOperation;
import org.springframework.cache.interceptor.CacheableOperation;
import org.springframework.cache.interceptor.SimpleKeyGenerator;
import org.springframework.util.StringUtils;

/**
 * Foresees a method's evictions inside its transaction. Spring's own interceptor is usually outside
 * it, evicts only after the commit, and does nothing while the app starts.
 *
 * <p>It runs none of the app's code, which could throw and so doom the transaction. A key or
 * condition that is not one of {@link PlainExpressions} is unknown, and {@link CallEvictions}
 * covers for it.
 */
final class EarlyEvictions implements MethodInterceptor {
  /** One annotation and one of its caches. */
  private record Target(CacheOperation operation, TailblameCache cache) {}

  private final ServedCaches caches;

  EarlyEvictions(ServedCaches caches) {
    this.caches = caches;
  }

  static boolean evicts(CacheOperation operation) {
    return !(operation instanceof CacheableOperation);
  }

  /** Makes the change table before a call at start-up takes a connection for its transaction. */
  void prepare(MethodInvocation call) {
    if (!caches.hasStarted()
        && caches.annotations.of(call).stream().anyMatch(EarlyEvictions::evicts)) {
      caches.openEarly();
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    Collection<CacheOperation> operations = caches.annotations.of(call);
    if (operations.stream().noneMatch(EarlyEvictions::evicts)) {
      return call.proceed();
    }
    CallEvictions evictions = CallScope.of(call).evictions;
    Forecast forecast = new Forecast(call, operations, evictions);
    if (isActualTransactionActive()) {
      evictions.willEvict(() -> forecast.by(it -> PlainExpressions.midway(call)));
    }
    Object result;
    try {
      result = call.proceed();
    } catch (Throwable thrown) {
      // Spring evicts nothing after an exception, though it commits after a checked one.
      evictions.announce(forecast.by(it -> PlainExpressions.withNoResult(call)), /* threw= */ true);
      throw thrown;
    }
    evictions.announce(
        forecast.by(
            it ->
                PlainExpressions.with(
                    call,
                    it instanceof CachePutOperation && result instanceof Optional<?> optional
                        ? optional.orElse(null)
                        : result)),
        /* threw= */ false);
    return result;
  }

  /** What one call will evict. It is made just before the method runs. */
  private final class Forecast {
    private final MethodInvocation call;
    private final List<Eviction> before;
    private final List<Target> after = new ArrayList<>();

    Forecast(MethodInvocation call, Collection<CacheOperation> all, CallEvictions evictions) {
      this.call = call;
      this.before = new ArrayList<>(evictions.heard());
      for (CacheOperation operation : all.stream().filter(EarlyEvictions::evicts).toList()) {
        for (TailblameCache cache : caches.backendsOf(operation)) {
          if (operation instanceof CachePutOperation) {
            cache.puts.expect();
          }
          if (!(operation instanceof CacheEvictOperation evict && evict.isBeforeInvocation())) {
            after.add(new Target(operation, cache));
          } else if (!evictions.isIntercepted()) {
            addTo(before, new Target(operation, cache), PlainExpressions.withNoResult(call));
          }
        }
      }
    }

    List<Eviction> by(Function<CacheOperation, PlainExpressions> expressions) {
      List<Eviction> all = new ArrayList<>(before);
      after.forEach(target -> addTo(all, target, expressions.apply(target.operation())));
      return all;
    }

    private void addTo(List<Eviction> all, Target target, PlainExpressions expressions) {
      CacheOperation operation = target.operation();
      String unless = operation instanceof CachePutOperation put ? put.getUnless() : null;
      Object passes =
          operation.getCondition().isBlank() ? true : expressions.valueOf(operation.getCondition());
      Object vetoed = StringUtils.hasText(unless) ? expressions.valueOf(unless) : false;
      if (!Boolean.FALSE.equals(passes) && !Boolean.TRUE.equals(vetoed)) {
        Eviction eviction = new Eviction(target.cache(), changeOf(operation, expressions));
        all.add(
            Boolean.TRUE.equals(passes) && Boolean.FALSE.equals(vetoed)
                ? eviction
                : eviction.inDoubt());
      }
    }

    private String changeOf(CacheOperation operation, PlainExpressions expressions) {
      if (operation instanceof CacheEvictOperation evict && evict.isCacheWide()) {
        return CacheKey.EVERY_KEY;
      }
      Object key = null;
      if (!operation.getKey().isBlank()) {
        key = expressions.valueOf(operation.getKey());
      } else if (caches.hasUsualKeyGenerator()
          && operation.getKeyGenerator().isBlank()
          && !call.getMethod().isVarArgs()
          && CacheKey.isMadeOfPlain(call.getArguments())) {
        key = SimpleKeyGenerator.generateKey(call.getArguments());
      }
      return key != null && CacheKey.isMadeOfPlain(key)
          ? CacheKey.of(key).change()
          : Eviction.UNKNOWN;
    }
  }
}
