package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.cache.Cache;
import org.springframework.cache.interceptor.CacheAspectSupport;
import org.springframework.cache.interceptor.CacheEvictOperation;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CachePutOperation;
import org.springframework.cache.interceptor.CacheableOperation;
import org.springframework.cache.interceptor.SimpleKeyGenerator;
import org.springframework.util.ObjectUtils;

/**
 * Works out a method's evictions inside its transaction. Spring's own interceptor is usually
 * outside it, evicts only after the commit, and does nothing while the app starts.
 *
 * <p>Keys and conditions are evaluated by Spring's code, so they mean the same. One that cannot be
 * evaluated when the method ends evicts the whole cache, and never fails the method.
 */
final class EarlyEvictions extends CacheAspectSupport implements MethodInterceptor {
  /** The ways in which an expression reaches a bean. */
  private static final Pattern BEANS = Pattern.compile("@|\\bT\\(|(?<!#)\\btarget\\b");

  private final CacheOperationSource annotations;
  private final ServedCaches caches;

  EarlyEvictions(CacheInterceptor springs, CacheOperationSource annotations, ServedCaches caches) {
    this.annotations = annotations;
    this.caches = caches;
    configure(null, springs::getKeyGenerator, () -> caches::resolve, null);
    setCacheOperationSource(annotations);
  }

  static boolean evicts(CacheOperation operation) {
    return !(operation instanceof CacheableOperation);
  }

  /** Makes the change table before a call at start-up takes a connection for its transaction. */
  void prepare(MethodInvocation call) {
    if (!caches.hasStarted() && !operationsOf(call).isEmpty()) {
      caches.openEarly();
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    List<CacheOperation> operations = operationsOf(call);
    if (operations.isEmpty()) {
      return call.proceed();
    }
    List<Resolved> first =
        operations.stream().filter(EarlyEvictions::isFirst).map(it -> resolve(call, it)).toList();
    List<Resolved> last =
        operations.stream().filter(it -> !isFirst(it)).map(it -> resolve(call, it)).toList();
    List<Eviction> before = evaluate(first, Evaluation::withNoResult);
    CallEvictions evictions = CallScope.of(call).evictions;
    if (isActualTransactionActive()) {
      evictions.willEvict(() -> both(before, evaluate(last, Evaluation::midway)));
    }
    Object result;
    try {
      result = call.proceed();
    } catch (Throwable thrown) {
      // Spring evicts nothing after an exception, though it commits after a checked one.
      evictions.announce(
          both(before, evaluate(last, Evaluation::withNoResult)), /* onlyAtCommit= */ true);
      throw thrown;
    }
    evictions.announce(
        both(before, evaluate(last, each -> each.with(result, /* ifItApplies= */ true))),
        /* onlyAtCommit= */ false);
    return result;
  }

  private static boolean isFirst(CacheOperation operation) {
    return operation instanceof CacheEvictOperation evict && evict.isBeforeInvocation();
  }

  private static List<Eviction> both(List<Eviction> some, List<Eviction> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  private static Class<?> typeOf(MethodInvocation call) {
    return AopProxyUtils.ultimateTargetClass(requireNonNull(call.getThis()));
  }

  private List<CacheOperation> operationsOf(MethodInvocation call) {
    return requireNonNullElse(
            annotations.getCacheOperations(call.getMethod(), typeOf(call)),
            List.<CacheOperation>of())
        .stream()
        .filter(EarlyEvictions::evicts)
        .toList();
  }

  /** An annotation, with no evaluation if its caches could not be found. */
  private record Resolved(CacheOperation operation, @Nullable Evaluation evaluation) {}

  /** Like Spring, it asks the app's resolver only before the method, which may delete its data. */
  private Resolved resolve(MethodInvocation call, CacheOperation operation) {
    try {
      var metadata = getCacheOperationMetadata(operation, call.getMethod(), typeOf(call));
      return new Resolved(operation, new Evaluation(metadata, call));
    } catch (RuntimeException noCaches) {
      return new Resolved(operation, null);
    }
  }

  private List<Eviction> evaluate(List<Resolved> all, Function<Evaluation, List<Eviction>> how) {
    List<Eviction> evictions = new ArrayList<>();
    for (Resolved each : all) {
      try {
        evictions.addAll(how.apply(requireNonNull(each.evaluation())));
      } catch (RuntimeException noCaches) {
        // Once the app has started, Spring's own interceptor meets and reports the same.
        caches.clearAtStart(each.operation().getCacheNames());
      }
    }
    return evictions;
  }

  /** One annotation in one call. */
  private final class Evaluation extends CacheOperationContext {
    private final boolean hasOwnGenerator;

    Evaluation(CacheOperationMetadata metadata, MethodInvocation call) {
      super(metadata, call.getArguments(), requireNonNull(call.getThis()));
      hasOwnGenerator =
          !getOperation().getKeyGenerator().isEmpty()
              || getKeyGenerator().getClass() != SimpleKeyGenerator.class;
    }

    /** A bean that is called too soon may throw, and so doom the transaction that it has joined. */
    private boolean mayCallBeans() {
      CacheOperation operation = getOperation();
      boolean needsKey = !(operation instanceof CacheEvictOperation evict && evict.isCacheWide());
      return !isFirst(operation)
          && ((needsKey && operation.getKey().isEmpty() && hasOwnGenerator)
              || BEANS.matcher(expressions()).find());
    }

    private String expressions() {
      CacheOperation operation = getOperation();
      String unless = operation instanceof CachePutOperation put ? put.getUnless() : "";
      return operation.getKey() + ' ' + operation.getCondition() + ' ' + unless;
    }

    /** In the middle of its method, even an argument's getter may not be ready to be called. */
    List<Eviction> midway() {
      return expressions().contains(".") ? of(Eviction.UNKNOWN) : withNoResult();
    }

    /** An operation prints its key and its conditions. */
    List<Eviction> withNoResult() {
      if (getOperation().getKey().contains("#result") || mayCallBeans()) {
        return of(Eviction.UNKNOWN);
      }
      return with(null, /* ifItApplies= */ !getOperation().toString().contains("#result"));
    }

    List<Eviction> with(@Nullable Object returned, boolean ifItApplies) {
      if (mayCallBeans()) {
        return of(Eviction.LEFT_TO_SPRING);
      }
      CacheEvictOperation evict = getOperation() instanceof CacheEvictOperation it ? it : null;
      try {
        Object result = evict == null ? ObjectUtils.unwrapOptional(returned) : returned;
        if (ifItApplies && !(isConditionPassing(result) && canPutToCache(result))) {
          return List.of();
        }
        if (evict != null && evict.isCacheWide()) {
          return of(CacheKey.EVERY_KEY);
        }
        Object key = generateKey(result);
        return of(key == null ? Eviction.UNKNOWN : CacheKey.of(key).change());
      } catch (RuntimeException notYet) {
        return of(Eviction.UNKNOWN);
      }
    }

    private List<Eviction> of(String change) {
      List<Eviction> evictions = new ArrayList<>();
      for (Cache cache : getCaches()) {
        TailblameCache ours = caches.backendOf(cache);
        if (ours != null) {
          evictions.add(new Eviction(ours, change));
        } else if (!caches.hasStarted()) {
          caches.clearAtStart(List.of(cache.getName()));
        }
      }
      return evictions;
    }
  }
}
