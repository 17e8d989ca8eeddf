package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.Lease;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides when a stopping server may close its links: once its peers have shown that they have
 * heard its log. Nobody would be left to send a frame again. Guarded by the pool's lock.
 *
 * @param position the end of the log when the stop began
 * @param expectsPeers whether the fleet may have servers that this one has yet to meet
 */
record DropFarewell(
    Members members, DropNews drops, long position, BooleanSupplier expectsPeers, long beganNanos) {
  /** After this long one peer is enough, since it tells the rest. */
  private static final long FOR_ALL_NANOS = Lease.USUAL_BOUND_NANOS;

  static final long FOR_ONE_NANOS = SECONDS.toNanos(10);

  enum State {
    WAITING,

    /** Its peers have heard, or none that may be running needs this server to tell it. */
    DONE,
    UNHEARD
  }

  State state(long nowNanos) {
    if (position == 0) {
      return State.DONE;
    }
    List<Peer> alive = members.latelyAlive(nowNanos);
    List<Peer> behind = alive.stream().filter(peer -> !drops.hasHeard(peer, position)).toList();
    long waitedNanos = nowNanos - beganNanos;
    if (behind.size() < alive.size()) {
      boolean linkedHaveHeard = behind.stream().allMatch(peer -> members.get(peer.name) != peer);
      return linkedHaveHeard || waitedNanos > FOR_ALL_NANOS ? State.DONE : State.WAITING;
    }
    if (alive.isEmpty() && !mayBeNeededByAnAbsentPeer(nowNanos)) {
      return State.DONE;
    }
    return waitedNanos > FOR_ONE_NANOS ? State.UNHEARD : State.WAITING;
  }

  /**
   * A peer may be running if it is silent or has yet to be met, but not if it has said farewell.
   */
  private boolean mayBeNeededByAnAbsentPeer(long nowNanos) {
    if (expectsPeers.getAsBoolean() && members.self.phase == Phase.STARTING) {
      return true;
    }
    return drops.receipts.anyIsOnlyHere()
        && (members.mayHaveLostPeers(nowNanos)
            || (expectsPeers.getAsBoolean() && members.stopped().isEmpty()));
  }
}
