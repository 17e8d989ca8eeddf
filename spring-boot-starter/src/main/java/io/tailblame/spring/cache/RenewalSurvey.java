package io.tailblame.spring.cache;

import static org.springframework.transaction.TransactionDefinition.PROPAGATION_MANDATORY;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_NESTED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRES_NEW;
import static org.springframework.transaction.config.TransactionManagementConfigUtils.TRANSACTION_ADVISOR_BEAN_NAME;

import io.tailblame.spring.cache.AppAnnotations.Found;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionalProxy;

/** Finds the caches whose every eviction commits with its write. */
final class RenewalSurvey {
  private static final Set<Integer> ALWAYS_IN_ONE =
      Set.of(
          PROPAGATION_REQUIRED,
          PROPAGATION_REQUIRES_NEW,
          PROPAGATION_MANDATORY,
          PROPAGATION_NESTED);

  private final @Nullable TransactionAttributeSource transactions;
  private final ServedCaches caches;
  private final List<Found> evictions;

  /** Stops an app whose cached method cannot be served. */
  RenewalSurvey(ConfigurableListableBeanFactory beans, List<Found> found, ServedCaches caches) {
    this.caches = caches;
    // With no advisor, AspectJ begins each transaction behind all our advice.
    transactions =
        beans.containsBean(TRANSACTION_ADVISOR_BEAN_NAME)
            ? beans.getBeanProvider(TransactionAttributeSource.class).getIfUnique()
            : null;
    evictions = found.stream().filter(it -> EarlyEvictions.evicts(it.operation())).toList();
    for (Found each : found) {
      String cache = caches.namesOf(each.operation()).findFirst().orElse(null);
      if (cache != null && !EarlyEvictions.evicts(each.operation()) && isAsync(each.method())) {
        throw new IllegalStateException(
            "tailblame cannot tell how old the result of %s is, since that comes on another thread. Cache a method that returns the value, or leave the cache as it is, with no bound, by setting %s=false"
                .formatted(nameOf(each.method()), CacheableProperties.switchOf(cache)));
      }
    }
  }

  /** Returns why its evictions cannot keep a cache fresh, or null if they can. */
  @Nullable String flawOf(String cache) {
    boolean isEvicted = false;
    for (Found each : evictions) {
      Set<String> names = each.operation().getCacheNames();
      if (!names.contains(cache) && !names.isEmpty()) {
        continue;
      }
      if (!caches.usesDefaultManager(each.operation())) {
        return nameOf(each.method())
            + " may evict from it through another manager or a resolver, which may change or delay"
            + " the eviction. Use the default manager";
      }
      if (isAsync(each.method()) || !writesInTransaction(each.type(), each.method())) {
        return nameOf(each.method())
            + " evicts from it outside a writing transaction, so a crash could lose the eviction."
            + " Put the eviction on a @Transactional method of a service";
      }
      isEvicted = true;
    }
    return isEvicted
        ? null
        : "no method evicts from it. Put @CacheEvict on each @Transactional method that writes its"
            + " data";
  }

  private static String nameOf(Method method) {
    return method.getDeclaringClass().getSimpleName() + '.' + method.getName();
  }

  private static boolean isAsync(Method method) {
    return Future.class.isAssignableFrom(method.getReturnType())
        || CompletionStage.class.isAssignableFrom(method.getReturnType())
        || ReactiveAdapterRegistry.getSharedInstance().getAdapter(method.getReturnType()) != null;
  }

  /** A repository of Spring Data's begins its transaction behind all our advice. */
  private boolean writesInTransaction(Class<?> type, Method method) {
    if (transactions == null
        || type.isInterface()
        || TransactionalProxy.class.isAssignableFrom(type)) {
      return false;
    }
    TransactionAttribute transaction = transactions.getTransactionAttribute(method, type);
    return transaction != null
        && !transaction.isReadOnly()
        && ALWAYS_IN_ONE.contains(transaction.getPropagationBehavior());
  }
}
