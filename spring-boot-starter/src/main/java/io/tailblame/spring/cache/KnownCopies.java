package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInvocation;

/**
 * Knows which served caches hold only copies: those that a cached method can fill again, and those
 * that a property declares. A served cache may forget any put, so no other cache may be given one.
 * Thread-safe.
 */
final class KnownCopies {
  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private final Function<MethodInvocation, Collection<String>> filledByBeanOf;
  private final Supplier<Collection<String>> filledByLateBeans;

  // Guarded by this object's lock.
  private final Set<String> putEarly = new TreeSet<>();
  private boolean started;

  /**
   * The start does not show what a bean fills, if that is made late and declared by another type.
   */
  KnownCopies(
      Collection<String> declared,
      Function<MethodInvocation, Collection<String>> filledByBeanOf,
      Supplier<Collection<String>> filledByLateBeans) {
    names.addAll(declared);
    this.filledByBeanOf = filledByBeanOf;
    this.filledByLateBeans = filledByLateBeans;
  }

  /** Notes a lookup. One that an annotation makes has a method behind it. */
  void noteLookup(String name) {
    if (!names.contains(name) && CallScope.ofAnnotation() != null) {
      names.add(name);
    }
  }

  /** Throws unless the cache holds only copies. A put before the start is judged at the start. */
  void requireForPut(String name) {
    if (names.contains(name)) {
      return;
    }
    CallScope scope = CallScope.ofAnnotation();
    if (scope != null) {
      names.addAll(filledByBeanOf.apply(scope.call()));
    }
    synchronized (this) {
      if (!started) {
        putEarly.add(name);
        return;
      }
    }
    require(Set.of(name));
  }

  /** Takes the caches that cached methods fill, and those that {@code CachePut} names. */
  synchronized void start(Collection<String> filled, Collection<String> put) {
    names.addAll(filled);
    putEarly.addAll(put);
    require(putEarly);
    started = true;
  }

  private void require(Set<String> put) {
    if (!names.containsAll(put)) {
      names.addAll(filledByLateBeans.get());
    }
    Set<String> unknown = new TreeSet<>(put);
    unknown.removeAll(names);
    if (!unknown.isEmpty()) {
      throw new IllegalStateException(
          "the app puts values in the caches %1$s, but no @Cacheable names them, so tailblame cannot tell what they hold. For one that holds data of its own, such as login codes, set %2$s.caches.NAME.enabled=false, which leaves it with no bound. For one that holds only copies, set it to true, and a put may then be forgotten"
              .formatted(unknown, PREFIX));
    }
  }
}
