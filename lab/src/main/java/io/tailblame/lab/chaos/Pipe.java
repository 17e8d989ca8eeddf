package io.tailblame.lab.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Carries one direction of a connection. For that connection's event loop only.
 *
 * <p>The end of the stream queues behind the bytes, so a cut hides a close just as it hides data.
 * When the queue is full the pipe stops reading, and the sender feels it as it would a real cut.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
final class Pipe {
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** How bytes leave a pipe. */
  interface Outlet {
    void write(ByteBuf bytes);

    /** Follows some writes, or none. After the last, nothing more will come. */
    default void flush(boolean last) {}
  }

  private record Chunk(ByteBuf bytes, long readNanos) {}

  private final Direction way;
  private final Channel from;
  private final Channel to;
  private final Outlet outlet;
  private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
  private int queuedBytes;
  private long delayNanos;
  private boolean cut;
  private boolean lost;
  private boolean ended;
  private boolean timerSet;

  /** Joins two channels, which may be the same one. */
  Pipe(Direction way, Channel from, Channel to, Outlet outlet) {
    this.way = way;
    this.from = from;
    this.to = to;
    this.outlet = outlet;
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

  /** Takes bytes, which wait at least for the next {@link #drain}. */
  void add(ByteBuf bytes) {
    queuedBytes += bytes.readableBytes();
    queue.add(new Chunk(bytes, Clock.SYSTEM.nanos()));
  }

  /** Says that nothing more will come from this pipe's sender. */
  void end() {
    ended = true;
    drain();
  }

  void drain() {
    boolean wanted = !lost && to.isOpen();
    while (!queue.isEmpty() && (!wanted || isDue(queue.element()))) {
      ByteBuf bytes = queue.remove().bytes();
      queuedBytes -= bytes.readableBytes();
      if (wanted) {
        outlet.write(bytes);
      } else {
        bytes.release();
      }
    }
    if (to.isActive()) {
      outlet.flush(ended && queue.isEmpty() && !cut && !lost);
    }
    from.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
  }

  /** Returns whether a chunk may go now. If only time is in its way, a timer drains it later. */
  private boolean isDue(Chunk chunk) {
    if (cut || !to.isActive() || !(to.isWritable() || to.equals(from))) {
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
}
