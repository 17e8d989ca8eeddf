package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.server.net.Port;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/** The port that apps read pages from. Any thread but an event loop may call it. */
public final class SidecarPort implements AutoCloseable {
  private static final int LARGEST_READ_BYTES = 64 << 10;

  /** Telling a client why it is refused can take a TLS handshake, so a crowd is not told. */
  public static final int MAX_BEING_REFUSED = 128;

  private final Sidecar sidecar;
  private final Function<Connection, Conversation> protocol;
  private final Port port;

  /** Starts to listen. */
  public SidecarPort(
      Network network,
      Address address,
      Sidecar sidecar,
      Function<Connection, Conversation> protocol) {
    this.protocol = protocol;
    this.sidecar = sidecar;
    StreamSupport.stream(network.loops().spliterator(), false)
        .map(loop -> loop.submit(SidecarPort::takeBuffers))
        .toList()
        .forEach(Future::syncUninterruptibly);
    DescriptorTable.growFor(sidecar.limits().connections());
    this.port = Port.forPages(network, address, sidecar.balancing().prefersHttp1(), this::accept);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void accept(Channel channel, int connections) {
    if (connections > sidecar.limits().connections() + MAX_BEING_REFUSED
        && !sidecar.clients().hasStrangers()) {
      sidecar.clients().refused.increment();
      channel.close();
    } else {
      Connection.serve(sidecar, channel, protocol);
    }
  }

  /**
   * A loop zeroes megabytes when it first needs a buffer of each size, which would hold up the
   * first pages. It keeps them afterwards.
   */
  private static void takeBuffers() {
    ReplyChunks.ofThisThread();
    for (int bytes = 32; bytes <= LARGEST_READ_BYTES; bytes += bytes / 32) {
      ByteBufAllocator.DEFAULT.directBuffer(bytes).release();
    }
  }

  public Address address() {
    return port.address();
  }

  public Clients clients() {
    return sidecar.clients();
  }

  /** Frees the port, and lets each connection close once it has answered what has arrived. */
  public void drain() {
    port.stopAccepting();
    sidecar.drain();
  }

  /** Drains, unless it has begun to, and closes every connection when the time for that is up. */
  @Override
  public void close() {
    drain();
    port.closeWithin(sidecar.leftToDrain());
  }
}
