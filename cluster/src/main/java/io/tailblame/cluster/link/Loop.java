package io.tailblame.cluster.link;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.tailblame.time.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** An event loop that takes its {@link Lull} between turns, unless a task or a timer is waiting. */
final class Loop extends SingleThreadIoEventLoop {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final Lull lull = new Lull(Clock.SYSTEM, Loop::processorNanos);

  Loop(IoEventLoopGroup group, Executor executor, IoHandlerFactory io) {
    super(group, executor, io);
  }

  /** Where a thread's own time is not kept, none seems to be lost, so there is no lull. */
  private static long processorNanos() {
    long nanos = THREADS.isCurrentThreadCpuTimeSupported() ? THREADS.getCurrentThreadCpuTime() : -1;
    return nanos < 0 ? Clock.SYSTEM.nanos() : nanos;
  }

  @Override
  protected int runIo() {
    long lullNanos = lull.endTurn();
    if (lullNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(Math.min(lullNanos, delayNanos(ticker().nanoTime())));
    }
    return super.runIo();
  }
}
