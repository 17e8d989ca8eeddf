package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.chores.Chores;
import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Does one server's packing in the background. The backends take turns, in slices of about half a
 * millisecond that leave the scheduler three quarters of its time. A slice that starts late shows
 * that the server is short of processor time, so a much longer rest follows it. Thread-safe.
 */
public final class Repacker {
  private static final int SLICE_BYTES = 192 << 10;

  /** What an entry costs beside its bytes. */
  private static final int ENTRY_BYTES = 2 << 10;

  private static final int REST_NANOS_A_BYTE = 10;

  /** A timer may be this late on an idle server. */
  static final long USUAL_LATENESS_NANOS = MILLISECONDS.toNanos(2);

  private static final int REST_FOR_LATENESS = 20;
  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(1);

  final Compressor compressor;
  final Scheduler scheduler;
  final TrainingTurns trainings;
  final Chores chores;

  /** Guarded by this. */
  final Shortage shortage = new Shortage();

  /** Those that may have more to pack. Guarded by this. */
  private final Queue<Packer> turns = new ArrayDeque<>();

  private boolean resting;
  private volatile boolean behind;
  private volatile boolean shortOfSpace;

  public Repacker(Compressor compressor, Scheduler scheduler, Chores chores) {
    this.chores = chores;
    this.compressor = compressor;
    this.scheduler = scheduler;
    this.trainings = new TrainingTurns(scheduler, chores);
  }

  /** Starts on whatever has come due for these backends. */
  public synchronized void tick(Collection<Packer> packers) {
    behind = resting;
    packers.forEach(Packer::tick);
    shortOfSpace = shortage.holdsAt(scheduler.nanos());
    packers.stream().filter(packer -> !turns.contains(packer)).forEach(turns::add);
    if (!resting) {
      slice(scheduler.nanos());
    }
  }

  /** Returns whether the last tick found the one before it unfinished. */
  boolean isBehind() {
    return behind;
  }

  /** Returns whether there has lately been a {@link Shortage}. */
  boolean isShortOfSpace() {
    return shortOfSpace;
  }

  private synchronized void slice(long dueNanos) {
    long lateNanos = Math.max(0, scheduler.nanos() - dueNanos - USUAL_LATENESS_NANOS);
    resting = false;
    long bytes = 0;
    while (bytes < SLICE_BYTES && !turns.isEmpty()) {
      Packer packer = turns.remove();
      int worked = packer.packNext();
      if (worked >= 0) {
        bytes += ENTRY_BYTES + worked;
        turns.add(packer);
      }
    }
    if (!turns.isEmpty()) {
      long restNanos =
          Math.min(LONGEST_REST_NANOS, bytes * REST_NANOS_A_BYTE + lateNanos * REST_FOR_LATENESS);
      long nextNanos = scheduler.nanos() + restNanos;
      scheduler.schedule(restNanos, () -> slice(nextNanos));
      resting = true;
    }
  }
}
