package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;

/**
 * The event loop that serves one connection, which changes as {@link LoopPlacement} says. Only
 * {@link #execute} is for other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed move closes the connection.
final class Seat {
  private final Connection connection;
  private final Sidecar sidecar;
  private final Channel channel;
  private final EventLoop ownLoop;
  private AdmissionQueue queue;
  private SendQueue sendQueue;
  private boolean moving;
  private boolean fixed;

  Seat(Connection connection) {
    this.connection = connection;
    this.sidecar = connection.sidecar();
    this.channel = connection.channel();
    this.ownLoop = channel.eventLoop();
    this.queue = sidecar.queueOf(ownLoop);
    this.sendQueue = sidecar.sendQueueOf(ownLoop);
    this.fixed = connection.isStream();
  }

  AdmissionQueue queue() {
    return queue;
  }

  SendQueue sendQueue() {
    return sendQueue;
  }

  /** Keeps it on its own loop, since it may never again have no page in progress. */
  void fix() {
    fixed = true;
  }

  /** Returns whether it is on its way to another loop, where nothing may start yet. */
  boolean isMoving() {
    return moving;
  }

  boolean isMisplaced() {
    return !moving && !target().inEventLoop();
  }

  private EventLoop target() {
    return fixed ? ownLoop : sidecar.placement().loopFor(ownLoop);
  }

  /** Call it only while nothing of the connection's is with its loop: no turn, page or write. */
  void move() {
    EventLoop target = target();
    moving = true;
    channel
        .deregister()
        .addListener(
            done -> {
              if (!connection.isClosed() && channel.isOpen()) {
                target.register(channel);
              }
            });
  }

  void arrived() {
    queue = sidecar.queueOf(channel.eventLoop());
    sendQueue = sidecar.sendQueueOf(channel.eventLoop());
    moving = false;
  }

  /** Runs a task on the connection's loop, following the connection if it moves meanwhile. */
  void execute(Runnable task) {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.eventLoop().inEventLoop()) {
                task.run();
              } else {
                execute(task);
              }
            });
  }

  /** Runs a task later, unless the connection has closed by then. */
  void after(Duration delay, Runnable task) {
    Runnable due = () -> execute(() -> connection.guarded(task));
    ScheduledFuture<?> timer = channel.eventLoop().schedule(due, delay.toNanos(), NANOSECONDS);
    ChannelFutureListener cancel = closed -> timer.cancel(false);
    channel.closeFuture().addListener(cancel);
    timer.addListener(done -> channel.closeFuture().removeListener(cancel));
  }
}
