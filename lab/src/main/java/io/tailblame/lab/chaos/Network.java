package io.tailblame.lab.chaos;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.lab.fleet.Link;
import io.tailblame.lab.fleet.Router;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Puts a proxy on every link of a fleet. Any thread may call it. */
final class Network implements Router, AutoCloseable {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 3),
          new DefaultThreadFactory("link-proxy", true),
          NioIoHandler.newFactory());
  private final Map<Link, List<LinkProxy>> proxies = new LinkedHashMap<>();
  private final SplittableRandom random;

  Network(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public synchronized InetSocketAddress route(Link link, InetSocketAddress target) {
    LinkProxy proxy = new LinkProxy(loops.next(), target, random.nextLong());
    proxies.computeIfAbsent(link, unused -> new ArrayList<>()).add(proxy);
    return proxy.address();
  }

  synchronized List<Link> links() {
    return List.copyOf(proxies.keySet());
  }

  synchronized List<LinkProxy> proxies(List<Link> links) {
    return links.stream().flatMap(link -> proxies.getOrDefault(link, List.of()).stream()).toList();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
