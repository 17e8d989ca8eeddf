package io.tailblame.spring.cache;

import static org.springframework.transaction.support.TransactionSynchronizationManager.getSynchronizations;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isSynchronizationActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronization;

/**
 * Makes evictions known: here at once, and to other instances through the change table. In a
 * transaction their rows commit with the write, so no crash can part the two. Thread-safe.
 */
final class Announcer {
  private final @Nullable AppChangeTables table;

  Announcer(@Nullable AppChangeTables table) {
    this.table = table;
  }

  void announce(Eviction eviction, boolean onlyAtCommit) {
    eviction.dropHere();
    if (!isSynchronizationActive() || !isActualTransactionActive()) {
      insertApart(List.of(eviction));
      return;
    }
    Pending pending = pending();
    if (pending == null) {
      pending = new Pending();
      registerSynchronization(pending);
    }
    pending.add(eviction);
    if (!onlyAtCommit) {
      pending.evenAtRollback.add(eviction);
    }
  }

  /** Returns whether the thread's transaction has evicted from a cache, and so must not read it. */
  boolean isChanging(TailblameCache cache) {
    Pending pending = isSynchronizationActive() ? pending() : null;
    return pending != null && pending.caches.contains(cache);
  }

  private static @Nullable Pending pending() {
    for (TransactionSynchronization hook : getSynchronizations()) {
      if (hook instanceof Pending pending) {
        return pending;
      }
    }
    return null;
  }

  private void insertApart(Collection<Eviction> evictions) {
    if (table != null && !evictions.isEmpty()) {
      table.insertApart(evictions);
    }
  }

  /** The evictions of one transaction. */
  private final class Pending implements TransactionSynchronization {
    private final Set<TailblameCache> caches = new HashSet<>();
    private final Set<Eviction> all = new LinkedHashSet<>();
    private final Set<Eviction> evenAtRollback = new LinkedHashSet<>();
    private final Set<Eviction> unsent = new LinkedHashSet<>();

    void add(Eviction eviction) {
      caches.add(eviction.cache());
      all.add(eviction);
      unsent.add(eviction);
    }

    /** Runs before the app's own hooks, which may be slow or may read the cache. */
    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void beforeCommit(boolean readOnly) {
      if (table != null && !readOnly && table.insertInTransaction(unsent)) {
        unsent.clear();
      }
    }

    @Override
    public void afterCommit() {
      all.forEach(Eviction::dropHere);
    }

    /** After a rollback the rows are gone, but an inner transaction's write may have stayed. */
    @Override
    public void afterCompletion(int status) {
      all.forEach(Eviction::dropHere);
      insertApart(status == STATUS_COMMITTED ? unsent : evenAtRollback);
    }
  }
}
