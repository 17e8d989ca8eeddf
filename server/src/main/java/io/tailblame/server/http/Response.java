package io.tailblame.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.tailblame.server.sidecar.Envelope;
import io.tailblame.server.sidecar.ReplyBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The head and end of one response. The head is made as it leaves, so a failure can change it. */
final class Response implements Envelope {
  /** No header has a client's text in it. */
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  /** The interim reply to {@code Expect: 100-continue}, which has no bytes of its own. */
  static final Envelope CONTINUE =
      new Envelope() {
        @Override
        public void open(long lengthBytes, Consumer<Object> socket) {
          socket.accept(
              new DefaultFullHttpResponse(
                  HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
        }
      };

  private final boolean mayChunk;
  private final boolean hasBody;
  private final BooleanSupplier closes;
  private HttpResponseStatus status = HttpResponseStatus.OK;
  private AsciiString contentType = HttpHeaderValues.APPLICATION_JSON;
  private boolean opened;

  /** Takes what decides whether the connection closes after it. */
  Response(boolean mayChunk, boolean hasBody, BooleanSupplier closes) {
    this.mayChunk = mayChunk;
    this.hasBody = hasBody;
    this.closes = closes;
  }

  void setContentType(AsciiString type) {
    contentType = type;
  }

  /** Writes a problem: as the whole body, or as the last line if the head has left. */
  void fail(Problem problem, ReplyBuffer out) {
    status = problem.status;
    contentType = HttpHeaderValues.APPLICATION_JSON;
    out.write(problem.body());
  }

  @Override
  public void open(long lengthBytes, Consumer<Object> socket) {
    if (opened) {
      return;
    }
    opened = true;
    HttpHeaders headers = HEADERS.newHeaders().add(HttpHeaderNames.CONTENT_TYPE, contentType);
    if (lengthBytes != UNKNOWN_LENGTH) {
      headers.add(HttpHeaderNames.CONTENT_LENGTH, Long.toString(lengthBytes));
    } else if (mayChunk) {
      headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"tailblame\"");
    } else if (status.equals(HttpResponseStatus.METHOD_NOT_ALLOWED)) {
      headers.add(HttpHeaderNames.ALLOW, "POST");
    }
    if (closes.getAsBoolean()) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    socket.accept(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers));
  }

  @Override
  public Object wrap(ByteBuf bytes) {
    return new DefaultHttpContent(hasBody ? bytes : bytes.slice(0, 0));
  }

  @Override
  public void close(Consumer<Object> socket) {
    socket.accept(LastHttpContent.EMPTY_LAST_CONTENT);
  }
}
