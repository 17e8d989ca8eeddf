package io.tailblame.lab.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Carries one direction of a proxied connection. Both of its channels share one event loop, and
 * only that loop may call it.
 *
 * <p>The end of the stream queues behind the bytes, so a cut hides a close just as it hides data.
 * When the queue is full the pipe stops reading, and the sender feels it as it would a real cut.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Pipe extends ChannelInboundHandlerAdapter {
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private record Chunk(ByteBuf bytes, long readNanos) {}

  private final Direction way;
  private final Channel from;
  private final Channel to;
  private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
  private int queuedBytes;
  private long delayNanos;
  private boolean cut;
  private boolean lost;
  private boolean ended;
  private boolean timerSet;

  Pipe(Direction way, Channel from, Channel to) {
    this.way = way;
    this.from = from;
    this.to = to;
  }

  /** Replaces the impairments in force, and sends whatever may now be sent. */
  void impair(List<Impairment> impairments) {
    delayNanos = 0;
    cut = false;
    for (Impairment impairment : impairments) {
      if (impairment.direction().includes(way)) {
        switch (impairment.effect()) {
          case DELAY -> delayNanos += impairment.delayNanos();
          case CUT -> cut = true;
          case BLACK_HOLE -> lost = true;
          case RESET -> {
            from.close();
            to.close();
          }
        }
      }
    }
    drain();
  }

  void drain() {
    boolean wanted = !lost && to.isOpen();
    while (!queue.isEmpty() && (!wanted || isDue(queue.element()))) {
      ByteBuf bytes = queue.remove().bytes();
      queuedBytes -= bytes.readableBytes();
      if (wanted) {
        to.write(bytes, to.voidPromise());
      } else {
        bytes.release();
      }
    }
    if (to.isActive()) {
      to.flush();
      if (ended && queue.isEmpty() && !cut && !lost) {
        to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      }
    }
    from.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
  }

  /** Returns whether a chunk may go now. If only time is in its way, a timer drains it later. */
  private boolean isDue(Chunk chunk) {
    if (cut || !to.isActive() || !to.isWritable()) {
      return false;
    }
    long waitNanos = chunk.readNanos() + delayNanos - Clock.SYSTEM.nanos();
    if (waitNanos > 0 && !timerSet) {
      timerSet = true;
      Runnable wake =
          () -> {
            timerSet = false;
            drain();
          };
      from.eventLoop().schedule(wake, waitNanos, NANOSECONDS);
    }
    return waitNanos <= 0;
  }

  /** Says that nothing more will come from this pipe's sender. */
  void end() {
    ended = true;
    drain();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    queuedBytes += bytes.readableBytes();
    queue.add(new Chunk(bytes, Clock.SYSTEM.nanos()));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    drain();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
