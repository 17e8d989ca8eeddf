package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ByteProcessor;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.Conversation;
import java.util.List;
import java.util.function.Function;

/**
 * Tells by a connection's first bytes whether it speaks HTTP, and then leaves its pipeline. No
 * Redis command that a sidecar could serve begins as HTTP does, since no key begins with a slash.
 */
public final class HttpOpening extends ByteToMessageDecoder {
  private static final String HTTP_2 = "PRI * HTTP/2";
  private static final List<String> OPENINGS =
      List.of(HTTP_2, "POST ", "GET /", "HEAD /", "PUT /", "DELETE /", "OPTIONS /", "PATCH /");

  private final Connection connection;

  private HttpOpening(Connection connection) {
    this.connection = connection;
  }

  /** Returns a protocol that is HTTP for a client that begins so, and another for the rest. */
  public static Function<Connection, Conversation> orElse(
      Function<Connection, Conversation> other) {
    return connection -> {
      connection.channel().pipeline().addLast(new HttpOpening(connection));
      return other.apply(connection);
    };
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int first = in.forEachByte(ByteProcessor.FIND_NON_CRLF); // Both protocols ignore empty lines.
    in.readerIndex(first < 0 ? in.writerIndex() : first);
    int length = Math.min(in.readableBytes(), HTTP_2.length());
    String start = in.toString(in.readerIndex(), length, ISO_8859_1);
    if (start.equals(HTTP_2)) {
      connection.switchTo(Http2Conversation.after(context, connection));
    } else if (OPENINGS.stream().anyMatch(start::startsWith)) {
      connection.switchTo(HttpConversation.after(context, connection));
    } else if (OPENINGS.stream().anyMatch(opening -> opening.startsWith(start))) {
      return;
    }
    context.pipeline().remove(this);
  }
}
