package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.SslContext;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One connection that asks for pages, and shows each reply as far as it has arrived. */
@SuppressWarnings("FutureReturnValueIgnored")
final class PageClient implements AutoCloseable {
  enum Version {
    HTTP_1,
    HTTP_2
  }

  static final ObjectMapper JSON = new ObjectMapper();

  /** One reply. Its body has a character for each byte. */
  static final class Answer {
    final CompletableFuture<HttpResponse> head = new CompletableFuture<>();
    final CompletableFuture<String> whole = new CompletableFuture<>();

    /** Follows only the first few lines. */
    volatile String soFar = "";

    volatile long resetCode = -1;
    Channel channel;

    int status() throws Exception {
      return head.get(60, SECONDS).status().code();
    }

    String header(String name) throws Exception {
      return head.get(60, SECONDS).headers().get(name);
    }

    String body() throws Exception {
      return whole.get(60, SECONDS);
    }

    JsonNode json() throws Exception {
      return JSON.readTree(body().getBytes(ISO_8859_1));
    }

    List<String> linesSoFar() {
      return soFar.lines().toList();
    }
  }

  final Channel socket;
  volatile boolean toldToGoAway;
  volatile long goAwayCode = -1;
  volatile int goAwayLastStream = -1;

  /** Whether later streams leave their replies unread. */
  boolean stalls;

  private final Version version;
  private final Network network = new Network(Security.NONE, 1);
  private final Queue<Answer> inOrder = new ConcurrentLinkedQueue<>();

  PageClient(Version version, int port) {
    this(version, port, null);
  }

  /** Takes null for no TLS. */
  PageClient(Version version, int port, SslContext tls) {
    this.version = version;
    socket =
        new Bootstrap()
            .group(network.loops())
            .channel(network.channelType())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    setUp(channel);
                  }
                })
            .connect("127.0.0.1", port)
            .syncUninterruptibly()
            .channel();
  }

  private void setUp(Channel channel) {
    if (version == Version.HTTP_1) {
      channel.pipeline().addLast(new HttpClientCodec(), new Reader(inOrder));
      return;
    }
    var goAways =
        new SimpleChannelInboundHandler<Http2GoAwayFrame>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Http2GoAwayFrame frame) {
            goAwayCode = frame.errorCode();
            goAwayLastStream = frame.lastStreamId();
            toldToGoAway = true;
          }
        };
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forClient().build(),
            new Http2MultiplexHandler(new Reader(inOrder)),
            goAways);
  }

  /** Keeps streams that are left unread from using up the window that all streams share. */
  void widenWindow() {
    socket.writeAndFlush(new DefaultHttp2WindowUpdateFrame(1 << 30));
  }

  /** Takes JSON in which an apostrophe stands for a quote, and then headers' names and values. */
  Answer post(String json, String... headers) {
    return send(HttpMethod.POST, "/v1/page", json.replace('\'', '"'), headers);
  }

  Answer send(HttpMethod method, String path, String body, String... headers) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, path, Unpooled.copiedBuffer(body, UTF_8));
    request.headers().set("host", "shop").set("content-length", request.content().readableBytes());
    for (int i = 0; i < headers.length; i += 2) {
      request.headers().set(headers[i], headers[i + 1]);
    }
    Answer answer = new Answer();
    answer.channel = socket;
    if (version == Version.HTTP_2) {
      answer.channel =
          new Http2StreamChannelBootstrap(socket).open().syncUninterruptibly().getNow();
      answer.channel.config().setAutoRead(!stalls);
      answer
          .channel
          .pipeline()
          .addLast(
              new Http2StreamFrameToHttpObjectCodec(false),
              new Reader(new ConcurrentLinkedQueue<>(List.of(answer))));
    } else {
      inOrder.add(answer);
    }
    answer.channel.writeAndFlush(request);
    return answer;
  }

  @Override
  public void close() {
    socket.eventLoop().execute(() -> socket.unsafe().close(socket.voidPromise()));
    network.close();
  }

  @Sharable
  private static final class Reader extends SimpleChannelInboundHandler<HttpObject> {
    private final Queue<Answer> answers;
    private final StringBuilder body = new StringBuilder();

    Reader(Queue<Answer> answers) {
      this.answers = answers;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Answer answer = answers.peek();
      if (answer == null) {
        return; // The last words to a connection that is being closed.
      }
      if (message instanceof HttpResponse head) {
        answer.head.complete(head);
      }
      if (message instanceof HttpContent part) {
        body.append(part.content().toString(ISO_8859_1));
        answer.soFar = body.length() < 4096 ? body.toString() : answer.soFar;
      }
      if (message instanceof LastHttpContent) {
        answers.remove().whole.complete(body.toString());
        body.setLength(0);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof Http2ResetFrame reset) {
        answers.forEach(each -> each.resetCode = reset.errorCode());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      answers.forEach(each -> each.whole.completeExceptionally(new IllegalStateException("cut")));
    }
  }
}
