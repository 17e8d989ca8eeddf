package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one connection's {@link Outbox} may send a batch, and gives up on a client that does
 * not read. For its event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class Sender {
  private final Connection connection;
  private final Sidecar sidecar;
  private final Channel channel;
  private final Loop loop;
  private final Outbox outbox;

  /** A batch is with Netty, or is waiting in the loop's {@link SendQueue}. */
  private boolean suspended;

  /** Closes a client that takes too long over a batch, or over all the batches of one reply. */
  private @Nullable Future<?> readTimer;

  Sender(Connection connection, Loop loop, Outbox outbox) {
    this.loop = loop;
    this.connection = connection;
    this.sidecar = connection.sidecar();
    this.channel = connection.channel();
    this.outbox = outbox;
  }

  boolean isSuspended() {
    return suspended;
  }

  void sendWhatIsReady() {
    while (!suspended && outbox.canSend()) {
      if (outbox.nextIsSmall()) {
        send();
      } else if (outbox.nextIsLarge() || !loop.sends().skip(this::send)) {
        awaitTurn();
      }
    }
  }

  void stopTimer() {
    if (readTimer != null) {
      readTimer.cancel(false);
      readTimer = null;
    }
  }

  private void awaitTurn() {
    suspended = true;
    long joinedNanos = sidecar.now();
    loop.sends().join(() -> connection.guarded(() -> resume(joinedNanos)), outbox.midReply());
  }

  private void resume(long joinedNanos) {
    suspended = false;
    outbox.sent();
    if (!connection.isClosed() && outbox.canSend()) {
      outbox.refuseIfOverdue(joinedNanos);
      send();
    }
    connection.pump();
  }

  private void send() {
    ChannelFuture written = outbox.send();
    if (written.isSuccess() && !outbox.midReply()) {
      stopTimer();
      outbox.sent();
      return;
    }
    suspended = true;
    if (readTimer == null) {
      String reason =
          connection.isStream()
              ? "its reply could not leave while it was fresh"
              : "it is not reading its replies";
      Runnable giveUp = () -> connection.drop(reason);
      readTimer = channel.eventLoop().schedule(giveUp, patienceNanos(), NANOSECONDS);
    }
    written.addListener(
        done -> {
          if (!done.isSuccess() || !outbox.midReply()) {
            stopTimer();
          }
          if (done.isSuccess()) {
            awaitTurn();
          } else {
            channel.eventLoop().execute(connection::close);
          }
        });
  }

  /**
   * A stream's batch may not even have begun, if other streams fill the socket. So it gets only as
   * long as its values stay fresh.
   */
  private long patienceNanos() {
    long usualNanos = sidecar.limits().patience().toNanos();
    return connection.isStream()
        ? Math.min(usualNanos, outbox.sendingFreshUntilNanos() - sidecar.now())
        : usualNanos;
  }
}
