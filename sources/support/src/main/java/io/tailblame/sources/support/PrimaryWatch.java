package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.Fault;
import io.tailblame.time.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells open connections whether their address still leads to their server. Any thread may call it.
 *
 * <p>A proxy or a floating address can move to a new primary and leave open connections on the old
 * primary, which cannot tell. So while any connection is open, new logins keep asking which server
 * they reach. Fetches fail, and feeds vouch for nothing, unless a recent login has shown that.
 *
 * <p>A login that is refused names no server. An open connection's {@link Knock} then takes its
 * place, so a changed password or a full database fails no fetch.
 *
 * @param <T> names one run of a server, and prints alike in every process
 */
public final class PrimaryWatch<T> implements FetchThreads.Moves {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryWatch.class);

  /** Each round has a look of its own, or its evidence would be too old for a long deadline. */
  private static final long FEEDS_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(60);

  private static final long SLOW_ROUND_NANOS = MILLISECONDS.toNanos(150);
  private static final long FETCHES_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(900);
  private static final long KNOCK_EVERY_NANOS = MILLISECONDS.toNanos(300);
  private static final long KNOCK_AGAIN_NANOS = MILLISECONDS.toNanos(100);

  /**
   * Each check holds a port for a minute after it has closed, so more would use up a machine's
   * ports.
   */
  private static final long FRESH_CHECK_EVERY_NANOS = MILLISECONDS.toNanos(5);

  /** A proxy may pass no knock on, so after one that is not heard, fresh reads log in this long. */
  private static final long DEAF_NANOS = MINUTES.toNanos(1);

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

    /** Returns whether a knock costs the server much less than a login. */
    default boolean knocksCheaply() {
      return false;
    }
  }

  /** A test that one open connection makes, which needs no login. */
  @FunctionalInterface
  public interface Knock {
    /** Dials the address, and returns whether this connection's own server saw that. */
    boolean isHeard() throws Exception;
  }

  /**
   * What the backends of one address and user have seen, so that they share their logins.
   *
   * @param <T> names one run of a server
   */
  public static final class Sightings<T> {
    private final Lookout<T> forFeeds = lookingEvery(FEEDS_LOOK_EVERY_NANOS);
    private final Lookout<T> forFetches = lookingEvery(FETCHES_LOOK_EVERY_NANOS);
    private final Object checking = new Object();

    /** That of the last backend to ask, since each has its own password and may be closed. */
    private volatile Login<T> login;

    private long nextWarningNanos = Long.MIN_VALUE;
    private boolean warned;

    // These are guarded by checking.
    private long freshCheckNanos = Lookout.LONG_AGO;
    private long unheardNanos = Lookout.LONG_AGO;

    private Sightings(Login<T> login) {
      this.login = login;
    }

    /** A backend that has stalled gets no more logins than it does from fetches when it is well. */
    private Lookout<T> lookingEvery(long periodNanos) {
      return new Lookout<>(
          Clock.SYSTEM, Lookout.THREADS, periodNanos, FETCHES_LOOK_EVERY_NANOS, this::look);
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

  /** Takes the primary that heard a knock which began at that instant. */
  public void heard(T own, long beganNanos) {
    sightings.forFeeds.confirm(own, beganNanos);
    sightings.forFetches.confirm(own, beganNanos);
  }

  /** Returns, at once, whether a feed's connection has been left behind. */
  public boolean hasLeftFeedAt(T own) {
    return !own.equals(asking(sightings.forFeeds).latest());
  }

  /** Returns, at once, whether a connection that fetches has been left behind. */
  public boolean hasMovedFrom(T own) {
    return !own.equals(asking(sightings.forFetches).latest());
  }

  /** Waits briefly for the look that goes with a feed's round. */
  public void checkRound(T own, long beganNanos, Knock knock) throws InterruptedException {
    asking(sightings.forFeeds).checkRound(beganNanos);
    knockIfRefused(sightings.forFeeds, Lookout.LONG_AGO, own, knock);
  }

  /**
   * Returns, at once, the instant that a feed of this server may vouch up to. If its rounds are
   * slow, this keeps looks going between them.
   */
  public long checkedNanos(T own) {
    Lookout<T> lookout = asking(sightings.forFeeds);
    long checkedNanos = lookout.checkedNanos(); // Before what it is a check of.
    return own.equals(lookout.latest(SLOW_ROUND_NANOS)) ? checkedNanos : Lookout.LONG_AGO;
  }

  /** Waits, for half a second at most, for a look that starts now. */
  public void lookNow() throws InterruptedException {
    asking(sightings.forFetches).checkSince(Clock.SYSTEM.nanos());
  }

  /**
   * Returns whether a connection that is about to fetch has been left behind.
   *
   * @param freshNanos the check must begin no earlier than this: see {@link Job#freshNanos}
   * @throws Refusal if no check is recent enough to tell. The connection is still of use.
   */
  public boolean checkMovedFrom(T own, long freshNanos, Knock knock)
      throws InterruptedException, Refusal {
    long sinceNanos = Math.max(freshNanos, Lookout.earliestWithin(Lookout.LASTS_NANOS));
    Lookout<T> lookout = asking(sightings.forFetches);
    if (freshNanos > Clock.SYSTEM.nanos() - Job.LEAST_CHECK_AGE_NANOS) {
      checkForFreshRead(own, sinceNanos, knock);
    } else {
      lookout.checkPatientlySince(sinceNanos);
    }
    knockIfRefused(lookout, sinceNanos, own, knock);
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

  @Override
  public long settledNanos() {
    return sightings.forFetches.settledNanos();
  }

  @Override
  public @Nullable String serverRun() {
    T run = asking(sightings.forFetches).latest();
    return run == null ? null : run.toString();
  }

  @Override
  public long checkedNanos() {
    return sightings.forFetches.checkedNanos();
  }

  /** It also starts a look if one is due, since the source may have no open connection. */
  @Override
  public long uncheckedSinceNanos() {
    Lookout<T> lookout = asking(sightings.forFetches);
    var unused = lookout.latest();
    return Lookout.ifOverdue(lookout.checkedNanos());
  }

  @Override
  public boolean doubts(long fetchedNanos) {
    return sightings.forFetches.doubts(fetchedNanos);
  }

  private Lookout<T> asking(Lookout<T> lookout) {
    sightings.login = login;
    return lookout;
  }

  /** Checks take turns, so that the fresh reads which come during one share the next. */
  private void checkForFreshRead(T own, long sinceNanos, Knock knock) throws InterruptedException {
    Lookout<T> lookout = sightings.forFetches;
    synchronized (sightings.checking) {
      if (lookout.checkedNanos() >= sinceNanos) {
        return;
      }
      NANOSECONDS.sleep(sightings.freshCheckNanos + FRESH_CHECK_EVERY_NANOS - Clock.SYSTEM.nanos());
      sightings.freshCheckNanos = Clock.SYSTEM.nanos();
      if (login.knocksCheaply() && lookout.failure() == null) {
        knockUnlessChecked(lookout, sinceNanos, DEAF_NANOS, own, knock);
      }
      lookout.checkSince(sinceNanos);
    }
  }

  private void knockIfRefused(Lookout<T> lookout, long sinceNanos, T own, Knock knock) {
    Exception failure = lookout.failure();
    if (failure != null && login.wasRefused(failure)) {
      long dueNanos = Math.max(sinceNanos, Clock.SYSTEM.nanos() - KNOCK_EVERY_NANOS);
      knockUnlessChecked(lookout, dueNanos, KNOCK_AGAIN_NANOS, own, knock);
    }
  }

  private void knockUnlessChecked(
      Lookout<T> lookout, long sinceNanos, long restNanos, T own, Knock knock) {
    synchronized (sightings.checking) {
      long beganNanos = Clock.SYSTEM.nanos();
      if (lookout.checkedNanos() >= sinceNanos
          || beganNanos - sightings.unheardNanos < restNanos
          || !own.equals(lookout.latest())) {
        return;
      }
      if (isHeard(knock)) {
        heard(own, beganNanos);
      } else {
        sightings.unheardNanos = Clock.SYSTEM.nanos();
      }
    }
  }

  private static boolean isHeard(Knock knock) {
    try {
      return knock.isHeard();
    } catch (Exception e) {
      return false; // If the caller's connection has broken, its next request reports that.
    }
  }
}
