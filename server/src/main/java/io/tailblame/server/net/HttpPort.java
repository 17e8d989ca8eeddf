package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's HTTP port. Any thread but an event loop may call it.
 *
 * <p>{@code /health} and {@code /ready} are open, as probes carry no secret and learn one bit.
 * Every other page needs the fleet's secret, if there is one: as a bearer token, or as the password
 * that a browser asks for. A connection gets one answer and a few seconds, which bounds what it can
 * hold. When there are too many, the oldest goes, so that idle ones keep no probe out.
 */
public final class HttpPort implements AutoCloseable {
  /** Names the fleet that a request is meant for. A process of another fleet refuses it. */
  public static final String FLEET_HEADER = "tailblame-fleet";

  private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final int MAX_CONNECTIONS = 256;
  private static final long LIFETIME_SECONDS = 10;

  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int MAX_ALL_REQUESTS_BYTES = 4 * MAX_REQUEST_BYTES;
  private static final String JSON = "application/json";

  private record Page(String contentType, Supplier<String> body) {}

  private final Map<String, Page> pages = new ConcurrentSkipListMap<>();
  private final Map<String, Function<String, CompletionStage<String>>> actions =
      new ConcurrentHashMap<>();
  private final Queue<Channel> oldestFirst = new ConcurrentLinkedQueue<>();
  private final AtomicLong bodyBytes = new AtomicLong();
  private final Security security;
  private final BrowserGuard browsers;
  private final BooleanSupplier ready;
  private final Port port;
  private volatile boolean stopping;

  public HttpPort(Network network, Address address, BooleanSupplier ready) {
    this.security = network.security();
    this.browsers = BrowserGuard.ofDashboard(security, address);
    this.ready = ready;
    this.port = new Port(network, address, this::serve);
  }

  /** Serves a page. {@code body} is called for each request, on the network's event loop. */
  public void route(String path, String contentType, Supplier<String> body) {
    pages.put(path, new Page(contentType, body));
  }

  /**
   * Answers a POST of JSON with JSON. No other site's page can send that without this port's leave.
   * {@code action} is called on the event loop, and refuses a request by throwing {@link
   * IllegalArgumentException}.
   */
  public void accept(String path, Function<String, CompletionStage<String>> action) {
    actions.put(path, action);
  }

  /**
   * Has {@code /ready} answer 404 from now on. A balancer can tell that from a fault, and lets the
   * open connections finish.
   */
  public void announceStop() {
    stopping = true;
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
    channel.pipeline().addLast(new HttpServerCodec(HeaderLimits.config()), new Exchange());
  }

  /** Returns null for a request whose body is to be read, and given to its action. */
  private @Nullable FullHttpResponse answer(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return response(HttpResponseStatus.BAD_REQUEST, TEXT, "this port speaks HTTP\n");
    }
    String path = pathOf(request);
    boolean isAction = actions.containsKey(path);
    Set<HttpMethod> allowed =
        isAction ? Set.of(HttpMethod.POST) : Set.of(HttpMethod.GET, HttpMethod.HEAD);
    if (!allowed.contains(request.method())) {
      return response(
          HttpResponseStatus.METHOD_NOT_ALLOWED, TEXT, isAction ? "use POST\n" : "use GET\n");
    }
    if (path.equals("/ready") && stopping) {
      return response(HttpResponseStatus.NOT_FOUND, TEXT, "stopping\n");
    }
    if (path.equals("/health") || path.equals("/ready")) {
      return path.equals("/health") || ready.getAsBoolean()
          ? response(HttpResponseStatus.OK, TEXT, "ok\n")
          : response(HttpResponseStatus.SERVICE_UNAVAILABLE, TEXT, "not ready\n");
    }
    String fromWebSite = browsers.refusal(request);
    if (fromWebSite != null) {
      return response(HttpResponseStatus.FORBIDDEN, TEXT, fromWebSite + "\n");
    }
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (security.hasSecret() && !Authorization.proves(authorization, security)) {
      FullHttpResponse refusal =
          response(HttpResponseStatus.UNAUTHORIZED, TEXT, "this needs the fleet's secret\n");
      refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"tailblame\"");
      return refusal;
    }
    String meant = request.headers().get(FLEET_HEADER);
    if (meant != null && !meant.equals(fleetHeaderOf(security))) {
      return response(HttpResponseStatus.CONFLICT, TEXT, "this process is of another fleet\n");
    }
    if (isAction) {
      return AsciiString.contentEqualsIgnoreCase(JSON, HttpUtil.getMimeType(request))
          ? null
          : response(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, TEXT, "send " + JSON + "\n");
    }
    Page page = pages.get(path);
    return page == null
        ? response(HttpResponseStatus.NOT_FOUND, TEXT, "try one of " + pages.keySet() + "\n")
        : response(HttpResponseStatus.OK, page.contentType(), page.body().get());
  }

  /** Returns the value of {@link #FLEET_HEADER} for a fleet. */
  public static String fleetHeaderOf(Security fleet) {
    return '"' + URLEncoder.encode(fleet.fleetName(), UTF_8) + '"';
  }

  private static String pathOf(HttpRequest request) {
    return new QueryStringDecoder(request.uri()).rawPath();
  }

  private CompletionStage<FullHttpResponse> act(FullHttpRequest request) {
    try {
      return requireNonNull(actions.get(pathOf(request)))
          .apply(request.content().toString(UTF_8))
          .thenApply(json -> response(HttpResponseStatus.OK, JSON, json));
    } catch (IllegalArgumentException e) {
      return CompletableFuture.completedStage(
          response(HttpResponseStatus.BAD_REQUEST, TEXT, e.getMessage() + "\n"));
    }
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
  private final class Action extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      act(request)
          .whenComplete(
              (response, failure) -> {
                if (!context.channel().isOpen()) {
                  return; // Its event loop may have ended too.
                }
                if (failure == null) {
                  context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
                } else {
                  exceptionCaught(context, failure);
                }
              });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!(failure instanceof IOException
          || failure instanceof PrematureChannelClosureException)) {
        LOG.error("An HTTP request failed", failure);
      }
      context.close();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
    private boolean answered;
    private boolean readsBody;
    private long ownBodyBytes;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (!answered && message instanceof HttpRequest request) {
        answered = true;
        FullHttpResponse response = answer(request);
        if (response != null) {
          context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
          return;
        }
        // Only a client that has the secret may fill memory with a body.
        context.pipeline().addLast(new HttpObjectAggregator(MAX_REQUEST_BYTES), new Action());
        readsBody = true;
      }
      if (readsBody && message instanceof HttpContent part && !hasRoomFor(part)) {
        readsBody = false;
        context
            .writeAndFlush(
                response(HttpResponseStatus.SERVICE_UNAVAILABLE, TEXT, "too many large requests\n"))
            .addListener(ChannelFutureListener.CLOSE);
      }
      if (readsBody) {
        readsBody = !(message instanceof LastHttpContent);
        context.fireChannelRead(ReferenceCountUtil.retain(message));
      }
    }

    private boolean hasRoomFor(HttpContent part) {
      ownBodyBytes += part.content().readableBytes();
      return bodyBytes.addAndGet(part.content().readableBytes()) <= MAX_ALL_REQUESTS_BYTES;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      bodyBytes.addAndGet(-ownBodyBytes);
      context.fireChannelInactive();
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
