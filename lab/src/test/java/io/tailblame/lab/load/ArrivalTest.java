package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

class ArrivalTest {
  private static final long UNREAD_MILLIS = 300;

  @Test
  @EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
  void isWhenTheLastByteCameHoweverLateItIsRead() throws Exception {
    try (Network network = new Network(Security.NONE, 1);
        ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel idle =
          new Bootstrap()
              .group(network.loops())
              .channel(network.channelType())
              .option(ChannelOption.AUTO_READ, false)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      try (Socket replies = server.accept()) {
        replies.setTcpNoDelay(true);
        for (int part = 0; part < 2; part++) {
          long writtenNanos = Clock.SYSTEM.nanos();
          replies.getOutputStream().write(part);
          Thread.sleep(UNREAD_MILLIS);
          long readNanos = Clock.SYSTEM.nanos();

          assertThat(Arrival.ofLastBytes(idle, readNanos))
              .isBetween(writtenNanos, readNanos - MILLISECONDS.toNanos(UNREAD_MILLIS / 10));
        }
      }
    }
  }
}
