package io.tailblame.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.stream.StreamSupport;

/**
 * Keeps a timer on the event loop that set it, which takes no lock and wakes no other thread. A
 * loop runs its timers after reading its sockets, so an answer that has arrived beats its timeout.
 * Any thread may call it.
 */
final class LoopScheduler implements Scheduler {

  private final List<EventExecutor> loops;
  private final Scheduler others;

  /** Takes the clock, and the timers of all other threads, from {@code others}. */
  LoopScheduler(EventLoopGroup loops, Scheduler others) {
    this.loops = StreamSupport.stream(loops.spliterator(), false).toList();
    this.others = others;
  }

  @Override
  public long nanos() {
    return others.nanos();
  }

  @Override
  public long wokeNanos() {
    return others.wokeNanos();
  }

  @Override
  public long sleptNanos() {
    return others.sleptNanos();
  }

  @Override
  public long wallMillis() {
    return others.wallMillis();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    for (EventExecutor loop : loops) {
      if (loop.inEventLoop() && !loop.isShuttingDown()) {
        Future<?> timer = loop.schedule(() -> Tasks.runLogged(task), delayNanos, NANOSECONDS);
        return () -> timer.cancel(false);
      }
    }
    return others.schedule(delayNanos, task);
  }
}
