package io.tailblame.internal.refresh;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.policy.Allocation;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Decides what one backend can spare for fetches that no lookup waits for. Any thread may ask for a
 * lead or change the grant. The rest needs the lock that guards the {@link FetchTimes}.
 *
 * <p>Such a fetch can hide a wait, but never saves the backend work. One server sees too few
 * answers to tell a backend that has slowed from one that is queueing, and a thousand idle servers
 * can swamp a backend together. So a server goes by a <i>grant</i>, which is the controller's word
 * that the whole fleet leaves the backend room.
 *
 * <pre>
 *                     with a grant       with none
 * a refresh's lead    3 × recent mean    the same
 * hits that earn one  1                  1, or 4 while the backend is slow
 * refetches           the granted rate   none
 * </pre>
 *
 * <p>A longer lead means more fetches, so a queue that lengthened it for every key would feed
 * itself. That is why a backend that has slowed gets refreshes of its hot keys alone. A key that is
 * {@linkplain SlowKeys slow by itself} gets its own latency on top of the lead.
 *
 * <p>A refetch starts only while no more fetches are in flight than in the last few seconds. At a
 * quick backend that is none. So refetches fill lulls, and stop as soon as a queue starts to grow.
 */
public final class Headroom {
  /** Nearly every fetch ends within this many times the mean latency. */
  private static final double LEAD = 3;

  private static final int HITS_OF_A_HOT_KEY = 4;

  /** A controller renews its grants each second. */
  private static final long GRANT_LASTS_NANOS = SECONDS.toNanos(3);

  // A backend is slow while most of its answers take this many times its usual latency, or this
  // part of the deadline. The second is for a server that has never seen it without a queue.
  private static final double SLOW = 2;
  private static final double SLOW_OF_DEADLINE = 0.9;

  /** With no more answers to judge by, it is tried again after this long. */
  private static final long SLOW_FOR_NANOS = SECONDS.toNanos(10);

  /** A few keys that always fail are no outage. */
  private static final double FAILING_SHARE = 0.01;

  private static final double RECENT_TICKS = 20;

  /** A server's changed keys come unevenly, so a tick's refetches may be spent a little later. */
  private static final int TICKS_TO_SPEND = 3;

  private final SlowKeys slowKeys = new SlowKeys();
  private final FetchTimes times;
  private final SplittableRandom random;

  private long endedBefore;
  private long failedBefore;
  private double recentlyEnded;
  private double recentlyFailed;
  private double usualInFlight;

  private long grantEndsNanos = Long.MIN_VALUE;
  private double grantedPerSecond;
  private long tickedNanos;

  /** The unspent refetches of each of the last few ticks, oldest first. */
  private final int[] refetches = new int[TICKS_TO_SPEND];

  // Hits read these, so they are written only once a tick.
  private volatile long leadNanos;
  private volatile int hitsNeeded = 1;

  /** Takes a seed that differs from server to server. */
  public Headroom(FetchTimes times, long seed) {
    this.times = times;
    this.random = new SplittableRandom(seed);
  }

  /** Takes a grant, which lapses unless it is renewed. */
  public synchronized void grant(double refetchesPerSecond, long nowNanos) {
    grantedPerSecond = refetchesPerSecond;
    grantEndsNanos = nowNanos + GRANT_LASTS_NANOS;
  }

  /** Ends the grant, if there is one. */
  public synchronized void revoke() {
    grantEndsNanos = Long.MIN_VALUE;
    Arrays.fill(refetches, 0);
  }

  /** Notes how long a key's value took, before that is added to the backend's times. */
  public void answered(Key key, long tookNanos) {
    // A queue delays every key, so few stand out in one.
    boolean standsOut = tookNanos > LEAD * times.meanNanos();
    if (standsOut || slowKeys.tookNanos(key) > 0) {
      slowKeys.remember(key, standsOut ? tookNanos : 0);
    }
  }

  /** Takes the counts of fetches that have ended, and of those that failed. */
  public synchronized void tick(long ended, long failed, long deadlineNanos, long nowNanos) {
    learnInFlight(ended - endedBefore, nowNanos - tickedNanos);
    recentlyEnded += ended - endedBefore - recentlyEnded / RECENT_TICKS;
    recentlyFailed += failed - failedBefore - recentlyFailed / RECENT_TICKS;
    endedBefore = ended;
    failedBefore = failed;

    if (nowNanos < grantEndsNanos && !isFailing()) {
      // Rounded at random, with no fraction saved up, or every server of a large fleet would earn
      // its next refetch at the same moment.
      double seconds = Math.min(1, (nowNanos - tickedNanos) / 1e9);
      System.arraycopy(refetches, 1, refetches, 0, TICKS_TO_SPEND - 1);
      refetches[TICKS_TO_SPEND - 1] = (int) (grantedPerSecond * seconds + random.nextDouble());
      hitsNeeded = 1;
    } else {
      Arrays.fill(refetches, 0);
      hitsNeeded = isSlow(deadlineNanos, nowNanos) ? HITS_OF_A_HOT_KEY : 1;
    }
    leadNanos = (long) (LEAD * times.meanNanos());
    tickedNanos = nowNanos;
  }

  /** Returns how long before the key's entry ends its refresh should start, or 0 for no refresh. */
  public long leadNanos(Key key) {
    long anyKeys = leadNanos;
    return anyKeys == 0 ? 0 : anyKeys + slowKeys.tookNanos(key);
  }

  /** Returns how often an entry must be hit as it nears its end, to be refreshed. */
  public int hitsNeeded() {
    return hitsNeeded;
  }

  /** Returns whether a refetch may join this many fetches. */
  public boolean allowsRefetch(int inFlight) {
    return inFlight <= usualInFlight && oldestUnspent() >= 0;
  }

  private synchronized int oldestUnspent() {
    for (int tick = 0; tick < TICKS_TO_SPEND; tick++) {
      if (refetches[tick] > 0) {
        return tick;
      }
    }
    return -1;
  }

  public synchronized void spendRefetch() {
    int tick = oldestUnspent();
    if (tick >= 0) {
      refetches[tick]--;
    }
  }

  /**
   * Returns whether the backend is well enough for a spot check, which needs no grant. Noise can
   * double a quick backend's latency, so while its answers are brief it still gets the checks that
   * follow up a difference.
   */
  public synchronized boolean allowsSpotCheck(
      boolean followsUp, long deadlineNanos, long nowNanos) {
    return !isFailing()
        && (!isSlow(deadlineNanos, nowNanos)
            || (followsUp && times.meanNanos() < Allocation.briefWaitNanos(deadlineNanos)));
  }

  /** Goes by Little's law. A burst or a sudden queue counts for at most twice what is allowed. */
  private void learnInFlight(long ended, long elapsedNanos) {
    double inFlight = ended * times.meanNanos() / Math.max(1, elapsedNanos);
    usualInFlight += (Math.min(inFlight, 2 * (usualInFlight + 1)) - usualInFlight) / RECENT_TICKS;
  }

  private boolean isFailing() {
    // With no fetches the share would never fall, so one failure also has to fade.
    return recentlyFailed > Math.max(0.5, FAILING_SHARE * recentlyEnded);
  }

  private boolean isSlow(long deadlineNanos, long nowNanos) {
    double slowNanos = Math.min(SLOW * times.usualNanos(), SLOW_OF_DEADLINE * deadlineNanos);
    return times.medianNanos() > slowNanos && nowNanos - times.lastValueNanos() < SLOW_FOR_NANOS;
  }
}
