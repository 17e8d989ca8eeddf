package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;

/**
 * Tells the operator that entries lost in a feed's reset are being fetched again, for as long as
 * they are a tenth of the values that arrive. Its {@link Freshness} guards it.
 */
final class Refill {
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);
  private static final int NOTABLE_DIVISOR = 10;

  private final BackendRecorder recorder;
  private long windowEndsNanos = Long.MAX_VALUE;
  private long arrivals;
  private long refills;

  Refill(BackendRecorder recorder) {
    this.recorder = recorder;
  }

  void begin(String reason, long nowNanos) {
    recorder.count(Counter.FEED_RESETS);
    recorder.begin(Condition.REFILLING, "its feed was reset: " + reason);
    startWindow(nowNanos);
  }

  void arrived(boolean replacesLostEntry) {
    arrivals++;
    if (replacesLostEntry) {
      refills++;
      recorder.count(Counter.REFILLS);
    }
  }

  boolean isUnderWay() {
    return windowEndsNanos != Long.MAX_VALUE;
  }

  void tick(long nowNanos) {
    if (nowNanos < windowEndsNanos) {
      return;
    }
    if (refills * NOTABLE_DIVISOR > arrivals) {
      startWindow(nowNanos);
    } else {
      windowEndsNanos = Long.MAX_VALUE;
      recorder.end(Condition.REFILLING);
    }
  }

  private void startWindow(long nowNanos) {
    windowEndsNanos = nowNanos + WINDOW_NANOS;
    arrivals = 0;
    refills = 0;
  }
}
