package io.tailblame.spring;

import io.tailblame.source.Transactions;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;

/**
 * Tells the cache when each Spring transaction that the calling thread is in ends. Its static
 * methods are for tailblame's own use.
 */
public final class SpringTransactions implements Transactions {
  @Override
  public void afterCurrent(Runnable task) {
    OpenTransaction.afterEach(task);
  }

  /** Returns when the thread's outermost transaction began. */
  public static OptionalLong beganNanos() {
    return OpenTransaction.outermostBeganNanos();
  }

  /** Returns whether that transaction began in an older session, such as one open for a view. */
  public static boolean beganInSession() {
    return OpenTransaction.outermostBeganInSession();
  }

  /** Returns what adds a listener to each transaction manager that is a bean. */
  public static BeanPostProcessor addingToManagers(TransactionExecutionListener listener) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessBeforeInitialization(Object bean, String name) {
        if (bean instanceof AbstractPlatformTransactionManager manager) {
          // The app may have given it a list that cannot be added to.
          var listeners = new ArrayList<>(manager.getTransactionExecutionListeners());
          listeners.add(listener);
          manager.setTransactionExecutionListeners(listeners);
        }
        return bean;
      }
    };
  }
}
