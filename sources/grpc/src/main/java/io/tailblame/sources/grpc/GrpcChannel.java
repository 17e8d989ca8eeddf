package io.tailblame.sources.grpc;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.CallOptions;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.http.AccessTokens;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.HeaderValue;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One source's connections, one to each address of the host. Any thread may call it.
 *
 * <p>They are replaced every 10 s, while their calls finish. So calls follow a balancer's changes,
 * and leave a connection that has gone silent. A connection that has failed is tried again twice a
 * second, where gRPC would wait for up to two minutes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for upkeep or a shutdown.
final class GrpcChannel implements AutoCloseable {
  private static final long UPKEEP_MILLIS = 500;
  private static final long LIFETIME_MILLIS = 10_000;
  private static final Metadata.Key<String> TRACE_PARENT = headerNamed("traceparent");
  private static final Metadata.Key<String> AUTHORIZATION = headerNamed("authorization");

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("tailblame-grpc", true), NioIoHandler.newFactory());
  private final ScheduledExecutorService upkeep =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("tailblame-grpc-upkeep", true));
  private final Map<Metadata.Key<String>, HeaderValue> headers = new HashMap<>();
  private final Allowance allowance = new Allowance();
  private final @Nullable AccessTokens tokens;
  private final PollingResolver resolver;
  private final ManagedChannel channel;

  /** Takes null for {@code tls} to speak in the clear. */
  @SuppressWarnings("deprecation") // The other way to give a resolver is to the whole JVM.
  GrpcChannel(
      Authority at,
      @Nullable ClientTls tls,
      Map<String, Supplier<String>> headers,
      @Nullable AccessTokens tokens,
      NameWatch.Resolver names) {
    this.tokens = tokens;
    headers.forEach(
        (name, value) -> this.headers.put(headerNamed(name), new HeaderValue(name, value)));
    resolver = new PollingResolver(at, names);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forTarget(resolver.getDefaultScheme() + ":///backend")
            .nameResolverFactory(resolver)
            .defaultLoadBalancingPolicy("round_robin")
            .eventLoopGroup(loop)
            .channelType(NioSocketChannel.class)
            .directExecutor()
            .userAgent("tailblame")
            .maxInboundMessageSize(Value.MAX_BYTES);
    channel =
        (tls == null ? builder.usePlaintext() : builder.sslContext(new Http2Tls(tls, at))).build();
    upkeep.scheduleWithFixedDelay(this::keepUp, 0, UPKEEP_MILLIS, MILLISECONDS);
    upkeep.scheduleWithFixedDelay(this::reconnect, LIFETIME_MILLIS, LIFETIME_MILLIS, MILLISECONDS);
  }

  static Metadata.Key<String> headerNamed(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private void keepUp() {
    resolver.look();
    channel.resetConnectBackoff();
    channel.getState(/* requestConnection= */ true);
  }

  private void reconnect() {
    channel.enterIdle();
    channel.getState(/* requestConnection= */ true);
  }

  /**
   * Sends one message, and returns the reply. It fails as {@link UnaryCall} describes, perhaps
   * inside a {@code CompletionException}.
   */
  CompletableFuture<byte[]> call(
      MethodDescriptor<byte[], byte[]> method,
      byte[] request,
      long timeoutMillis,
      @Nullable TraceParent span) {
    Request message =
        new Request(method, request, Deadline.after(timeoutMillis, MILLISECONDS), span);
    return tokens == null
        ? message.send(new UnaryCall(allowance), null)
        : message.sendWithToken(tokens, /* mayRetry= */ true);
  }

  /** A message, which is sent once more if the service rejects its token. */
  private final class Request {
    private final MethodDescriptor<byte[], byte[]> method;
    private final byte[] message;
    private final Deadline deadline;
    private final @Nullable TraceParent span;

    Request(
        MethodDescriptor<byte[], byte[]> method,
        byte[] message,
        Deadline deadline,
        @Nullable TraceParent span) {
      this.method = method;
      this.message = message;
      this.deadline = deadline;
      this.span = span;
    }

    CompletableFuture<byte[]> sendWithToken(AccessTokens from, boolean mayRetry) {
      return from.current()
          .thenCompose(
              token -> {
                UnaryCall call = new UnaryCall(allowance);
                return send(call, token)
                    .exceptionallyCompose(
                        failure ->
                            call.wasUnauthenticated() && mayRetry && token.reject()
                                ? sendWithToken(from, /* mayRetry= */ false)
                                : failedFuture(failure));
              });
    }

    CompletableFuture<byte[]> send(UnaryCall call, AccessTokens.@Nullable Token token) {
      Metadata metadata = new Metadata();
      if (span != null) {
        metadata.put(TRACE_PARENT, span.toString());
      }
      if (token != null) {
        metadata.put(AUTHORIZATION, token.header().toString());
      }
      try {
        for (Map.Entry<Metadata.Key<String>, HeaderValue> header : headers.entrySet()) {
          metadata.put(header.getKey(), header.getValue().get().replace('\t', ' '));
        }
      } catch (Refusal e) {
        return failedFuture(e);
      }
      CallOptions options =
          CallOptions.DEFAULT.withDeadline(deadline).withStreamTracerFactory(call.tracers());
      return call.start(channel.newCall(method, options), metadata, message);
    }
  }

  Executor loop() {
    return loop;
  }

  /** Returns where to do slow work that is seldom needed. */
  ScheduledExecutorService upkeep() {
    return upkeep;
  }

  @Override
  public void close() {
    upkeep.shutdownNow();
    channel.shutdownNow();
    if (tokens != null) {
      tokens.close();
    }
    loop.shutdownGracefully(100, 5000, MILLISECONDS);
  }
}
