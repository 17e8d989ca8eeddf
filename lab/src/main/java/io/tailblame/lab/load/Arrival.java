package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tailblame.time.Clock;

/**
 * Tells when a reply reached its socket, however long the load then took to read it.
 *
 * <p>Linux notes when each TCP socket last received data, and a connection carries one page at a
 * time. Every error here makes the reply later than it was, so no late page can pass as timely.
 */
final class Arrival {
  /** The kernel counts in ticks, and its longest is 10 ms. */
  private static final long TICK_MILLIS = 10;

  private Arrival() {}

  /** Returns {@code readNanos}, or an earlier instant by which the kernel had all that was read. */
  static long ofLastBytes(Channel channel, long readNanos) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return readNanos;
    }
    long agoNanos = MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv() - TICK_MILLIS);
    return Math.min(readNanos, Clock.SYSTEM.nanos() - agoNanos);
  }
}
