package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * The connections of one event loop that have more to send than one batch. For that loop only.
 *
 * <p>Each turn of the loop sends their batches for one slice, however many they are, so small pages
 * never wait long behind large ones. A reply that has begun goes first: if all shared the loop
 * evenly, all would end as late as the last.
 */
final class SendQueue {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(10);

  private final Clock clock;
  private final Executor nextTurn;
  private final ArrayDeque<Runnable> begun = new ArrayDeque<>();
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private boolean scheduled;

  /** Takes what runs a task once the loop has polled its sockets again. */
  SendQueue(Clock clock, Executor nextTurn) {
    this.clock = clock;
    this.nextTurn = nextTurn;
  }

  /** Queues a task that sends one batch, and does not throw. */
  void join(Runnable sendBatch, boolean midReply) {
    (midReply ? begun : waiting).add(sendBatch);
    if (!scheduled) {
      scheduled = true;
      nextTurn.execute(this::turn);
    }
  }

  private void turn() {
    long endNanos = clock.nanos() + SLICE_NANOS;
    do {
      (begun.isEmpty() ? waiting : begun).remove().run();
      scheduled = !begun.isEmpty() || !waiting.isEmpty();
    } while (scheduled && clock.nanos() < endNanos);
    if (scheduled) {
      nextTurn.execute(this::turn);
    }
  }
}
