package io.tailblame.lab.chaos;

import io.tailblame.lab.fleet.Node;
import java.util.List;

/**
 * Something that goes wrong and is later put right.
 *
 * @param hit the processes that it stops or keeps from their clients
 */
record Fault(String what, List<Node> hit, Runnable begin, Runnable end) {
  /** A fault with its place in a run. */
  record Timed(long atNanos, long lengthNanos, Fault fault) {
    long endNanos() {
      return atNanos + lengthNanos;
    }
  }

  Timed at(long atNanos, long lengthNanos) {
    return new Timed(atNanos, lengthNanos, this);
  }
}
