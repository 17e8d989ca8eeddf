package io.tailblame.spring;

import static org.springframework.transaction.support.TransactionSynchronizationManager.getResourceMap;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getSynchronizations;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isSynchronizationActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import io.tailblame.time.Clock;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.TransactionSynchronization;

/**
 * A transaction that a thread is in, and the tasks that wait for its end.
 *
 * <p>A write may belong to any of the thread's transactions, but Spring takes hooks only for the
 * innermost. So each is hooked as it begins, through the {@link #LISTENER} on its manager. Those of
 * a manager that is not a bean are hooked when a task comes, and {@link UnseenTransactions} looks
 * after any around them.
 */
final class OpenTransaction implements TransactionSynchronization {
  static final TransactionExecutionListener LISTENER =
      new TransactionExecutionListener() {
        @Override
        public void beforeBegin(TransactionExecution transaction) {
          if (outermostBeganNanos().isEmpty()) {
            BEGAN_IN_SESSION.set(!getResourceMap().isEmpty());
          }
        }

        @Override
        public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
          if (failure != null) {
            return;
          }
          boolean inEmptyScope = EmptyScopes.hasSuspendedOne(transaction);
          if (isSynchronizationActive()) {
            hookCurrent(/* atItsStart= */ true, inEmptyScope);
          } else {
            INNERMOST.set(new OpenTransaction(innermost(), true, inEmptyScope, transaction));
          }
        }

        @Override
        public void afterCommit(TransactionExecution transaction, @Nullable Throwable failure) {
          endHookless(transaction);
        }

        @Override
        public void afterRollback(TransactionExecution transaction, @Nullable Throwable failure) {
          endHookless(transaction);
        }
      };

  private static final ThreadLocal<@Nullable OpenTransaction> INNERMOST = new ThreadLocal<>();
  private static final ThreadLocal<Boolean> BEGAN_IN_SESSION = ThreadLocal.withInitial(() -> false);

  private final @Nullable OpenTransaction outer;
  private final boolean hookedAtItsStart;
  private final boolean inEmptyScope;
  private final long hookedNanos = Clock.SYSTEM.nanos();

  /** Is set if its manager takes no hooks, so that only the listener hears of its end. */
  private final @Nullable TransactionExecution hookless;

  /** Spring also takes hooks in a scope with no transaction, such as {@code NOT_SUPPORTED}. */
  private final boolean real;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** JTA may end it on another thread. */
  private volatile boolean ended;

  private OpenTransaction(
      @Nullable OpenTransaction outer,
      boolean hookedAtItsStart,
      boolean inEmptyScope,
      @Nullable TransactionExecution hookless) {
    this.hookless = hookless;
    this.real = hookless != null || isActualTransactionActive();
    this.inEmptyScope = inEmptyScope;
    this.outer = outer;
    this.hookedAtItsStart = hookedAtItsStart;
  }

  /** Runs the task at the end of every transaction that the calling thread is in. */
  static void afterEach(Runnable task) {
    hookCurrent(/* atItsStart= */ false, /* inEmptyScope= */ false);
    if (innermost() == null) {
      // A manager that takes no hooks, and is no bean, shows only on the stack.
      UnseenTransactions.repeatIfInMoreThan(
          EmptyScopes.annotated(/* innermostToo= */ true), List.of(task));
    }
    for (OpenTransaction each = innermost(); each != null; each = each.realOuter()) {
      each.tasks.add(task);
    }
  }

  /** Returns when the outermost began, of the thread's transactions whose start was seen. */
  static OptionalLong outermostBeganNanos() {
    OptionalLong began = OptionalLong.empty();
    for (OpenTransaction each = innermost(); each != null; each = each.outer) {
      began = each.real && each.hookedAtItsStart ? OptionalLong.of(each.hookedNanos) : began;
    }
    return began;
  }

  static boolean outermostBeganInSession() {
    return BEGAN_IN_SESSION.get();
  }

  private static void hookCurrent(boolean atItsStart, boolean inEmptyScope) {
    OpenTransaction known = innermost();
    if (isSynchronizationActive() && (known == null || !getSynchronizations().contains(known))) {
      OpenTransaction hooked = new OpenTransaction(known, atItsStart, inEmptyScope, null);
      registerSynchronization(hooked);
      INNERMOST.set(hooked);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static void endHookless(TransactionExecution transaction) {
    for (OpenTransaction each = innermost(); each != null; each = each.outer) {
      if (each.hookless == transaction) {
        each.afterCompletion(STATUS_UNKNOWN);
      }
    }
  }

  /** Forgets those that have ended, and returns the next. */
  private static @Nullable OpenTransaction innermost() {
    OpenTransaction open = INNERMOST.get();
    while (open != null && open.ended) {
      open = open.outer;
    }
    INNERMOST.set(open);
    return open;
  }

  /** Runs before the app's own hooks, which may be slow or may read the cache. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public void afterCommit() {
    tasks.forEach(Runnable::run);
    if (hookedAtItsStart) {
      passOn(); // Spring began it, so that was the real commit.
    }
  }

  /**
   * Runs the tasks whatever the outcome. A commit that threw may have taken effect, and in a JTA
   * transaction that Spring only joined, the real one comes only now.
   */
  @Override
  public void afterCompletion(int status) {
    ended = true;
    var unused = innermost();
    tasks.forEach(Runnable::run);
    passOn();
  }

  /** Lets go of the tasks. An outer transaction that has no hook may still need them. */
  private void passOn() {
    if (!tasks.isEmpty() && (realOuter() == null || !hookedAtItsStart)) {
      // An empty scope that ends with an exception would find itself among them.
      int empty = Math.max(EmptyScopes.annotated(/* innermostToo= */ real), inEmptyScope ? 1 : 0);
      UnseenTransactions.repeatIfInMoreThan(outerCount() + empty, List.copyOf(tasks));
    }
    tasks.clear();
  }

  private int outerCount() {
    OpenTransaction next = realOuter();
    return next == null ? 0 : 1 + next.outerCount();
  }

  /** Passes over empty scopes, which hold no write of an inner transaction. */
  private @Nullable OpenTransaction realOuter() {
    return outer == null || outer.real ? outer : outer.realOuter();
  }
}
