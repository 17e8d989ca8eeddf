package io.tailblame.lab.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import io.tailblame.lab.traffic.PageRequest;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to the servers, each carrying one page at a time. Any thread may
 * {@link #submit}; the rest is for that loop.
 *
 * <p>It does what a load balancer would: a page whose server cannot be connected to goes to another
 * one, with its clock still running. A page that has been written is never sent again.
 *
 * <p>A page that finds no idle connection takes the first that opens or comes free, and only a few
 * are opened at once. Opening one for every such page costs so much that a loop which once fell
 * behind would never catch up.
 */
final class Lane {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_TRIES = 4;
  private static final int MAX_OPENING_A_SERVER = 8;
  private static final int MAX_IDLE_A_SERVER = 256;
  private static final int USUAL_VALUE_BYTES = 1 << 16;

  private record Attempt(PageRequest page, int tries) {}

  /** The way to one server. The pages that wait are among those that {@link PageSender} limits. */
  private static final class Route {
    final Deque<PageConnection> idle = new ArrayDeque<>();
    final Deque<Attempt> waiting = new ArrayDeque<>();
    int opening;
  }

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final List<InetSocketAddress> servers;
  private final @Nullable String secret;
  private final Judge judge;
  private final Runnable pageEnded;
  private final ObjIntConsumer<Channel> connected;
  private final List<Route> routes;
  private byte[] scratch = new byte[USUAL_VALUE_BYTES];

  Lane(
      Network network,
      EventLoop loop,
      List<InetSocketAddress> servers,
      @Nullable String secret,
      Judge judge,
      Runnable pageEnded,
      ObjIntConsumer<Channel> connected) {
    this.connected = connected;
    this.loop = loop;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(network.channelType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    this.servers = servers;
    this.secret = secret;
    this.judge = judge;
    this.pageEnded = pageEnded;
    this.routes = servers.stream().map(server -> new Route()).toList();
  }

  void submit(PageRequest page) {
    loop.execute(
        () -> {
          long lateNanos = judge.schedule().elapsedNanos() - page.arrivalNanos();
          judge.noteSending(page, lateNanos > PageLoad.LATE_NANOS);
          send(page, page.server(), 1);
        });
  }

  private void send(PageRequest page, int server, int tries) {
    Route route = routes.get(server);
    PageConnection open = route.idle.pollFirst();
    if (open != null) {
      open.send(page);
    } else {
      route.waiting.add(new Attempt(page, tries));
      openIfNeeded(server);
    }
  }

  private void openIfNeeded(int server) {
    Route route = routes.get(server);
    if (route.opening >= Math.min(MAX_OPENING_A_SERVER, route.waiting.size())) {
      return;
    }
    route.opening++;
    PageConnection fresh = new PageConnection(this, judge, server, secret);
    ChannelFuture connecting = bootstrap.clone().handler(fresh).connect(servers.get(server));
    connecting.addListener(
        done -> {
          if (done.isSuccess()) {
            opened(fresh, connecting.channel(), server);
          } else if (loop.inEventLoop()) {
            unreachable(server);
          } else {
            // No socket could be made, so Netty had no loop to call this on.
            loop.execute(() -> outOfSockets(server));
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void opened(PageConnection connection, Channel channel, int server) {
    routes.get(server).opening--;
    connected.accept(channel, server);
    if (!keep(connection, server)) {
      channel.close();
    }
    openIfNeeded(server);
  }

  private void unreachable(int server) {
    for (Attempt attempt : giveUpOpening(server)) {
      if (attempt.tries() < MAX_TRIES && servers.size() > 1) {
        int step = ThreadLocalRandom.current().nextInt(1, servers.size());
        send(attempt.page(), (server + step) % servers.size(), attempt.tries() + 1);
      } else {
        judge.score(attempt.page(), server, attempt.page().lookups());
        pageEnded.run();
      }
    }
  }

  private void outOfSockets(int server) {
    for (Attempt attempt : giveUpOpening(server)) {
      judge.unsent(attempt.page());
      pageEnded.run();
    }
  }

  /** Counts a connection that did not open, and returns the pages that were waiting for one. */
  private List<Attempt> giveUpOpening(int server) {
    Route route = routes.get(server);
    route.opening--;
    List<Attempt> stranded = List.copyOf(route.waiting);
    route.waiting.clear();
    return stranded;
  }

  void ended(Flight flight, int failedLookups, long endedNanos) {
    judge.ended(flight, failedLookups, endedNanos);
    pageEnded.run();
  }

  /** Takes a free connection for another page, or returns false if there are enough. */
  boolean keep(PageConnection connection, int server) {
    Route route = routes.get(server);
    Attempt next = route.waiting.poll();
    if (next != null) {
      connection.send(next.page());
      return true;
    }
    return route.idle.size() < MAX_IDLE_A_SERVER && route.idle.offerFirst(connection);
  }

  void forget(PageConnection connection, int server) {
    routes.get(server).idle.remove(connection);
  }

  /** Returns an array of at least this length, which the next call may return again. */
  byte[] scratch(int length) {
    if (scratch.length < length) {
      scratch = new byte[length];
    }
    return scratch;
  }
}
