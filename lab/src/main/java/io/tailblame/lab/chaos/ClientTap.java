package io.tailblame.lab.chaos;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.lab.fleet.Node;

/**
 * Makes one of the load's own connections go wrong, from inside its pipeline. The load has a
 * connection for each page in flight, and a proxy would triple those sockets and add its own lag to
 * every page's time. For that connection's event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class ClientTap {
  private final Pipe out;
  private final Pipe back;

  private ClientTap(Channel channel) {
    ChannelHandlerContext writes = channel.pipeline().addFirst(new Writes()).firstContext();
    ChannelHandlerContext reads = channel.pipeline().addFirst(new Reads()).firstContext();
    out =
        new Pipe(
            Direction.OUT,
            channel,
            channel,
            bytes -> writes.writeAndFlush(bytes, writes.voidPromise()));
    back = new Pipe(Direction.BACK, channel, channel, reads::fireChannelRead);
  }

  static void attach(Channel channel, LinkState link) {
    ClientTap tap = new ClientTap(channel);
    Runnable remove = link.add(channel.eventLoop(), tap.out, tap.back, Node.DRIVER);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              remove.run();
              tap.out.end();
              tap.back.end();
            });
  }

  private final class Writes extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      out.add((ByteBuf) message);
      promise.trySuccess();
      out.drain();
    }
  }

  private final class Reads extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      back.add((ByteBuf) message);
      back.drain();
    }
  }
}
