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
 */
final class Lane {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_TRIES = 4;
  private static final int MAX_IDLE_A_SERVER = 256;
  private static final int USUAL_VALUE_BYTES = 1 << 16;

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final List<InetSocketAddress> servers;
  private final @Nullable String secret;
  private final Judge judge;
  private final Runnable pageEnded;
  private final ObjIntConsumer<Channel> connected;
  private final List<Deque<PageConnection>> idle;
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
    this.idle = servers.stream().<Deque<PageConnection>>map(server -> new ArrayDeque<>()).toList();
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
    PageConnection open = idle.get(server).pollFirst();
    if (open != null) {
      open.send(page);
      return;
    }
    PageConnection fresh = new PageConnection(this, judge, server, secret);
    ChannelFuture connecting = bootstrap.clone().handler(fresh).connect(servers.get(server));
    connecting.addListener(
        done -> {
          if (done.isSuccess()) {
            connected.accept(connecting.channel(), server);
            fresh.send(page);
          } else if (!loop.inEventLoop()) {
            // No socket could be made, so Netty had no loop to call this on.
            judge.unsent(page);
            pageEnded.run();
          } else if (tries < MAX_TRIES && servers.size() > 1) {
            int step = ThreadLocalRandom.current().nextInt(1, servers.size());
            send(page, (server + step) % servers.size(), tries + 1);
          } else {
            judge.score(page, server, page.lookups());
            pageEnded.run();
          }
        });
  }

  void ended(Flight flight, int failedLookups, long endedNanos) {
    judge.ended(flight, failedLookups, endedNanos);
    pageEnded.run();
  }

  /** Keeps a connection for another page, or returns false if there are enough. */
  boolean keep(PageConnection connection, int server) {
    return idle.get(server).size() < MAX_IDLE_A_SERVER && idle.get(server).offerFirst(connection);
  }

  void forget(PageConnection connection, int server) {
    idle.get(server).remove(connection);
  }

  /** Returns an array of at least this length, which the next call may return again. */
  byte[] scratch(int length) {
    if (scratch.length < length) {
      scratch = new byte[length];
    }
    return scratch;
  }
}
