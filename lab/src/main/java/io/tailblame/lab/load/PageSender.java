package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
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

  /** A loop that is behind still reads its replies after this many. */
  private static final int MAX_PAGES_A_TURN = 32;

  private final Network network;
  private final Judge judge;
  private final Lane.Opener lanes;
  private final int threads;
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);

  PageSender(Judge judge, Lane.Opener lanes, int threads) {
    this.network = new Network(Security.NONE, threads);
    this.judge = judge;
    this.lanes = lanes;
    this.threads = threads;
  }

  /** Sends these servers' pages, and waits until the last has been answered or given up on. */
  void send(IntPredicate servers) throws InterruptedException {
    List<Pacer> pacers = new ArrayList<>();
    for (EventExecutor loop : network.loops()) {
      pacers.add(new Pacer((EventLoop) loop, servers, pacers.size()));
    }
    pacers.forEach(pacer -> pacer.loop.execute(pacer));
    try {
      for (Pacer pacer : pacers) {
        pacer.finished.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("the load failed, so the scores are void", e.getCause());
    }
    if (!room.tryAcquire(MAX_IN_FLIGHT, DRAIN_SECONDS, SECONDS)) {
      throw new IllegalStateException("the load lost track of some pages, so the scores are void");
    }
  }

  @Override
  public void close() {
    network.close();
  }

  /** Makes and sends one loop's turn of the pages on that loop, so no page changes thread. */
  private final class Pacer implements Runnable {
    private final EventLoop loop;
    private final Lane lane;
    private final PageGenerator pages;
    private final IntPredicate ownTurn;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private long turn;
    private @Nullable PageRequest next;

    Pacer(EventLoop loop, IntPredicate servers, int place) {
      this.loop = loop;
      this.lane = lanes.open(network, loop, judge, room::release);
      this.pages =
          new PageGenerator(judge.schedule().scenario(), judge.schedule().timeline(), 0, 1);
      this.ownTurn = server -> servers.test(server) && turn++ % threads == place;
      this.next = pages.next(ownTurn);
    }

    @Override
    public void run() {
      try {
        sendDue();
      } catch (RuntimeException e) {
        finished.completeExceptionally(e);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It ends with the loop.
    private void sendDue() {
      for (int sent = 0; next != null; sent++) {
        long lateNanos = judge.schedule().elapsedNanos() - next.arrivalNanos();
        if (lateNanos < 0 || sent == MAX_PAGES_A_TURN) {
          loop.schedule(this, Math.max(1, -lateNanos), NANOSECONDS);
          return;
        }
        send(next, lateNanos);
        next = pages.next(ownTurn);
      }
      finished.complete(true);
    }

    private void send(PageRequest page, long lateNanos) {
      if (page.lookups() == 0) {
        judge.scoreEmpty(page);
      } else if (room.tryAcquire()) {
        if (lateNanos > PageLoad.LATE_NANOS) {
          judge.late(page);
        }
        lane.send(page);
      } else {
        judge.unsent(page);
      }
    }
  }
}
