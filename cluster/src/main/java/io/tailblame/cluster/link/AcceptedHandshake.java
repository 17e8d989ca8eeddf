package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.tailblame.time.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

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

  /** Netty starts a step only when the one before has run. */
  private volatile Future<?> latestStep = CompletableFuture.completedFuture(null);

  /** For the channel's loop only. */
  private int waitedSeconds;

  AcceptedHandshake(Channel channel, Executor shared) {
    this.channel = channel;
    this.shared = shared;
    channel.closeFuture().addListener(closed -> latestStep.cancel(false));
  }

  /** Times the other end until the handshake has succeeded or failed. */
  void limit(io.netty.util.concurrent.Future<Channel> outcome) {
    var timer = Tasks.repeat(channel.eventLoop(), 1, 1, SECONDS, this::countSecond);
    outcome.addListener(done -> timer.cancel(false));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void countSecond() {
    if (latestStep.isDone() && ++waitedSeconds == PATIENCE_SECONDS) {
      channel.close();
    }
  }

  /**
   * A step is cancelled when its connection closes. So only open ones, whose number is limited,
   * keep the queue waiting or hold their TLS state in it.
   */
  @Override
  public void execute(Runnable step) {
    FutureTask<?> task = new FutureTask<>(() -> Tasks.runLogged(step), null);
    latestStep = task;
    shared.execute(task);
  }
}
