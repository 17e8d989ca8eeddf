package io.tailblame.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.tailblame.server.net.HeaderLimits;
import java.util.List;

/** Netty's decoder of HTTP/1.1, which also tells how much memory it holds between reads. */
final class RequestDecoder extends HttpRequestDecoder {
  /** About what the heap holds for a header, besides its text. */
  private static final int HEADER_BYTES = 160;

  private static final int SHORTEST_HEADER_BYTES = "a:\r\n".length();

  /** The part of a head or a trailer that has been parsed, until it ends. */
  private int parsedBytes;

  private int unparsedBytes;

  RequestDecoder() {
    super(HeaderLimits.config());
  }

  int heldBytes() {
    int headers = Math.min(parsedBytes / SHORTEST_HEADER_BYTES, HeaderLimits.COUNT);
    // The decoder has a copy of the longest line, as well as its text.
    return unparsedBytes + 2 * parsedBytes + headers * HEADER_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    unparsedBytes = actualReadableBytes() == 0 ? 0 : internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int from = in.readerIndex();
    super.decode(context, in, out);
    int takenBytes = in.readerIndex() - from;
    parsedBytes = out.isEmpty() ? Math.min(parsedBytes + takenBytes, HeaderLimits.BYTES) : 0;
  }
}
