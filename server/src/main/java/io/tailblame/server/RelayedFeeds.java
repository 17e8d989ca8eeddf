package io.tailblame.server;

import io.tailblame.BackendOpener;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.StandIns;
import io.tailblame.cluster.feed.StandIns.OpenedFeed;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.engine.Backend;
import io.tailblame.internal.stats.Condition;
import io.tailblame.plugin.StandInRule;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.time.Tasks;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A server's feeds that come through relays, or through the servers that stand in for those. */
final class RelayedFeeds {
  private final Node node;
  private final BackendOpener opener;
  private final FeedClient client;
  private final StandIns standIns;

  /** What it has open as a stand-in. The process may stop before the stand-in can close that. */
  private final Resources open = new Resources();

  /** Starts to dial the relays, leaving everything to the node to close. */
  RelayedFeeds(Node node, BackendOpener opener) {
    this.node = node;
    this.opener = opener;
    client = node.own(new FeedClient(node.network(), node.fleet().relays()));
    var thread =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Tasks.daemons("tailblame-stand-in"),
            new ThreadPoolExecutor.DiscardPolicy());
    node.own(open);
    node.own(() -> finish(thread));
    standIns = new StandIns(client, thread);
  }

  private static void finish(ThreadPoolExecutor thread) throws InterruptedException {
    thread.shutdownNow();
    var unused = thread.awaitTermination(1, TimeUnit.SECONDS);
  }

  ChangeFeed feed(Plan plan) {
    return client.feed(plan.config().name()).of(plan.connector().dataset());
  }

  /** Lets stand-ins serve an open backend, and offers to be one of them. */
  void allowStandIns(Plan plan, Wiring wiring, Backend backend) {
    if (plan.standIns() != StandInRule.NEVER) {
      wiring.own(
          standIns.add(
              new StandIns.Part(
                  backend.name(),
                  plan.connector().dataset(),
                  plan.config().feedOrigin(),
                  plan.standIns() == StandInRule.ALWAYS,
                  () -> openFeed(plan, backend),
                  state -> show(state, backend))));
    }
  }

  private OpenedFeed openFeed(Plan plan, Backend backend) {
    Resources resources = open.own(new Resources());
    Runnable close = () -> open.release(resources);
    try {
      ChangeFeed own = plan.connector().openFeed(node.standInsWiring(backend.name(), resources));
      return new OpenedFeed(
          new PooledValuesOnly(opener.openFeed(own), () -> backend.settings().pooled()), close);
    } catch (RuntimeException | LinkageError e) {
      close.run();
      throw e;
    }
  }

  private static void show(StandIns.State state, Backend backend) {
    backend.note(Condition.NO_RELAY, state.servedByStandIns() ? "check the relays" : null);
    backend.note(Condition.CANNOT_STAND_IN, state.failure());
  }

  /** A server that does not pool has no peers, and so no stand-ins. */
  void join(@Nullable Cell cell) {
    if (cell != null) {
      cell.lendLinksTo(standIns::join);
    }
  }
}
