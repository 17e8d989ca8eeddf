package io.tailblame.lab.chaos;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tailblame.lab.chaos.Impairment.Direction;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A TCP proxy on loopback that can make one link go wrong. It runs on one event loop, which any
 * other thread may ask to impair or heal it, and ends with that loop.
 */
final class LinkProxy {
  /** One proxied connection, whose {@code luck} decides if an impairment of some share hits it. */
  private record Connection(Pipe out, Pipe back, double luck) {
    void impair(List<Impairment> all) {
      List<Impairment> own = all.stream().filter(each -> luck < each.share()).toList();
      out.impair(own);
      back.impair(own);
    }
  }

  private final EventLoop loop;
  private final InetSocketAddress target;
  private final SplittableRandom random;
  private final Channel listener;
  private final Set<Connection> connections = new HashSet<>();
  private final List<Impairment> impairments = new ArrayList<>();

  LinkProxy(EventLoop loop, InetSocketAddress target, long seed) {
    this.loop = loop;
    this.target = target;
    this.random = new SplittableRandom(seed);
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

  void impair(Impairment impairment) {
    change(() -> impairments.add(impairment));
  }

  void heal(Impairment impairment) {
    change(() -> impairments.remove(impairment));
  }

  private void change(Runnable change) {
    loop.submit(
            () -> {
              change.run();
              List.copyOf(connections).forEach(connection -> connection.impair(impairments));
            })
        .syncUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed connect closes the channel.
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
    Connection connection =
        new Connection(
            new Pipe(Direction.OUT, caller, callee),
            new Pipe(Direction.BACK, callee, caller),
            random.nextDouble());
    connections.add(connection);
    attach(caller, connection.out(), connection.back());
    attach(callee, connection.back(), connection.out());
    for (Channel channel : List.of(caller, callee)) {
      channel
          .closeFuture()
          .addListener(
              closed -> {
                if (!caller.isOpen() && !callee.isOpen()) {
                  connections.remove(connection);
                }
              });
    }
    connection.impair(impairments);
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
            },
            reader);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              reader.end();
              writer.drain();
            });
  }
}
