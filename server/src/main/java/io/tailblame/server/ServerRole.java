package io.tailblame.server;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.cluster.NameLock;
import io.tailblame.cluster.link.Address;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Inheritance;
import io.tailblame.metrics.CacheMetrics;
import io.tailblame.metrics.CacheTracing;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.http.HttpOpening;
import io.tailblame.server.resp.MgetErrors;
import io.tailblame.server.resp.RespConversation;
import io.tailblame.server.sidecar.Balancing;
import io.tailblame.server.sidecar.Clients;
import io.tailblame.server.sidecar.Sidecar;
import io.tailblame.server.sidecar.SidecarPort;
import io.tailblame.server.status.ServerStatus;
import io.tailblame.server.status.UnknownKindWatch;
import io.tailblame.time.Scheduler;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sidecar: a {@link FleetServer}, and the port at which apps read it. */
final class ServerRole implements Role {
  private final Node node;
  private final WarmUp warmUp;
  private final FleetServer server;
  private final Sidecar sidecar;
  private final Address listen;
  private final MgetErrors mgetErrors;
  private volatile @Nullable SidecarPort port;

  ServerRole(
      Node node,
      ServerOptions options,
      Address listen,
      @Nullable Address balancer,
      MgetErrors mgetErrors,
      boolean trace) {
    this.node = node;
    this.listen = listen;
    this.mgetErrors = mgetErrors;
    warmUp = node.own(new WarmUp(node.scheduler()));
    server =
        new FleetServer(
            node, options, warmUp, (store, disk, name) -> newEngine(store, disk, name, options));
    if (trace) {
      CacheTracing.install(server.engine());
    }
    sidecar =
        Sidecar.of(
            node.network(),
            server.engine(),
            node.fleet().maxConnections(),
            Balancing.behind(balancer));
    sidecar.setGoalNanos(node.fleet().goalNanos());
    server.watch(
        Condition.UNKNOWN_KIND,
        new UnknownKindWatch(sidecar.clients()::unknownKinds, node.scheduler()));
  }

  @Override
  public void open() {
    var redis = RespConversation.protocol(mgetErrors, () -> status(sidecar.clients()).info());
    warmUp.awaitOpening(() -> server.engine().totals().allPages().sum());
    SidecarPort opened =
        node.own(new SidecarPort(node.network(), listen, sidecar, HttpOpening.orElse(redis)));
    port = opened;
    CoreHold.start(
        node.network().firstLoop(), node.scheduler(), server.engine().chores(), node.resources());
    // At a stop these run in reverse, so the clients' time and the handover's overlap.
    node.own(server::handOver);
    node.own(opened::drain);
  }

  private Engine newEngine(
      ArenaStore store, DiskOpener disk, NameLock name, ServerOptions options) {
    boolean hasDisk = disk.indexBytes() > 0;
    Consumer<Pace> rehearsal =
        pace ->
            Rehearsal.play(node.fleet(), hasDisk, node.scheduler(), RehearsedSidecar::new, pace);
    // While its port is closed, only the lock keeps a second start out.
    if (name.isHeld()
        && options.pools(node.fleet())
        && hasRunBefore(store.inheritance(), options.state())) {
      warmUp.rehearseInFleet(store.inheritance().crashed(), rehearsal);
    } else {
      warmUp.rehearseAlone(store.inheritance().crashed(), rehearsal);
    }
    // This finds a running server that has no lock, such as one of 0.9.0.
    node.network().checkFree(listen);
    Scheduler timers = new LoopScheduler(node.network().loops(), node.scheduler());
    return node.own(new Engine(store, disk.await(store), timers, new SecureRandom().nextLong()));
  }

  private boolean hasRunBefore(Inheritance found, @Nullable Path state) {
    return found.crashed()
        || found.entries() > 0
        || (state != null && LastRun.exists(state, node.id()));
  }

  @Override
  public Address address() {
    return requireNonNull(port).address();
  }

  @Override
  public CompletionStage<Void> ready() {
    return server.ready();
  }

  @Override
  public boolean stepsAside() {
    return server.engine().stallsAlone();
  }

  @Override
  public void apply(Fleet fleet, boolean missedEdits) {
    server.apply(fleet, missedEdits);
    sidecar.setGoalNanos(fleet.goalNanos());
  }

  @Override
  public ServerStatus status() {
    return status(requireNonNull(port).clients());
  }

  private ServerStatus status(Clients clients) {
    return ServerStatus.of(
        node.id(), server.engine(), clients, server.peerBytesSent(), server.zoneBytesSent());
  }

  @Override
  public void register(MeterRegistry registry) {
    status().register(registry);
    new CacheMetrics(server.engine()).bindTo(registry);
  }
}
