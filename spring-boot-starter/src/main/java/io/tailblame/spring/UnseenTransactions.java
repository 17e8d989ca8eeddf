package io.tailblame.spring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * Stands in for a hook on an outer transaction whose manager is not a bean. Spring gives no way to
 * reach that one, but its thread's stack shows that it is open. So its tasks are run again and
 * again, until the thread is seen to have left it. Any thread may call it.
 */
final class UnseenTransactions {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(250);

  /** A thread that goes straight from one transaction to the next may never be seen to leave. */
  private static final long LONGEST_NANOS = MINUTES.toNanos(5);

  /** The methods that are on a thread's stack for as long as a transaction is open. */
  private static final Set<String> SCOPES =
      Set.of(
          TransactionTemplate.class.getName() + ".execute",
          TransactionAspectSupport.class.getName() + ".invokeWithinTransaction");

  /** What one of those calls to end its own transaction, and not to run the app's code. */
  private static final Set<String> CLOSERS =
      Set.of(
          "commit",
          "rollbackOnException",
          "commitTransactionAfterReturning",
          "completeTransactionAfterThrowing");

  /** A transaction is past its commit once one of these has been called. */
  private static final Set<String> ENDS =
      Set.of(
          AbstractPlatformTransactionManager.class.getName() + ".triggerAfterCommit",
          AbstractPlatformTransactionManager.class.getName() + ".triggerAfterCompletion",
          OpenTransaction.class.getName() + ".endHookless");

  private record Repeat(List<Runnable> tasks, long sinceNanos) {}

  /** Also the lock. Each thread here has another that watches it. */
  private static final Map<Thread, List<Repeat>> WATCHED = new HashMap<>();

  private UnseenTransactions() {}

  /**
   * Repeats the tasks, if the calling thread is in more open transactions than those it knows of.
   */
  static void repeatIfInMoreThan(int known, List<Runnable> tasks) {
    Thread writer = Thread.currentThread();
    if (transactionsOf(writer) <= known) {
      return;
    }
    synchronized (WATCHED) {
      if (!WATCHED.containsKey(writer)) {
        Tasks.daemons("tailblame-transaction").newThread(() -> watch(writer)).start();
      }
      WATCHED
          .computeIfAbsent(writer, first -> new ArrayList<>())
          .add(new Repeat(tasks, Clock.SYSTEM.nanos()));
    }
  }

  private static void watch(Thread writer) {
    for (boolean more = true; more; ) {
      LockSupport.parkNanos(PAUSE_NANOS);
      long nowNanos = Clock.SYSTEM.nanos();
      long endedBeforeNanos = transactionsOf(writer) == 0 ? nowNanos : nowNanos - LONGEST_NANOS;
      List<Repeat> due;
      synchronized (WATCHED) {
        List<Repeat> repeats = WATCHED.getOrDefault(writer, new ArrayList<>());
        due = List.copyOf(repeats);
        repeats.removeIf(repeat -> repeat.sinceNanos() < endedBeforeNanos);
        more = !repeats.isEmpty();
        if (!more) {
          WATCHED.remove(writer);
        }
      }
      due.forEach(repeat -> repeat.tasks().forEach(Tasks::runLogged));
    }
  }

  private static long transactionsOf(Thread thread) {
    long open = 0;
    boolean ended = false;
    String callee = "";
    for (StackTraceElement frame : thread.getStackTrace()) {
      String method = frame.getClassName() + '.' + frame.getMethodName();
      if (SCOPES.contains(method)) {
        open += ended && CLOSERS.contains(callee) ? 0 : 1;
        ended = false;
      }
      ended |= ENDS.contains(method);
      callee = frame.getMethodName();
    }
    return open;
  }
}
