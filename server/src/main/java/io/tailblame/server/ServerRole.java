package io.tailblame.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.metrics.CacheMetrics;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Units;
import io.tailblame.server.config.Wiring;
import io.tailblame.server.resp.Clients;
import io.tailblame.server.resp.RespServer;
import io.tailblame.server.status.ServerStatus;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.time.Scheduler;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server: an engine, with its backends, its links to the fleet, and the port for apps. */
final class ServerRole implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRole.class);

  private final Node node;
  private final ServerCommand flags;
  private final Engine engine;
  private final @Nullable FeedClient relays;
  private final OpenBackends backends;
  private final FleetMember member;
  private final RespServer resp;

  ServerRole(Node node, ServerCommand flags) {
    this.node = node;
    this.flags = flags;
    Fleet fleet = node.fleet();
    Map<String, Plan> plans = OpenBackends.plan(node, fleet);
    FleetSettings membership = flags.membership(node);
    long capacityBytes = flags.capacityBytes(fleet);
    Rehearsal.runOnce(fleet.security(), node.scheduler());
    Scheduler timers = new LoopScheduler(node.network().loops(), node.scheduler());
    engine =
        node.own(new Engine(new ArenaStore(capacityBytes), timers, new SecureRandom().nextLong()));
    relays =
        fleet.relays().isEmpty() ? null : node.own(new FeedClient(node.network(), fleet.relays()));
    backends = node.own(new OpenBackends(node, this::open));
    backends.match(plans);
    member = node.own(FleetMember.join(engine, node.network(), membership));
    resp =
        node.own(
            new RespServer(
                node.network(),
                flags.listen(),
                engine,
                fleet.maxConnections(),
                clients -> status(clients).info()));
    LOG.info("Server {} has a cache of {}", node.id(), Units.formatSize(capacityBytes));
    warnIfLeftOutOfPool(fleet);
  }

  private void warnIfLeftOutOfPool(Fleet fleet) {
    if (fleet.pool() && member.cell() == null && node.fleet().hasPeers()) {
      LOG.warn("This server does not pool, which costs hits: {}", flags.poolingAdvice(fleet));
    }
  }

  private void open(Plan plan, Wiring wiring) {
    String name = wiring.backend();
    Source source = plan.connector().openSource(wiring);
    ChangeFeed feed =
        switch (plan.route()) {
          case NONE -> null;
          case RELAY -> Objects.requireNonNull(relays).feed(plan.feedName());
          case DIRECT -> plan.connector().openFeed(wiring);
        };
    engine.addBackend(plan.config().settings(source).withFeed(feed));
    wiring.own(() -> engine.removeBackend(name));
    if (feed == null) {
      LOG.warn("Opened backend {}. It has no feed, so nothing of it stays cached for 2 s", name);
    } else {
      LOG.info("Opened backend {}", name);
    }
  }

  @Override
  public Address address() {
    return resp.address();
  }

  @Override
  public void apply(Fleet fleet) {
    Map<String, Plan> plans = OpenBackends.plan(node, fleet);
    try {
      backends.match(plans);
    } finally {
      resp.backendsChanged();
    }
    for (Backend backend : engine.backends()) {
      BackendSettings was = backend.settings();
      BackendConfig config = Objects.requireNonNull(fleet.backends().get(backend.name()));
      engine.changeBackend(config.settings(was.source()).withFeed(was.feed()));
    }
    warnIfLeftOutOfPool(fleet);
  }

  @Override
  public ServerStatus status() {
    return status(resp.clients());
  }

  private ServerStatus status(Clients clients) {
    Cell cell = member.cell();
    return ServerStatus.of(node.id(), engine, clients, cell == null ? 0 : cell.sentBytes());
  }

  @Override
  public void register(MeterRegistry registry) {
    status().register(registry);
    new CacheMetrics(engine).bindTo(registry);
  }
}
