package io.tailblame.cluster;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.fleet.FleetPresence;
import io.tailblame.policy.Policy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An engine's place in a fleet: it reports to the controllers, saves and applies their policies,
 * and pools with its cell. Any thread may call it, but an event loop must not join or close.
 */
public final class FleetMember implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FleetMember.class);

  private final @Nullable Cell cell;
  private final ControlLink control;
  private final FleetPresence presence;
  private final Engine engine;

  private FleetMember(
      Engine engine, Network network, FleetSettings settings, @Nullable Path sparePolicyFile) {
    Path state = settings.stateDirectory();
    PolicyFile spare = sparePolicyFile == null ? null : PolicyFile.ifPossible(sparePolicyFile);
    PolicyFile saved = state == null ? spare : new PolicyFile(state).withSpare(spare);
    // With no controller listed, nothing could ever replace a saved policy or a peer's.
    boolean controlled = !settings.controllers().isEmpty();
    var keeper = new PolicyKeeper(controlled ? saved : null, engine::apply);
    Consumer<Policy> peerPolicies = controlled ? keeper::offerFromPeer : policy -> {};
    CellSettings pooling = settings.cell();
    this.engine = engine;
    settings.identify(network);
    if (pooling == null) {
      engine.stayAlone();
    } else {
      engine.expectServers(pooling.allSeeds().size());
    }
    engine.expectPeersWhile(() -> true);
    cell =
        pooling == null ? null : Cell.join(engine, network, settings.name(), pooling, peerPolicies);
    if (cell != null) {
      logPlace(cell.advertised(), settings);
    }
    ServerId self =
        new ServerId(
            settings.name(),
            new SecureRandom().nextLong(),
            pooling == null ? "" : pooling.name(),
            cell == null ? null : cell.advertised());
    control = new ControlLink(network, settings.controllers(), self, engine, keeper, cell);
    if (pooling != null) {
      boolean listsOthers = pooling.listsOthers();
      engine.expectPeersWhile(() -> listsOthers || (controlled && !control.isToldOfNoPeer()));
    }
    presence = FleetPresence.open();
  }

  /** Joins, with the saved policy applied on return. It waits for no controller and no peer. */
  public static FleetMember join(Engine engine, Network network, FleetSettings settings) {
    return join(engine, network, settings, null);
  }

  /** Does the same. It also keeps its policy in this file, if it can. */
  public static FleetMember join(
      Engine engine, Network network, FleetSettings settings, @Nullable Path sparePolicyFile) {
    return new FleetMember(engine, network, settings, sparePolicyFile);
  }

  private static void logPlace(Address advertised, FleetSettings settings) {
    if (advertised.onLoopback() && !settings.controllers().stream().allMatch(Address::onLoopback)) {
      LOG.warn(
          "Peers are told to dial {}, so none on another machine can pool with this server",
          advertised);
    } else {
      LOG.info("Peers are told to dial {}", advertised);
    }
  }

  /** Returns the names of the controllers that it has a link to. */
  public List<String> controllers() {
    return control.controllers();
  }

  /** Returns its cell, or null if it does not pool. */
  public @Nullable Cell cell() {
    return cell;
  }

  /**
   * Completes when the server should be sent pages: it has found its peers, taken its keys, and
   * caught up with the policy of its controllers or its peers.
   */
  public CompletionStage<Void> ready() {
    CompletionStage<Void> pooled =
        cell == null ? CompletableFuture.completedStage(null) : cell.serving();
    return pooled.runAfterBoth(control.caughtUp(), () -> {});
  }

  /** Returns whether it has no peers, and kept entries that a controller may yet have it drop. */
  public boolean mayHaveMissedDrops() {
    return cell == null
        && engine.foundEntries()
        && !control.caughtUp().toCompletableFuture().isDone();
  }

  /** Hands its entries to its peers, which may take 15 s. Lookups can go on meanwhile. */
  public void handOver() {
    if (cell != null) {
      cell.handOver();
    }
  }

  /**
   * Hands its entries over, unless it has, waits until its peers have heard its drops, and leaves
   * the fleet. The engine goes on alone, on the last policy.
   */
  @Override
  public void close() {
    handOver();
    engine.passDropsOn();
    control.close();
    if (cell != null) {
      cell.close();
    }
    presence.close();
  }
}
