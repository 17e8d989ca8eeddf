package io.tailblame.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.ObjIntConsumer;

/**
 * A listening socket under the fleet's rules: TLS if that is on, and only loopback without a
 * secret. Asking for the secret is up to the protocol. Any thread but an event loop may call it.
 */
public final class Port {
  private final ChannelGroup accepted = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Channel channel;
  private final Address address;

  /**
   * Starts to listen. {@code setUp} is given each connection, on its event loop, and their number.
   */
  public Port(Network network, Address address, ObjIntConsumer<Channel> setUp) {
    Tls tls = network.security().tls();
    ChannelFuture bound =
        network
            .newServerBootstrap()
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel child) {
                    accepted.add(child);
                    if (tls != null) {
                      child.pipeline().addLast(tls.newServerHandler(child.alloc()));
                    }
                    setUp.accept(child, accepted.size());
                  }
                })
            .bind(network.security().checkBind(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
    this.channel = bound.channel();
    this.address =
        new Address(address.host(), ((InetSocketAddress) channel.localAddress()).getPort());
  }

  /** Returns the address that was asked for, with the port that was taken. */
  public Address address() {
    return address;
  }

  public void stopAccepting() {
    channel.close().awaitUninterruptibly();
  }

  /** Frees the port, gives its connections this long to end, and closes those that have not. */
  public void closeWithin(Duration grace) {
    stopAccepting();
    accepted.newCloseFuture().awaitUninterruptibly(grace.toMillis());
    accepted.close().awaitUninterruptibly();
  }
}
