package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a scenario's pages, each at its scheduled time whatever became of the earlier ones. One
 * thread calls it.
 *
 * <p>A page's latency runs from that scheduled time. So if this process falls behind, the scores
 * get worse and never better, and it says that it happened.
 */
final class PageSender implements AutoCloseable {
  /** Each holds a connection. A page beyond this is not sent, and counts as failed and late. */
  private static final int MAX_IN_FLIGHT = 20_000;

  /** Far longer than a page can take to connect and be given up on. */
  private static final long DRAIN_SECONDS = 60;

  private final Network network;
  private final List<Lane> lanes = new ArrayList<>();
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
  private final Judge judge;

  PageSender(
      Judge judge,
      List<InetSocketAddress> servers,
      @Nullable String secret,
      int threads,
      ObjIntConsumer<Channel> connected) {
    this.network = new Network(Security.NONE, threads);
    this.judge = judge;
    for (EventExecutor loop : network.loops()) {
      lanes.add(
          new Lane(network, (EventLoop) loop, servers, secret, judge, room::release, connected));
    }
  }

  /** Sends these servers' pages, and waits until the last has been answered or given up on. */
  void send(IntPredicate servers) throws InterruptedException {
    Schedule schedule = judge.schedule();
    PageGenerator pages = new PageGenerator(schedule.scenario(), schedule.timeline(), 0, 1);
    int turn = 0;
    for (PageRequest page = pages.next(); page != null; page = pages.next()) {
      if (!servers.test(page.server())) {
        continue;
      }
      schedule.await(page.arrivalNanos());
      if (page.lookups() == 0) {
        judge.scoreEmpty(page);
      } else if (room.tryAcquire()) {
        turn = (turn + 1) % lanes.size();
        lanes.get(turn).submit(page);
      } else {
        judge.noteSending(page, /* late= */ false);
        judge.unsent(page);
      }
    }
    if (!room.tryAcquire(MAX_IN_FLIGHT, DRAIN_SECONDS, SECONDS)) {
      throw new IllegalStateException("the load lost track of some pages, so the scores are void");
    }
  }

  @Override
  public void close() {
    network.close();
  }
}
