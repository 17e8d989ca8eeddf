package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop work in ticks, as a busy network card holds back its interrupts. Any thread
 * may call it.
 *
 * <p>A thread that wakes finds the processor's caches cold, and whoever woke it has paid for that
 * too. So a loop that ticks sleeps where no socket, task or timer can wake it, and then takes all
 * that has come in one turn. One whose turns outlast a tick never sleeps. See journal/ticks.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers are never cancelled.
public final class Ticker {
  /** It stops unless it is asked again within this time. */
  private static final long LEASE_NANOS = MILLISECONDS.toNanos(300);

  private final EventLoop loop;
  private final Runnable endTurn = this::endTurn;

  // Guarded by this.
  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private boolean ticking;

  // For the loop only.
  private long tickNanos;
  private long untilNanos;
  private long wokeNanos;
  private long dueNanos;
  private long workedNanos;

  Ticker(EventLoop loop) {
    this.loop = loop;
  }

  public EventLoop loop() {
    return loop;
  }

  /** Has the loop take one turn in each {@code nanos}, for a while. Call it on the loop. */
  public synchronized void tickEvery(long nanos) {
    tickNanos = nanos;
    untilNanos = Clock.SYSTEM.nanos() + LEASE_NANOS;
    if (!ticking) {
      ticking = true;
      dueNanos = Clock.SYSTEM.nanos();
      loop.execute(endTurn);
    }
  }

  /** Runs a task on the loop, once that has done what it was woken for. */
  public synchronized void atEndOfTurn(Runnable task) {
    if (ticking) {
      deferred.add(task);
    } else {
      loop.execute(task);
    }
  }

  /**
   * Returns how much of its ticks the loop has spent working, or waiting for a core, since the last
   * call. Call it on the loop.
   */
  public long takeWorkedNanos() {
    long nanos = workedNanos;
    workedNanos = 0;
    return nanos;
  }

  private void endTurn() {
    Runnable task;
    while (!hasTasks() && (task = nextDeferred()) != null) {
      Tasks.runLogged(task);
    }
    if (hasTasks()) {
      loop.execute(endTurn);
      return;
    }
    long nowNanos = Clock.SYSTEM.nanos();
    workedNanos += Math.max(0, nowNanos - dueNanos);
    dueNanos = Math.max(nowNanos, wokeNanos + tickNanos);
    LockSupport.parkNanos(dueNanos - nowNanos);
    wokeNanos = Clock.SYSTEM.nanos();
    if (wokeNanos < untilNanos && !loop.isShuttingDown()) {
      // A timer that is due runs after the sockets have been read, and keeps the loop from
      // blocking.
      loop.schedule(endTurn, 0, NANOSECONDS);
    } else {
      stop();
    }
  }

  private boolean hasTasks() {
    return ((SingleThreadEventExecutor) loop).pendingTasks() > 0;
  }

  private synchronized @Nullable Runnable nextDeferred() {
    return deferred.poll();
  }

  private synchronized void stop() {
    ticking = false;
    deferred.forEach(loop::execute);
    deferred.clear();
  }
}
