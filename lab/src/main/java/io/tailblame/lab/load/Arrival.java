package io.tailblame.lab.load;

import io.netty.channel.Channel;
import io.tailblame.server.net.Port;
import io.tailblame.time.Clock;

/**
 * Tells when a reply reached its socket, however long the load then took to read it.
 *
 * <p>Linux notes when each TCP socket last received data, and a connection carries one page at a
 * time. Every error here makes the reply later than it was, so no late page can pass as timely.
 */
final class Arrival {
  private Arrival() {}

  /** Returns {@code readNanos}, or an earlier instant by which the kernel had all that was read. */
  static long ofLastBytes(Channel channel, long readNanos) {
    long agoNanos = Port.sinceDataNanos(channel);
    return Math.min(readNanos, Clock.SYSTEM.nanos() - agoNanos);
  }
}
