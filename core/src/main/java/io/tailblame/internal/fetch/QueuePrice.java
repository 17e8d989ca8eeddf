package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The price that keeps a queue of the fleet's own making short, for as long as that queue lasts.
 * Guarded by its {@link Fetcher}.
 *
 * <pre>
 * price = level + gain × (expected wait ÷ aim − 1), where the level sums that error over time
 * </pre>
 *
 * <p>Every server sees the same queue, so all reach about the same price, with no word between
 * them.
 *
 * <p>A backend that has a queue serves all that it can. So if values come more slowly than a floor
 * while the wait stays long, the price is only leaving workers idle, and it ends. It thus takes
 * back little more than the fetches that the server has added. It also ends if the wait is stuck
 * above the aim, as at a backend that is slower than was thought.
 */
final class QueuePrice {
  private static final double FIRST_LEVEL = 0.3;
  private static final double IDLE_LEVEL = 0.05;
  private static final double GAIN = 0.3;
  private static final double GAIN_A_SECOND = 0.2;

  // The most error that counts toward the level, and toward the price at once.
  private static final double MOST_ERROR = 3;
  private static final double MOST_COMING_ERROR = 8;

  /** A queue that is about to be short raises the level by no more than this error would. */
  private static final double DRAINING_ERROR = 0.2;

  /** The level moves twice as fast once the backend has been idle, or too slow, for this long. */
  private static final double HASTE_NANOS = (double) MILLISECONDS.toNanos(300);

  /** A longer aim makes a slower loop, which needs a slower level. */
  private static final double QUICK_AIM_NANOS = (double) MILLISECONDS.toNanos(100);

  // The floor is a rate of fetches: this part of the usual rate, or of the best under the price.
  private static final double FLOOR_OF_USUAL = 0.8;
  private static final double FLOOR_OF_BEST = 0.5;

  // Credit is kept for this many fetches, and for this long at the floor.
  private static final double LEAST_CREDIT = 10;
  private static final double CREDIT_SECONDS = 1;

  /** A price needs this long to show in the wait, and in the rate of values. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(1);

  // A wait is stuck if its mean stays well over the aim, and moves little, for so many values and
  // so long.
  private static final double NEAR_AIM = 1.25;
  private static final double MOVED = 1.5;
  private static final int STUCK_VALUES = 16;
  private static final long STUCK_NANOS = SECONDS.toNanos(8);

  private final FetchWaits waits;
  private final long beganNanos;
  private double level = FIRST_LEVEL;
  private long movedNanos;
  private long busyNanos;
  private long shortNanos;
  private long sentNanos;
  private double floorPerSecond;
  private double stuckAtNanos;
  private long stuckSinceNanos;
  private int stuckValues;

  /** The values that have come above the floor. */
  private double credit;

  /** Takes the server's usual rate of fetches, and how many it has lately sent above that. */
  QueuePrice(FetchWaits waits, double usualPerSecond, double extra, long nowNanos) {
    this.waits = waits;
    this.floorPerSecond = FLOOR_OF_USUAL * usualPerSecond;
    this.credit = Math.max(LEAST_CREDIT, extra);
    this.beganNanos = nowNanos;
    this.movedNanos = nowNanos;
    this.busyNanos = nowNanos;
    this.shortNanos = nowNanos;
    this.sentNanos = nowNanos;
  }

  void sent(long nowNanos) {
    sentNanos = nowNanos;
  }

  /** Notes a value, after which the last few have this mean. */
  void answered(double meanNanos, double calmNanos, double aimNanos, long nowNanos) {
    // No delay lets the wait become calm again, so this price is working.
    boolean drained = waits.seenNanos(nowNanos) < (aimNanos + calmNanos) / 2;
    credit = drained ? fullCredit() : credit + 1;
    shortNanos = waits.seenNanos(nowNanos) < aimNanos ? nowNanos : shortNanos;
    boolean helps =
        meanNanos < NEAR_AIM * aimNanos
            || meanNanos < stuckAtNanos / MOVED
            || meanNanos > stuckAtNanos * MOVED;
    if (helps) {
      stuckAtNanos = meanNanos;
      stuckSinceNanos = nowNanos;
      stuckValues = 0;
    } else if (++stuckValues >= STUCK_VALUES && nowNanos - stuckSinceNanos > STUCK_NANOS) {
      credit = Double.NEGATIVE_INFINITY;
    }
  }

  /** Returns whether the wait has lately been short enough with no price. */
  boolean isIdle() {
    return level < IDLE_LEVEL;
  }

  /** Returns whether it has taken back all the extra fetches and the wait is still long. */
  boolean isSpent(double aimNanos, long nowNanos) {
    return credit < 0 && waits.seenNanos(nowNanos) > aimNanos;
  }

  /** Brings the level and the credit up to date, and returns the price. */
  double at(int inFlight, double calmNanos, double aimNanos, long nowNanos) {
    double seconds = (nowNanos - movedNanos) / 1e9;
    movedNanos = nowNanos;
    double seenNanos = waits.seenNanos(nowNanos);
    // A backend may slow down under the fetches that are still out.
    boolean backlogged = inFlight > 1 + floorPerSecond * seenNanos / 1e9;
    spendCredit(backlogged ? 0 : seconds, nowNanos);

    double error = Math.min(MOST_ERROR, seenNanos / aimNanos - 1);
    double comingError =
        Math.min(
            MOST_COMING_ERROR, waits.expectedNanos(inFlight, aimNanos, nowNanos) / aimNanos - 1);
    if (seenNanos > (aimNanos + calmNanos) / 2) {
      busyNanos = nowNanos;
    }

    double step =
        GAIN_A_SECOND * Math.max(1, level) * seconds * Math.min(1, QUICK_AIM_NANOS / aimNanos);
    if (error < 0) {
      double lowered = level + step * error * (1 + (nowNanos - busyNanos) / HASTE_NANOS);
      // Hung fetches can keep the coming error up, and only a negative level makes up for that.
      level = Math.max(lowered, Math.min(0, -GAIN * comingError));
    } else if (nowNanos - sentNanos < 2 * Math.max(aimNanos, waits.gapNanos())) {
      double haste = 1 + Math.max(0, nowNanos - shortNanos - SETTLING_NANOS) / HASTE_NANOS;
      level += step * haste * Math.min(error, Math.max(0, comingError) + DRAINING_ERROR);
    }
    return Math.max(0, level + GAIN * comingError);
  }

  private void spendCredit(double seconds, long nowNanos) {
    if (nowNanos - beganNanos > SETTLING_NANOS) {
      floorPerSecond = Math.max(floorPerSecond, FLOOR_OF_BEST * 1e9 / waits.gapNanos());
    }
    credit = Math.min(credit, fullCredit());
    credit -= floorPerSecond * seconds;
  }

  private double fullCredit() {
    return LEAST_CREDIT + CREDIT_SECONDS * floorPerSecond;
  }
}
