package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Scan;
import io.tailblame.internal.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves entries when their homes change. Guarded by the pool's lock.
 *
 * <p>One rule fills a server that joins, empties one that leaves, and replaces the spares of one
 * that was lost. A <em>pass</em> walks the store, most valuable first. For each key of which this
 * server is its cell's first holder, it hints to the {@linkplain Placement#keepers keepers} that
 * the key did not have at the last pass. Copies count, since one stands in for its key's home entry
 * after that home has crashed.
 *
 * <p>A pass goes at the pace of its slowest receiver, and starts from the top. So a newcomer that
 * comes well after others gets a pass of its own, and does not set them back.
 */
final class Rebalancer {
  /** A lost server is given this long to come back before its spares are made again elsewhere. */
  private static final long REPAIR_DELAY_NANOS = SECONDS.toNanos(20);

  /** What all its peers together may have on the way to one server. */
  private static final int WINDOW_BYTES = 2 << 20;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A pass that is younger than this starts again for a newcomer. */
  private static final long YOUNG_NANOS = SECONDS.toNanos(2);

  /** Each pass walks the whole store, so with this many the youngest starts again too. */
  private static final int MOST_PASSES = 3;

  private static final int SCANS_A_STEP = 8;
  private static final int ENTRIES_A_SCAN = 128;

  /** Where entries should be: among which servers, in which runs, and how many times over. */
  private record Layout(Homes homes, Map<Peer, Long> runs, Map<String, Integer> counts) {
    boolean covers(Layout other) {
      return runs.equals(other.runs)
          && other.counts.entrySet().stream().allMatch(it -> it.getValue() <= count(it.getKey()));
    }

    List<Peer> keepers(PooledBackend backend, Key key) {
      return homes.of(backend, key).receivers.keepers(key, count(backend.name));
    }

    int count(String backend) {
      return counts.getOrDefault(backend, 1);
    }
  }

  /**
   * A pass under way.
   *
   * @param fillOnly whether it serves only newcomers. In a rolling deploy others are away
   *     meanwhile, and making their spares again would push out entries that have no other home.
   * @param filling the run of each newcomer that it fills
   */
  private record Pass(
      Layout goal,
      boolean fillOnly,
      Map<Peer, Long> filling,
      Placement donors,
      Scan scan,
      Map<Peer, Transfer> transfers,
      long beganNanos) {
    boolean fills(Peer peer) {
      return Long.valueOf(peer.run).equals(filling.get(peer));
    }

    boolean serves(Peer peer) {
      return !fillOnly || fills(peer);
    }
  }

  private final Members members;
  private final Store store;
  private final PeerNetwork network;
  private final Frame frame;
  private final Map<String, PooledBackend> backends = new HashMap<>();
  private @Nullable Layout reached;
  private final List<Pass> passes = new ArrayList<>();
  private Map<Peer, Long> lastRuns = Map.of();
  private long settledNanos;

  // The receivers' runs, as of these homes. They stay the same object until they change, so that a
  // review of a fleet at rest walks nothing.
  private @Nullable Homes listedHomes;
  private Map<Peer, Long> listedRuns = Map.of();

  /** The last runs that were all found to be filled. */
  private Map<Peer, Long> filledRuns = Map.of();

  Rebalancer(Members members, Store store, PeerNetwork network, Frame frame) {
    this.members = members;
    this.store = store;
    this.network = network;
    this.frame = frame;
  }

  void setBackends(List<PooledBackend> all) {
    backends.clear();
    all.stream()
        .filter(backend -> backend.isWorthMoving())
        .forEach(it -> backends.put(it.name, it));
  }

  boolean busy() {
    return !passes.isEmpty();
  }

  /**
   * Starts out as a holder, which owes nothing to those that were holders before it. The spares of
   * a {@code warm} one were made by its last process.
   */
  void settle(boolean warm, long nowNanos) {
    members.homes().holders.servers().forEach(holder -> holder.filledRun = holder.run);
    reached = layout();
    if (warm) {
      reached.counts().replaceAll((backend, count) -> Redundancy.MAX_KEEPERS);
    }
    settledNanos = nowNanos;
  }

  /** Starts a pass if one is needed. */
  @SuppressWarnings("ReferenceEquality")
  void review(long nowNanos) {
    if (reached == null || members.self.phase != Phase.SERVING) {
      return;
    }
    Layout wanted = layout();
    boolean newcomer =
        wanted.runs() != filledRuns && wanted.runs().keySet().stream().anyMatch(this::isLeftOut);
    filledRuns = newcomer || busy() ? Map.of() : wanted.runs();
    // In a rolling deploy someone is always away, but nobody is lost.
    if (busy() || reached.covers(wanted) || !wanted.runs().equals(lastRuns)) {
      settledNanos = nowNanos;
    }
    lastRuns = wanted.runs();
    if (newcomer) {
      passes.removeIf(pass -> !pass.fillOnly() || nowNanos - pass.beganNanos() < YOUNG_NANOS);
      if (passes.size() == MOST_PASSES) {
        passes.remove(MOST_PASSES - 1);
      }
      beginPass(true, nowNanos);
    } else if (nowNanos - settledNanos > REPAIR_DELAY_NANOS) {
      beginPass(false, nowNanos);
    }
  }

  private boolean isLeftOut(Peer peer) {
    return !isFilled(peer) && passes.stream().noneMatch(pass -> pass.fills(peer));
  }

  private boolean isFilled(Peer peer) {
    return peer == members.self || peer.filledRun == peer.run;
  }

  void beginHandover(long nowNanos) {
    passes.clear();
    beginPass(false, nowNanos);
  }

  private void beginPass(boolean fillOnly, long nowNanos) {
    Layout goal = layout();
    Map<Peer, Long> filling = new LinkedHashMap<>(goal.runs());
    filling.keySet().removeIf(peer -> !isLeftOut(peer));
    Placement donors = members.homes().cell.holders.only(this::isFilled);
    Scan scan = fillOnly ? store.scan() : scanFor(goal);
    passes.add(new Pass(goal, fillOnly, filling, donors, scan, new LinkedHashMap<>(), nowNanos));
  }

  /** Among the same servers, only a backend that now has more homes has anything to move. */
  private Scan scanFor(Layout goal) {
    Layout before = reached;
    return before == null
            || !before.runs().equals(goal.runs())
            || members.self.phase != Phase.SERVING
        ? store.scan()
        : store.scan(backend -> goal.count(backend) > before.count(backend));
  }

  private Map<Peer, Long> runs() {
    Peer self = members.self;
    if (listedHomes != members.homes() || listedRuns.getOrDefault(self, self.run) != self.run) {
      listedHomes = members.homes();
      Map<Peer, Long> runs = new LinkedHashMap<>();
      members.homes().receivers.servers().forEach(server -> runs.put(server, server.run));
      listedRuns = reached != null && reached.runs().equals(runs) ? reached.runs() : runs;
    }
    return listedRuns;
  }

  private Layout layout() {
    Map<String, Integer> counts = new HashMap<>();
    backends.forEach((name, backend) -> counts.put(name, backend.redundancy.keepers()));
    return new Layout(members.homes(), runs(), counts);
  }

  void pulled(Peer by, long nowNanos) {
    for (Pass pass : passes) {
      Transfer transfer = pass.transfers().get(by);
      if (transfer != null) {
        transfer.pulled(nowNanos);
      }
    }
  }

  /** Does a fraction of a millisecond's work on each pass. */
  void step(long nowNanos) {
    Layout before = reached;
    passes.removeIf(pass -> before == null || step(pass, before, nowNanos));
  }

  /** Returns whether the pass has ended. */
  private boolean step(Pass current, Layout before, long nowNanos) {
    Map<Peer, Transfer> transfers = current.transfers();
    Scan scan = current.scan();
    transfers.keySet().removeIf(peer -> members.isGone(peer, nowNanos) || !current.serves(peer));
    if (members.self.phase == Phase.LEAVING) {
      passOverStalled(transfers.values());
    }
    for (int i = 0; i < SCANS_A_STEP && !scan.done(); i++) {
      if (transfers.values().stream().anyMatch(Transfer::full)) {
        break;
      }
      scan.next(ENTRIES_A_SCAN).forEach(entry -> offer(entry, current, before));
    }
    transfers.values().forEach(transfer -> transfer.send(scan.done(), network, frame, nowNanos));
    boolean ended = scan.done() && transfers.values().stream().allMatch(Transfer::done);
    if (ended) {
      finish(current, before);
    }
    return ended;
  }

  /** A server that leaves has little time, which one peer must not spend for the others. */
  private static void passOverStalled(Collection<Transfer> transfers) {
    if (!transfers.stream().allMatch(Transfer::stalled)) {
      transfers.stream().filter(each -> each.stalled() && each.full()).forEach(Transfer::discard);
    }
  }

  private void offer(Scan.Entry entry, Pass current, Layout before) {
    PooledBackend backend = backends.get(entry.backend());
    if (backend == null
        || backend.poolFor(entry.key()) == null
        || current.donors().first(entry.key()) != members.self) {
      return;
    }
    Key key = entry.key();
    if (members.self.phase == Phase.LEAVING) {
      handOver(entry, backend, current);
      return;
    }
    List<Peer> keepers = current.goal().keepers(backend, key);
    List<Peer> had = current.fillOnly() ? keepers : before.keepers(backend, key);
    // Every cell may have a copy, and a spare needs only one donor.
    boolean keepsIt = had.contains(members.self) || keepers.contains(members.self);
    for (int rank = 0; rank < keepers.size(); rank++) {
      Peer keeper = keepers.get(rank);
      // A spare may have been evicted, so a key's new first home is told in any case.
      if (rank == 0 && (!isFilled(keeper) || had.indexOf(keeper) != 0)) {
        hint(keeper, entry, backend, Math.max(1, entry.uses()), current);
      } else if (rank > 0
          && (keepsIt || keeper.inCell)
          && (isEmpty(keeper) || !had.contains(keeper))) {
        int uses =
            rank < backend.redundancy.homes() ? entry.uses() / Spares.DISCOUNT : Hint.RESERVE;
        hint(keeper, entry, backend, uses, current);
      }
    }
  }

  /**
   * A server that leaves must heed those who leave after it. It may be back in seconds, with its
   * memory, so it makes no spares, and its long tail must displace nothing.
   */
  private void handOver(Scan.Entry entry, PooledBackend backend, Pass current) {
    Homes homes = members.homes().of(backend, entry.key());
    Peer heir = homes.receivers.first(entry.key());
    if (heir != null && (heir.inCell || homes.holders.first(entry.key()) == members.self)) {
      hint(heir, entry, backend, entry.uses() / 2, current);
    }
  }

  private void hint(Peer to, Scan.Entry entry, PooledBackend backend, int uses, Pass current) {
    if (to != members.self && current.serves(to)) {
      current
          .transfers()
          .computeIfAbsent(to, this::newTransfer)
          .add(new Hint(backend, entry.key(), entry.sizeBytes(), uses));
    }
  }

  /** A newcomer that serves at once has come back with its memory, and so with its spares. */
  private boolean isEmpty(Peer peer) {
    return !isFilled(peer) && peer.phase == Phase.FILLING;
  }

  private Transfer newTransfer(Peer to) {
    int peers = Math.max(1, members.peers().size());
    return new Transfer(to, Math.min(MAX_BATCH_BYTES, WINDOW_BYTES / peers));
  }

  private void finish(Pass done, Layout before) {
    Layout goal = done.goal();
    if (!done.fillOnly()) {
      // Spares stay when a count falls, so one that rises again needs no pass.
      Map<String, Integer> counts = new HashMap<>(goal.counts());
      counts.replaceAll((backend, count) -> Math.max(count, before.count(backend)));
      reached = new Layout(goal.homes(), goal.runs(), counts);
    }
    done.filling()
        .forEach(
            (peer, run) -> {
              if (!isFilled(peer)) {
                peer.filledRun = run;
                members.tell(peer);
              }
            });
  }
}
