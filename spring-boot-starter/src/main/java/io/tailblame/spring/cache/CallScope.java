package io.tailblame.spring.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;

/**
 * One call of an annotated method. It ties each {@code put} that Spring makes to its miss, and ends
 * the loads for which none comes. It belongs to one thread.
 */
final class CallScope {
  private static final ThreadLocal<@Nullable CallScope> INNERMOST = new ThreadLocal<>();

  /** The thread's last miss that the app's own code made, which no scope will end. */
  private static final ThreadLocal<@Nullable OpenLoad> BY_HAND = new ThreadLocal<>();

  private final @Nullable CallScope outer = INNERMOST.get();
  private final List<OpenLoad> loads = new ArrayList<>();
  private final List<Eviction> announced = new ArrayList<>();
  private @Nullable Object firstArgument;
  private boolean inMethod;
  private boolean threw;

  /** Is the outermost advice. */
  static @Nullable Object around(MethodInvocation call) throws Throwable {
    CallScope scope = new CallScope();
    scope.firstArgument = call.getArguments().length == 0 ? null : call.getArguments()[0];
    INNERMOST.set(scope);
    try {
      return call.proceed();
    } finally {
      INNERMOST.set(scope.outer);
      scope.loads.forEach(OpenLoad::end);
    }
  }

  /** Is the innermost advice. */
  static @Nullable Object aroundMethod(MethodInvocation call) throws Throwable {
    CallScope scope = ofAnnotation();
    if (scope == null) {
      return call.proceed();
    }
    scope.inMethod = true;
    try {
      return call.proceed();
    } catch (Throwable thrown) {
      scope.threw = true;
      throw thrown;
    } finally {
      scope.inMethod = false;
    }
  }

  /** Returns the scope if an annotation is calling the cache, or null if the app's own code is. */
  static @Nullable CallScope ofAnnotation() {
    CallScope scope = INNERMOST.get();
    return scope == null || scope.inMethod ? null : scope;
  }

  /** Tells each of the thread's loads that it depends on something cached. */
  static void noteRead(String source, long evidenceNanos) {
    for (CallScope scope = INNERMOST.get(); scope != null; scope = scope.outer) {
      for (OpenLoad load : scope.loads) {
        load.read(source, evidenceNanos);
      }
    }
    OpenLoad byHand = BY_HAND.get();
    if (byHand != null) {
      byHand.read(source, evidenceNanos);
    }
  }

  /** Returns whether other threads may be waiting for this one. */
  static boolean isLoading() {
    CallScope scope = INNERMOST.get();
    while (scope != null && scope.loads.isEmpty()) {
      scope = scope.outer;
    }
    return scope != null;
  }

  static void begin(OpenLoad load) {
    CallScope scope = ofAnnotation();
    if (scope == null) {
      BY_HAND.set(load);
    } else {
      scope.loads.add(load);
    }
  }

  /** Removes and returns the load that a {@code put} completes, if there is one. */
  static @Nullable OpenLoad take(TailblameCache cache, Object key) {
    CallScope scope = ofAnnotation();
    if (scope == null) {
      OpenLoad last = BY_HAND.get();
      BY_HAND.remove();
      return last != null && last.isFor(cache, key) ? last : null;
    }
    for (int i = 0; i < scope.loads.size(); i++) {
      if (scope.loads.get(i).isFor(cache, key)) {
        return scope.loads.remove(i);
      }
    }
    return null;
  }

  /** Runs a loader that was passed to the cache, so that the load hears of what it reads. */
  static <T> @Nullable T load(OpenLoad load, Callable<T> loader) throws Exception {
    CallScope scope = new CallScope();
    scope.inMethod = true;
    scope.loads.add(load);
    INNERMOST.set(scope);
    try {
      return loader.call();
    } finally {
      INNERMOST.set(scope.outer);
    }
  }

  /** Returns whether an annotation's key begins with its method's first argument. */
  static boolean beginsWithArgument(CacheKey key) {
    CallScope scope = ofAnnotation();
    return scope != null && key.id() != null && key.id().equals(scope.firstArgument);
  }

  boolean threw() {
    return threw;
  }

  void noteAnnounced(Eviction eviction) {
    announced.add(eviction);
  }

  boolean hasAnnounced(Eviction eviction) {
    return announced.contains(eviction);
  }
}
