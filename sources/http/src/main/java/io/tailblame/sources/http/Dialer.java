package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import io.tailblame.sources.support.NameWatch.Resolver;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Opens one source's or feed's sockets. Any thread may call it.
 *
 * <p>Name lookups and the arithmetic of TLS handshakes run on a thread of its own, which ends when
 * it has long had no work, so neither holds up an event loop or another backend.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close or a shutdown.
final class Dialer implements AutoCloseable {
  private static final int CONNECT_MILLIS = 2000;

  /** With several addresses, each first gets this long, so that a silent one fails no lookup. */
  private static final int FIRST_TRY_MILLIS = 200;

  private record Attempt(InetAddress address, int timeoutMillis) {}

  /** What a connection reads in one turn of its loop, so that a flood cannot hold up the pages. */
  private static final int BYTES_A_TURN = 128 << 10;

  private final EventLoopGroup loops;
  private final Class<? extends SocketChannel> channelType;
  final Resolver resolver;
  private final DeadAddresses dead = new DeadAddresses();

  /** Its queue holds at most one task for each connection, and never parks a caller. */
  private final ThreadPoolExecutor helper;

  private Dialer(
      EventLoopGroup loops,
      Class<? extends SocketChannel> channelType,
      boolean ownsLoops,
      Resolver resolver) {
    this.resolver = resolver;
    this.loops = loops;
    this.channelType = channelType;
    helper =
        new ThreadPoolExecutor(
            1,
            1,
            60,
            SECONDS,
            new LinkedTransferQueue<>(),
            new DefaultThreadFactory("tailblame-http-dial", true),
            new ThreadPoolExecutor.DiscardPolicy()) {
          @Override
          protected void terminated() { // No sooner, since the helper hands its result to a loop.
            if (ownsLoops) {
              loops.shutdownGracefully(0, 5, SECONDS);
            }
          }
        };
    helper.allowCoreThreadTimeOut(true);
    helper.prestartCoreThread(); // Or the first page would wait for one to start for each backend.
  }

  static Dialer on(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
    return new Dialer(loops, channelType, false, InetAddress::getAllByName);
  }

  static Dialer onItsOwnLoop() {
    return resolvingWith(InetAddress::getAllByName);
  }

  @SuppressWarnings("deprecation") // Netty 4.1, which Spring Boot 3 brings, has no other way.
  static Dialer resolvingWith(Resolver resolver) {
    DefaultThreadFactory thread = new DefaultThreadFactory("tailblame-http", true);
    EventLoopGroup loop = new NioEventLoopGroup(1, thread);
    return new Dialer(loop, NioSocketChannel.class, true, resolver);
  }

  /** Returns the loop that the caller is on, if it is on one of ours. */
  @Nullable EventLoop currentLoop() {
    for (EventExecutor loop : loops) {
      if (loop.inEventLoop()) {
        return (EventLoop) loop;
      }
    }
    return null;
  }

  /**
   * Opens a socket on the caller's loop, or on any. It tries each of the host's addresses.
   *
   * @param turn which of those in the preferred IP version to try first
   */
  Promise<Channel> dial(Origin origin, int turn) {
    EventLoop current = currentLoop();
    EventLoop loop = current == null ? loops.next() : current;
    Promise<Channel> opened = loop.newPromise();
    helper.execute(
        () -> {
          try {
            List<InetAddress> addresses =
                dead.putLast(resolve(origin.host(), turn), Clock.SYSTEM.nanos());
            connect(
                loop,
                attemptsAt(addresses),
                origin.port(),
                origin.secure() ? tls(origin) : null,
                opened);
          } catch (IOException | NoSuchAlgorithmException | RuntimeException e) {
            opened.setFailure(e);
          }
        });
    return opened;
  }

  private List<InetAddress> resolve(String host, int turn) throws IOException {
    List<InetAddress> all = new ArrayList<>(List.of(resolver.resolve(host)));
    long preferred = all.stream().takeWhile(all.get(0).getClass()::isInstance).count();
    Collections.rotate(all.subList(0, (int) preferred), turn);
    return all;
  }

  private static List<Attempt> attemptsAt(List<InetAddress> addresses) {
    List<Attempt> attempts = new ArrayList<>();
    if (addresses.size() > 1) {
      addresses.forEach(address -> attempts.add(new Attempt(address, FIRST_TRY_MILLIS)));
    }
    addresses.forEach(address -> attempts.add(new Attempt(address, CONNECT_MILLIS)));
    return attempts;
  }

  private static SSLEngine tls(Origin origin) throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(origin.host(), origin.port());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  @SuppressWarnings("deprecation") // Netty 4.1 has only the old name of RECVBUF_ALLOCATOR.
  private void connect(
      EventLoop loop,
      List<Attempt> attempts,
      int port,
      @Nullable SSLEngine tls,
      Promise<Channel> opened) {
    if (helper.isShutdown()) {
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(channelType)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, attempts.get(0).timeoutMillis())
            .option(
                ChannelOption.RCVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(BYTES_A_TURN).maxMessagesPerRead(1))
            .handler(new UntilOpened(opened))
            .connect(attempts.get(0).address(), port);
    connecting.addListener(
        done -> {
          if (done.isSuccess()) {
            secure(connecting.channel(), tls, opened);
            return;
          }
          dead.add(attempts.get(0).address(), Clock.SYSTEM.nanos());
          if (attempts.size() > 1) {
            connect(loop, attempts.subList(1, attempts.size()), port, tls, opened);
          } else {
            opened.setFailure(done.cause());
          }
        });
  }

  private void secure(Channel channel, @Nullable SSLEngine tls, Promise<Channel> opened) {
    if (tls == null) {
      channel.pipeline().addFirst(new Trimmer());
      opened.setSuccess(channel);
      return;
    }
    SslHandler handler = new SslHandler(tls, helper);
    handler.setHandshakeTimeoutMillis(CONNECT_MILLIS);
    channel.pipeline().addFirst(handler).addFirst(new Trimmer());
    handler
        .handshakeFuture()
        .addListener(
            done -> {
              if (done.isSuccess()) {
                opened.setSuccess(channel);
              } else {
                opened.setFailure(done.cause());
                channel.close();
              }
            });
  }

  @Override
  public void close() {
    helper.shutdown();
  }

  /** A decoder keeps the whole of a buffer that ends in part of a line, or of a TLS record. */
  static final class Trimmer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf read = (ByteBuf) message;
      if (read.readableBytes() < read.capacity() / 2) {
        ByteBuf copy = context.alloc().ioBuffer(read.readableBytes()).writeBytes(read);
        read.release();
        context.fireChannelRead(copy);
      } else {
        context.fireChannelRead(read);
      }
    }
  }

  /** Keeps a failed handshake, which its caller reports, out of Netty's log. */
  private static final class UntilOpened extends ChannelInboundHandlerAdapter {
    private final Promise<Channel> opened;

    UntilOpened(Promise<Channel> opened) {
      this.opened = opened;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (opened.isSuccess()) {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
