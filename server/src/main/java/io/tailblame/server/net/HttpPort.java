package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's read-only HTTP port. Any thread but an event loop may call it.
 *
 * <p>{@code /health} and {@code /ready} are open, as probes carry no secret and learn one bit.
 * Every other page needs the fleet's secret, if there is one: as a bearer token, or as the password
 * that a browser asks for. A connection gets one answer and a few seconds, which bounds what it can
 * hold. When there are too many, the oldest goes, so that idle ones keep no probe out.
 */
public final class HttpPort implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final int MAX_CONNECTIONS = 256;
  private static final long LIFETIME_SECONDS = 10;

  private record Page(String contentType, Supplier<String> body) {}

  private final Map<String, Page> pages = new ConcurrentSkipListMap<>();
  private final Queue<Channel> oldestFirst = new ConcurrentLinkedQueue<>();
  private final Security security;
  private final BooleanSupplier ready;
  private final Port port;

  public HttpPort(Network network, Address address, BooleanSupplier ready) {
    this.security = network.security();
    this.ready = ready;
    this.port = new Port(network, address, this::serve);
  }

  /** Serves a page. {@code body} is called for each request, on the network's event loop. */
  public void route(String path, String contentType, Supplier<String> body) {
    pages.put(path, new Page(contentType, body));
  }

  public Address address() {
    return port.address();
  }

  @Override
  public void close() {
    port.closeWithin(Duration.ZERO);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void serve(Channel channel, int connections) {
    oldestFirst.add(channel);
    channel.closeFuture().addListener(done -> oldestFirst.remove(channel));
    Channel oldest = connections > MAX_CONNECTIONS ? oldestFirst.poll() : null;
    if (oldest != null) {
      oldest.close();
    }
    Future<?> timer =
        channel.eventLoop().schedule(() -> channel.close(), LIFETIME_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(done -> timer.cancel(false));
    channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
  }

  private FullHttpResponse answer(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return response(HttpResponseStatus.BAD_REQUEST, TEXT, "this port speaks HTTP\n");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return response(HttpResponseStatus.METHOD_NOT_ALLOWED, TEXT, "use GET\n");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (path.equals("/health") || path.equals("/ready")) {
      return path.equals("/health") || ready.getAsBoolean()
          ? response(HttpResponseStatus.OK, TEXT, "ok\n")
          : response(HttpResponseStatus.SERVICE_UNAVAILABLE, TEXT, "stopping\n");
    }
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (security.hasSecret() && !Authorization.proves(authorization, security)) {
      FullHttpResponse refusal =
          response(HttpResponseStatus.UNAUTHORIZED, TEXT, "this needs the fleet's secret\n");
      refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"tailblame\"");
      return refusal;
    }
    Page page = pages.get(path);
    return page == null
        ? response(HttpResponseStatus.NOT_FOUND, TEXT, "try one of " + pages.keySet() + "\n")
        : response(HttpResponseStatus.OK, page.contentType(), page.body().get());
  }

  private static FullHttpResponse response(HttpResponseStatus status, String type, String body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, type)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    return response;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
    private boolean answered;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (!answered && message instanceof HttpRequest request) {
        answered = true;
        context.writeAndFlush(answer(request)).addListener(ChannelFutureListener.CLOSE);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (answered && !(failure instanceof IOException)) {
        LOG.error("An HTTP request failed", failure);
      }
      context.close();
    }
  }
}
