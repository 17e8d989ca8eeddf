package io.tailblame.lab.micro;

import io.tailblame.internal.store.Usage;

/**
 * A read-through cache of {@link Values} whose backends answer at once. An id picks its backend.
 */
interface Contender extends AutoCloseable {
  /** Looks up pages for one thread. */
  @FunctionalInterface
  interface Session {
    /** Looks up every id and checks its value. Returns how many had to be fetched. */
    int page(long[] ids);
  }

  static int backendOf(long id, int backends) {
    return (int) (id % backends);
  }

  Session session();

  /** Forgets an id, as if it had been written. */
  void drop(long id);

  /** Gives each backend this part of the capacity. They start equal. */
  void share(double[] parts);

  Usage usage(int backend);

  @Override
  void close();
}
