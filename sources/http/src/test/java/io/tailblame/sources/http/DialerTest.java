package io.tailblame.sources.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"deprecation", "FutureReturnValueIgnored"}) // As in Dialer.
class DialerTest {
  /** Has closed by the time its dial hears that it connected, as when the helper thread is late. */
  public static final class ClosedEarly extends NioSocketChannel {
    @Override
    public ChannelFuture connect(SocketAddress remote, ChannelPromise promise) {
      connect(remote)
          .addListener(
              connected -> {
                close();
                eventLoop().execute(promise::setSuccess);
              });
      return promise;
    }
  }

  @Test
  void aSocketThatClosesBeforeItsHandshakeBeginsEndsItsDial() throws Exception {
    EventLoopGroup loop = new NioEventLoopGroup(1);
    try (var listener =
            new ServerSocket(0, 10, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
        Dialer dialer = Dialer.on(loop, ClosedEarly.class)) {
      Origin origin = Origin.of(URI.create("https://127.0.0.1:" + listener.getLocalPort()));

      var dial =
          dialer.dial(
              origin, new NameWatch(origin.host()), ClientTls.JVM, new Addresses(Clock.SYSTEM));

      assertThat(dial.await(10_000)).as("the dial has ended").isTrue();
      assertThat(dial.isSuccess()).isFalse();
    } finally {
      loop.shutdownGracefully();
    }
  }
}
