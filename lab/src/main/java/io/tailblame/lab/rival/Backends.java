package io.tailblame.lab.rival;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.backend.BackendPorts;
import io.tailblame.lab.backend.SimulatedSource;
import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An app's fetches and feeds, over the same links that a server uses. Any thread may call it. */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers end with the network.
final class Backends implements AutoCloseable {
  static final long POLL_MILLIS = 500;

  private final AppPlan plan;
  private final Network network;
  private final List<Source> sources = new ArrayList<>();
  private final Queue<Fetch> fetches = new ConcurrentLinkedQueue<>();

  Backends(AppPlan plan) {
    this.plan = plan;
    network = new Network(Security.NONE, Integer.getInteger("rival.threads", 1));
    for (BackendPorts ports : plan.layout().backends()) {
      sources.add(new SimulatedSource(network, ports.fetch(), plan.node().toString()));
    }
    atEachPoll(this::expire);
  }

  Network network() {
    return network;
  }

  /** Sends one request to each backend that has any of the misses. */
  void fetch(List<Miss> misses) {
    misses.stream()
        .collect(groupingBy(miss -> miss.item().backend()))
        .forEach(
            (backend, own) -> {
              Fetch fetch = new Fetch(own, plan.layout().scenario().deadlineNanos());
              fetches.add(fetch);
              sources.get(backend).fetch(fetch);
            });
  }

  private void expire() {
    long nanos = Clock.SYSTEM.nanos();
    while (!fetches.isEmpty() && fetches.element().expire(nanos)) {
      fetches.remove();
    }
  }

  /** Returns whether this is the one app that removes a backend's changes from the shared store. */
  boolean isInvalidator(int backend) {
    return backend % plan.layout().scenario().servers() == plan.server();
  }

  /** Reports a backend's changed items from now on. Those in a gap of the feed are missed. */
  void follow(int backend, Consumer<List<Item>> changed) {
    ChangeFeed feed =
        new FeedClient(network, List.of(plan.layout().backends().get(backend).feed()))
            .feed(plan.layout().scenario().backends().get(backend).name());
    atEachPoll(new Follower(backend, feed, changed)::poll);
  }

  private void atEachPoll(Runnable task) {
    network.firstLoop().scheduleAtFixedRate(task, 0, POLL_MILLIS, MILLISECONDS);
  }

  @Override
  public void close() {
    network.close();
  }

  private static final class Follower {
    private final int backend;
    private final ChangeFeed feed;
    private final Consumer<List<Item>> changed;
    private volatile @Nullable Position position;

    Follower(int backend, ChangeFeed feed, Consumer<List<Item>> changed) {
      this.backend = backend;
      this.feed = feed;
      this.changed = changed;
    }

    /** A poll that fails is made good by the next. */
    void poll() {
      ChangeFeed.ask(feed, position)
          .thenAccept(
              changes -> {
                position = changes.to();
                changed.accept(
                    changes.keys().stream()
                        .distinct()
                        .map(key -> new Item(backend, new String(key.toBytes(), UTF_8)))
                        .toList());
                if (changes.more()) {
                  poll();
                }
              });
    }
  }
}
