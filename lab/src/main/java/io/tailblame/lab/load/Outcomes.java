package io.tailblame.lab.load;

/**
 * Takes what becomes of pages. Any thread may call it. A page's {@code dueNanos} counts from the
 * start of the scenario, and every other instant is on the caller's clock.
 */
interface Outcomes {
  /** A page's time came. */
  void due(long dueNanos);

  /** The load was late in sending a page, or had no room for it. */
  void late(long dueNanos);

  /** A lookup got, byte for byte, this version of its key. */
  void read(int server, int backend, long id, long version, long sentNanos, long arrivedNanos);

  /** A lookup got something that is no version of its key. */
  void wrong(int server, int backend, long id, String got, long arrivedNanos);

  /** A page that was sent ended, with or without its reply. */
  void ended(int server, long sentNanos, long endedNanos);

  void scored(int server, long dueNanos, long latencyNanos, int lookups, int failedLookups);
}
