package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;

import io.tailblame.spring.SpringTransactions;
import io.tailblame.time.Clock;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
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

  /** Whose code the thread is running. A transaction's hooks may be outside or inside. */
  private enum Place {
    OUTSIDE_INTERCEPTOR,
    INTERCEPTOR,
    INSIDE_INTERCEPTOR
  }

  private interface Step {
    @Nullable Object run() throws Throwable;
  }

  final long beganNanos = Clock.SYSTEM.nanos();
  final CallEvictions evictions = new CallEvictions();
  private final @Nullable CallScope outer = INNERMOST.get();
  private final @Nullable MethodInvocation call;
  private final @Nullable Object firstArgument;
  private final boolean callerHasTransaction =
      isActualTransactionActive() || SpringTransactions.beganNanos().isPresent();
  private final List<OpenLoad> loads = new ArrayList<>();
  private final Map<OpenLoad, Runnable> unstored = new HashMap<>();
  private final List<List<Object>> uncachedMisses = new ArrayList<>();
  private Place place = Place.OUTSIDE_INTERCEPTOR;
  private boolean hasReadCached;

  private CallScope(@Nullable MethodInvocation call) {
    this.call = call;
    firstArgument = call == null || call.getArguments().length == 0 ? null : call.getArguments()[0];
  }

  /** Is the outermost advice. */
  static @Nullable Object around(MethodInvocation call) throws Throwable {
    return new CallScope(call).run(call::proceed);
  }

  private @Nullable Object run(Step step) throws Throwable {
    INNERMOST.set(this);
    try {
      Object result = step.run();
      unstored.values().forEach(Runnable::run);
      return result;
    } catch (Throwable thrown) {
      loads.forEach(OpenLoad::fail);
      throw thrown;
    } finally {
      INNERMOST.set(outer);
      loads.forEach(OpenLoad::end);
      unstored.keySet().forEach(OpenLoad::end);
    }
  }

  /** Returns one of Spring's cache interceptors, wrapped so that its calls can be recognised. */
  static MethodInterceptor marking(MethodInterceptor springs) {
    return call -> {
      CallScope known = INNERMOST.get();
      boolean hasScope =
          known != null && known.isOf(call) && known.place == Place.OUTSIDE_INTERCEPTOR;
      CallScope scope = known != null && hasScope ? known : new CallScope(call);
      Step marked =
          () -> scope.at(Place.INTERCEPTOR, () -> springs.invoke(new Onward(call, scope)));
      boolean returned = false;
      try {
        Object result = hasScope ? marked.run() : scope.run(marked);
        returned = true;
        return result;
      } finally {
        scope.evictions.settle(/* springHasEvicted= */ returned);
      }
    };
  }

  private @Nullable Object at(Place next, Step step) throws Throwable {
    Place before = place;
    place = next;
    try {
      return step.run();
    } finally {
      place = before;
    }
  }

  private boolean isOf(MethodInvocation other) {
    return call != null && call.getMethod().equals(other.getMethod());
  }

  /** Returns the annotated call. A loader's scope has none. */
  MethodInvocation call() {
    return requireNonNull(call);
  }

  /** Says that the thread has been given a served cache. */
  static void noteServed() {
    CallScope scope = ofAnnotation();
    if (scope != null) {
      scope.evictions.noteIntercepted();
    }
  }

  /** Returns a call's scope, or a stand-in if other advice has moved the call to this thread. */
  static CallScope of(MethodInvocation call) {
    CallScope scope = INNERMOST.get();
    return scope != null && scope.isOf(call) ? scope : new CallScope(call);
  }

  /** Returns the scope if an annotation is calling the cache, or null if the app's own code is. */
  static @Nullable CallScope ofAnnotation() {
    CallScope scope = INNERMOST.get();
    return scope != null && scope.place == Place.INTERCEPTOR ? scope : null;
  }

  /** Returns when the thread's innermost call began, or the present if it is in none. */
  static long innermostBeganNanos() {
    CallScope scope = INNERMOST.get();
    return scope == null ? Clock.SYSTEM.nanos() : scope.beganNanos;
  }

  /** Tells each of the thread's loads that it depends on something cached. */
  static void noteRead(String source, long evidenceNanos) {
    for (CallScope scope = INNERMOST.get(); scope != null; scope = scope.outer) {
      scope.hasReadCached = true;
      for (OpenLoad load : scope.loads) {
        load.read(source, evidenceNanos);
      }
    }
    OpenLoad byHand = BY_HAND.get();
    if (byHand != null) {
      byHand.read(source, evidenceNanos);
    }
  }

  boolean hasReadCached() {
    return hasReadCached;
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

  /** Notes an annotation's miss in a cache that stores nothing. */
  static void noteUncachedMiss(Object cache, Object key) {
    CallScope scope = ofAnnotation();
    if (scope != null) {
      scope.uncachedMisses.add(List.of(cache, key));
    }
  }

  /** Returns whether a {@code put} is the result of such a miss. */
  static boolean takeUncachedMiss(Object cache, Object key) {
    CallScope scope = ofAnnotation();
    return scope != null && scope.uncachedMisses.remove(List.of(cache, key));
  }

  /** Removes and returns the load that a {@code put} completes, if there is one. */
  static @Nullable OpenLoad take(Predicate<OpenLoad> isItsOwn) {
    CallScope scope = ofAnnotation();
    if (scope == null) {
      OpenLoad last = BY_HAND.get();
      BY_HAND.remove();
      return last != null && isItsOwn.test(last) ? last : null;
    }
    for (int i = 0; i < scope.loads.size(); i++) {
      if (isItsOwn.test(scope.loads.get(i))) {
        return scope.loads.remove(i);
      }
    }
    return null;
  }

  /**
   * Runs a loader that was passed to the cache, so that the load hears of what it reads. If the
   * loader throws, the load ends.
   */
  static @Nullable Object load(OpenLoad load, Supplier<@Nullable Object> loader) {
    CallScope scope = new CallScope(null);
    scope.loads.add(load);
    INNERMOST.set(scope);
    try {
      return loader.get();
    } catch (Throwable thrown) {
      load.fail();
      load.end();
      throw thrown;
    } finally {
      INNERMOST.set(scope.outer);
    }
  }

  /** Returns whether an annotation's key begins with its method's first argument. */
  static boolean beginsWithArgument(CacheKey key) {
    CallScope scope = ofAnnotation();
    return scope != null && key.id() != null && key.id().equals(scope.firstArgument);
  }

  /** Returns whether any transaction around the interceptor was begun for this very call. */
  boolean ownsItsTransaction() {
    return !callerHasTransaction;
  }

  /** Keeps a load open until the call ends, and stores its value if the call succeeds. */
  void storeAtEnd(OpenLoad load, Runnable store) {
    unstored.put(load, store);
  }

  /** Returns the evictions of each call that the thread is inside. */
  static List<CallEvictions> openCalls() {
    List<CallEvictions> all = new ArrayList<>();
    for (CallScope scope = INNERMOST.get(); scope != null; scope = scope.outer) {
      all.add(scope.evictions);
    }
    return all;
  }

  /** A call as the interceptor gets it, which notes when the interceptor passes it on. */
  private record Onward(MethodInvocation call, CallScope scope) implements MethodInvocation {
    @Override
    public @Nullable Object proceed() throws Throwable {
      return scope.at(Place.INSIDE_INTERCEPTOR, call::proceed);
    }

    @Override
    public Method getMethod() {
      return call.getMethod();
    }

    @Override
    public @Nullable Object[] getArguments() {
      return call.getArguments();
    }

    @Override
    public @Nullable Object getThis() {
      return call.getThis();
    }

    @Override
    public AccessibleObject getStaticPart() {
      return call.getStaticPart();
    }
  }
}
