package io.tailblame.internal.pack;

import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Does one server's packing in the background. The backends take turns, in slices of about half a
 * millisecond that leave the scheduler three quarters of its time. Thread-safe.
 */
public final class Repacker {
  private static final int SLICE_BYTES = 192 << 10;

  /** What an entry costs beside its bytes. */
  private static final int ENTRY_BYTES = 2 << 10;

  private static final int REST_NANOS_A_BYTE = 10;

  final Compressor compressor;
  final Scheduler scheduler;

  /** Guarded by this. */
  final Shortage shortage = new Shortage();

  /** Those that may have more to pack. Guarded by this. */
  private final Queue<Packer> turns = new ArrayDeque<>();

  private boolean resting;
  private volatile boolean behind;
  private volatile boolean shortOfSpace;

  public Repacker(Compressor compressor, Scheduler scheduler) {
    this.compressor = compressor;
    this.scheduler = scheduler;
  }

  /** Starts on whatever has come due for these backends. */
  public synchronized void tick(Collection<Packer> packers) {
    behind = resting;
    packers.forEach(Packer::tick);
    shortOfSpace = shortage.holdsAt(scheduler.nanos());
    packers.stream().filter(packer -> !turns.contains(packer)).forEach(turns::add);
    if (!resting) {
      slice();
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

  private synchronized void slice() {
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
      scheduler.schedule(bytes * REST_NANOS_A_BYTE, this::slice);
      resting = true;
    }
  }
}
