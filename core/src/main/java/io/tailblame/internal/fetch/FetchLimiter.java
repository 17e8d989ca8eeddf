package io.tailblame.internal.fetch;

import io.tailblame.policy.Allocation;
import io.tailblame.time.Clock;
import java.util.List;

/**
 * Holds this server's fetches in flight to a budget, on average, while a backend is past its
 * ceiling. The backend's own queue then stays short, so the fetches that are sent are quick, and
 * only the excess waits. Guarded by its {@link Fetcher}, but for {@link #isOn}.
 *
 * <p>A fleet often has more servers than the backend has workers, so a budget may be a fraction.
 * Time spent under it is saved as slack, which lets later fetches go over. A budget counts fetches
 * in flight and not fetches a second, so it loosens by itself when the backend recovers. Fetches
 * sent before it began are not charged to it, since they may be from an outage that is over. Nor is
 * anything held back while answers are prompt.
 *
 * <p>As slack runs out, fetches are held back in this order: those that are late already, those of
 * a page that needs several, those of a page that needs one, and those that many pages need.
 */
final class FetchLimiter {

  /** Slack, and debt, can reach the budget and this many fetches more. */
  private static final double BURST = 6;

  /** The part of full slack that a page needs for each miss after its first. */
  private static final double SLACK_A_MISS = 0.25;

  /** The part of full slack that is room to spare. */
  private static final double SPARE = 0.75;

  private static final double LATENCY_NEWS = 0.25;

  /**
   * Slack moves in turns of the backend's latency, or of this if that is longer or not yet timed. A
   * server in debt sends nothing, so it would not otherwise learn of a recovery for many seconds.
   */
  private static final double LONGEST_TURN_NANOS = 0.5e9;

  /** An answer in this part of the deadline met no queue worth shortening. */
  private static final double PROMPT = 0.01;

  private final Clock clock;
  private volatile boolean on;
  private double budget;
  private long beganNanos;
  private long lapsesNanos;
  private double slack;
  private long settledNanos;
  private int settledInFlight;

  /**
   * The fetches that may be in flight past the budget, while waits are {@linkplain
   * Allocation#briefWaitNanos brief}. It doubles each round trip. Lifting the limit at once would
   * flood a backend whose queue had just drained.
   */
  private int briefWindow;

  /**
   * The answers in a row that were {@link #PROMPT}. As many fetches may be in flight, whatever the
   * budget. One such answer proves little, since a backend may answer some keys with no queue.
   */
  private long promptAnswers;

  /** The recent time that a fetch takes, or 0 until one sent under this budget is answered. */
  private double latencyNanos;

  FetchLimiter(Clock clock) {
    this.clock = clock;
  }

  boolean isOn() {
    return on;
  }

  /** Sets the mean fetches in flight, or lifts the limit if that is 0. */
  void limit(double fetches) {
    long nowNanos = clock.nanos();
    if (!on) {
      slack = 0;
      latencyNanos = 0;
      beganNanos = nowNanos;
      settledNanos = nowNanos;
    }
    budget = fetches;
    lapsesNanos = nowNanos + Allocation.BUDGETS_LAST_NANOS;
    on = fetches > 0;
  }

  void lapseIfDue(long nowNanos) {
    if (on && nowNanos - lapsesNanos >= 0) {
      on = false;
    }
  }

  void answered(long tookNanos, long deadlineNanos, long nowNanos) {
    if (on && tookNanos <= nowNanos - beganNanos) {
      double news = latencyNanos == 0 ? 1 : LATENCY_NEWS;
      latencyNanos += news * (Math.max(1, tookNanos) - latencyNanos);
    }
    double meanNanos = on && latencyNanos > 0 ? latencyNanos : tookNanos;
    boolean brief = meanNanos < Allocation.briefWaitNanos(deadlineNanos);
    briefWindow = brief ? Math.min(briefWindow + 1, 2 * settledInFlight + 1) : 0;
    promptAnswers = tookNanos < PROMPT * deadlineNanos ? promptAnswers + 1 : 0;
  }

  /** Accounts for the time since the last call, all through which this many were in flight. */
  void settle(int inFlight) {
    settledInFlight = inFlight;
    if (on) {
      long nowNanos = clock.nanos();
      double turnNanos =
          latencyNanos == 0 ? LONGEST_TURN_NANOS : Math.min(LONGEST_TURN_NANOS, latencyNanos);
      double turns = (nowNanos - settledNanos) / turnNanos;
      double least = latencyNanos == 0 ? 0 : -fullSlack();
      slack = Math.max(least, Math.min(fullSlack(), slack + (budget - inFlight) * turns));
      settledNanos = nowNanos;
    }
  }

  /**
   * Returns whether a batch may join the fetches in flight. It goes whole, since so does a page.
   */
  boolean admits(List<Flight> batch, int inFlight) {
    boolean hot = batch.stream().anyMatch(Flight::isHot);
    return hasRoom(hot ? -SPARE : Math.min(SPARE, SLACK_A_MISS * (batch.size() - 1)), inFlight);
  }

  /** Returns whether a fetch that has been held back may go. */
  boolean hasRoomToSpare(int inFlight) {
    settle(inFlight);
    return hasRoom(SPARE, inFlight);
  }

  private boolean hasRoom(double part, int inFlight) {
    return !on
        || inFlight < promptAnswers
        || inFlight < briefWindow
        || budget + slack - inFlight > part * fullSlack();
  }

  private double fullSlack() {
    return BURST + budget;
  }
}
