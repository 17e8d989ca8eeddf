package io.tailblame.internal.fetch;

import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.policy.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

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

  // What each tick keeps of the recent latency, of a lower calm latency, and of an unused window.
  private static final double RECENT_KEPT = 0.875;
  private static final double CALM_KEPT = 0.99;
  private static final double UNUSED_KEPT = 0.98;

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

  MinorQueue(FetchTimes times) {
    this.times = times;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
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
   * @param refused takes those that were removed because they would have to wait too long
   */
  List<Flight> take(int room, long deadlineNanos, long nowNanos, Consumer<Flight> refused) {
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
        refused.accept(best);
      }
    }
    double servedInTime = window * deadlineNanos / 2 / Math.max(1, times.medianNanos());
    while (waiting.size() > Math.min(Fetcher.MAX_QUEUED, Math.ceil(servedInTime))) {
      Flight worst = waiting.get(0);
      remove(worst);
      refused.accept(worst);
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
    double most = waiting.isEmpty() ? Math.max(1, window) : moved;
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
        window = 1;
      } else if (!isHoldingBack || window == LEAST_WINDOW) {
        calmNanos = toward(recentNanos, calmNanos, CALM_KEPT);
      }
    }
    if (!isHoldingBack && window > 1) {
      window = toward(1, window, UNUSED_KEPT);
    }
    isHoldingBack = !waiting.isEmpty();
  }

  private static double toward(double next, double last, double kept) {
    return kept * last + (1 - kept) * next;
  }
}
