package io.tailblame.server;

import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Identity;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import io.tailblame.server.status.RelayStatus;
import io.tailblame.source.Changes;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay: it mirrors the feed of each backend whose route is through relays. */
final class RelayRole implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(RelayRole.class);

  private final Node node;
  private final FeedServer server;
  private final OpenBackends backends;
  private final Map<String, Mirror> mirrors = new ConcurrentHashMap<>();

  RelayRole(Node node, Address listen) {
    if (node.fleet().relays().isEmpty()) {
      throw new ConfigException(
          "no server would read this relay; list it under relays in the file");
    }
    Map<String, Plan> plans = OpenBackends.plan(node, node.fleet());
    this.node = node;
    node.network().identify(Identity.ofRelay(node.fleet().controllers()));
    this.server = node.own(new FeedServer(node.network(), listen));
    this.backends = node.own(new OpenBackends(node, this::open));
    backends.match(plans);
  }

  private void open(Plan plan, Wiring wiring) {
    if (plan.route() == FeedRoute.RELAY) {
      String name = wiring.backend();
      Mirror mirror =
          wiring.own(Mirror.follow(name, plan.connector().openFeed(wiring), node.scheduler()));
      mirrors.put(name, mirror);
      wiring.own(() -> mirrors.remove(name));
      server.offer(name, plan.connector().dataset(), mirror);
      wiring.own(() -> server.withdraw(name));
      LOG.info("Relaying the feed of {}", name);
    }
  }

  @Override
  public Address address() {
    return server.address();
  }

  @Override
  public void apply(Fleet fleet) {
    backends.match(OpenBackends.plan(node, fleet));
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
