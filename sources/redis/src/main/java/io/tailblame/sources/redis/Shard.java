package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.time.Clock;

/**
 * What fetches from one node of a cluster. Any thread may call it.
 *
 * <p>A key that is sent to a frozen node holds a place in its backend's {@code max_fetches} for
 * seconds. So it counts the keys that have gone unanswered, before they leave other nodes no place.
 */
final class Shard {
  private static final int MAX_UNANSWERED_KEYS = 64;
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);
  private static final long TRY_EVERY_NANOS = SECONDS.toNanos(1);

  final OpenSource source;
  private int unansweredKeys;
  private long firstSentNanos;
  private long lastSentNanos;

  Shard(OpenSource source) {
    this.source = source;
  }

  /** Returns whether to send it more keys, and if so counts them. */
  synchronized boolean admit(int keys, boolean answeredSurvey) {
    long nowNanos = Clock.SYSTEM.nanos();
    boolean isSilent =
        !answeredSurvey
            && unansweredKeys == MAX_UNANSWERED_KEYS
            && nowNanos - firstSentNanos > PATIENCE_NANOS;
    if (isSilent && nowNanos - lastSentNanos < TRY_EVERY_NANOS) {
      return false;
    }
    firstSentNanos = unansweredKeys == 0 ? nowNanos : firstSentNanos;
    lastSentNanos = nowNanos;
    unansweredKeys = Math.min(MAX_UNANSWERED_KEYS, unansweredKeys + keys);
    return true;
  }

  synchronized void noteAnswer() {
    unansweredKeys = 0;
  }
}
