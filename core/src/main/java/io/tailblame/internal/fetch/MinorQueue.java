package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.fetch.Flight.Stage;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the flights that only {@linkplain Standing minor} pages wait for, and lets them use what
 * the other pages leave of a backend. Guarded by its {@link Fetcher}.
 *
 * <p>They have a window of their own, as a background transfer has under LEDBAT. It grows while the
 * wait is within a small allowance of the {@link Baseline}, and shrinks while the wait is longer. A
 * window under 1 is a rest after each fetch. It counts requests: a page's keys leave in batches of
 * a {@link BatchSize}, and each takes one place.
 *
 * <p>The window alone only delays a flight. A page is refused only if a queue has lately been seen.
 * With no queue, flights that are running out of time pass the window, a page at a time. See
 * journal/one-limit.md.
 */
final class MinorQueue {
  private static final double LEAST_WINDOW = 0.05;
  private static final double GAIN = 0.25;

  /** The window grows only to this many times the fetches in flight, and one more. */
  private static final double MOST_OF_USED = 1.25;

  /** A page may pass the window while under this many times as many fetches are in flight. */
  private static final double PAST_WINDOW = 1.3;

  /** A backend is taken to have room for one fetch in this time, however slow it is. */
  private static final double SAFE_GAP_NANOS = (double) MILLISECONDS.toNanos(15);

  /** What each tick keeps of a window that is not used. */
  private static final double UNUSED_KEPT = 0.98;

  /** A queue, or a flight that had to wait, is remembered for this long. */
  private static final long LATELY_NANOS = SECONDS.toNanos(2);

  /** A queue delays every fetch, and chance seldom delays so many in a row. */
  private static final int LATE_VALUES = 8;

  /** What a tick adds to the calm latency of any longer wait, while the window is not used. */
  private static final double LEARNED = 0.02;

  // A wait that the least window has not shortened in so many ticks is not minor pages' doing. The
  // second time in one spell it may be that of other servers' minor pages, so the trial is longer.
  private static final int TRIAL_TICKS = 3;
  private static final int LATER_TRIAL_TICKS = 24;
  private static final long SPELL_ENDS_AFTER_NANOS = SECONDS.toNanos(10);

  /** Hardly any fetch takes longer than this many times the mean and the jitter. */
  private static final double SLOWEST = 4;

  private static final long TOGETHER_NANOS = MILLISECONDS.toNanos(1);

  private final FlightTable flights;
  private final BackendLimit limit;
  private final Overload overload;
  private final Baseline baseline;
  private final BatchSize batchSize;

  /** By standing, with the highest last. */
  private final List<Flight> waiting = new ArrayList<>();

  private double window = 1;

  // The places of the window that are taken, and the keys in them.
  private int inFlight;
  private int keysInFlight;

  private long lastEndedNanos = Long.MIN_VALUE;
  private long pressingUntilNanos = Long.MIN_VALUE;
  private long queueUntilNanos = Long.MIN_VALUE;

  // When the last prompt value's fetch left, and how many that left after it have been late.
  private long promptSentNanos = Long.MIN_VALUE;
  private int lateInARow;

  // The ticks for which the least window has not helped, and whether this spell has had a trial.
  private int ticksInVain;
  private boolean hasTried;

  // The page that last asked for room, and how many fetches it has asked for.
  private int askerStanding;
  private long askedNanos;
  private int asked;

  MinorQueue(FlightTable flights, BackendLimit limit, Overload overload) {
    this.flights = flights;
    this.limit = limit;
    this.overload = overload;
    this.baseline = overload.baseline;
    this.batchSize = new BatchSize(baseline);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Returns whether minor pages have lately had fetches, or wanted some. */
  boolean isInUse(long nowNanos) {
    return nowNanos < pressingUntilNanos || lastEndedNanos > nowNanos - LATELY_NANOS;
  }

  /** Returns whether there is a queue, and the waiter's page would wait for over half its time. */
  boolean refuses(Waiter waiter, long nowNanos) {
    boolean samePage = waiter.standing() == askerStanding && nowNanos - askedNanos < TOGETHER_NANOS;
    asked = samePage ? asked + 1 : 0;
    askerStanding = waiter.standing();
    askedNanos = nowNanos;
    // An open window that is empty would grow for this page, so its size says little.
    boolean isIdle = window >= 1 && inFlight == 0 && waiting.isEmpty();
    boolean full =
        !isIdle
            && nowNanos < queueUntilNanos
            && 2 * requestsAhead() * baseline.meanNanos() / window > waiter.expiresNanos - nowNanos;
    pressingUntilNanos = full ? nowNanos + LATELY_NANOS : pressingUntilNanos;
    return full || waiting.size() >= Turns.MAX_QUEUED;
  }

  /** Returns how many requests would leave before that of the key that was last asked for. */
  private int requestsAhead() {
    int requests = asked / keysPerPlace();
    int ofPage = 0;
    for (int place = 0; place < waiting.size(); place++) {
      boolean samePage =
          place > 0 && waiting.get(place).standing == waiting.get(place - 1).standing;
      ofPage = samePage ? ofPage + 1 : 0;
      requests += ofPage % keysPerPlace() == 0 ? 1 : 0;
    }
    return requests;
  }

  private int keysPerPlace() {
    return Math.min(batchSize.keys(), limit.keysPerBatch());
  }

  void add(Flight flight) {
    flight.stage = Stage.MINOR;
    int place = 0;
    while (place < waiting.size() && waiting.get(place).standing < flight.standing) {
      place++;
    }
    waiting.add(place, flight);
  }

  void remove(Flight flight) {
    waiting.remove(flight);
    flight.stage = Stage.NEW;
  }

  /**
   * Removes and returns the flights that may go now, up to the backend's own limit. One that has
   * waited for three quarters of its time gives way.
   */
  List<Flight> take(int room, long nowNanos, Dispatch running) {
    List<Flight> going = new ArrayList<>();
    boolean hasQueue = nowNanos < queueUntilNanos;
    double slowestNanos = SLOWEST * (baseline.meanNanos() + baseline.jitterNanos());
    // The page of the last request, whether that passed the window, and the keys it has room for.
    int leaving = 0;
    boolean isPassing = false;
    int seats = 0;
    for (int place = waiting.size() - 1; place >= 0; place--) {
      Flight flight = waiting.get(place);
      long waitedNanos = nowNanos - flight.queuedNanos;
      long leftNanos = flight.expiresNanos() - nowNanos;
      boolean rides = seats > 0 && flight.standing == leaving;
      boolean fits = rides || (inFlight < window && nowNanos >= restEndsNanos());
      boolean due = !hasQueue && leftNanos < Math.max((double) waitedNanos, slowestNanos);
      boolean passes = due && ((isPassing && flight.standing == leaving) || hasRoomPastWindow());
      boolean wanted = flight.stillWanted(nowNanos);
      if (wanted && going.size() < room && (fits || passes)) {
        waiting.remove(place).stage = Stage.NEW;
        going.add(flight);
        seats = (rides ? seats : keysPerPlace()) - 1;
        flight.isInMinorWindow = true;
        keysInFlight++;
        if (!rides) {
          flight.hasMinorPlace = true;
          inFlight++;
          leaving = flight.standing;
          isPassing = !fits;
        }
      } else if (!wanted || 3 * leftNanos <= waitedNanos) {
        waiting.remove(place).stage = Stage.NEW;
        flight.failWaiters(Failure.GIVES_WAY, running);
        flights.forget(flight, running);
        // The queue is here, so the next pages had better be refused at once.
        queueUntilNanos = wanted && !hasQueue ? nowNanos + LATELY_NANOS : queueUntilNanos;
      }
      pressingUntilNanos = fits ? pressingUntilNanos : nowNanos + LATELY_NANOS;
    }
    return going;
  }

  /**
   * Returns whether one more page may pass the window. With no such limit, a sudden crawl would
   * reach the backend whole, before the first late values could show its queue.
   */
  private boolean hasRoomPastWindow() {
    return inFlight < PAST_WINDOW * window || keysInFlight < safeKeys();
  }

  private double safeKeys() {
    return baseline.calmNanos() / SAFE_GAP_NANOS;
  }

  /** A rest follows the window and the latency as they recover, and a stall cannot prolong it. */
  private long restEndsNanos() {
    double turnNanos = Math.min(baseline.meanNanos(), limit.deadlineNanos() / 5.0);
    return lastEndedNanos + (long) (turnNanos * Math.max(0, 1 / window - 1));
  }

  /** Moves the window by the time of any page's burst. */
  void answered(long tookNanos, long nowNanos) {
    double allowedNanos = allowedNanos();
    double headroom = Math.max(-3, 1 - (tookNanos - baseline.calmNanos()) / allowedNanos);
    double moved = window * Math.exp(GAIN * Math.min(2, headroom) / Math.sqrt(Math.max(1, window)));
    window = Math.max(LEAST_WINDOW, Math.min(moved, Math.max(window, MOST_OF_USED * inFlight + 1)));
    long sentNanos = nowNanos - tookNanos;
    if (headroom > (baseline.isSettled() ? 0 : -1)) {
      promptSentNanos = Math.max(promptSentNanos, sentNanos);
      lateInARow = 0;
    } else if (sentNanos > promptSentNanos) {
      lateInARow += headroom > -2 ? 1 : 2;
    }
    if (headroom < 0) {
      batchSize.wasLate(sentNanos, promptSentNanos);
    }
    boolean lasts =
        nowNanos < queueUntilNanos
            && baseline.meanNanos() > baseline.calmNanos() + 0.75 * allowedNanos;
    if (lasts || (lateInARow >= LATE_VALUES && !baseline.mayHaveLeapt())) {
      queueUntilNanos = nowNanos + LATELY_NANOS;
    }
  }

  /** Takes how long the first and the last value of any page's batch took. */
  void batchAnswered(int keys, long firstNanos, long lastNanos, boolean isMinor, long nowNanos) {
    if (batchSize.answered(keys, firstNanos, lastNanos)) {
      window = Math.min(window, 1);
    }
    if (isMinor) {
      batchSize.minorAnswered(keys, lastNanos, allowedNanos(), nowNanos);
    }
  }

  /**
   * Returns the wait that minor pages may add. It is shorter at a slow backend, which leaves less
   * of the goal, but never too short to be told from chance.
   */
  private double allowedNanos() {
    double briefNanos = (double) overload.briefNanos();
    double spareNanos = Math.min(briefNanos / 2, briefNanos - baseline.calmNanos() / 2);
    return Math.max(spareNanos, Math.max(baseline.jitterNanos(), baseline.calmNanos() / 8));
  }

  /** Notes that a flight no longer counts against the backend's limit. */
  void ended(Flight flight, long nowNanos) {
    if (flight.isInMinorWindow) {
      flight.isInMinorWindow = false;
      keysInFlight--;
      inFlight -= flight.hasMinorPlace ? 1 : 0;
      flight.hasMinorPlace = false;
      lastEndedNanos = nowNanos;
    }
  }

  /** Takes whether other pages are being held back or refused. */
  void tick(boolean overloaded, long nowNanos) {
    boolean isUnused = nowNanos >= pressingUntilNanos;
    if (isUnused && window > 1) {
      window = Math.max(1, window * UNUSED_KEPT);
    }
    double overNanos = baseline.meanNanos() - baseline.calmNanos();
    ticksInVain = window < 2 * LEAST_WINDOW && overNanos > allowedNanos() ? ticksInVain + 1 : 0;
    hasTried &= nowNanos < queueUntilNanos + SPELL_ENDS_AFTER_NANOS;
    if (overloaded) {
      queueUntilNanos = nowNanos + LATELY_NANOS;
    } else if (!overload.isSuspected(nowNanos)) {
      learnCalm(isUnused ? LEARNED * overNanos : 0, nowNanos);
    }
  }

  /** While minor pages use the backend, its calm latency rises only here, or by a leap. */
  private void learnCalm(double creepNanos, long nowNanos) {
    if (ticksInVain >= (hasTried ? LATER_TRIAL_TICKS : TRIAL_TICKS)) {
      baseline.setCalm(baseline.meanNanos() - allowedNanos() / 2);
      queueUntilNanos = nowNanos;
      ticksInVain = 0;
      window = hasTried ? window : Math.max(1, safeKeys());
      lateInARow = 0;
      hasTried = true;
    } else if (isInUse(nowNanos)) {
      baseline.setCalm(baseline.calmNanos() + creepNanos);
    }
  }
}
