package io.tailblame.server.sources;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.tailblame.cluster.link.Network;
import io.tailblame.sources.http.SharedLoops;

/** A process's event loops, as its HTTP backends see them. */
public record ProcessLoops(Network network) implements SharedLoops {
  @Override
  public EventLoopGroup forFetches() {
    HttpRehearsal.runOnce(network);
    return network.loops();
  }

  @Override
  public EventLoopGroup forFeeds() {
    return network.upkeepLoop();
  }

  @Override
  public Class<? extends SocketChannel> channelType() {
    return network.channelType();
  }
}
