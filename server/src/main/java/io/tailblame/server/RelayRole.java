package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.BackendOpener;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Identity;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import io.tailblame.server.status.RelayStatus;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.time.Scheduler;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay: it mirrors the feed of each backend whose route is through relays. */
final class RelayRole implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(RelayRole.class);

  /** Long enough for every server to ask another relay, and so pass the start of these logs. */
  private static final long HAND_OVER_NANOS = MILLISECONDS.toNanos(1500);

  /** A backend that is down must not keep the others' feeds waiting. */
  private static final long LONGEST_START_NANOS = MILLISECONDS.toNanos(5000);

  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(50);

  private final Node node;
  private final FeedServer server;
  private final BackendOpener opener;
  private final OpenBackends backends;
  private final Map<String, Mirror> mirrors = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private volatile Fleet fleet;

  RelayRole(Node node, Address listen) {
    Map<String, Plan> plans = OpenBackends.plan(node, node.fleet());
    this.node = node;
    this.fleet = node.fleet();
    node.network().identify(Identity.ofRelay(node.fleet().controllers()));
    this.server = node.own(new FeedServer(node.network(), listen));
    this.opener = node.own(new BackendOpener(node.scheduler()));
    this.backends = node.own(new OpenBackends(node, this::open));
    backends.match(plans, /* missedEdits= */ false);
    awaitFeeds(node.scheduler().nanos() + LONGEST_START_NANOS);
  }

  /**
   * A new log does not reach back to where the servers are. If the relay that they read stopped
   * before they had passed its start, they would drop every entry.
   */
  private void awaitFeeds(long giveUpNanos) {
    Scheduler scheduler = node.scheduler();
    if (scheduler.nanos() < giveUpNanos
        && mirrors.values().stream().anyMatch(mirror -> ageNanos(mirror) == Changes.NO_EVIDENCE)) {
      scheduler.schedule(LOOK_EVERY_NANOS, () -> awaitFeeds(giveUpNanos));
    } else {
      scheduler.schedule(HAND_OVER_NANOS, () -> ready.complete(null));
    }
  }

  @Override
  public CompletionStage<Void> ready() {
    return ready;
  }

  private void open(Plan plan, Wiring wiring) {
    if (plan.route() == FeedRoute.RELAY) {
      String name = wiring.backend();
      ChangeFeed feed =
          new PooledValuesOnly(
              opener.openFeed(plan.connector().openFeed(wiring)), () -> pools(name));
      Mirror mirror = wiring.own(Mirror.follow(name, feed, node.scheduler()));
      mirrors.put(name, mirror);
      wiring.own(() -> mirrors.remove(name));
      server.offer(
          name, plan.connector().dataset(), new PooledValuesOnly(mirror, () -> pools(name)));
      wiring.own(() -> server.withdraw(name));
      LOG.info("Relaying the feed of {}", name);
    }
  }

  @Override
  public Address address() {
    return server.address();
  }

  @Override
  public void apply(Fleet fleet, boolean missedEdits) {
    backends.match(OpenBackends.plan(node, fleet), missedEdits);
    this.fleet = fleet;
  }

  private boolean pools(String backend) {
    BackendConfig config = fleet.backends().get(backend);
    return config != null && config.rule().pooled();
  }

  /** Asks as a server would: for a position, and then for the changes since. */
  private static long ageNanos(Mirror mirror) {
    return mirror
        .changesSince(null)
        .thenCompose(start -> mirror.changesSince(start.to()))
        .handle((changes, failure) -> failure == null ? changes.ageNanos() : Changes.NO_EVIDENCE)
        .getNow(Changes.NO_EVIDENCE);
  }

  @Override
  public RelayStatus status() {
    Map<String, Double> ages = new TreeMap<>();
    mirrors.forEach((name, mirror) -> ages.put(name, ageNanos(mirror) / 1e9));
    return new RelayStatus(node.id(), ages);
  }
}
