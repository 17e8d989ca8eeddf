package io.tailblame.spring;

import io.tailblame.source.Transactions;

/** Tells the cache when each Spring transaction that the calling thread is in ends. */
public final class SpringTransactions implements Transactions {
  @Override
  public void afterCurrent(Runnable task) {
    OpenTransaction.afterEach(task);
  }
}
