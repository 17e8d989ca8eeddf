package io.tailblame.sources.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;

/**
 * Event loops that a process shares with its HTTP backends, which saves each fetch two hand-offs.
 */
public interface SharedLoops {
  /** Returns the loops on which lookups are made. */
  EventLoopGroup forFetches();

  /** Returns a loop that lookups cannot starve. */
  EventLoopGroup forFeeds();

  Class<? extends SocketChannel> channelType();
}
