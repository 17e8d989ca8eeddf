package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.tailblame.server.net.HeaderLimits;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.Conversation;
import io.tailblame.server.sidecar.Reply;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/2 socket. It has no requests of its own: each stream is served as a connection, with an
 * {@link HttpConversation}. For its event loop only.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the socket.
final class Http2Conversation implements Conversation {
  static final int MAX_STREAMS = 1024;

  /** Netty's limit is a few a second, which a client's timeouts pass when a backend hangs. */
  private static final int MAX_RESETS_A_SECOND = 4 * MAX_STREAMS;

  /** How long a close waits for open streams. No page takes longer. */
  private static final long LAST_STREAMS_MILLIS = 1750;

  /** About what the heap holds for a socket with no stream. */
  private static final int OWN_BYTES = 8 << 10;

  /** What it holds for a stream's channel and handlers. */
  private static final int STREAM_BYTES = 2 << 10;

  /**
   * The clients that have been shown to lose no page to a {@code GOAWAY}. Node's {@code http2} and
   * Netty send no name. Java 17's client fails every open stream, and httpx its next request.
   */
  private static final Pattern BEARS_GO_AWAY = Pattern.compile("|curl/.*|nghttp2/.*");

  private final Connection connection;
  private final Guard guard;
  private final StrangerGate gate;
  private boolean toldToLeave;
  private boolean endsWhenIdle;

  private Http2Conversation(Connection connection) {
    this.connection = connection;
    this.guard = new Guard(connection.sidecar());
    this.gate = new StrangerGate(connection, guard);
  }

  /** Puts the handlers of HTTP/2 in a connection's pipeline, after a given one. */
  static Http2Conversation after(ChannelHandlerContext context, Connection connection) {
    Http2Conversation conversation = new Http2Conversation(connection);
    Http2FrameCodec codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(
                new Http2Settings()
                    .maxConcurrentStreams(MAX_STREAMS)
                    .maxHeaderListSize(HeaderLimits.BYTES))
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
            .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
            .encoderEnforceMaxQueuedControlFrames(2 * MAX_STREAMS)
            .gracefulShutdownTimeoutMillis(LAST_STREAMS_MILLIS)
            .build();
    var streams =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            conversation.serve(stream);
          }
        };
    context
        .pipeline()
        .addAfter(context.name(), null, conversation.new LastGoAway())
        .addAfter(context.name(), null, new ClientFaults())
        .addAfter(context.name(), null, codec)
        .addAfter(
            context.pipeline().context(codec).name(), null, new Http2MultiplexHandler(streams))
        .addAfter(context.name(), null, conversation.gate);
    return conversation;
  }

  private void serve(Channel stream) {
    stream
        .pipeline()
        .addLast(
            new ResetOnClose(), new Http2StreamFrameToHttpObjectCodec(true), new ClientFaults());
    connection.serveStream(stream, own -> new HttpConversation(own, guard, () -> STREAM_BYTES));
  }

  @Override
  public boolean receive(Object settingsOrPing) {
    connection.countRequest();
    return false;
  }

  @Override
  public boolean next() {
    return false;
  }

  @Override
  public @Nullable String nextKind() {
    return null;
  }

  @Override
  public void run(Reply reply) {
    throw new IllegalStateException("an HTTP/2 socket has no requests of its own");
  }

  @Override
  public void refuse(Reply reply, Refusal why, String reason) {
    var goodbye = connection.channel().alloc().buffer();
    goodbye.writeCharSequence(reason, UTF_8);
    Http2Error code =
        why == Refusal.TOO_MANY_CLIENTS ? Http2Error.ENHANCE_YOUR_CALM : Http2Error.NO_ERROR;
    connection.channel().writeAndFlush(new DefaultHttp2GoAwayFrame(code, goodbye));
  }

  @Override
  public int unstartedBytes() {
    return 0;
  }

  @Override
  public int heldBytes() {
    return OWN_BYTES + gate.passedBytes();
  }

  @Override
  public void clear() {}

  @Override
  public boolean authenticated() {
    return guard.authenticated();
  }

  @Override
  public boolean mayOverlap() {
    return true;
  }

  @Override
  public boolean isOver() {
    return endsWhenIdle && connection.isIdle();
  }

  /**
   * The frame names no last stream, so requests that cross it are served too. Some clients leave
   * the reconnecting to their app, so a server with no balancer sends it only at a stop. A client
   * that may not bear the frame stays until a stop, and is then closed when it has no open stream.
   */
  @Override
  public boolean askToLeave(boolean stopping) {
    if (!BEARS_GO_AWAY.matcher(guard.userAgent()).matches()) {
      endsWhenIdle = stopping;
      return stopping;
    }
    if (!stopping && connection.sidecar().balancing().balancer() == null) {
      return false;
    }
    if (!toldToLeave) {
      toldToLeave = true;
      var goAway = new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR);
      connection.channel().writeAndFlush(goAway.setExtraStreamIds(Integer.MAX_VALUE));
    }
    return true;
  }

  /**
   * Names the last stream that was served, so that a client knows what it may send again. Netty
   * does that as it closes only if it has sent no {@code GOAWAY} before.
   */
  private final class LastGoAway extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      if (toldToLeave && context.channel().isActive()) {
        toldToLeave = false;
        context.write(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
      }
      context.close(promise);
    }
  }

  /**
   * Netty resets a closed stream only if its request has not ended, and else sends all it has. The
   * code is not CANCEL, which Node takes for a normal end.
   */
  private static final class ResetOnClose extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      if (context.channel().isOpen()) {
        context.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.INTERNAL_ERROR));
      }
      context.close(promise);
    }
  }

  /** Marks a breach of HTTP/2 as bad input, so that it is not logged as a fault of the server's. */
  private static final class ClientFaults extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.fireExceptionCaught(
          failure instanceof Http2Exception ? new DecoderException(failure) : failure);
    }
  }
}
