package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInvocation;

/**
 * Knows what each served cache holds. It holds copies if a property says so, or if a cached method
 * can fill it again from a source. It holds data of its own if its cached methods have no source.
 * Any other cache may hold either, so it may be given no put. Thread-safe.
 */
final class KnownCopies {
  /** A cached method's cache, and whether that method may have a source. */
  record Filler(String cache, boolean mayHaveSource) {}

  private final Map<String, Boolean> holdsCopies = new ConcurrentHashMap<>();
  private final Function<MethodInvocation, Collection<Filler>> ofBeanOf;
  private final Supplier<Collection<Filler>> ofLateBeans;
  private volatile boolean started;

  /** Guarded by this object's lock. */
  private final Set<String> putEarly = new TreeSet<>();

  /**
   * The start does not show what a bean fills, if that is made late and declared by another type.
   */
  KnownCopies(
      Function<MethodInvocation, Collection<Filler>> ofBeanOf,
      Supplier<Collection<Filler>> ofLateBeans) {
    this.ofBeanOf = ofBeanOf;
    this.ofLateBeans = ofLateBeans;
  }

  private void add(Collection<Filler> fillers) {
    fillers.forEach(it -> holdsCopies.merge(it.cache(), it.mayHaveSource(), Boolean::logicalOr));
  }

  /** Until the start any cache may, so its puts are kept. */
  boolean mayHoldOwnData(String name) {
    return !started || !holdsCopies.getOrDefault(name, true);
  }

  boolean hasStarted() {
    return started;
  }

  Set<String> names() {
    return holdsCopies.keySet();
  }

  /** Notes a lookup. One that an annotation makes has a method behind it. */
  void noteLookup(String name) {
    CallScope scope = holdsCopies.containsKey(name) ? null : CallScope.ofAnnotation();
    if (scope != null) {
      add(ofBeanOf.apply(scope.call()));
      holdsCopies.putIfAbsent(name, true);
    }
  }

  /**
   * Throws unless it is known what the cache holds. A put before the start is judged at the start.
   */
  void requireForPut(String name) {
    if (holdsCopies.containsKey(name)) {
      return;
    }
    CallScope scope = CallScope.ofAnnotation();
    if (scope != null) {
      add(ofBeanOf.apply(scope.call()));
    }
    synchronized (this) {
      if (!started) {
        putEarly.add(name);
        return;
      }
    }
    require(Set.of(name));
  }

  /** Takes the caches that properties declare, and those that {@code CachePut} names. */
  synchronized void start(
      Collection<String> declared, Collection<Filler> fillers, Collection<String> put) {
    declared.forEach(name -> holdsCopies.put(name, true));
    add(fillers);
    if (holdsCopies.containsValue(false)) {
      add(ofLateBeans.get());
    }
    putEarly.addAll(put);
    require(putEarly);
    started = true;
  }

  private void require(Set<String> put) {
    if (!names().containsAll(put)) {
      add(ofLateBeans.get());
    }
    Set<String> unknown = new TreeSet<>(put);
    unknown.removeAll(names());
    if (!unknown.isEmpty()) {
      throw new IllegalStateException(
          "the app puts values in the caches %1$s, but no @Cacheable names them, so tailblame cannot tell what they hold. For one that holds data of its own, such as login codes, set %2$s.caches.NAME.enabled=false, which leaves it with no bound. For one that holds only copies, set it to true, and a put may then be forgotten"
              .formatted(unknown, PREFIX));
    }
  }
}
