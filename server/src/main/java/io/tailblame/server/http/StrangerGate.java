package io.tailblame.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.Limits;

/**
 * Stands before a socket's HTTP decoder until a request has given the secret. It passes on a little
 * at a time, and nothing once the client has been refused, since a few bytes can make a decoder do
 * and hold a great deal.
 */
final class StrangerGate extends ChannelInboundHandlerAdapter {
  /** Room for the longest head of a request. */
  private static final int MOST_BYTES = 2 * Limits.SMALL_REQUEST_BYTES;

  private static final int STEP_BYTES = 512;

  private final Connection connection;
  private final Guard guard;
  private int passedBytes;

  StrangerGate(Connection connection, Guard guard) {
    this.connection = connection;
    this.guard = guard;
  }

  /** Returns how much input the decoder has had from a client that is still a stranger. */
  int passedBytes() {
    return guard.authenticated() ? 0 : passedBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    while (!guard.authenticated() && !connection.isEnding() && bytes.isReadable()) {
      int step = Math.min(STEP_BYTES, bytes.readableBytes());
      passedBytes += step;
      context.fireChannelRead(bytes.readRetainedSlice(step));
      if (passedBytes() >= MOST_BYTES) {
        connection.refuseStranger();
      }
    }
    if (guard.authenticated()) {
      context.fireChannelRead(bytes);
      context.pipeline().remove(this);
    } else {
      bytes.release();
    }
  }
}
