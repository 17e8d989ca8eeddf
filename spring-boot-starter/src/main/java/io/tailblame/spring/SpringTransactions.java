package io.tailblame.spring;

import io.tailblame.source.Transactions;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Tells the cache when the Spring transaction of the calling thread ends. */
public final class SpringTransactions implements Transactions {
  @Override
  public void afterCurrent(Runnable task) {
    if (TransactionSynchronizationManager.isSynchronizationActive()) {
      TransactionSynchronizationManager.registerSynchronization(new AtEnd(task));
    }
  }

  /** Runs before the app's own hooks, which may be slow or may read the cache. */
  private static final class AtEnd implements TransactionSynchronization {
    private final Runnable task;
    private boolean ran;

    AtEnd(Runnable task) {
      this.task = task;
    }

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void afterCommit() {
      ran = true;
      task.run();
    }

    /** A commit that threw may still have taken effect. */
    @Override
    public void afterCompletion(int status) {
      if (!ran) {
        task.run();
      }
    }
  }
}
