package io.tailblame.internal.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells when this server's drops would survive a power cut of the whole fleet. Any thread may call
 * it.
 *
 * <p>One disk that has a drop is enough, since no server trusts its own disk until every peer is
 * back with the disk that it had. But a drop is put on two, this server's and a peer's, in case one
 * of them is replaced by an old copy. If either is slow, the other must do. If no disk at all takes
 * the drop, the next start could not tell that it was ever made, so it is not confirmed. A disk
 * counts only if its server is {@linkplain DiskTier#isInFleet in the fleet}.
 */
public final class DropConfirmer {
  /** After this long one disk is enough, and more peers are asked if there is none. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private static final int ATTEMPTS = 5;

  /** The other servers' disks. */
  public interface Peers {
    /**
     * Asks a peer to put this server's latest drops on its disk, or returns false if none can.
     *
     * @param kept is run if the peer says that it has, perhaps under a lock
     */
    boolean askToKeepDrops(Runnable kept);
  }

  private final DiskTier tier;
  private final Peers peers;
  private final Scheduler scheduler;
  private List<Consumer<Boolean>> waiting = new ArrayList<>();
  private boolean busy;

  /** Whether a round has failed, and no disk has taken a drop since. */
  private volatile boolean failing;

  public DropConfirmer(DiskTier tier, Peers peers, Scheduler scheduler) {
    this.tier = tier;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /** Tells {@code done} whether the drops so far are safe. Calls that overlap share their work. */
  public synchronized void confirm(Consumer<Boolean> done) {
    waiting.add(done);
    if (!busy) {
      next();
    }
  }

  private synchronized void next() {
    busy = !waiting.isEmpty();
    if (busy) {
      scheduler.schedule(0, () -> new Round(takeWaiting()).begin());
    }
  }

  private synchronized List<Consumer<Boolean>> takeWaiting() {
    List<Consumer<Boolean>> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }

  private final class Round {
    private final List<Consumer<Boolean>> callers;
    private int wantedDisks = 2;
    private int peersDisks;
    private boolean synced;
    private boolean ended;

    Round(List<Consumer<Boolean>> callers) {
      this.callers = callers;
    }

    void begin() {
      boolean alone = !peers.askToKeepDrops(this::kept);
      boolean useless = tier.hasHungFor(PATIENCE_NANOS) || !tier.isInFleet();
      if (useless && failing) {
        end(false); // Pages may be waiting behind the reply. A late answer will end this state.
        return;
      }
      if (alone || useless) {
        settleForOne();
      }
      tier.sync(this::synced);
      scheduler.schedule(PATIENCE_NANOS, () -> overdue(1));
    }

    private void overdue(int attempts) {
      if (settleForOne()) {
        return;
      }
      if (attempts == ATTEMPTS) {
        failing = true;
        end(false);
      } else {
        boolean unused = peers.askToKeepDrops(this::kept);
        scheduler.schedule(PATIENCE_NANOS, () -> overdue(attempts + 1));
      }
    }

    /** Returns whether the round has ended. */
    private synchronized boolean settleForOne() {
      wantedDisks = 1;
      count();
      return ended;
    }

    private synchronized void kept() {
      peersDisks++;
      count();
    }

    private synchronized void synced() {
      synced = true;
      count();
    }

    private synchronized void count() {
      int disks = peersDisks + (synced && tier.isInFleet() ? 1 : 0);
      if (disks > 0) {
        failing = false;
      }
      if (disks >= wantedDisks) {
        end(true);
      }
    }

    private synchronized void end(boolean safe) {
      if (!ended) {
        ended = true;
        scheduler.schedule(0, () -> callers.forEach(done -> done.accept(safe)));
        next();
      }
    }
  }
}
