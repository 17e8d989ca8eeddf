package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.internal.chores.Chores;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an event loop on one core for as long as that core has time for it. Any thread may call it.
 *
 * <p>Linux moves a waking thread whenever its last core is busy at that instant, and the thread
 * then finds none of its code or data in the new core's cache. A held loop waits instead, and takes
 * up to an eighth less time for a page. But the core may be wanted for long, by an app or another
 * server. So another thread watches the loop, and lets it go as soon as it waits much. The kernel
 * then finds it a better core, if there is one. See journal/core-hold.md.
 */
final class CoreHold implements AutoCloseable {
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** After a wait, so many periods in a row must be calm. */
  static final int CALM_PERIODS = 5;

  /** The share of the time that a loop may spend waiting for a core. */
  private static final double MOST_WAITING = 0.25;

  /** A busier loop seldom sleeps, so it is seldom moved, and has no time to wait. */
  private static final double MOST_RUNNING = 0.6;

  private static final Logger LOG = LoggerFactory.getLogger(CoreHold.class);

  /** How long a thread has run in all, and how long it has waited to. */
  record Times(long ranNanos, long waitedNanos) {}

  /** The loop's thread, as the kernel has it. */
  interface Subject {
    Times times() throws IOException;

    /** Confines it to the core that it last ran on, unless it is held already. */
    void hold() throws IOException;

    void release();
  }

  private final Subject loop;
  private final Scheduler timers;
  private final Chores chores;
  private Times last = new Times(0, 0);
  private long lastNanos;
  private int calmPeriods;
  private boolean closed;

  /** Takes timers that do not run on the loop, and the chores that go by the loop's times. */
  CoreHold(Subject loop, Scheduler timers, Chores chores) {
    this.chores = chores;
    this.loop = loop;
    this.timers = timers;
    this.lastNanos = timers.nanos();
    timers.schedule(PERIOD_NANOS, this::look);
  }

  /** Holds a loop until the resources are closed, on a system that allows it. */
  static void start(EventLoop loop, Scheduler timers, Chores chores, Resources resources) {
    try {
      resources.own(new CoreHold(KernelThread.of(loop), timers, chores));
      chores.shareWith(timers);
    } catch (IOException | LinkageError e) {
      LOG.debug("The event loop is not held to a core: {}", e.toString());
    }
  }

  private synchronized void look() {
    if (closed) {
      return;
    }
    try {
      calmPeriods = wasCalm() ? Math.min(calmPeriods + 1, CALM_PERIODS) : 0;
      if (calmPeriods == CALM_PERIODS) {
        loop.hold();
      } else {
        loop.release();
      }
      timers.schedule(PERIOD_NANOS, this::look);
    } catch (IOException e) {
      LOG.debug("The event loop is no longer held to a core: {}", e.toString());
      close();
    }
  }

  /** A wait is counted only when it ends, so a loop that has not run may be in a long one. */
  private boolean wasCalm() throws IOException {
    Times now = loop.times();
    long ranNanos = now.ranNanos() - last.ranNanos();
    long waitedNanos = now.waitedNanos() - last.waitedNanos();
    long elapsedNanos = timers.nanos() - lastNanos;
    last = now;
    lastNanos += elapsedNanos;
    chores.loopTook((double) ranNanos / elapsedNanos, (double) waitedNanos / elapsedNanos);
    return ranNanos > 0
        && ranNanos < MOST_RUNNING * elapsedNanos
        && waitedNanos < MOST_WAITING * elapsedNanos;
  }

  @Override
  public synchronized void close() {
    closed = true;
    chores.forgetLoop();
    loop.release();
  }
}
