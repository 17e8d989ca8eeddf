package io.tailblame.sources.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.ssl.NotSslRecordException;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One request, and the reading of its response. For one thread at a time.
 *
 * <p>It ends once, in one of three ways. It succeeds; or it is refused, when it was never sent or
 * the service has had its say; or it is lost, when the service may still be at work.
 */
abstract class Exchange {
  /** The backend's headers were checked when they were set, and ours hold only numbers. */
  private static final HttpHeadersFactory UNCHECKED =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  /** When it is abandoned, however far it has got. */
  final long deadlineNanos;

  /** The token that it must wait for, if it is being sent again after a 401. */
  @Nullable CompletableFuture<AccessTokens.Token> newToken;

  private final Outgoing request;
  private @Nullable Connection carrier;
  private AccessTokens.@Nullable Token token;
  private long sentNanos;
  private boolean gatewayTimedOut;
  private boolean ended;

  Exchange(Outgoing request, long deadlineNanos) {
    this.request = request;
    this.deadlineNanos = deadlineNanos;
  }

  /** Runs when the request has a connection and is about to be written. */
  abstract void onTurn(HttpHeaders headers) throws Refusal;

  /** Runs after each read that leaves the response's head unfinished. */
  void onPartOfHead(int bytes) throws Refusal {}

  abstract void onHeaders(HttpResponse response) throws Refusal;

  abstract void onContent(ByteBuffer content) throws Refusal;

  abstract void onEnd() throws Refusal;

  /** Returns whether a response that was not refused speaks well of its sender. */
  boolean showsServiceWorking() {
    return true;
  }

  abstract void onFailure(Refusal refusal, boolean lost);

  /** Gives back the memory that the response took. It may be called more than once. */
  abstract void release();

  /** Returns the request, which the caller must then write. */
  final HttpRequest begin(Connection on, CommonHeaders common) throws Refusal {
    HttpHeaders headers = UNCHECKED.newHeaders();
    common.addTo(headers);
    request.headers().forEach(headers::set);
    if (token != null) {
      headers.add(HttpHeaderNames.AUTHORIZATION, token.header());
    }
    onTurn(headers);
    ByteBuf content = Unpooled.EMPTY_BUFFER;
    Outgoing.Posted posted = request.posted();
    if (posted != null) {
      content = Unpooled.wrappedBuffer(posted.bytes());
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
      if (!headers.contains(HttpHeaderNames.CONTENT_TYPE)) {
        headers.add(HttpHeaderNames.CONTENT_TYPE, posted.type());
      }
    }
    carrier = on;
    sentNanos = Clock.SYSTEM.nanos();
    HttpMethod method = posted == null ? HttpMethod.GET : HttpMethod.POST;
    return new DefaultFullHttpRequest(
        HTTP_1_1, method, request.target(), content, headers, EmptyHttpHeaders.INSTANCE);
  }

  /** Sets the OAuth token with which the request goes. */
  final void authorize(AccessTokens.Token given) {
    token = given;
  }

  /** Asks for another OAuth token after a 401. Returns null if none can be had now. */
  final @Nullable CompletableFuture<AccessTokens.Token> replaceToken() {
    return token == null ? null : token.replacement();
  }

  /** Says that the request was written, but not taken. */
  final void takeBack() {
    carrier = null;
  }

  /** Returns the connection on which the request was sent. */
  final Connection carrier() {
    return requireNonNull(carrier);
  }

  /** Returns whether the response's body is wanted. If not, the exchange has ended. */
  final boolean accept(HttpResponse response) {
    int status = response.status().code();
    gatewayTimedOut = status == 504;
    try {
      onHeaders(response);
    } catch (Refusal e) {
      fail(e);
    }
    return !ended;
  }

  final void read(ByteBuf content) throws Refusal {
    if (!ended && content.isReadable()) {
      onContent(content.nioBuffer());
    }
  }

  /** Ends it, once the whole response has been read. */
  final void finish() {
    try {
      if (!ended) {
        onEnd();
        ended = true;
        carrier().noteOutcome(showsServiceWorking());
      }
    } catch (Refusal e) {
      fail(e);
    } finally {
      release();
    }
  }

  final void fail(Throwable failure) {
    if (!ended) {
      ended = true;
      release();
      if (carrier != null) {
        carrier.noteOutcome(/* succeeded= */ false);
      }
      Refusal refusal =
          failure instanceof Refusal own ? own : new Refusal(Fault.UNREACHED, reasonFor(failure));
      onFailure(refusal, carrier != null && (gatewayTimedOut || !(failure instanceof Refusal)));
    }
  }

  /** Returns when the request was written. */
  final long sentNanos() {
    return sentNanos;
  }

  /** Refuses an answer that comes from a cache on the way. */
  final void requireUncached(HttpResponse response) throws Refusal {
    Proxies.requireUncached(response.headers(), Clock.SYSTEM.nanos() - sentNanos);
  }

  static Refusal unexpected(int status) {
    Fault fault =
        switch (status) {
          case 408, 429, 503, 504 -> Fault.OVERLOAD;
          case 502 -> Fault.GATEWAY;
          case 401, 407 -> Fault.UNREACHED;
          default -> Fault.KEY;
        };
    return new Refusal(fault, "the service answered with status " + status);
  }

  /** Netty's own messages can quote the bytes received, so only their kind is told. */
  private static String reasonFor(Throwable failure) {
    if (failure instanceof SSLHandshakeException) {
      return Refusal.reasonFor(failure);
    }
    if (failure instanceof TimeoutException) {
      return "the service did not answer in time";
    }
    if (failure instanceof ConnectException) {
      return "cannot connect to the service";
    }
    if (failure instanceof ClosedChannelException) {
      return "the connection closed before the service had answered";
    }
    if (failure instanceof NotSslRecordException) {
      return "the service does not speak TLS; start its URL with http://";
    }
    return "the request failed with " + failure.getClass().getSimpleName();
  }
}
