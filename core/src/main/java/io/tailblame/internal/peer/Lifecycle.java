package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.stats.Condition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moves this server through its {@link Phase}s. Guarded by the pool's lock. */
final class Lifecycle {
  /** Lets the rest of the cell answer after the first peer has, and their feeds pass its own. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(500);

  /** It waits no longer than this for a peer, or for a feed. */
  private static final long MAX_START_NANOS = SECONDS.toNanos(5);

  private static final long MAX_FILL_NANOS = SECONDS.toNanos(60);

  /** Half the usual grace period of systemd's and Kubernetes' stops, at the least. */
  private static final long MAX_HANDOVER_NANOS = SECONDS.toNanos(15);

  /** A backend that is added later than this after the start is taken to be new to the cell. */
  private static final long MAX_LATE_NANOS = SECONDS.toNanos(300);

  private static final long NOT_YET = Long.MAX_VALUE;

  final CompletableFuture<Void> serving = new CompletableFuture<>();
  final CompletableFuture<Void> handedOver = new CompletableFuture<>();

  private final Members members;
  private final Rebalancer rebalancer;
  private final Warming warming;

  /** Whether it came back with its entries, and so has no need to wait for them. */
  private boolean warm;

  /** The backends that it had when it last showed its peers that it needed filling. */
  private List<PooledBackend> offered = List.of();

  private int backendsSeen;
  private long enteredNanos;
  private long gatheringNanos = NOT_YET;

  Lifecycle(Members members, Rebalancer rebalancer, Warming warming, long nowNanos) {
    this.members = members;
    this.rebalancer = rebalancer;
    this.warming = warming;
    this.enteredNanos = nowNanos;
  }

  void advance(List<PooledBackend> backends, long nowNanos, Dispatch dispatch) {
    long spentNanos = nowNanos - enteredNanos;
    Phase phase = members.self.phase;
    if (phase == Phase.STARTING && (gathered(backends, nowNanos) || spentNanos > MAX_START_NANOS)) {
      offered = backends;
      warm =
          backends.stream().anyMatch(backend -> backend.kept.wereFound())
              && backends.stream().noneMatch(backend -> backend.kept.needRefilling());
      enter(warm || !isOwedEntries() ? Phase.SERVING : Phase.FILLING, backends, nowNanos, dispatch);
    } else if (phase == Phase.FILLING && (!isOwedEntries() || spentNanos > MAX_FILL_NANOS)) {
      enter(Phase.SERVING, backends, nowNanos, dispatch);
    } else if (phase == Phase.SERVING && spentNanos < MAX_LATE_NANOS) {
      fillLateBackends(backends, nowNanos);
    } else if (phase == Phase.LEAVING
        && !handedOver.isDone()
        && (!rebalancer.busy()
            || members.homes().receivers.isEmpty()
            || spentNanos > MAX_HANDOVER_NANOS)) {
      dispatch.later(() -> handedOver.complete(null));
    }
  }

  /**
   * An app adds its own backends once its server is open, and so after the fill. Peers take a new
   * run for a server that is back with its memory, and offer it its keys again while it serves.
   */
  private void fillLateBackends(List<PooledBackend> backends, long nowNanos) {
    boolean anyNew =
        backends.stream().anyMatch(each -> each.isWorthMoving() && !offered.contains(each));
    if (anyNew && gathered(backends, nowNanos)) {
      offered = backends;
      members.self.run++;
      members.tellAll();
    }
  }

  void leave(List<PooledBackend> backends, long nowNanos, Dispatch dispatch) {
    Phase phase = members.self.phase;
    if (phase == Phase.SERVING) {
      enter(Phase.LEAVING, backends, nowNanos, dispatch);
      rebalancer.beginHandover(nowNanos);
    } else if (phase != Phase.LEAVING) {
      dispatch.later(() -> handedOver.complete(null));
    }
  }

  private boolean gathered(List<PooledBackend> backends, long nowNanos) {
    if (backends.size() != backendsSeen) {
      // An app adds its backends one by one, after it has joined.
      backendsSeen = backends.size();
      gatheringNanos = NOT_YET;
    }
    if (gatheringNanos == NOT_YET
        && backendsSeen > 0
        && members.peers().stream().anyMatch(peer -> peer.health.isPrompt())
        && backends.stream().noneMatch(backend -> awaitsFeed(backend, nowNanos))) {
      gatheringNanos = nowNanos;
    }
    return gatheringNanos != NOT_YET
        && nowNanos - gatheringNanos >= GATHER_NANOS
        && backends.stream().noneMatch(backend -> backend.kept.areWithheld())
        && backends.stream().allMatch(backend -> renewsWhatItPulls(backend, nowNanos));
  }

  /**
   * A run that began in this process has no backlog. If that gives no evidence, as for a while
   * after a service's deploy, then the peers have no entries to give either.
   */
  private static boolean awaitsFeed(PooledBackend backend, long nowNanos) {
    long beganNanos = backend.freshness.feed().firstNanos();
    return !backend.feedIsCurrent(nowNanos)
        && (beganNanos == Lease.NO_EVIDENCE || beganNanos > nowNanos - Lease.NANOS / 2);
  }

  /** A feed's run may have begun again meanwhile, and renews nothing with evidence from before. */
  private static boolean renewsWhatItPulls(PooledBackend backend, long nowNanos) {
    return !backend.hasFeed || backend.freshness.feed().firstNanos() <= nowNanos - GATHER_NANOS;
  }

  private boolean isOwedEntries() {
    return members.peers().stream().anyMatch(Peer::owesEntries);
  }

  private void enter(Phase next, List<PooledBackend> backends, long nowNanos, Dispatch dispatch) {
    enteredNanos = nowNanos;
    members.enter(next, nowNanos);
    for (PooledBackend backend : backends) {
      backend.recorder.end(Condition.TAKING_OVER);
      if (next == Phase.FILLING) {
        backend.recorder.begin(Condition.TAKING_OVER, "its server has joined the cell");
      } else if (next == Phase.LEAVING) {
        backend.recorder.begin(Condition.HANDING_OVER, "its server is stopping");
      }
    }
    if (next == Phase.SERVING) {
      warming.beginServing(warm);
      rebalancer.settle(warm, nowNanos);
      dispatch.later(() -> serving.complete(null));
    }
    members.tellAll();
  }
}
