package io.tailblame.internal.chores;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides who does the work that no page waits for: storing peers' values, packing, and writing to
 * the disk. Any thread may call it.
 *
 * <p>One event loop holds a server's links to its peers, so that loop is full long before the
 * machine is. What is best depends on which of the two is short of time:
 *
 * <pre>
 * the loop has time                    it does each chore at once, while the value is in its cache
 * it is busy, and other cores are not  a helper does the chores, in batches
 * it has to wait for a core            it does them itself, and nothing is packed to save space
 * </pre>
 *
 * <p>A server whose loop nobody measures has no helper. It is short of cores while that loop is
 * late. See journal/chores.md.
 */
public final class Chores {
  /** One waking of the helper then serves dozens of chores. */
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(5);

  /** Behind this much, the helper is not keeping up, and callers do their own chores. */
  private static final int MAX_WAITING_BYTES = 4 << 20;

  /** What a chore holds beside its value. */
  private static final int CHORE_BYTES = 512;

  // Parts of the loop's time. Each state ends lower than it begins, since it lessens its own cause.
  private static final double BUSY_FROM = 0.4;
  private static final double BUSY_UNTIL = 0.3;
  private static final double LEAST_WAITING = 0.1;

  // Parts of the time for which the loop does not run.
  private static final double SHORT_FROM = 0.4;
  private static final double SHORT_UNTIL = 0.3;

  private static final int SMOOTHING = 8;

  private final BooleanSupplier loopIsLate;
  private volatile @Nullable Scheduler helper;
  private volatile boolean busy;
  private volatile boolean waitsForCores;

  // Guarded by this.
  private List<Runnable> waiting = new ArrayList<>();
  private long waitingBytes;
  private double running;
  private double kept;

  public Chores(BooleanSupplier loopIsLate) {
    this.loopIsLate = loopIsLate;
  }

  /** Takes timers that run on no event loop. */
  public void shareWith(Scheduler timers) {
    helper = timers;
  }

  /** Takes the parts of the last tenth of a second for which the loop ran, and waited to. */
  public synchronized void loopTook(double ran, double waited) {
    running += (Math.min(1, ran) - running) / SMOOTHING;
    kept += (Math.min(1, waited) - kept) / SMOOTHING;
    busy = running > (busy ? BUSY_UNTIL : BUSY_FROM);
    waitsForCores =
        kept > Math.max(LEAST_WAITING, (1 - running) * (waitsForCores ? SHORT_UNTIL : SHORT_FROM));
  }

  /** Notes that nobody measures the loop any more. */
  public synchronized void forgetLoop() {
    helper = null;
    busy = false;
    waitsForCores = false;
  }

  /** Returns whether the helper does the chores. */
  public boolean areShared() {
    return busy && !waitsForCores && helper != null;
  }

  /** Returns whether any more work, on whichever thread, would hold pages up. */
  public boolean areCoresShort() {
    return waitsForCores || (!areShared() && loopIsLate.getAsBoolean());
  }

  /** Returns whether the loop's times show that some core has time to spare. */
  public boolean areCoresFree() {
    return helper != null && !areCoresShort();
  }

  /**
   * Gives a chore to the helper, or returns false if the caller should do it. The helper keeps
   * their order, but a chore that a caller does may overtake them.
   */
  public boolean handOver(int valueBytes, Runnable chore) {
    Scheduler timers = helper;
    if (timers == null || !areShared()) {
      return false;
    }
    synchronized (this) {
      if (waitingBytes >= MAX_WAITING_BYTES) {
        return false;
      }
      waitingBytes += valueBytes + CHORE_BYTES;
      waiting.add(chore);
      if (waiting.size() > 1) {
        return true;
      }
    }
    timers.schedule(BATCH_NANOS, this::doBatch);
    return true;
  }

  private void doBatch() {
    takeBatch().forEach(Tasks::runLogged);
  }

  private synchronized List<Runnable> takeBatch() {
    List<Runnable> batch = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    return batch;
  }
}
