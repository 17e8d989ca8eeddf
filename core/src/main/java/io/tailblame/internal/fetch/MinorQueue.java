package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.policy.Allocation;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the flights that only {@linkplain Standing minor} pages wait for, and lets them use what
 * the other pages leave of a backend. Guarded by its {@link Fetcher}.
 *
 * <p>They have a window of their own, as a background transfer has under LEDBAT. Each value moves
 * it:
 *
 * <pre>
 * window × e^(gain × (aim − took) ÷ aim), where aim = a little over the backend's calm latency
 * </pre>
 *
 * <p>So they give way before a queue at the backend is long enough to slow any page, and with no
 * word from a controller. The window grows only while flights wait for it, so a sudden crawl starts
 * from what it was using. A window under 1 is a rest after each fetch. See
 * journal/kinds-of-page.md.
 */
final class MinorQueue {
  private static final double LEAST_WINDOW = 0.05;
  private static final double GAIN = 0.5;
  private static final double AIM_OF_CALM = 1.5;

  /** A window that has not been tried has room for about one fetch in this time. */
  private static final double FIRST_GAP_NANOS = (double) MILLISECONDS.toNanos(15);

  private static final double MOST_FIRST_WINDOW = 12;

  // What each tick keeps of the recent latency, of a lower calm latency, and of an unused window.
  private static final double RECENT_KEPT = 0.875;
  private static final double CALM_KEPT = 0.99;
  private static final double UNUSED_KEPT = 0.98;

  private final FlightTable flights;
  private final FetchTimes times;

  /** By standing, with the highest last. */
  private final List<Flight> waiting = new ArrayList<>();

  private double window = 1;
  private int inFlight;
  private long lastEndedNanos = Long.MIN_VALUE;

  /** Whether a flight has had to wait since the last tick. */
  private boolean isHoldingBack;

  private double recentNanos;
  private double calmNanos;

  MinorQueue(FlightTable flights, FetchTimes times) {
    this.flights = flights;
    this.times = times;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Returns whether a new page's flight would wait too long, and notes it if so. */
  boolean refuses(long deadlineNanos) {
    double servedInTime = window * deadlineNanos / 2 / Math.max(1, times.medianNanos());
    boolean full = waiting.size() >= Math.min(Turns.MAX_QUEUED, servedInTime);
    isHoldingBack |= full;
    return full;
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
   * Removes and returns the flights that may go now. A page's flights go together.
   *
   * @param room the most that the backend's own limit allows
   */
  List<Flight> take(int room, long deadlineNanos, long nowNanos, Dispatch running) {
    List<Flight> going = new ArrayList<>();
    while (!waiting.isEmpty() && going.size() < room) {
      Flight best = waiting.get(waiting.size() - 1);
      boolean samePage = !going.isEmpty() && going.get(0).standing == best.standing;
      if (!samePage && (inFlight >= window || nowNanos < restEndsNanos(deadlineNanos))) {
        break;
      }
      remove(best);
      if (best.stillWanted(nowNanos)) {
        best.isInMinorWindow = true;
        inFlight++;
        going.add(best);
      } else {
        flights.forget(best, running);
      }
    }
    // The worst wait longest, and the first of them that is not yet late ends the search.
    while (!waiting.isEmpty()
        && (waiting.size() > Turns.MAX_QUEUED
            || nowNanos - waiting.get(0).queuedNanos > deadlineNanos / 2)) {
      Flight worst = waiting.get(0);
      remove(worst);
      worst.failWaiters(Failure.GIVES_WAY, running);
      flights.forget(worst, running);
    }
    isHoldingBack |= !waiting.isEmpty();
    return going;
  }

  /** A rest follows the window and the latency as they recover, and a stall cannot prolong it. */
  private long restEndsNanos(long deadlineNanos) {
    long turnNanos = Math.min(times.medianNanos(), deadlineNanos / 5);
    return lastEndedNanos + (long) (turnNanos * Math.max(0, 1 / window - 1));
  }

  /** Moves the window by any page's value. */
  void answered(long tookNanos, long deadlineNanos) {
    double calm = calmNanos > 0 ? calmNanos : (double) times.medianNanos();
    double aimNanos =
        Math.max(AIM_OF_CALM * calm, calm + Allocation.briefWaitNanos(deadlineNanos) / 2.0);
    double headroom = Math.max(-1, 1 - tookNanos / aimNanos);
    double moved = window * Math.exp(GAIN * headroom / Math.max(1, Math.sqrt(window)));
    double most = waiting.isEmpty() ? Math.max(firstWindow(), window) : moved;
    window = Math.max(LEAST_WINDOW, Math.min(moved, most));
  }

  /** Notes that a flight no longer counts against the backend's limit. */
  void ended(Flight flight, long nowNanos) {
    if (flight.isInMinorWindow) {
      flight.isInMinorWindow = false;
      inFlight--;
      lastEndedNanos = nowNanos;
    }
  }

  /**
   * A higher latency becomes the calm one only while this queue's own flights cannot be its cause.
   * That is slow, unless the rise shows no sign of being any queue's.
   */
  void tick(boolean mayBeQueueing) {
    if (!times.isEmpty()) {
      double medianNanos = (double) times.medianNanos();
      recentNanos = recentNanos == 0 ? medianNanos : toward(medianNanos, recentNanos, RECENT_KEPT);
      if (calmNanos == 0 || recentNanos < calmNanos) {
        calmNanos = recentNanos;
      } else if (window == LEAST_WINDOW && !mayBeQueueing) {
        recentNanos = medianNanos;
        calmNanos = medianNanos;
        window = isHoldingBack ? 1 : firstWindow();
      } else if (!isHoldingBack || window == LEAST_WINDOW) {
        calmNanos = toward(recentNanos, calmNanos, CALM_KEPT);
      }
    }
    if (!isHoldingBack && window > firstWindow()) {
      window = toward(firstWindow(), window, UNUSED_KEPT);
    }
    isHoldingBack = !waiting.isEmpty();
  }

  /**
   * A slower backend needs more fetches in flight for the same rate, and has the workers for it.
   */
  private double firstWindow() {
    return Math.max(1, Math.min(MOST_FIRST_WINDOW, calmNanos / FIRST_GAP_NANOS));
  }

  private static double toward(double next, double last, double kept) {
    return kept * last + (1 - kept) * next;
  }
}
