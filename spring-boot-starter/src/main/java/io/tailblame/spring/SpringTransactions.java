package io.tailblame.spring;

import io.tailblame.source.Transactions;
import java.util.OptionalLong;

/** Tells the cache when each Spring transaction that the calling thread is in ends. */
public final class SpringTransactions implements Transactions {
  @Override
  public void afterCurrent(Runnable task) {
    OpenTransaction.afterEach(task);
  }

  /** Returns when the thread's outermost transaction began. This is for tailblame's own use. */
  public static OptionalLong beganNanos() {
    return OpenTransaction.outermostBeganNanos();
  }
}
