package io.tailblame.source;

import java.util.List;
import java.util.ServiceLoader;

/**
 * A transaction manager, found by {@link ServiceLoader}. The Spring Boot starter provides Spring's.
 * A change that is announced inside one of its transactions is announced again when that ends.
 */
public interface Transactions {
  /**
   * Runs {@code task} once each transaction that the calling thread is in has ended, whatever the
   * outcome. Does nothing if the thread is in none. The task may be run more often, on any thread.
   */
  void afterCurrent(Runnable task);

  /** Gives {@code task} to each manager on the class path. */
  static void afterAny(Runnable task) {
    class Installed {
      static final List<Transactions> ALL =
          ServiceLoader.load(Transactions.class, Transactions.class.getClassLoader()).stream()
              .map(ServiceLoader.Provider::get)
              .toList();
    }
    for (Transactions manager : Installed.ALL) {
      manager.afterCurrent(task);
    }
  }
}
