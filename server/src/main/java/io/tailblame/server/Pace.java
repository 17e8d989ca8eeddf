package io.tailblame.server;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Says how long a {@link Rehearsal} goes on. Only the rehearsal's thread calls it. */
interface Pace extends AutoCloseable {
  /** A method is optimised after 1,000 calls, and many are not called in every turn. */
  int TURNS = 2800;

  /** So many load the code and have it compiled once, and are played even past the limit. */
  int FEWEST_TURNS = 800;

  long OVERTIME_NANOS = SECONDS.toNanos(10);

  /**
   * Returns whether to play another turn. It may rest first.
   *
   * @param turns how many have been played
   * @param pooledTurns how many of those had peers to ask
   */
  boolean goesOn(int turns, int pooledTurns);

  /** Returns whether there is time for more than the paths of a page. */
  boolean hasTime();

  /** Says that the last turn has been played. */
  @Override
  void close();
}
