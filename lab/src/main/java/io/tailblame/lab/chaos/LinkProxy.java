package io.tailblame.lab.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.lab.fleet.Node;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A TCP proxy on loopback that makes one link go wrong. It runs on one event loop, and ends with
 * it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connect, write or close ends the channel.
final class LinkProxy {
  /**
   * All of a server's peers dial one address, so they are told apart by the name in their hello.
   */
  private static final Pattern SERVER = Pattern.compile("server-(\\d{1,4})");

  private final EventLoop loop;
  private final InetSocketAddress target;
  private final LinkState link;
  private final Channel listener;

  LinkProxy(EventLoop loop, InetSocketAddress target, LinkState link) {
    this.loop = loop;
    this.target = target;
    this.link = link;
    this.listener =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    accept(caller);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  private void accept(Channel caller) {
    new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel callee) {
                join(caller, callee);
              }
            })
        .connect(target);
  }

  private void join(Channel caller, Channel callee) {
    Pipe out = new Pipe(Direction.OUT, caller, callee, outlet(callee));
    Pipe back = new Pipe(Direction.BACK, callee, caller, outlet(caller));
    attach(caller, out, back);
    attach(callee, back, out);
    AtomicReference<Runnable> remove = new AtomicReference<>(link.add(loop, out, back, null));
    caller
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object hello) {
                Matcher name = SERVER.matcher(((ByteBuf) hello).toString(ISO_8859_1));
                if (name.find()) {
                  Node dialler = Node.server(Integer.parseInt(name.group(1)));
                  remove.getAndSet(link.add(loop, out, back, dialler)).run();
                }
                context.fireChannelRead(hello).pipeline().remove(this);
              }
            });
    for (Channel channel : List.of(caller, callee)) {
      channel
          .closeFuture()
          .addListener(
              closed -> {
                if (!caller.isOpen() && !callee.isOpen()) {
                  requireNonNull(remove.get()).run();
                }
              });
    }
  }

  private static Pipe.Outlet outlet(Channel to) {
    return new Pipe.Outlet() {
      @Override
      public void write(ByteBuf bytes) {
        to.write(bytes, to.voidPromise());
      }

      @Override
      public void flush(boolean last) {
        to.flush();
        if (last) {
          to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
      }
    };
  }

  private static void attach(Channel channel, Pipe reader, Pipe writer) {
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                writer.drain();
              }

              @Override
              public void channelWritabilityChanged(ChannelHandlerContext context) {
                context.executor().execute(writer::drain);
              }

              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                reader.add((ByteBuf) message);
              }

              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                reader.drain();
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
    channel
        .closeFuture()
        .addListener(
            closed -> {
              reader.end();
              writer.drain();
            });
  }
}
