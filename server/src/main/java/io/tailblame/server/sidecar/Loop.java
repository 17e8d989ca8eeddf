package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.engine.Engine;

/**
 * One event loop, with the queues that its connections share. A socket and its streams belong to
 * the loop that accepted the socket for as long as they live. See journal/one-loop-for-life.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // These timers are never cancelled.
final class Loop {
  private final EventLoop thread;
  private final AdmissionQueue admissions;
  private final SendQueue sends;
  private final StrangerBudget strangers = new StrangerBudget();

  /**
   * A later turn of admissions goes behind the timers that are due, and then behind the tasks that
   * they leave. So the replies of misses that have timed out do not wait for it.
   */
  Loop(EventLoop thread, Engine engine) {
    this.thread = thread;
    this.admissions =
        new AdmissionQueue(
            engine.scheduler(),
            engine.gate(),
            thread,
            (turn, nanos) -> thread.schedule(() -> thread.execute(turn), nanos, NANOSECONDS));
    this.sends = new SendQueue(engine.scheduler(), turn -> thread.schedule(turn, 0, NANOSECONDS));
  }

  AdmissionQueue admissions() {
    checkThread();
    return admissions;
  }

  SendQueue sends() {
    checkThread();
    return sends;
  }

  StrangerBudget strangers() {
    checkThread();
    return strangers;
  }

  /** Two threads in one connection's buffers could give a client another key's value. */
  void checkThread() {
    if (!thread.inEventLoop()) {
      throw new IllegalStateException("a connection was used off its event loop");
    }
  }
}
