package io.tailblame.server;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Promise;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a process's status, or puts a question to a controller, with the fleet's secret and TLS
 * settings.
 *
 * <p>It uses Netty, since the JDK's clients dial only the first address of a name, and a name may
 * stand for every controller.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends in the promise, or its timeout.
public final class StatusClient {
  private static final int TIMEOUT_SECONDS = 5;

  /** A question may go round the fleet twice. */
  private static final int QUESTION_SECONDS = 10;

  private static final int MAX_BYTES = 16 << 20;
  private static final String WRONG_PORT =
      "that is not a tailblame process's --http port, which on a controller is its own port + 1";
  private static final String NO_ANSWER = WRONG_PORT + ", or it and this file disagree on tls";

  /** A process is running there, but its settings are not those of the file. */
  static final class Mismatch extends IOException {
    private static final long serialVersionUID = 1;

    Mismatch(String message) {
      super(message);
    }
  }

  private final Fleet fleet;

  public StatusClient(Fleet fleet) {
    this.fleet = fleet;
  }

  public String fetch(Address address) throws IOException {
    return fetch(address, InetAddress.getByName(address.host()));
  }

  /** Asks one of the machines that the address stands for. */
  Status read(Address address, InetAddress machine) throws IOException {
    try {
      Status status = Json.read(fetch(address, machine));
      if (status == null) {
        throw new IOException(WRONG_PORT);
      }
      return status;
    } catch (JsonProcessingException e) {
      throw new IOException(WRONG_PORT + ", or this release cannot read its status", e);
    }
  }

  /** Posts a question to one of the machines that the address stands for, and returns the JSON. */
  String ask(Address address, InetAddress machine, String path, Object question)
      throws IOException {
    FullHttpRequest request = request(address, machine, HttpMethod.POST, path);
    request.content().writeCharSequence(Json.write(question), UTF_8);
    request
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
    return exchange(address, machine, request, QUESTION_SECONDS);
  }

  private String fetch(Address address, InetAddress machine) throws IOException {
    return exchange(
        address, machine, request(address, machine, HttpMethod.GET, "/status"), TIMEOUT_SECONDS);
  }

  private String exchange(Address address, InetAddress machine, HttpRequest request, int seconds)
      throws IOException {
    SslContext tls = tls();
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      Promise<String> status = loop.next().newPromise();
      ChannelFuture connecting =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .handler(pipeline(address, tls, new Exchange(request, status)))
              .connect(machine, address.port());
      connecting.addListener(
          done -> {
            if (!done.isSuccess()) {
              status.tryFailure(done.cause());
            }
          });
      if (!status.awaitUninterruptibly(seconds, SECONDS)) {
        throw new IOException("it did not answer in " + seconds + " s");
      }
      if (!status.isSuccess()) {
        throw new IOException(status.cause().getMessage(), status.cause());
      }
      return status.getNow();
    } finally {
      loop.shutdownGracefully(0, 0, SECONDS);
    }
  }

  private @Nullable SslContext tls() throws IOException {
    Path trust = fleet.trust();
    return trust == null
        ? null
        : SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trust.toFile())
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
  }

  private FullHttpRequest request(
      Address address, InetAddress machine, HttpMethod method, String path) {
    FullHttpRequest request = new DefaultFullHttpRequest(HTTP_1_1, method, path);
    // With no secret, the port would take a name for a web site's.
    String host = fleet.secret() == null ? NetUtil.toAddressString(machine) : address.host();
    request.headers().set(HttpHeaderNames.HOST, new Address(host, address.port()).toString());
    request.headers().set(HttpPort.FLEET_HEADER, HttpPort.fleetHeaderOf(fleet.security()));
    if (fleet.secret() != null) {
      String credentials =
          Base64.getEncoder().encodeToString((":" + fleet.secret()).getBytes(UTF_8));
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Basic " + credentials);
    }
    return request;
  }

  private static ChannelInitializer<Channel> pipeline(
      Address address, @Nullable SslContext tls, Exchange exchange) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel
              .pipeline()
              .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
        }
        channel
            .pipeline()
            .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_BYTES), exchange);
      }
    };
  }

  private static final class Exchange extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final HttpRequest request;
    private final Promise<String> status;

    Exchange(HttpRequest request, Promise<String> status) {
      this.request = request;
      this.status = status;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
        throw new Mismatch("its secret is not the one in this file");
      }
      if (response.status().equals(HttpResponseStatus.CONFLICT)) {
        throw new Mismatch("its fleet's name is not the one in this file");
      }
      if (request.method().equals(HttpMethod.POST)
          && response.status().equals(HttpResponseStatus.BAD_REQUEST)) {
        throw new ConfigException(response.content().toString(UTF_8).strip());
      }
      if (request.method().equals(HttpMethod.POST)
          && !response.status().equals(HttpResponseStatus.OK)) {
        throw new IOException(
            response.status().equals(HttpResponseStatus.METHOD_NOT_ALLOWED)
                ? "its release is too old for this command"
                : response.content().toString(UTF_8).strip());
      }
      if (!response.status().equals(HttpResponseStatus.OK)) {
        throw new IOException(WRONG_PORT);
      }
      status.trySuccess(response.content().toString(UTF_8));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      status.tryFailure(new IOException(NO_ANSWER));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Throwable inner = cause instanceof DecoderException ? cause.getCause() : null;
      status.tryFailure(
          inner instanceof NotSslRecordException
              ? new Mismatch(NO_ANSWER)
              : requireNonNullElse(inner, cause));
    }
  }
}
