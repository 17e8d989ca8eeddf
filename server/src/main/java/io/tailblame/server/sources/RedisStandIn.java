package io.tailblame.server.sources;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.server.net.Port;
import io.tailblame.sources.redis.RedisBackend;
import io.tailblame.sources.support.OpenSource;

/**
 * Answers one connection of the Redis source with made-up values, so that a rehearsal can run the
 * real client. It reads lines, so no key may hold a line end or start with an asterisk.
 */
public final class RedisStandIn extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int LONGEST_BYTES = 1000;
  private static final String HELLO =
      "%3\r\n"
          + bulk("proto")
          + ":3\r\n"
          + bulk("mode")
          + bulk("standalone")
          + bulk("role")
          + bulk("master");

  private final StringBuilder replies = new StringBuilder();
  private String command = "";
  private int arguments;
  private int linesRead;

  private RedisStandIn() {}

  /**
   * Listens on loopback until {@code network} closes, and returns a source that reads from there.
   */
  public static OpenSource openSource(Network network) {
    Port port =
        new Port(
            network,
            Address.loopback(0),
            (channel, count) ->
                channel
                    .pipeline()
                    .addLast(new LineBasedFrameDecoder(LONGEST_BYTES), new RedisStandIn()));
    return RedisBackend.at("redis://" + port.address()).openSource();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
    if (line.isReadable() && line.getByte(line.readerIndex()) == '*') {
      arguments = Integer.parseInt(line.skipBytes(1).toString(US_ASCII)) - 1;
      linesRead = 0;
    } else if (++linesRead == 2) {
      command = line.toString(US_ASCII);
      answer();
    } else if (linesRead % 2 == 0 && command.equals("MGET")) {
      // A key keeps its value, or a spot check would report that its feed had missed a change.
      int bytes = Math.floorMod(line.hashCode(), LONGEST_BYTES);
      replies.append(bytes % 10 == 0 ? "_\r\n" : bulk("v".repeat(bytes)));
    }
  }

  private void answer() {
    switch (command) {
      case "HELLO" -> replies.append(HELLO);
      case "INFO" -> replies.append(bulk("run_id:rehearsal"));
      case "PING" -> replies.append("+PONG\r\n");
      case "PTTL" -> replies.append(":-1\r\n");
      case "MGET" -> replies.append('*').append(arguments).append("\r\n");
      default -> replies.append("+OK\r\n");
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A fetch that is not answered times out.
  public void channelReadComplete(ChannelHandlerContext context) {
    context.writeAndFlush(ByteBufUtil.writeAscii(context.alloc(), replies));
    replies.setLength(0);
  }

  /** The client resets a connection to close it. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }

  private static String bulk(String text) {
    return "$" + text.length() + "\r\n" + text + "\r\n";
  }
}
