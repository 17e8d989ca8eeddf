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
import io.tailblame.time.Tasks;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one source's calls, with its headers and token. Any thread may call it. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for upkeep or a shutdown.
final class GrpcChannel implements AutoCloseable {
  private static final long UPKEEP_MILLIS = 500;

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
  private final Instances instances;

  /** Takes null for {@code tls} to speak in the clear. */
  GrpcChannel(
      Authority at,
      @Nullable ClientTls tls,
      Map<String, Supplier<String>> headers,
      @Nullable AccessTokens tokens,
      NameWatch.Resolver names) {
    this.tokens = tokens;
    headers.forEach(
        (name, value) -> this.headers.put(headerNamed(name), new HeaderValue(name, value)));
    Http2Tls context = tls == null ? null : new Http2Tls(tls, at);
    instances = new Instances(at.host(), names, address -> open(address, at, context));
    upkeep.scheduleWithFixedDelay(
        () -> Tasks.runLogged(instances::keepUp), 0, UPKEEP_MILLIS, MILLISECONDS);
  }

  private ManagedChannel open(InetAddress address, Authority at, @Nullable Http2Tls tls) {
    String host = at.host().contains(":") ? "[" + at.host() + "]" : at.host();
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(new InetSocketAddress(address, at.port()))
            .overrideAuthority(host + ":" + at.port())
            .eventLoopGroup(loop)
            .channelType(NioSocketChannel.class)
            .directExecutor()
            .userAgent("tailblame")
            .maxInboundMessageSize(Value.MAX_BYTES);
    return (tls == null ? builder.usePlaintext() : builder.sslContext(tls)).build();
  }

  static Metadata.Key<String> headerNamed(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  /**
   * Sends one message, and returns the reply. It fails as {@link UnaryCall} describes, perhaps
   * inside a {@code CompletionException}.
   */
  CompletableFuture<Instance.Reply> call(
      MethodDescriptor<byte[], byte[]> method,
      byte[] request,
      long timeoutMillis,
      @Nullable TraceParent span) {
    Request message =
        new Request(method, request, Deadline.after(timeoutMillis, MILLISECONDS), span);
    return tokens == null
        ? message.send(new UnaryCall(allowance), null)
        : message.sendWithToken(tokens.current(), /* mayRetry= */ true);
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

    CompletableFuture<Instance.Reply> sendWithToken(
        CompletableFuture<AccessTokens.Token> awaited, boolean mayRetry) {
      return awaited.thenCompose(
          token -> {
            UnaryCall call = new UnaryCall(allowance);
            return send(call, token)
                .exceptionallyCompose(
                    failure -> {
                      var next = call.wasUnauthenticated() && mayRetry ? token.replacement() : null;
                      return next == null
                          ? failedFuture(failure)
                          : sendWithToken(next, /* mayRetry= */ false);
                    });
          });
    }

    CompletableFuture<Instance.Reply> send(UnaryCall call, AccessTokens.@Nullable Token token) {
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
      return instances.call(
          deadline, channel -> call.start(channel.newCall(method, options), metadata, message));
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
    instances.close();
    if (tokens != null) {
      tokens.close();
    }
    loop.shutdownGracefully(100, 5000, MILLISECONDS);
  }
}
