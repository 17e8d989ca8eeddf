package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import jdk.net.ExtendedSocketOptions;

/**
 * A listening socket under the fleet's rules: TLS if that is on, and only loopback without a
 * secret. Asking for the secret is up to the protocol. Any thread but an event loop may call it.
 */
public final class Port {
  /**
   * A host whose default is BBR would pace replies even over loopback, with a timer for each burst.
   * Linux lets anyone choose Reno, which does not. Other transports ignore the option.
   */
  private static final byte[] RENO = "reno".getBytes(US_ASCII);

  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, RENO.length);

  /** The kernel counts in ticks, and its longest is 10 ms. */
  private static final long TICK_MILLIS = 10;

  /** Balancers silently forget a connection that has been idle for four minutes or so. */
  private static final int IDLE_SECONDS = 60;

  private static final int PROBE_GAP_SECONDS = 20;
  private static final int PROBES = 6;

  private final ChannelGroup accepted = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Network.Bound bound;

  /**
   * Starts to listen. {@code setUp} is given each connection, on its event loop, and their number.
   */
  public Port(Network network, Address address, ObjIntConsumer<Channel> setUp) {
    this(accept -> network.bind(address, accept), setUp);
  }

  /** Does the same for clients of pages, which agree on a version of HTTP in a TLS handshake. */
  public static Port forPages(
      Network network, Address address, boolean prefersHttp1, ObjIntConsumer<Channel> setUp) {
    return new Port(accept -> network.bindForPages(address, prefersHttp1, accept), setUp);
  }

  private Port(Function<Consumer<Channel>, Network.Bound> bind, ObjIntConsumer<Channel> setUp) {
    this.bound =
        bind.apply(
            child -> {
              accepted.add(child);
              keepAlive(child.config());
              setUp.accept(child, accepted.size());
            });
    if (((InetSocketAddress) bound.channel().localAddress()).getAddress().isLoopbackAddress()) {
      ByteBuffer reno = ByteBuffer.allocateDirect(RENO.length).put(RENO).flip();
      bound.channel().config().setOption(TCP_CONGESTION, reno);
    }
  }

  /** The system's own first probe comes after two hours. A transport ignores another's options. */
  private static void keepAlive(ChannelConfig socket) {
    socket.setOption(ChannelOption.SO_KEEPALIVE, true);
    socket.setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
    socket.setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_GAP_SECONDS);
    socket.setOption(EpollChannelOption.TCP_KEEPCNT, PROBES);
    socket.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), IDLE_SECONDS);
    socket.setOption(
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), PROBE_GAP_SECONDS);
    socket.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), PROBES);
  }

  /**
   * Returns how long ago, at the least, the kernel last received data for a connection, whether or
   * not it had been accepted by then. That is 0 where the transport cannot tell.
   */
  public static long sinceDataNanos(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? MILLISECONDS.toNanos(Math.max(0, socket.tcpInfo().lastDataRecv() - TICK_MILLIS))
        : 0;
  }

  /** Returns the address that was asked for, with the port that was taken. */
  public Address address() {
    return bound.address();
  }

  /** Frees the port. By then, every client that has connected has been set up. */
  public void stopAccepting() {
    if (bound.channel().isOpen()) {
      AcceptQueue.emptyAndClose(bound.channel());
    }
  }

  /** Frees the port, gives its connections this long to end, and closes those that have not. */
  public void closeWithin(Duration grace) {
    stopAccepting();
    accepted.newCloseFuture().awaitUninterruptibly(grace.toMillis());
    accepted.close().awaitUninterruptibly();
  }
}
