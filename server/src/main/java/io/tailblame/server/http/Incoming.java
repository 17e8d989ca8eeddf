package io.tailblame.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tailblame.data.TraceParent;
import io.tailblame.server.sidecar.Limits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request, from its head until it is run. Its memory follows the bytes that have arrived. */
final class Incoming {
  /** About what the heap holds for a request with no body. */
  private static final int OWN_BYTES = 256;

  private static final byte[] EMPTY = {};

  /** Whether its client speaks HTTP/1.0, which has no chunks. */
  final boolean old;

  final boolean keepAlive;
  final boolean wantsBody;

  /** Whether its client waits for {@code 100 Continue} before it sends the body. */
  boolean awaitsContinue;

  private final @Nullable TraceParent traceParent;
  private @Nullable Problem problem;
  private @Nullable PageQuery query;
  private byte[] body = EMPTY;
  private int length;

  Incoming(HttpRequest head, Guard guard) {
    old = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    awaitsContinue = HttpUtil.is100ContinueExpected(head);
    wantsBody = !head.method().equals(HttpMethod.HEAD);
    String parent = head.headers().get("traceparent");
    traceParent = parent == null ? null : TraceParent.parse(parent);
    try {
      guard.check(head);
      checkLength(HttpUtil.getContentLength(head, 0L));
    } catch (Problem refused) {
      problem = refused;
    }
    // After such a refusal, what follows may be the body or the next request.
    keepAlive = !old && HttpUtil.isKeepAlive(head) && !(awaitsContinue && problem != null);
  }

  /** Returns whether it can be answered with no more of its body, which is then dropped. */
  boolean isRefused() {
    return problem != null;
  }

  void append(ByteBuf bytes) {
    int added = bytes.readableBytes();
    try {
      checkLength((long) length + added);
    } catch (Problem refused) {
      problem = refused;
      body = EMPTY;
      return;
    }
    if (body.length - length < added) {
      body = Arrays.copyOf(body, length + Math.max(added, length));
    }
    bytes.readBytes(body, length, added);
    length += added;
  }

  int heldBytes() {
    return OWN_BYTES + body.length;
  }

  PageQuery parse() throws Problem {
    if (problem != null) {
      throw problem;
    }
    if (query == null) {
      query = new PageQuery(body, length, traceParent);
    }
    return query;
  }

  private static void checkLength(long bytes) throws Problem {
    if (bytes > Limits.REQUEST_BYTES) {
      throw Problem.tooLarge("the request is over the limit of " + Limits.REQUEST_BYTES + " bytes");
    }
  }
}
