package io.tailblame.spring.cache;

import static org.springframework.transaction.TransactionDefinition.ISOLATION_READ_UNCOMMITTED;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getCurrentTransactionIsolationLevel;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getResourceMap;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import org.springframework.transaction.support.ResourceHolder;

/** Knows whether a thread may be given rows that a rollback ends, with no eviction. */
final class UncommittedReads {
  /**
   * Spring's holders of the sessions that have read such rows. A request's session remembers its
   * entities after the transaction, on whichever thread it goes on.
   */
  private static final Set<Object> SESSIONS =
      Collections.newSetFromMap(Caffeine.newBuilder().weakKeys().<Object, Boolean>build().asMap());

  private UncommittedReads() {}

  /** Takes note of the transaction that the thread has just begun. */
  static void noteTransaction() {
    if (isTransactionsLevel()) {
      CallScope.noteRead(OpenLoad.UNCOMMITTED, Long.MAX_VALUE);
      getResourceMap().values().stream()
          .filter(ResourceHolder.class::isInstance)
          .forEach(SESSIONS::add);
    }
  }

  static boolean arePossible() {
    return isTransactionsLevel() || getResourceMap().values().stream().anyMatch(SESSIONS::contains);
  }

  private static boolean isTransactionsLevel() {
    return Objects.equals(getCurrentTransactionIsolationLevel(), ISOLATION_READ_UNCOMMITTED);
  }
}
