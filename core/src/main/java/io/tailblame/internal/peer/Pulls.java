package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiFunction;

/**
 * The pulls that wait for their turn. No page waits for their values, so few of their bytes are
 * asked for at once, from all peers together, and a page's answers find little ahead of them.
 * Guarded by the pool's lock.
 */
final class Pulls {
  private static final int MAX_WAITING = 65_536;

  /** After this long, a pull that is unanswered makes way for others. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(100);

  private record Waiting(Peer from, Search pull, int sizeBytes) {}

  private record Sent(Ask ask, int sizeBytes) {}

  private final BiFunction<Peer, Long, Ask> forming;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Sent> sent = new ArrayDeque<>();
  private long sentBytes;

  /** Takes what gives the pull that is being formed for a peer at an instant. */
  Pulls(BiFunction<Peer, Long, Ask> forming) {
    this.forming = forming;
  }

  /** Takes a pull, or forgets it if too many wait. The entry's next use brings another hint. */
  void add(Peer from, Search pull, int sizeBytes) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Waiting(from, pull, sizeBytes));
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Lines up as many as a window of this size has room for. */
  void lineUp(long windowBytes, long nowNanos) {
    while (!sent.isEmpty() && isOver(sent.element().ask, nowNanos)) {
      sentBytes -= sent.remove().sizeBytes;
    }
    while (!waiting.isEmpty()) {
      Waiting next = waiting.element();
      if (next.pull.waiting(nowNanos)) {
        if (sentBytes >= windowBytes) {
          return;
        }
        Ask ask = forming.apply(next.from, nowNanos);
        ask.add(next.pull);
        sent.add(new Sent(ask, next.sizeBytes));
        sentBytes += next.sizeBytes;
      }
      waiting.remove();
    }
  }

  private static boolean isOver(Ask ask, long nowNanos) {
    return ask.acknowledged() || nowNanos - ask.sentNanos > TURN_NANOS;
  }
}
