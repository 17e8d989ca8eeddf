package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.time.Clock;

/**
 * Limits the ports that closed connections hold. Any thread may call it.
 *
 * <p>A connection that we close in the usual way holds its port for a minute, and Linux has 28,000
 * for each address. A reset holds none, but some services log each reset. So only the closes beyond
 * a hundred a second are resets.
 */
final class PortBudget {
  static final PortBudget PROCESS = new PortBudget();

  private static final int CLOSES_A_SECOND = 100;

  private long second;
  private int closes;

  private PortBudget() {}

  /** Returns whether one more closed connection may hold its port. */
  synchronized boolean tryHold() {
    long now = NANOSECONDS.toSeconds(Clock.SYSTEM.nanos());
    closes = now == second ? closes + 1 : 1;
    second = now;
    return closes <= CLOSES_A_SECOND;
  }
}
