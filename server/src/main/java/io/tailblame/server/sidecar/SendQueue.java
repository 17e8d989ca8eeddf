package io.tailblame.server.sidecar;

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
 *
 * <p>Middling replies skip the queue, until they have taken long in one turn.
 */
final class SendQueue {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(10);

  /** Half of the margin by which a miss fails before the default deadline. */
  private static final long SKIPPING_NANOS = MILLISECONDS.toNanos(25);

  /** Less than this is carried into later turns, since forgetting it costs the loop a turn. */
  private static final long LITTLE_NANOS = MILLISECONDS.toNanos(2);

  private final Clock clock;
  private final Executor nextTurn;
  private final ArrayDeque<Runnable> begun = new ArrayDeque<>();
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private boolean scheduled;
  private long skippedNanos;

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

  /** Runs such a task at once and returns true, unless this turn has no time left for that. */
  boolean skip(Runnable sendBatch) {
    if (skippedNanos >= SKIPPING_NANOS) {
      return false;
    }
    long beganNanos = clock.nanos();
    sendBatch.run();
    boolean wasLittle = skippedNanos < LITTLE_NANOS;
    skippedNanos += clock.nanos() - beganNanos;
    if (wasLittle && skippedNanos >= LITTLE_NANOS) {
      nextTurn.execute(() -> skippedNanos = 0);
    }
    return true;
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
