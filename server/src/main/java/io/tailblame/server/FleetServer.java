package io.tailblame.server;

import io.tailblame.BackendOpener;
import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.NameLock;
import io.tailblame.cluster.memory.CacheMemory;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Units;
import io.tailblame.server.status.ConditionWatch;
import io.tailblame.server.status.DiskWatch;
import io.tailblame.server.status.FailureLog;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An engine with the backends, relays, controllers and cell that the fleet file gives it. A sidecar
 * puts a port in front of it, and an embedding app calls it directly.
 */
final class FleetServer {
  private static final Logger LOG = LoggerFactory.getLogger(FleetServer.class);
  private static final long REPLAY_POLL_NANOS = 5_000_000;

  private final Node node;
  private final ServerOptions options;
  private final Engine engine;
  private final OpenBackends backends;
  private final FleetMember member;
  private final CompletionStage<Void> ready;
  private volatile boolean fileGivesDisk;

  /** Makes the engine, once the file and options have been checked. */
  interface EngineMaker {
    Engine make(ArenaStore store, DiskOpener disk, NameLock name);
  }

  /** Opens it, leaving everything to the node to close. */
  FleetServer(Node node, ServerOptions options, WarmUp warmUp, EngineMaker newEngine) {
    this.node = node;
    this.options = options;
    Fleet fleet = node.fleet();
    Map<String, Plan> plans = OpenBackends.plan(node, fleet);
    FleetSettings membership = options.membership(node);
    long capacityBytes = options.capacityBytes(fleet);
    String fleetName = fleet.security().fleetName();
    // It comes first, so that a second start also leaves the running server's files alone.
    NameLock name = node.own(NameLock.take(membership, fleetName, WarmUp::isCutShort));
    var owner = CacheMemory.Owner.of(node.id(), fleetName, fleet.controllers());
    DiskOpener disk = node.own(DiskOpener.start(node, options, capacityBytes));
    long storeBytes = capacityBytes - disk.indexBytes();
    CacheMemory memory =
        node.own(
            CacheMemory.open(options.sharedMemory(), owner, storeBytes, disk.indexBytes() > 0));
    engine = newEngine.make(memory.store(), disk, name);
    engine.setPageKinds(fleet.pages());
    engine.allowPooling(fleet.pool());
    membership.identify(node.network());
    BackendOpener opener = node.own(new BackendOpener(engine.scheduler()));
    RelayedFeeds relays = fleet.relays().isEmpty() ? null : new RelayedFeeds(node, opener);
    backends = node.own(new OpenBackends(node, new EngineOpener(engine, opener, relays)));
    node.own(engine); // Closing it keeps the entries, which closing each backend would discard.
    backends.match(plans, /* missedEdits= */ false);
    // Pages and peers wait, or they would fetch what is about to be a hit.
    waitWhile(engine::isReplaying);
    node.own(new FailureLog(engine, node.scheduler()));
    watch(Condition.DISK_FAILING, new DiskWatch(engine));
    fileGivesDisk = fleet.disk() != null;
    if (fileGivesDisk && options.pools(fleet) && engine.diskUsage().isEmpty()) {
      watch(Condition.NO_DISK, () -> fileGivesDisk ? DiskWatch.MISSING : null);
    }
    member = node.own(FleetMember.join(engine, node.network(), membership, memory.policyFile()));
    Cell cell = member.cell();
    ready = warmUp.follow(cell == null ? null : cell.warming(), member.ready());
    if (relays != null) {
      relays.join(cell);
    }
    waitWhile(engine::mayHaveMissedDrops);
    waitWhile(member::mayHaveMissedDrops);
    LOG.info("Server {} has a cache of {}", node.id(), Units.formatSize(capacityBytes));
    warnIfLeftOutOfPool(fleet);
  }

  private static void waitWhile(BooleanSupplier condition) {
    while (condition.getAsBoolean()) {
      LockSupport.parkNanos(REPLAY_POLL_NANOS);
    }
  }

  /** Tells the controllers of a condition whenever the probe finds it. */
  void watch(Condition condition, ConditionWatch.Probe probe) {
    node.own(new ConditionWatch(engine, node.scheduler(), condition, probe));
  }

  Engine engine() {
    return engine;
  }

  long peerBytesSent() {
    Cell cell = member.cell();
    return cell == null ? 0 : cell.sentBytes();
  }

  long zoneBytesSent() {
    Cell cell = member.cell();
    return cell == null ? 0 : cell.zoneBytes();
  }

  /** Puts an edit of the file in force. Backends that an app has added are left as they are. */
  void apply(Fleet fleet, boolean missedEdits) {
    fileGivesDisk = fleet.disk() != null;
    engine.allowPooling(fleet.pool());
    backends.match(OpenBackends.plan(node, fleet), missedEdits);
    for (BackendConfig config : fleet.backends().values()) {
      Backend backend = engine.backend(config.name());
      if (backend != null) {
        BackendSettings was = backend.settings();
        engine.changeBackend(BackendOpener.edit(was, config.settings(was.source())));
      }
    }
    engine.setPageKinds(fleet.pages());
    warnIfLeftOutOfPool(fleet);
  }

  private void warnIfLeftOutOfPool(Fleet fleet) {
    if (fleet.pool() && member.cell() == null && node.fleet().hasPeers()) {
      LOG.warn("This server does not pool, which costs hits: {}", options.poolingAdvice(fleet));
    }
  }

  /** See {@link FleetMember#handOver}. */
  void handOver() {
    member.handOver();
  }

  /** Completes when it is {@linkplain FleetMember#ready in its place}, and warm enough. */
  CompletionStage<Void> ready() {
    return ready;
  }
}
