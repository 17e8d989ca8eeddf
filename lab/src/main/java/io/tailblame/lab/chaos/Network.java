package io.tailblame.lab.chaos;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.lab.fleet.Link;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Router;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Gets in the way of every link of a fleet. Any thread may call it. */
final class Network implements Router, AutoCloseable {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 3),
          new DefaultThreadFactory("link-proxy", true),
          NioIoHandler.newFactory());
  private final Map<Link, LinkState> states = new LinkedHashMap<>();
  private final SplittableRandom random;

  Network(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public synchronized InetSocketAddress route(Link link, InetSocketAddress target) {
    LinkState state = states.computeIfAbsent(link, unused -> new LinkState(random.nextLong()));
    return link.kind() == Link.Kind.CLIENT
        ? target
        : new LinkProxy(loops.next(), target, state).address();
  }

  /** Takes a connection that the load has opened, on its event loop. */
  void tap(Channel channel, int server) {
    ClientTap.attach(channel, state(new Link(Link.Kind.CLIENT, Node.DRIVER, Node.server(server))));
  }

  synchronized List<Link> links() {
    return List.copyOf(states.keySet());
  }

  synchronized LinkState state(Link link) {
    return Objects.requireNonNull(states.get(link));
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
