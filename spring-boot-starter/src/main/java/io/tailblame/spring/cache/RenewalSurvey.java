package io.tailblame.spring.cache;

import static org.springframework.transaction.TransactionDefinition.PROPAGATION_MANDATORY;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_NESTED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRES_NEW;
import static org.springframework.transaction.config.TransactionManagementConfigUtils.TRANSACTION_ADVISOR_BEAN_NAME;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.MethodIntrospector.MetadataLookup;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionalProxy;
import org.springframework.util.ClassUtils;

/** Reads the app's annotations, to find the caches whose every eviction commits with its write. */
final class RenewalSurvey {
  private static final Set<Integer> ALWAYS_IN_ONE =
      Set.of(
          PROPAGATION_REQUIRED,
          PROPAGATION_REQUIRES_NEW,
          PROPAGATION_MANDATORY,
          PROPAGATION_NESTED);

  private final @Nullable TransactionAttributeSource transactions;
  private final Set<String> named = new TreeSet<>();
  private final ConfigurableListableBeanFactory beans;
  private final Set<String> ofFutures = new HashSet<>();
  private final Set<String> evicted = new HashSet<>();

  private final Set<String> annotatedBeans = new HashSet<>();
  private final Set<String> namedManagers = new HashSet<>();
  private final Set<String> namesOfReplaced = new HashSet<>();
  private final @Nullable String rivalManager;

  /** For each cache that has one, a method that may evict with no transaction. */
  private final Map<String, String> unsafeMethods = new HashMap<>();

  RenewalSurvey(
      ConfigurableListableBeanFactory beans,
      CacheOperationSource annotations,
      List<CacheManager> replaced) {
    for (String manager : beans.getBeanNamesForType(CacheManager.class)) {
      if (beans.isTypeMatch(manager, TailblameCacheManager.class)
          || replaced.stream().anyMatch(it -> it.equals(beans.getSingleton(manager)))) {
        namesOfReplaced.add(manager);
        namesOfReplaced.addAll(List.of(beans.getAliases(manager)));
      }
    }
    this.beans = beans;
    // With no advisor, AspectJ begins each transaction behind all our advice.
    transactions =
        beans.containsBean(TRANSACTION_ADVISOR_BEAN_NAME)
            ? beans.getBeanProvider(TransactionAttributeSource.class).getIfUnique()
            : null;
    for (String bean : beans.getBeanDefinitionNames()) {
      Class<?> target = AutoProxyUtils.determineTargetClass(beans, bean);
      if (target != null && annotations.isCandidateClass(target)) {
        Class<?> type = ClassUtils.getUserClass(target);
        MetadataLookup<Collection<CacheOperation>> operationsOf =
            method -> annotations.getCacheOperations(method, type);
        var methods = MethodIntrospector.selectMethods(type, operationsOf);
        methods.forEach((method, operations) -> operations.forEach(it -> note(type, method, it)));
        if (!methods.isEmpty()) {
          annotatedBeans.add(bean);
        }
      }
    }
    namedManagers.removeAll(namesOfReplaced);
    rivalManager = findRival(beans, namedManagers);
  }

  private static @Nullable String findRival(
      ConfigurableListableBeanFactory beans, Set<String> inUse) {
    for (String manager : beans.getBeanNamesForType(CacheManager.class)) {
      if (beans.isTypeMatch(manager, TailblameCacheManager.class)
          || inUse.contains(manager)
          || Stream.of(beans.getAliases(manager)).anyMatch(inUse::contains)) {
        continue;
      }
      String holder = holderOf(beans, manager);
      if (holder != null) {
        return "the bean %s holds the CacheManager %s, whose evictions may reach no annotated cache. Keep one manager, and inject it there as a plain CacheManager"
            .formatted(holder, manager);
      }
    }
    return null;
  }

  /**
   * Returns a bean that has been given a manager, and is no resolver, which only passes it on.
   * Spring's own beans, as for metrics, hold every manager and evict through none.
   */
  private static @Nullable String holderOf(ConfigurableListableBeanFactory beans, String held) {
    for (String holder : beans.getDependentBeans(held)) {
      Class<?> type = beans.containsBean(holder) ? beans.getType(holder) : null;
      if (type != null
          && !type.getName().startsWith("org.springframework.")
          && !CacheResolver.class.isAssignableFrom(type)) {
        return holder;
      }
    }
    return null;
  }

  /** Returns how the app's own evictions may go to one of these JCache managers, if they may. */
  @Nullable String rivalAmong(List<String> jcacheManagers) {
    for (String manager : jcacheManagers) {
      String holder = holderOf(beans, manager);
      if (holder != null) {
        return "the bean %s holds the JCache manager %s, whose evictions reach no annotated cache. Evict through Spring's CacheManager. If no annotated cache is a JCache, set spring.cache.type=caffeine"
            .formatted(holder, manager);
      }
    }
    return null;
  }

  /** Returns whether a cache or its store is itself a bean, which any code may look up. */
  boolean isBean(Cache cache) {
    Set<Object> ways = Collections.newSetFromMap(new IdentityHashMap<>());
    Stream.of(cache, SpringsCaches.nativeOf(cache), SpringsCaches.field(cache, "asyncCache"))
        .flatMap(Stream::ofNullable)
        .forEach(ways::add);
    return Stream.of(beans.getSingletonNames())
        .anyMatch(
            name -> !beans.isCurrentlyInCreation(name) && ways.contains(beans.getSingleton(name)));
  }

  /** Returns whether a method that names its own manager keeps futures in a cache of this name. */
  boolean holdsFutures(String cache) {
    return ofFutures.contains(cache);
  }

  private void note(Class<?> type, Method method, CacheOperation operation) {
    namedManagers.add(operation.getCacheManager());
    boolean isServed =
        operation.getCacheManager().isEmpty() && operation.getCacheResolver().isEmpty();
    if (isServed) {
      named.addAll(operation.getCacheNames());
    }
    if (!EarlyEvictions.evicts(operation)) {
      if (isAsync(method)) {
        ofFutures.addAll(operation.getCacheNames());
      }
      if (isServed && isAsync(method)) {
        throw new IllegalStateException(
            "tailblame cannot tell how old the result of %s is, since that comes on another thread; cache a method that returns the value, or name another cacheManager in its annotation"
                .formatted(nameOf(method)));
      }
    } else if (isServed || namesOfReplaced.contains(operation.getCacheManager())) {
      evicted.addAll(operation.getCacheNames());
      noteIfUnsafe(type, method, operation);
    } else if (!operation.getCacheResolver().isEmpty()) {
      noteIfUnsafe(type, method, operation); // That resolver may lead to the same caches.
    }
  }

  private void noteIfUnsafe(Class<?> type, Method method, CacheOperation operation) {
    if (isAsync(method) || !writesInTransaction(type, method)) {
      operation.getCacheNames().forEach(cache -> unsafeMethods.put(cache, nameOf(method)));
    }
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

  /** Returns the caches that annotations name. */
  Set<String> cacheNames() {
    return named;
  }

  Set<String> annotatedBeans() {
    return annotatedBeans;
  }

  /**
   * Returns how the app's own evictions may go to a manager that is no longer read, if they may.
   */
  @Nullable String rivalManager() {
    return rivalManager;
  }

  /** Returns why its evictions cannot keep a cache fresh, or null if they can. */
  @Nullable String flawOf(String cache) {
    String method = unsafeMethods.get(cache);
    if (method != null) {
      return method
          + " evicts from it outside a writing transaction, so a crash could lose the eviction. Put"
          + " the eviction on a @Transactional method of a service";
    }
    return evicted.contains(cache)
        ? null
        : "no method evicts from it. Put @CacheEvict on each @Transactional method that writes its"
            + " data";
  }
}
