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
import io.tailblame.sources.http.Addresses.Destination;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.NameWatch.Resolver;
import io.tailblame.sources.support.UncachedNames;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import javax.net.ssl.SSLEngine;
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

  private record Attempt(Destination to, int timeoutMillis) {}

  /**
   * A socket that is ready for requests.
   *
   * @param beganNanos when it began to connect
   */
  record Dialled(Channel channel, Destination to, long beganNanos) {}

  /** What a connection reads in one turn of its loop, so that a flood cannot hold up the pages. */
  private static final int BYTES_A_TURN = 128 << 10;

  private final EventLoopGroup loops;
  private final Class<? extends SocketChannel> channelType;
  final Resolver resolver;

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
    return new Dialer(loops, channelType, false, UncachedNames.SYSTEM);
  }

  static Dialer onItsOwnLoop() {
    return resolvingWith(UncachedNames.SYSTEM);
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
   * Opens a socket on the caller's loop, or on any. It tries each of the host's addresses, which
   * are its last ones while DNS fails.
   */
  Promise<Dialled> dial(Origin origin, NameWatch name, ClientTls trust, Addresses addresses) {
    EventLoop current = currentLoop();
    Dial dial = new Dial(current == null ? loops.next() : current, origin, name, trust, addresses);
    helper.execute(dial::begin);
    return dial.opened;
  }

  private static List<Attempt> attemptsAt(List<Destination> order) {
    List<Attempt> attempts = new ArrayList<>();
    if (order.size() > 1) {
      order.forEach(to -> attempts.add(new Attempt(to, FIRST_TRY_MILLIS)));
    }
    order.forEach(to -> attempts.add(new Attempt(to, CONNECT_MILLIS)));
    return attempts;
  }

  @Override
  public void close() {
    helper.shutdown();
  }

  /** The opening of one socket. */
  private final class Dial {
    private final EventLoop loop;
    private final Origin origin;
    private final NameWatch name;
    private final Addresses addresses;
    private final Promise<Dialled> opened;

    private final ClientTls trust;

    /** Those that are left. One thread at a time works on a dial. */
    private final Deque<Attempt> attempts = new ArrayDeque<>();

    Dial(EventLoop loop, Origin origin, NameWatch name, ClientTls trust, Addresses addresses) {
      this.loop = loop;
      this.name = name;
      this.origin = origin;
      this.trust = trust;
      this.addresses = addresses;
      this.opened = loop.newPromise();
    }

    /** Runs on the helper thread, at first and after each handshake that fails. */
    void begin() {
      try {
        if (attempts.isEmpty()) {
          List<InetAddress> found = name.find(origin.host()).addresses();
          if (found.isEmpty()) {
            throw new UnknownHostException(origin.host());
          }
          attempts.addAll(attemptsAt(addresses.inOrder(found)));
        }
        connect(origin.secure() ? trust.engine(origin.host(), origin.port()) : null);
      } catch (IOException | RuntimeException e) {
        opened.setFailure(e);
      }
    }

    @SuppressWarnings("deprecation") // Netty 4.1 has only the old name of RECVBUF_ALLOCATOR.
    private void connect(@Nullable SSLEngine tls) {
      if (helper.isShutdown()) {
        return;
      }
      Attempt attempt = attempts.remove();
      long beganNanos = Clock.SYSTEM.nanos();
      addresses.addConnections(attempt.to(), 1);
      ChannelFuture connecting =
          new Bootstrap()
              .group(loop)
              .channel(channelType)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, attempt.timeoutMillis())
              .option(
                  ChannelOption.RCVBUF_ALLOCATOR,
                  new FixedRecvByteBufAllocator(BYTES_A_TURN).maxMessagesPerRead(1))
              .handler(new UntilOpened(opened))
              .connect(attempt.to().address, origin.port());
      connecting.addListener(
          done -> {
            if (done.isSuccess()) {
              secure(new Dialled(connecting.channel(), attempt.to(), beganNanos), tls);
              return;
            }
            addresses.addConnections(attempt.to(), -1);
            addresses.avoid(attempt.to(), done.cause());
            if (!attempts.isEmpty()) {
              connect(tls);
            } else {
              opened.setFailure(done.cause());
            }
          });
    }

    private void secure(Dialled socket, @Nullable SSLEngine tls) {
      Channel channel = socket.channel();
      channel.closeFuture().addListener(done -> addresses.addConnections(socket.to(), -1));
      if (tls == null) {
        channel.pipeline().addFirst(new Trimmer());
        opened.setSuccess(socket);
        return;
      }
      if (!channel.isActive()) { // Netty would neither start its handshake nor time it out.
        passOver(socket.to(), new ClosedChannelException());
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
                  opened.setSuccess(socket);
                } else {
                  passOver(socket.to(), done.cause());
                  channel.close();
                }
              });
    }

    private void passOver(Destination failed, Throwable cause) {
      addresses.avoid(failed, cause);
      attempts.removeIf(attempt -> attempt.to().equals(failed));
      if (attempts.isEmpty()) {
        opened.setFailure(cause);
      } else {
        helper.execute(this::begin);
      }
    }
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
    private final Promise<Dialled> opened;

    UntilOpened(Promise<Dialled> opened) {
      this.opened = opened;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (opened.isSuccess() && opened.getNow().channel().equals(context.channel())) {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
