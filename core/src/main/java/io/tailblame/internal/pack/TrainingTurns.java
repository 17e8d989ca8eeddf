package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.chores.Chores;
import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts one server's trainings, one at a time, and when the server has time for them. Thread-safe.
 *
 * <p>A training takes 30 ms or more, and every backend of every server wants one as the caches
 * fill. So each waits for a run of timers that all go off on time, or for cores that are known to
 * be free, since a loop that works in ticks runs every timer late. A server that is never so prompt
 * still trains now and then, since a dictionary saves it fetches. A server that is short of cores
 * does not. See journal/background-work.md.
 */
final class TrainingTurns {
  private static final long PROBE_NANOS = MILLISECONDS.toNanos(10);
  private static final long SHORTAGE_PROBE_NANOS = SECONDS.toNanos(1);
  private static final int PROMPT_IN_A_ROW = 50;
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final Chores chores;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private long giveUpNanos;

  TrainingTurns(Scheduler scheduler, Chores chores) {
    this.chores = chores;
    this.scheduler = scheduler;
  }

  /** Takes what starts a training, which must not block. */
  synchronized void add(Runnable start) {
    waiting.add(start);
    if (waiting.size() == 1) {
      beginWait();
    }
  }

  private void beginWait() {
    giveUpNanos = scheduler.nanos() + LONGEST_WAIT_NANOS;
    probe(0);
  }

  private void probe(int promptSoFar) {
    long lateAfterNanos = scheduler.nanos() + PROBE_NANOS + Repacker.USUAL_LATENESS_NANOS;
    scheduler.schedule(
        PROBE_NANOS,
        () ->
            probed(
                scheduler.nanos() <= lateAfterNanos || chores.areCoresFree()
                    ? promptSoFar + 1
                    : 0));
  }

  private synchronized void probed(int promptSoFar) {
    if (chores.areCoresShort()) {
      scheduler.schedule(SHORTAGE_PROBE_NANOS, () -> probed(0));
      return;
    }
    if (promptSoFar < PROMPT_IN_A_ROW && scheduler.nanos() < giveUpNanos) {
      probe(promptSoFar);
      return;
    }
    Runnable start = waiting.remove();
    if (!waiting.isEmpty()) {
      beginWait();
    }
    start.run();
  }
}
