package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.policy.Allocation;
import io.tailblame.time.Clock;

/**
 * This server's part of the fetches in flight that keep an overloaded backend busy with a short
 * queue. The controller sets it. Guarded by its {@link Fetcher}.
 *
 * <p>A fleet often has more servers than the backend has workers, so a budget may be a fraction,
 * and holds on average: time spent under it is saved as <b>slack</b>, and time over it is owed.
 *
 * <p>A budget is there to shorten a queue. So while waits are brief, each value widens a
 * <b>window</b> that the budget cannot narrow, up to twice the fetches in flight.
 */
final class Budget {
  /** Slack, and debt, can reach the budget and this many fetches more. */
  private static final double BURST = 6;

  /** One fetch of slack is one fetch in flight for this long. */
  private static final double TURN_NANOS = (double) MILLISECONDS.toNanos(100);

  private final Clock clock;
  private double fetches;
  private long endsNanos;
  private double slack;
  private long settledNanos;
  private double window;

  /** Only these can leave a debt: earlier fetches may be from an outage that is over. */
  private long sent;

  Budget(Clock clock) {
    this.clock = clock;
  }

  boolean isSet() {
    return fetches > 0;
  }

  /** Takes the controller's budget, or 0 for none. It lapses unless it is renewed. */
  void set(double next, boolean waitsAreBrief) {
    long nowNanos = clock.nanos();
    if (!isSet()) {
      window = waitsAreBrief ? 1 : 0;
      slack = 0;
      sent = 0;
      settledNanos = nowNanos;
    }
    fetches = next;
    endsNanos = nowNanos + Allocation.BUDGETS_LAST_NANOS;
  }

  void tick(long nowNanos) {
    if (isSet() && nowNanos - endsNanos >= 0) {
      fetches = 0;
    }
  }

  /** Must be called before the fetches in flight change from this number, by {@code more}. */
  void settle(int inFlight, int more) {
    if (isSet()) {
      long nowNanos = clock.nanos();
      double least = -Math.min(fullSlack(), (double) sent);
      slack += (fetches - inFlight) * (nowNanos - settledNanos) / TURN_NANOS;
      slack = Math.max(least, Math.min(fullSlack(), slack));
      settledNanos = nowNanos;
      sent += Math.max(0, more);
    }
  }

  /** Moves the window by a value whose fetch has yet to end. */
  void answered(int inFlight, boolean waitsAreBrief) {
    window = waitsAreBrief ? Math.max(window, Math.min(window + 1, 2 * inFlight + 1)) : 0;
  }

  /** Returns how many more keys may go now. */
  double room(int inFlight) {
    return isSet() ? Math.max(window - inFlight, Math.ceil(unused(inFlight))) : Integer.MAX_VALUE;
  }

  /**
   * Returns a price that is 0 with all the slack, and 1 as the budget runs out. Beyond that it
   * grows eightfold with each full slack, so that even hot keys turn too dear in the end.
   */
  double price(int inFlight) {
    if (!isSet() || window > inFlight) {
      return 0;
    }
    double part = unused(inFlight) / fullSlack();
    return part >= 0 ? Math.max(0, (1 - part) / (1 + part)) : Math.pow(8, -part);
  }

  private double unused(int inFlight) {
    settle(inFlight, 0);
    return fetches + slack - inFlight;
  }

  private double fullSlack() {
    return BURST + fetches;
  }
}
