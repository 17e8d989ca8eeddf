package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.DialRule.Turn;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;

/**
 * Limits how many links several {@link Dialer}s are opening at once, as TCP's congestion window
 * limits segments. They must share one event loop, and only that may call it. See
 * journal/upkeep.md.
 *
 * <p>A dial holds a place until its link opens, or for a second. Each link that opens quickly adds
 * a place, and each that does not halves them. So a thousand live machines are dialled as fast as
 * they answer, while a lost zone or a full network gets a few dials a second.
 */
final class DialWindow {
  private static final int MOST_PLACES = 16;

  // However narrow the window, there are this many places for each sort of turn.
  private static final int FIRST_PLACES = 8;
  private static final int USUAL_PLACES = 3;
  private static final int LAST_PLACES = 1;

  private static final long QUICK_NANOS = MILLISECONDS.toNanos(250);
  private static final long HELD_MILLIS = 1000;

  /** A machine that waits to be dialled. */
  interface Waiter {
    /** Returns false if it no longer needs to be. */
    boolean stillWaits();

    void dial(Place place);
  }

  /** The latest goes first, since a machine that was lost a moment ago is likeliest to be alive. */
  private final Deque<Waiter> first = new ArrayDeque<>();

  private final Deque<Waiter> usual = new ArrayDeque<>();

  /** One that is hurried leaves its entry behind, so a set keeps those from piling up. */
  private final Set<Waiter> last = new LinkedHashSet<>();

  private int places = FIRST_PLACES;
  private int taken;

  void await(Waiter waiter, Turn turn, EventLoop loop) {
    switch (turn) {
      case FIRST -> first.addFirst(waiter);
      case USUAL -> usual.addFirst(waiter);
      case LATE -> usual.addLast(waiter);
      default -> last.add(waiter);
    }
    admit(loop);
  }

  private void admit(EventLoop loop) {
    admit(first, FIRST_PLACES, loop);
    admit(usual, USUAL_PLACES, loop);
    admit(last, LAST_PLACES, loop);
  }

  private void admit(Collection<Waiter> line, int fewestPlaces, EventLoop loop) {
    while (taken < Math.max(places, fewestPlaces) && !line.isEmpty() && !loop.isShuttingDown()) {
      Waiter next = line.iterator().next();
      line.remove(next);
      if (next.stillWaits()) {
        taken++;
        next.dial(new Place(loop));
      }
    }
  }

  /** One dial's place. */
  final class Place {
    private final EventLoop loop;
    private final long takenNanos = Clock.SYSTEM.nanos();
    private final Future<?> held;

    private Place(EventLoop loop) {
      this.loop = loop;
      held = loop.schedule(() -> release(places / 2), HELD_MILLIS, MILLISECONDS);
    }

    void opened() {
      if (held.cancel(false)) {
        release(isQuick() ? Math.min(places + 1, MOST_PLACES) : places / 2);
      }
    }

    private boolean isQuick() {
      return Clock.SYSTEM.nanos() - takenNanos < QUICK_NANOS;
    }

    private void release(int nextPlaces) {
      places = nextPlaces;
      taken--;
      admit(loop);
    }
  }
}
