package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.FetchTimes;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether a backend answers this server. Its {@link Fetcher} guards it, but any thread may ask
 * whether it is ailing. A backend that answers, but cannot keep up, is an {@link Overload}.
 *
 * <pre>
 * state    begins when                                ends with        meanwhile
 * ailing   no timely value has followed a fetch       a timely value   peers are left to fetch
 * silent   many keys have each gone a whole           any answer       misses fail at once
 *          deadline with no answer of any kind
 * paused   it has put off several requests in a row   its own time     misses fail at once
 * </pre>
 *
 * <p>A server is ailing after twice the median fetch's time, but at least 3/8 of the deadline and
 * at most 9/10. That one rule covers a cut route, a slow route and a revoked login. The server that
 * fetches is the judge, since it sees its whole cell's misses for its keys: forty askers would each
 * have to find out the hard way. While it is ailing or silent, a few <b>trials</b> that no page
 * waits for find out when the trouble is over.
 */
public final class BackendHealth {
  private static final long NEVER = Long.MAX_VALUE;

  /** A server that has sent no fetch for this long is no longer ailing. */
  private static final long AILMENT_LASTS_NANOS = SECONDS.toNanos(10);

  /** Silence that is older news than this fails no lookup. */
  private static final long SILENCE_LASTS_NANOS = SECONDS.toNanos(1);

  /** Fewer could be just the keys that a hung shard holds. */
  private static final int KEYS_OF_A_SILENCE = 16;

  private static final int SILENT_TRIALS_A_DEADLINE = 10;
  private static final int REFUSALS_OF_A_PAUSE = 5;

  private final FetchTimes times;
  private volatile long ailingFromNanos = NEVER;
  private volatile long lastSentNanos;
  private long nextTrialNanos;

  /** The hashes of the first different keys that have been sent since the last answer. */
  private final long[] unanswered = new long[KEYS_OF_A_SILENCE];

  private int unansweredKeys;

  /** When the last of those was sent. */
  private long manySentNanos;

  private long silentFromNanos = NEVER;

  /** The first key of each request in a row that the backend has put off. */
  private final Set<Key> refused = new HashSet<>();

  private long pauseEndsNanos = Long.MIN_VALUE;

  BackendHealth(FetchTimes times) {
    this.times = times;
  }

  /** Returns whether this server is ailing now, or was at an instant since its last value. */
  public boolean isAiling(long nanos) {
    return nanos >= ailingFromNanos && nanos - lastSentNanos < AILMENT_LASTS_NANOS;
  }

  /** Returns whether the backend has been silent for longer than the waiter could wait. */
  boolean isSilentFor(Waiter waiter, long nowNanos) {
    return nowNanos >= silentFromNanos
        && nowNanos - lastSentNanos < SILENCE_LASTS_NANOS
        && nowNanos - manySentNanos > waiter.expiresNanos - nowNanos;
  }

  boolean isPaused(long nowNanos) {
    return refused.size() == REFUSALS_OF_A_PAUSE && nowNanos < pauseEndsNanos;
  }

  void sent(Key key, long deadlineNanos, long nowNanos) {
    if (ailingFromNanos == NEVER || nowNanos - lastSentNanos >= AILMENT_LASTS_NANOS) {
      ailingFromNanos = nowNanos + patienceNanos(deadlineNanos);
    }
    if (nowNanos >= silentFromNanos && nowNanos - lastSentNanos >= SILENCE_LASTS_NANOS) {
      heard();
    }
    lastSentNanos = nowNanos;
    if (unansweredKeys < KEYS_OF_A_SILENCE) {
      addUnanswered(key.hash());
      manySentNanos = nowNanos;
    } else if (silentFromNanos == NEVER && nowNanos - manySentNanos > deadlineNanos) {
      // If this server was stopped until now, it needs a moment to read what has arrived.
      silentFromNanos = nowNanos + deadlineNanos / 10;
    }
  }

  private void addUnanswered(long hash) {
    for (int i = 0; i < unansweredKeys; i++) {
      if (unanswered[i] == hash) {
        return;
      }
    }
    unanswered[unansweredKeys++] = hash;
  }

  /** Notes a value. */
  void answered(long tookNanos, boolean othersOutstanding, long deadlineNanos, long nowNanos) {
    heard();
    notPutOff();
    if (tookNanos < timelyNanos(deadlineNanos)) {
      ailingFromNanos = othersOutstanding ? nowNanos + patienceNanos(deadlineNanos) : NEVER;
    }
  }

  /** Notes an error. One that comes late, as a timeout does, is no answer. */
  void failed(Failure failure, long tookNanos, long deadlineNanos) {
    if (tookNanos < timelyNanos(deadlineNanos)) {
      heard();
    }
    if (failure.kind() == Failure.Kind.BACKEND || failure.kind() == Failure.Kind.BACKEND_BUSY) {
      notPutOff();
    }
  }

  /**
   * Notes that the backend has put off a request, as with {@code Retry-After}. That may be about
   * one key or one instance, so it pauses every key only if other requests get the same answer.
   */
  void putOff(Key firstKey, long untilNanos) {
    heard();
    if (refused.size() < REFUSALS_OF_A_PAUSE) {
      refused.add(firstKey);
    }
    pauseEndsNanos = untilNanos;
  }

  private void heard() {
    unansweredKeys = 0;
    silentFromNanos = NEVER;
  }

  private void notPutOff() {
    if (!refused.isEmpty()) { // Clearing writes to the set, which every core's misses read.
      refused.clear();
    }
  }

  private long patienceNanos(long deadlineNanos) {
    return Math.min(
        Math.max(deadlineNanos * 3 / 8, 2 * times.medianNanos()), timelyNanos(deadlineNanos));
  }

  private static long timelyNanos(long deadlineNanos) {
    return deadlineNanos * 9 / 10;
  }

  /** Returns whether a fetch that was sent then is still worth waiting for. */
  boolean mayYetAnswer(long sentNanos, long deadlineNanos, long nowNanos) {
    return !isAiling(sentNanos) && nowNanos - sentNanos < timelyNanos(deadlineNanos);
  }

  /** Returns whether a trial is due. They are frequent while lookups fail for want of one. */
  boolean takeTrial(long deadlineNanos, long nowNanos) {
    if (nowNanos < nextTrialNanos) {
      return false;
    }
    nextTrialNanos =
        nowNanos + deadlineNanos / (nowNanos >= silentFromNanos ? SILENT_TRIALS_A_DEADLINE : 1);
    return true;
  }
}
