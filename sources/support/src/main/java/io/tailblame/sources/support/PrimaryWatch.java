package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.source.Fault;
import io.tailblame.time.Clock;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells open connections whether their address still leads to their server. Any thread may call it.
 *
 * <p>A proxy or a floating address can move to a new primary and leave open connections on the old
 * primary, which cannot tell. So while any connection is open, new logins keep asking which server
 * they reach. Fetches fail, and feeds vouch for nothing, unless a recent login has shown that.
 *
 * <p>A login that is refused names no server. But a server counts the logins that it refuses, and
 * an open connection can read that count. If the count rises with each of several logins in a row,
 * they reached that connection's server. So a changed password fails no fetch, and nor do most
 * limits on connections. A server that refuses other clients without pause can pass that trial
 * wrongly.
 *
 * @param <T> names one run of a server
 */
public final class PrimaryWatch<T> {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryWatch.class);

  /** Each round has a look of its own, or its evidence would be too old for a long deadline. */
  private static final long FEEDS_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(60);

  private static final long FETCHES_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(900);
  private static final long TRIAL_EVERY_NANOS = MILLISECONDS.toNanos(300);

  private static final int SHORTEST_TRIAL = 3;
  private static final int LONGEST_TRIAL = 24;
  private static final long WARN_EVERY_NANOS = MINUTES.toNanos(1);

  /**
   * One backend's way to log in. Its {@code toString} goes in logs.
   *
   * @param <T> names one run of a server
   */
  public interface Login<T> {
    /** Logs in, returns the primary that it reached, and hangs up. */
    T look() throws Exception;

    /** Returns whether a look failed because some server refused the login. */
    boolean wasRefused(Exception failure);

    /** Returns how long after a refusal the server may take to count it. */
    default long countedWithinNanos() {
      return 0;
    }
  }

  /**
   * What the backends of one address and user have seen, so that they share their logins.
   *
   * @param <T> names one run of a server
   */
  public static final class Sightings<T> {
    private final Lookout<T> forFeeds = new Lookout<>(FEEDS_LOOK_EVERY_NANOS, this::look);
    private final Lookout<T> forFetches = new Lookout<>(FETCHES_LOOK_EVERY_NANOS, this::look);
    private final Object trials = new Object();

    /** That of the last backend to ask, since each has its own password and may be closed. */
    private volatile Login<T> login;

    private long nextWarningNanos = Long.MIN_VALUE;
    private boolean warned;

    // These are guarded by trials.
    private long nextTrialNanos = Long.MIN_VALUE;
    private int trialLength = SHORTEST_TRIAL;

    private Sightings(Login<T> login) {
      this.login = login;
    }

    private T look() throws Exception {
      try {
        T found = login.look();
        noteSuccess();
        return found;
      } catch (Exception e) {
        noteFailure(e);
        throw e;
      }
    }

    private synchronized void noteSuccess() {
      if (warned) {
        warned = false;
        LOG.info("Logins to {} work again", login);
      }
    }

    private synchronized void noteFailure(Exception failure) {
      if (Clock.SYSTEM.nanos() >= nextWarningNanos) {
        nextWarningNanos = Clock.SYSTEM.nanos() + WARN_EVERY_NANOS;
        warned = true;
        LOG.warn("Cannot open a new connection to {}: {}", login, Refusal.reasonFor(failure));
      }
    }
  }

  private final Login<T> login;
  private final Sightings<T> sightings;

  /** Takes where its kind of backend keeps sightings, and the address and user that they are of. */
  public PrimaryWatch(Shared<Sightings<T>> all, Object addressAndUser, Login<T> login) {
    this.login = login;
    sightings = all.get(addressAndUser, () -> new Sightings<>(login));
  }

  /** Takes the primary behind a connection that began to open at that instant. */
  public void saw(T found, long beganNanos) {
    sightings.forFeeds.saw(found, beganNanos);
    sightings.forFetches.saw(found, beganNanos);
  }

  /** Returns, at once, whether a feed's connection has been left behind. */
  public boolean hasLeftFeedAt(T own) {
    return !own.equals(asking(sightings.forFeeds).latest());
  }

  /** Returns, at once, whether a connection that fetches has been left behind. */
  public boolean hasMovedFrom(T own) {
    return !own.equals(asking(sightings.forFetches).latest());
  }

  /**
   * Waits for the look that goes with a feed's round, and returns the instant that the round may
   * vouch up to.
   *
   * @param refusals asks the caller's own connection how many logins its server has refused
   */
  public long checkRound(T own, long beganNanos, Callable<Long> refusals)
      throws InterruptedException {
    asking(sightings.forFeeds).checkRound(beganNanos);
    traceRefusals(sightings.forFeeds, own, refusals);
    return sightings.forFeeds.checkedNanos();
  }

  /** Waits, for half a second at most, for a look that starts now. */
  public void lookNow() throws InterruptedException {
    asking(sightings.forFetches).checkSince(Clock.SYSTEM.nanos());
  }

  /**
   * Returns whether a connection that is about to fetch has been left behind.
   *
   * @param refusals asks that connection how many logins its server has refused
   * @throws Refusal if no login is recent enough to tell. The connection is still of use.
   */
  public boolean checkMovedFrom(T own, Callable<Long> refusals)
      throws InterruptedException, Refusal {
    long sinceNanos = Clock.SYSTEM.nanos() - Lookout.LASTS_NANOS;
    Lookout<T> lookout = asking(sightings.forFetches);
    lookout.checkSince(sinceNanos);
    traceRefusals(lookout, own, refusals);
    boolean checked = lookout.checkedNanos() >= sinceNanos; // Before what it is a check of.
    boolean moved = hasMovedFrom(own);
    if (!moved && !checked) {
      Exception failure = lookout.failure();
      throw new Refusal(
          Fault.UNREACHED,
          "cannot check for a failover: "
              + (failure == null ? "new logins go unanswered" : Refusal.reasonFor(failure)));
    }
    return moved;
  }

  /** See {@link Lookout#doubts}. */
  public boolean doubts(long fetchedNanos) {
    return sightings.forFetches.doubts(fetchedNanos);
  }

  private Lookout<T> asking(Lookout<T> lookout) {
    sightings.login = login;
    return lookout;
  }

  /**
   * If logins are being refused, tries to show that the caller's server is refusing them. Other
   * clients' refusals could pass for ours by chance, so each trial that fails lengthens the next.
   */
  private void traceRefusals(Lookout<T> lookout, T own, Callable<Long> refusals) {
    Exception failure = lookout.failure();
    if (failure == null || !login.wasRefused(failure)) {
      return;
    }
    synchronized (sightings.trials) {
      long beganNanos = Clock.SYSTEM.nanos();
      if (beganNanos < sightings.nextTrialNanos) {
        return;
      }
      int left = sightings.trialLength;
      while (left > 0 && isNextLoginRefusedBy(refusals)) {
        left--;
      }
      if (left == 0) {
        sightings.forFeeds.confirm(own, beganNanos);
        sightings.forFetches.confirm(own, beganNanos);
      }
      sightings.trialLength =
          left == 0
              ? Math.max(sightings.trialLength - 1, SHORTEST_TRIAL)
              : Math.min(2 * sightings.trialLength, LONGEST_TRIAL);
      sightings.nextTrialNanos = Clock.SYSTEM.nanos() + TRIAL_EVERY_NANOS;
    }
  }

  private boolean isNextLoginRefusedBy(Callable<Long> refusals) {
    try {
      long before = refusals.call();
      if (!isNextLoginRefused()) {
        return false;
      }
      long giveUpNanos = Clock.SYSTEM.nanos() + login.countedWithinNanos();
      while (refusals.call() <= before) {
        if (Clock.SYSTEM.nanos() >= giveUpNanos) {
          return false;
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(2));
      }
      return true;
    } catch (Exception e) {
      return false; // If the caller's connection has broken, its next request reports that.
    }
  }

  private boolean isNextLoginRefused() {
    long beganNanos = Clock.SYSTEM.nanos();
    try {
      saw(login.look(), beganNanos);
      return false;
    } catch (Exception e) {
      return login.wasRefused(e);
    }
  }
}
