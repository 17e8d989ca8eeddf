package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.tailblame.time.Tasks;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the steps of one accepted connection's TLS handshake on a shared thread, and closes the
 * connection if the other end keeps it waiting. Any thread may call it.
 *
 * <p>Netty's own limit also counts the time in that thread's queue. In a crowd nearly all would
 * then time out, each after its costly first step.
 */
final class AcceptedHandshake implements Executor {
  private static final int PATIENCE_SECONDS = 10;

  private final Channel channel;
  private final Executor shared;
  private final AtomicInteger queuedSteps = new AtomicInteger();

  /** For the channel's loop only. */
  private int waitedSeconds;

  AcceptedHandshake(Channel channel, Executor shared) {
    this.channel = channel;
    this.shared = shared;
  }

  /** Times the other end until the handshake has succeeded or failed. */
  void limit(Future<Channel> outcome) {
    var timer = Tasks.repeat(channel.eventLoop(), 1, 1, SECONDS, this::countSecond);
    outcome.addListener(done -> timer.cancel(false));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void countSecond() {
    if (queuedSteps.get() == 0 && ++waitedSeconds == PATIENCE_SECONDS) {
      channel.close();
    }
  }

  /** Skips the step if its connection has closed, so that only open ones keep the queue long. */
  @Override
  public void execute(Runnable step) {
    queuedSteps.incrementAndGet();
    shared.execute(
        () -> {
          if (channel.isOpen()) {
            Tasks.runLogged(step);
          }
          queuedSteps.decrementAndGet();
        });
  }
}
