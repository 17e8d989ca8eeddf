package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.support.NoOpCache;

/**
 * Stands in front of the app's plain manager, as its bean, so that every way to a cache passes
 * here. The manager still makes each cache. If that cache is served, the caller gets one of the
 * same kind over a {@link ServedStore}. Thread-safe.
 */
final class ManagerFront implements MethodInterceptor {
  private static final Logger LOG = LoggerFactory.getLogger(ManagerFront.class);

  /** So that names which the app makes up fill neither the log nor the heap. */
  private static final int MAX_LOGGED = 100;

  private record Served(Cache apps, Cache ours) {}

  final String beanName;

  /** What the app is given. It has the class of the app's manager. */
  final CacheManager bean;

  private final CacheManager manager;
  private final ServedCaches caches;
  private final Map<String, Served> served = new ConcurrentHashMap<>();
  private final Set<String> leftAlone = ConcurrentHashMap.newKeySet();

  /** The caches that the app started with. The app may not make one of them other than plain. */
  private volatile Set<String> required = Set.of();

  ManagerFront(String beanName, CacheManager manager, ServedCaches caches) {
    this.beanName = beanName;
    this.manager = manager;
    this.caches = caches;
    ProxyFactory proxies = new ProxyFactory(manager);
    proxies.setProxyTargetClass(true);
    proxies.setOpaque(true); // Other advice must not get inside it unseen.
    proxies.addAdvice(this);
    bean = (CacheManager) proxies.getProxy();
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    String method = call.getMethod().getName();
    if (method.equals("getCache")) {
      return getCache((String) requireNonNull(call.getArguments()[0]));
    }
    Object result = call.proceed();
    if (method.equals("getCacheNames") && caches.hasStarted()) {
      // The manager keeps a cache that was refused. A loop that clears each cache must not end
      // there.
      return Stream.concat(manager.getCacheNames().stream(), served.keySet().stream())
          .distinct()
          .filter(name -> !isUndeclared(name))
          .toList();
    } else if (call.getMethod().getReturnType() == void.class) {
      if (method.equals("resetCaches")) {
        served.values().forEach(it -> it.ours().clear());
        caches.copies.names().stream()
            .filter(name -> !hasServed(name))
            .forEach(caches::clearElsewhere);
      } else if (method.equals("removeCache")) {
        caches.clearElsewhere((String) requireNonNull(call.getArguments()[0]));
      }
      served.keySet().forEach(this::getCache); // The call may have replaced or removed some.
      refuseUnlessPlain(required);
    }
    return result;
  }

  private @Nullable Cache getCache(String name) {
    Cache apps = appsCache(name);
    Served known = served.get(name);
    if (known != null && !known.apps().equals(apps)) {
      served.remove(name, known);
      known.ours().clear();
      known = null;
    }
    if (known == null) {
      if (apps == null || !(isNothing(apps) ? caches.isWanted(name) : serves(name, apps))) {
        return manager.getCache(name);
      }
      known = served.computeIfAbsent(name, it -> new Served(apps, inPlaceOf(name, apps)));
    }
    CallScope.noteServed();
    // The app's own data must wait for a commit if its manager has it do so.
    boolean isOwnData =
        caches.hasStarted() && caches.copies.mayHoldOwnData(name) && !isNothing(apps);
    Cache given = isOwnData ? manager.getCache(name) : null;
    return given != null && !given.equals(apps) ? given : known.ours();
  }

  private Cache inPlaceOf(String name, Cache apps) {
    Supplier<@Nullable TailblameCache> backend = () -> caches.backendOf(name);
    return isNothing(apps)
        ? new AnnouncingCache(name, backend)
        : PlainKinds.over(new ServedStore(apps, caches.copies, backend), apps);
  }

  private boolean serves(String name, Cache apps) {
    boolean isWanted = caches.isWanted(name);
    if (isWanted && PlainKinds.isPlain(apps)) {
      return true;
    }
    if (required.contains(name)) {
      refuseUnlessPlain(Set.of(name));
    }
    if (caches.hasStarted()) {
      refuseUndeclared(Stream.of(name));
    }
    // Before the start, each name matters to wayPast.
    if ((leftAlone.size() < MAX_LOGGED || !caches.hasStarted()) && leftAlone.add(name)) {
      LOG.warn(
          "Cache {} is left to its manager, with no bound: {}",
          name,
          isWanted
              ? "it is no plain cache"
              : "no annotation is known to name it, or a property turns it off");
    }
    return false;
  }

  boolean hasServed(String name) {
    return served.containsKey(name);
  }

  Collection<String> appsNames() {
    return manager.getCacheNames();
  }

  /** Returns the cache that the manager itself has for a name. */
  @Nullable Cache appsCache(String name) {
    Cache given = manager.getCache(name);
    return given == null ? null : PlainKinds.undecorated(given);
  }

  /** Stops the app if a cache that should be served cannot be, and refuses such a change later. */
  void requirePlain(Set<String> names) {
    refuseUnlessPlain(names);
    required = Set.copyOf(names);
    names.forEach(this::getCache); // The app may change a cache that it has never used here.
  }

  private void refuseUnlessPlain(Set<String> names) {
    List<String> cures =
        names.stream()
            .filter(name -> !canServe(appsCache(name)))
            .map(name -> "%n%s=false".formatted(CacheableProperties.switchOf(name)))
            .toList();
    if (!cures.isEmpty()) {
      throw new IllegalStateException(
          "tailblame cannot tell what some caches do with their keys and values. It serves only Spring's own CaffeineCache, with no loader or listener and not async, and ConcurrentMapCache. Use those, or leave these caches as they are, with no bound:"
              + String.join("", cures));
    }
  }

  /** Stops the app if it has a cache that is neither served nor declared to need no bound. */
  void requireDeclared() {
    refuseUndeclared(Stream.concat(manager.getCacheNames().stream(), leftAlone.stream()));
  }

  private void refuseUndeclared(Stream<String> names) {
    List<String> unnamed = names.filter(this::isUndeclared).distinct().sorted().toList();
    if (!unnamed.isEmpty()) {
      throw new IllegalStateException(
          "no annotation names the caches %1$s, so tailblame cannot tell what they hold. For one that holds only copies, set %2$s.caches.NAME.enabled=true. For one that holds data of its own, such as login codes, set it to false, which leaves it with no bound. To leave all such caches so, set %2$s.leave-unnamed-caches=true"
              .formatted(unnamed, PREFIX));
    }
  }

  private boolean isUndeclared(String name) {
    return !hasServed(name) && caches.isUndeclared(name) && !isNothing(appsCache(name));
  }

  private static boolean isNothing(@Nullable Cache apps) {
    return apps == null || apps.getClass() == NoOpCache.class;
  }

  private static boolean canServe(@Nullable Cache apps) {
    return isNothing(apps) || PlainKinds.isPlain(requireNonNull(apps));
  }

  /** Returns how the app can evict from its own cache of this name unheard, if it can. */
  @Nullable String wayPast(String name, ConfigurableListableBeanFactory beans, HeldStores held) {
    Cache apps = appsCache(name);
    if (apps == null) {
      return null;
    }
    if (leftAlone.contains(name)) {
      return "a bean took it before its annotations were known. Set %s=true"
          .formatted(CacheableProperties.switchOf(name));
    }
    Set<Object> ways = Collections.newSetFromMap(new IdentityHashMap<>());
    ways.addAll(List.of(apps, PlainKinds.storeOf(apps)));
    String field = held.fieldOf(PlainKinds.storeOf(apps));
    if (field != null) {
      return "the app may evict from its native cache unheard, through the field %s. Evict through the CacheManager, and remove that field"
          .formatted(field);
    }
    return Stream.of(beans.getSingletonNames())
        .filter(other -> !other.equals(beanName) && !beans.isCurrentlyInCreation(other))
        .filter(other -> ways.contains(cacheIn(beans.getSingleton(other), name)))
        .findFirst()
        .map("the app may evict from it unheard, through the bean %s. Remove that bean"::formatted)
        .orElse(null);
  }

  private static @Nullable Object cacheIn(@Nullable Object bean, String name) {
    Object held =
        bean instanceof CacheManager other
                && PlainKinds.isPlain(other)
                && other.getCacheNames().contains(name)
            ? other.getCache(name)
            : bean;
    return held instanceof Cache cache ? PlainKinds.undecorated(cache) : held;
  }
}
