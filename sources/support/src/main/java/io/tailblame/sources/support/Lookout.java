package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps up with where a new connection would go, for as long as anyone asks. Any thread may call
 * it. It looks in the background.
 *
 * <p>Only a look that succeeds shows that nothing has moved. A backend that is full or slow looks
 * just like a successor that is full or slow.
 *
 * @param <T> what a look finds
 */
public final class Lookout<T> {
  /**
   * A value may be given out only if a look has begun within this time. That leaves 500 ms of the
   * promised 2 s for the reply.
   */
  public static final long LASTS_NANOS = MILLISECONDS.toNanos(1490);

  /** A look of this age would run out before the engine next asked. */
  private static final long OVERDUE_NANOS = LASTS_NANOS - MILLISECONDS.toNanos(250);

  /** How long looks are waited for. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /**
   * How long a look may take before the fetches that need it fail. A look that is suddenly this
   * slow ends after the last has run out, but within the usual deadline of a lookup that waits.
   */
  private static final long FETCHES_PATIENCE_NANOS = MILLISECONDS.toNanos(1100);

  /** How often looks start while they fail, or take longer than that. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(240);

  /** A round that waited longer would hold up the next, and the changes that it brings. */
  private static final long ROUND_WAIT_NANOS = MILLISECONDS.toNanos(50);

  /** If nobody has asked for this long, the process may have stood still, and its looks with it. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  /** A look can hang just as the address moves, so the next does not wait for it. */
  private static final int MAX_LOOKS_AT_ONCE = 64;

  static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final long NOT_WAITING = Long.MAX_VALUE / 2;

  static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          2,
          SECONDS,
          new SynchronousQueue<>(),
          Tasks.daemons("tailblame-look"));

  private final Clock clock;
  private final Executor threads;
  private final long periodNanos;
  private final long stalledPeriodNanos;
  private final Callable<T> look;
  private final Stall stall = new Stall();
  private @Nullable T latest;
  private long latestNanos = LONG_AGO;
  private long triedNanos = LONG_AGO;
  private long askedNanos = LONG_AGO;
  private long waitingSinceNanos = NOT_WAITING;
  private int looking;
  private @Nullable Exception failure;
  private long failedNanos = LONG_AGO;

  // These are written under the lock.
  private volatile long checkedNanos = LONG_AGO;
  private volatile long movedNanos = LONG_AGO;

  public Lookout(long periodNanos, Callable<T> look) {
    this(Clock.SYSTEM, periodNanos, look);
  }

  Lookout(Clock clock, long periodNanos, Callable<T> look) {
    this(clock, THREADS, periodNanos, RETRY_NANOS, look);
  }

  /** Also takes what runs the looks, and how often they start during a {@link Stall}. */
  Lookout(
      Clock clock, Executor threads, long periodNanos, long stalledPeriodNanos, Callable<T> look) {
    this.threads = threads;
    this.stalledPeriodNanos = stalledPeriodNanos;
    this.clock = clock;
    this.periodNanos = periodNanos;
    this.look = look;
  }

  /** Returns the time of the last check if the next is overdue, and otherwise the greatest long. */
  public static long ifOverdue(long checkedNanos) {
    return checkedNanos < earliestWithin(OVERDUE_NANOS) ? checkedNanos : Long.MAX_VALUE;
  }

  /** Returns the earliest instant that is surely this recent. The clock counts no suspend. */
  public static long earliestWithin(long ageNanos) {
    return Math.max(Clock.SYSTEM.nanos() - ageNanos, Clock.SYSTEM.wokeNanos());
  }

  /** Takes what a look found, or a connection that the caller began to open at that instant. */
  public synchronized void saw(T found, long beganNanos) {
    if (beganNanos >= latestNanos) {
      if (latest != null && !latest.equals(found)) {
        movedNanos = clock.nanos();
      }
      latest = found;
      latestNanos = beganNanos;
      triedNanos = Math.max(triedNanos, beganNanos);
      checkedNanos = Math.max(checkedNanos, beganNanos);
      long nowNanos = clock.nanos();
      stall.proved(nowNanos - beganNanos, nowNanos);
      if (nowNanos - beganNanos < PATIENCE_NANOS) {
        waitingSinceNanos = NOT_WAITING;
        stall.end();
      }
      notifyAll();
    }
  }

  /** Takes other proof than a look's that a connection which began then would have found this. */
  synchronized void confirm(T found, long beganNanos) {
    if (found.equals(latest)) {
      checkedNanos = Math.max(checkedNanos, beganNanos);
      long nowNanos = clock.nanos();
      stall.proved(nowNanos - beganNanos, nowNanos);
    }
  }

  /** Returns an instant before which nothing has moved but what {@link #latest} shows. */
  long checkedNanos() {
    return checkedNanos;
  }

  /** Returns why the newest look to have ended failed, or null if it succeeded. */
  synchronized @Nullable Exception failure() {
    return failedNanos > latestNanos ? failure : null;
  }

  /** Returns the last thing found, at once, and starts a look if one is due. */
  public @Nullable T latest() {
    return latest(periodNanos);
  }

  /** Does the same, with looks due this often. */
  synchronized @Nullable T latest(long everyNanos) {
    long nowNanos = clock.nanos();
    lookUnlessTriedSince(nowNanos - (isUnanswered(nowNanos) ? RETRY_NANOS : everyNanos));
    return latest;
  }

  /**
   * Waits, for half a second at most, until a look that began no earlier than this has ended.
   * Returns an instant before which nothing has moved but what {@link #latest} then shows.
   */
  public long checkSince(long nanos) throws InterruptedException {
    return checkSince(nanos, PATIENCE_NANOS);
  }

  private synchronized long checkSince(long nanos, long patienceNanos) throws InterruptedException {
    while (predates(checkedNanos, nanos)) {
      lookUnlessTriedSince(nanos);
      long nowNanos = clock.nanos();
      waitingSinceNanos = Math.min(waitingSinceNanos, nowNanos);
      long leftNanos = waitingSinceNanos + patienceNanos - nowNanos;
      if (leftNanos <= 0) {
        break;
      }
      // A longer wait would pass for a pause, which starts the patience afresh.
      NANOSECONDS.timedWait(this, Math.min(leftNanos, PATIENCE_NANOS));
    }
    return checkedNanos;
  }

  /** Does the same for a fetch that would otherwise fail, and so waits for a slower look. */
  long checkPatientlySince(long nanos) throws InterruptedException {
    return checkSince(nanos, FETCHES_PATIENCE_NANOS);
  }

  /**
   * Does the same for a feed's round, which takes a look from within the last period. It waits only
   * briefly for that. If looks are slower, it takes an earlier one, and vouches only up to that.
   */
  public long checkRound(long beganNanos) throws InterruptedException {
    return checkBriefly(beganNanos, PATIENCE_NANOS);
  }

  /**
   * Does the same, and takes how much older than the period the earlier look may be. If it is older
   * still, as after a pause, the next look is given that long.
   */
  public synchronized long checkBriefly(long beganNanos, long olderNanos)
      throws InterruptedException {
    long sinceNanos = beganNanos - periodNanos;
    lookUnlessTriedSince(sinceNanos);
    while (predates(checkedNanos, sinceNanos)) {
      long leftNanos = beganNanos + ROUND_WAIT_NANOS - clock.nanos();
      if (leftNanos <= 0) {
        return checkSince(sinceNanos - olderNanos, latest == null ? PATIENCE_NANOS : olderNanos);
      }
      NANOSECONDS.timedWait(this, leftNanos);
    }
    return checkedNanos;
  }

  /**
   * Returns, with no lock, whether what was fetched at that instant may be from a place that has
   * been left. A peer may go on fetching there until its own last look runs out.
   */
  public boolean doubts(long fetchedNanos) {
    return fetchedNanos < settledNanos() || clock.nanos() - checkedNanos > LASTS_NANOS;
  }

  /** Returns when every peer, too, has left the place that the last move was from. */
  long settledNanos() {
    return movedNanos + LASTS_NANOS;
  }

  /** A look from before a suspend is older than its instant says. */
  private boolean predates(long lookNanos, long nanos) {
    return lookNanos < Math.max(nanos, clock.wokeNanos());
  }

  private boolean isUnanswered(long nowNanos) {
    return nowNanos - askedNanos < PAUSE_NANOS && nowNanos - waitingSinceNanos >= PATIENCE_NANOS;
  }

  private void lookUnlessTriedSince(long nanos) {
    boolean due = predates(triedNanos, nanos);
    long nowNanos = clock.nanos();
    if (nowNanos - askedNanos >= PAUSE_NANOS) {
      waitingSinceNanos = NOT_WAITING;
      due |= predates(checkedNanos, nanos); // The last look may have failed meanwhile.
    }
    askedNanos = nowNanos;
    long pauseNanos = stall.lasts(nowNanos) ? stalledPeriodNanos : RETRY_NANOS;
    boolean tooSoon = isUnanswered(nowNanos) && nowNanos - triedNanos < pauseNanos;
    if (due && !tooSoon && looking < MAX_LOOKS_AT_ONCE) {
      threads.execute(() -> look(nowNanos));
      looking++;
      stall.lookBegan(nowNanos);
      triedNanos = nowNanos;
      waitingSinceNanos = Math.min(waitingSinceNanos, nowNanos);
    }
  }

  private void look(long beganNanos) {
    try {
      saw(look.call(), beganNanos);
    } catch (Exception e) {
      failed(e, beganNanos);
    } finally {
      synchronized (this) {
        looking--;
      }
    }
  }

  private synchronized void failed(Exception cause, long beganNanos) {
    if (beganNanos > Math.max(latestNanos, failedNanos)) {
      failure = cause;
      failedNanos = beganNanos;
      waitingSinceNanos = LONG_AGO;
      if (clock.nanos() - beganNanos < PATIENCE_NANOS) {
        stall.end();
      }
      notifyAll();
    }
  }
}
