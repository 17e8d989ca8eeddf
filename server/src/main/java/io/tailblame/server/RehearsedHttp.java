package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.util.ReferenceCountUtil;
import io.tailblame.cluster.link.Network;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** Rehearses pages over HTTP, in each version and each form of reply. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write shows as a missing reply.
final class RehearsedHttp {
  /** One page in so many goes over HTTP/2. */
  private static final int HTTP_2_ONE_IN = 3;

  private static final int PAGES_A_CONNECTION = 50;

  private static final List<String> OPTIONS =
      List.of("", ",\"values\":\"raw\"", "", ",\"stream\":true", ",\"deadline_ms\":15");

  private final Bootstrap dialler;
  private final Semaphore replies = new Semaphore(0);
  private final Channel http2;
  private final long timeoutMillis;
  private Channel http1;
  private int pages;

  RehearsedHttp(Network network, InetSocketAddress port, long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    dialler =
        new Bootstrap()
            .group(network.loops())
            .channel(network.channelType())
            .option(ChannelOption.SO_LINGER, 0)
            .remoteAddress(port);
    http1 = connect(new HttpClientCodec(), new Ends(true));
    http2 =
        connect(
            Http2FrameCodecBuilder.forClient().build(),
            new Http2MultiplexHandler(new Ends(false)),
            new Ends(false));
  }

  /** Asks for a page, and waits for it. */
  void send(List<String> keys) throws IOException {
    if (++pages % PAGES_A_CONNECTION == 0) {
      http1.close();
      http1 = connect(new HttpClientCodec(), new Ends(true));
    }
    String body =
        keys.stream()
            .collect(
                Collectors.joining(
                    "\",\"", "{\"keys\":[\"", "\"]" + OPTIONS.get(pages % OPTIONS.size()) + "}"));
    Channel channel = pages % HTTP_2_ONE_IN == 0 ? openStream() : http1;
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "/v1/page",
            ByteBufUtil.writeAscii(channel.alloc(), body));
    request
        .headers()
        .set(HttpHeaderNames.HOST, Rehearsal.BACKEND)
        .set(HttpHeaderNames.CONTENT_LENGTH, body.length());
    channel.writeAndFlush(request);
    try {
      if (!replies.tryAcquire(timeoutMillis, MILLISECONDS)) {
        throw new IOException("a rehearsed page over HTTP got no reply");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private Channel openStream() {
    Channel stream = new Http2StreamChannelBootstrap(http2).open().syncUninterruptibly().getNow();
    stream.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(false));
    // Its close ends the page, since a reply that the compiler holds up for long is reset.
    stream.pipeline().addLast(new Ends(false));
    stream.closeFuture().addListener(done -> replies.release());
    return stream;
  }

  private Channel connect(ChannelHandler... handlers) {
    var setUp =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(handlers);
          }
        };
    return dialler.handler(setUp).connect().syncUninterruptibly().channel();
  }

  /** Drops all that arrives, and may count the replies that end. */
  @Sharable
  private final class Ends extends ChannelInboundHandlerAdapter {
    private final boolean counts;

    Ends(boolean counts) {
      this.counts = counts;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (counts && message instanceof LastHttpContent) {
        replies.release();
      }
      ReferenceCountUtil.release(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }
}
