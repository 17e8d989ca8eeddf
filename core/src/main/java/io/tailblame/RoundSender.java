package io.tailblame;

import io.tailblame.engine.Round;
import io.tailblame.time.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * Sends the misses of an app's pages, once their deadlines are set. Any thread may call it.
 *
 * <p>Sending takes locks that are not fair, and a thread that waits for one cannot keep its
 * deadline. So only a few of the app's threads send at once. The rest leave their misses to the
 * cache's timer thread. See journal/bugs/known-S7-embedded-overload.md.
 */
final class RoundSender {
  static final int MOST_SENDERS = 2 + Runtime.getRuntime().availableProcessors();

  private final Scheduler scheduler;
  private final Semaphore senders = new Semaphore(MOST_SENDERS);
  private final Queue<Round> left = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  RoundSender(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Call it with no lock held, since it may end lookups of other pages. */
  void send(Round round) {
    if (round.isShed()) {
      round.send(() -> {});
    } else if (round.startDeadlines() && !seekHere(round)) {
      leave(round);
    }
  }

  /** Sends a round without waiting for any of those locks. */
  void sendElsewhere(Round round) {
    if (round.startDeadlines()) {
      leave(round);
    }
  }

  private boolean seekHere(Round round) {
    if (!senders.tryAcquire()) {
      return false;
    }
    try {
      round.seek();
    } finally {
      senders.release();
    }
    return true;
  }

  private void leave(Round round) {
    left.add(round);
    if (closed) {
      seekNext();
    } else {
      scheduler.schedule(0, this::seekNext);
    }
  }

  private void seekNext() {
    Round round = left.poll();
    if (round != null) {
      round.seek();
    }
  }

  /** Call it once the engine has closed, so that the misses that are left fail. */
  void close() {
    closed = true;
    while (!left.isEmpty()) {
      seekNext();
    }
  }
}
