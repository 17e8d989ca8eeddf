package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.Eviction.queue;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getResourceMap;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getSynchronizations;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isCurrentTransactionReadOnly;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isSynchronizationActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.expression.Expression;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronization;

/**
 * The evictions of one transaction. Their rows commit with its write, so no crash can part the two.
 * A {@link Forewarning} covers any that it cannot carry. It belongs to the transaction's thread.
 */
final class TransactionEvictions implements TransactionSynchronization {
  /** Spring tells a listener of a commit only after all the app's hooks, which may evict too. */
  static final TransactionExecutionListener LISTENER =
      new TransactionExecutionListener() {
        @Override
        public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
          TransactionEvictions begun =
              failure == null && transaction.isNewTransaction() ? hook() : null;
          if (begun != null) {
            begun.hasListener = true;
            UncommittedReads.noteTransaction();
          }
        }

        @Override
        public void beforeCommit(TransactionExecution transaction) {
          TransactionEvictions ending = transaction.isNewTransaction() ? current() : null;
          if (ending != null) {
            ending.beginCommit();
          }
        }
      };

  private static final Expression JPA_IS_ACTIVE =
      new SpelExpressionParser().parseExpression("entityManager.transaction.active");

  private enum Phase {
    OPEN,
    /** JPA's callbacks may evict now, before the database has committed or after. */
    COMMITTING,
    COMMITTED
  }

  private final Set<TailblameCache> caches = new HashSet<>();
  private final Set<Eviction> all = new LinkedHashSet<>();
  private final Set<Eviction> evenAtRollback = new LinkedHashSet<>();
  private final Set<Eviction> unsent = new LinkedHashSet<>();
  private final List<Eviction> last = new ArrayList<>();

  /** Those that came during the commit. Their rows may be in a transaction that nobody commits. */
  private final Set<Eviction> late = new LinkedHashSet<>();

  /** What stores each put, once its write is known to have committed. */
  private final Map<Eviction, Runnable> puts = new LinkedHashMap<>();

  private final Forewarning forewarning = new Forewarning();
  private Phase phase = Phase.OPEN;
  private boolean hasListener;
  private volatile boolean hasEnded;

  /** Makes an eviction known: here at once, and to other instances through the change table. */
  static void announce(Eviction eviction, boolean onlyAtCommit) {
    TransactionEvictions transaction = hook();
    if (transaction != null && transaction.phase != Phase.COMMITTED) {
      transaction.add(eviction, onlyAtCommit);
    } else {
      eviction.dropHere();
      // A hook that runs after a commit can still write on its connection, which commits later.
      var unused = insert(List.of(eviction), Phase.COMMITTED);
      queue(List.of(eviction));
    }
  }

  /** Stores a put now, or else if the thread's transaction commits. */
  static void putOnceCommitted(Eviction ofKey, Runnable store) {
    TransactionEvictions transaction = hook();
    if (transaction == null) {
      store.run();
    } else if (transaction.phase == Phase.OPEN) {
      transaction.puts.put(ofKey, store);
    }
  }

  /** Bars those of the thread's puts that an eviction covers, and that are not its own call's. */
  static void overtakePuts(Eviction eviction, @Nullable CallEvictions by) {
    CallScope.openCalls().stream()
        .filter(call -> !call.equals(by))
        .forEach(call -> call.noteInner(eviction));
    TransactionEvictions transaction = current();
    if (transaction != null && eviction.change().equals(CacheKey.EVERY_KEY)) {
      transaction.puts.keySet().removeIf(put -> put.cache().equals(eviction.cache()));
    } else if (transaction != null) {
      transaction.puts.remove(eviction);
    }
  }

  /** Has a row sent after all those of the thread's transaction, however that ends. */
  static void sendAtEnd(Eviction row) {
    TransactionEvictions transaction = hook();
    if (transaction != null) {
      transaction.last.add(row);
    } else {
      queue(List.of(row));
    }
  }

  /** Returns whether the thread's transaction is yet to commit. That commit will then be seen. */
  static boolean isOpen() {
    TransactionEvictions transaction = hook();
    return transaction != null && transaction.phase != Phase.COMMITTED;
  }

  /** Returns whether the thread's transaction has evicted from a cache, and so must not read it. */
  static boolean isChanging(TailblameCache cache) {
    TransactionEvictions transaction = current();
    return transaction != null && transaction.caches.contains(cache);
  }

  private static @Nullable TransactionEvictions current() {
    if (isSynchronizationActive()) {
      for (TransactionSynchronization hook : getSynchronizations()) {
        if (hook instanceof TransactionEvictions found) {
          return found;
        }
      }
    }
    return null;
  }

  private static @Nullable TransactionEvictions hook() {
    TransactionEvictions transaction = current();
    if (transaction == null && isSynchronizationActive() && isActualTransactionActive()) {
      transaction = new TransactionEvictions();
      registerSynchronization(transaction);
    }
    return transaction;
  }

  private void add(Eviction eviction, boolean onlyAtCommit) {
    caches.add(eviction.cache());
    all.add(eviction);
    if (onlyAtCommit) {
      eviction.noteForPuts();
    } else {
      eviction.dropHere();
      evenAtRollback.add(eviction);
    }
    unsent.add(eviction);
    if (phase == Phase.COMMITTING) {
      late.add(eviction);
      if (!hasJpaCommitted()) {
        carry(List.of(eviction));
      }
    }
  }

  /** A statement would then begin a transaction, on a connection that the session may keep. */
  private static boolean hasJpaCommitted() {
    return getResourceMap().values().stream()
        .filter(
            it -> it.getClass().getName().equals("org.springframework.orm.jpa.EntityManagerHolder"))
        .anyMatch(it -> Boolean.FALSE.equals(isActive(it)));
  }

  /** The app may lack JPA's classes. */
  private static @Nullable Object isActive(Object session) {
    try {
      return ((ResourceHolderSupport) session).isSynchronizedWithTransaction()
          ? JPA_IS_ACTIVE.getValue(session)
          : null;
    } catch (RuntimeException underJta) {
      return null;
    }
  }

  /** A transaction that commits during an evicting call may hold part of that call's write. */
  private void beginCommit() {
    if (!isCurrentTransactionReadOnly()) {
      ofOpenCalls().forEach(eviction -> add(eviction, true));
    }
    phase = Phase.COMMITTING;
    carry(List.copyOf(unsent));
  }

  private void carry(List<Eviction> evictions) {
    List<Eviction> inserted = insert(evictions, phase);
    inserted.forEach(unsent::remove);
    dropUntilEnded(inserted.stream().filter(it -> it.cache().puts.areMade()).toList());
    if (!isCurrentTransactionReadOnly()) {
      forewarning.begin(evictions.stream().filter(unsent::contains).toList());
    }
  }

  /** The feed passes over these rows, and a commit can take effect long before its reply comes. */
  private void dropUntilEnded(List<Eviction> signed) {
    if (!signed.isEmpty()) {
      delayedExecutor(1, SECONDS, Runnable::run)
          .execute(
              () -> {
                if (!hasEnded) {
                  signed.forEach(Eviction::dropHere);
                  dropUntilEnded(signed);
                }
              });
    }
  }

  private static List<Eviction> ofOpenCalls() {
    return CallScope.openCalls().stream().flatMap(call -> call.soFar().stream()).toList();
  }

  /** Returns those whose rows are now in the thread's transaction. */
  private static List<Eviction> insert(Collection<Eviction> evictions, Phase phase) {
    List<Eviction> inserted = new ArrayList<>();
    if (isActualTransactionActive() && !isCurrentTransactionReadOnly()) {
      Eviction.byApp(evictions)
          .forEach(
              (tables, own) -> {
                if (tables.insertInTransaction(own, phase == Phase.COMMITTED)) {
                  inserted.addAll(own);
                }
              });
    }
    return inserted;
  }

  /** Runs before the app's own hooks, which may be slow or may read the cache. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  /** A statement may now commit by itself, and Spring tells nobody. */
  @Override
  public void suspend() {
    puts.clear(); // This transaction will not hear of what the next one evicts.
    List<Eviction> open = ofOpenCalls();
    CallScope.openCalls().forEach(CallEvictions::noteSuspension);
    all.addAll(open);
    evenAtRollback.addAll(open);
    forewarning.begin(open);
  }

  @Override
  public void resume() {
    forewarning.pause();
  }

  @Override
  public void beforeCommit(boolean readOnly) {
    if (!hasListener) {
      beginCommit();
    }
  }

  @Override
  public void afterCommit() {
    CallScope.openCalls().forEach(call -> call.noteCommitOf(all));
    all.forEach(Eviction::dropHere);
    if (unsent.stream().anyMatch(it -> it.cache().changeTables() != null)) {
      doubtPuts(); // PostgreSQL refuses the rows, and yet takes the commit, of a failed
      // transaction.
    }
    unsent.addAll(late);
    late.clear();
    queue(unsent);
    if (hasListener) { // Otherwise Spring may only have joined it, and the real commit is to come.
      phase = Phase.COMMITTED;
      unsent.clear();
    }
  }

  /** After a rollback the rows are gone, but a write outside the transaction may have stayed. */
  @Override
  public void afterCompletion(int status) {
    hasEnded = true;
    forewarning.end();
    Set<Eviction> owed = status == STATUS_ROLLED_BACK ? evenAtRollback : all;
    owed.forEach(Eviction::dropHere);
    unsent.addAll(late);
    // A hold that was inserted has shared the write's fate, whatever that was.
    queue(
        owed.stream()
            .filter(it -> unsent.contains(it) || (status != STATUS_COMMITTED && !it.isHold()))
            .toList());
    queue(last);
    if (status != STATUS_COMMITTED) {
      doubtPuts();
      if (phase != Phase.OPEN) { // A commit that has thrown may take effect later.
        caches.forEach(cache -> cache.puts.doubtOwnRows());
      }
    }
    puts.values().forEach(Runnable::run);
  }

  @Override
  public void savepointRollback(Object savepoint) {
    doubtPuts();
  }

  private void doubtPuts() {
    puts.clear();
    CallScope.openCalls().forEach(CallEvictions::noteRollback);
  }
}
