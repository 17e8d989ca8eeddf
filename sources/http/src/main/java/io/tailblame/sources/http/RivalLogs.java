package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds out that a service keeps more than one log at a time, as two instances behind a balancer
 * may. Neither log then names every write. Any thread may call it.
 *
 * <p>After a restart the old epoch is never seen again. So two epochs are rivals if each answered a
 * request that was sent after the other had been seen.
 */
final class RivalLogs {
  static final String REASON =
      "the service answers from more than one log, so neither names every write; make all its"
          + " instances share one log and one epoch";

  private static final int MAX_EPOCHS = 64;

  /**
   * A balancer may keep a server on one instance for a while. So the feed is doubted for longer,
   * the longer the two have been seen side by side.
   */
  private static final long DOUBT_FACTOR = 4;

  private static final long LEAST_DOUBT_NANOS = SECONDS.toNanos(15);
  private static final long MOST_DOUBT_NANOS = MINUTES.toNanos(5);

  /** An epoch had begun by the first instant, and had not ended by the second. */
  private record Life(long begunNanos, long aliveNanos) {}

  /** The epoch that was longest out of use comes first. */
  private final Map<Long, Life> epochs = new LinkedHashMap<>(16, 0.75f, true);

  private long doubtedUntilNanos = Long.MIN_VALUE;

  /**
   * Notes an answer in an epoch.
   *
   * @param aliveNanos an instant that the answer is not older than, or {@link Long#MIN_VALUE}
   */
  synchronized void note(long epoch, long aliveNanos, long nowNanos) {
    Life known = epochs.get(epoch);
    Life life =
        known == null
            ? new Life(nowNanos, aliveNanos)
            : new Life(known.begunNanos(), Math.max(known.aliveNanos(), aliveNanos));
    epochs.remove(epoch);
    epochs.values().forEach(other -> compare(life, other));
    epochs.put(epoch, life);
    if (epochs.size() > MAX_EPOCHS) {
      epochs.remove(epochs.keySet().iterator().next());
    }
  }

  private void compare(Life one, Life other) {
    if (one.aliveNanos() > other.begunNanos() && other.aliveNanos() > one.begunNanos()) {
      long lastNanos = Math.min(one.aliveNanos(), other.aliveNanos());
      long sharedNanos = lastNanos - Math.max(one.begunNanos(), other.begunNanos());
      long doubtNanos =
          Math.min(MOST_DOUBT_NANOS, Math.max(LEAST_DOUBT_NANOS, DOUBT_FACTOR * sharedNanos));
      doubtedUntilNanos = Math.max(doubtedUntilNanos, lastNanos + doubtNanos);
    }
  }

  /** Returns whether two logs were seen too lately to believe either. */
  synchronized boolean found(long nowNanos) {
    return nowNanos < doubtedUntilNanos;
  }
}
