package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;

/**
 * Limits how many links several {@link Dialer}s are opening at once. They must share one event
 * loop, and only that may call it.
 *
 * <p>A dial holds its place until its link opens, or for half a second. So a thousand live machines
 * are dialled as fast as they answer, and lost or overloaded ones at a fixed pace. The latest to
 * wait goes first unless it yields, since a machine that was lost a moment ago is the likeliest to
 * be alive.
 */
final class DialWindow {
  private static final int PLACES = 32;
  private static final long HELD_MILLIS = 500;

  /** A machine that waits to be dialled. */
  interface Waiter {
    /** Returns false if it no longer needs to be. */
    boolean stillWaits();

    /** Takes what to run if the link opens. */
    void dial(Runnable opened);
  }

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private int free = PLACES;

  void await(Waiter waiter, boolean yields, EventLoop loop) {
    if (yields) {
      waiters.addLast(waiter);
    } else {
      waiters.addFirst(waiter);
    }
    admit(loop);
  }

  private void admit(EventLoop loop) {
    while (free > 0 && !waiters.isEmpty() && !loop.isShuttingDown()) {
      Waiter next = waiters.removeFirst();
      if (next.stillWaits()) {
        free--;
        Future<?> held = loop.schedule(() -> release(loop), HELD_MILLIS, MILLISECONDS);
        next.dial(
            () -> {
              if (held.cancel(false)) {
                release(loop);
              }
            });
      }
    }
  }

  private void release(EventLoop loop) {
    free++;
    admit(loop);
  }
}
