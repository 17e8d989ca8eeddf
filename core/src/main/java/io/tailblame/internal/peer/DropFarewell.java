package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.Lease;
import java.util.List;

/**
 * Decides when a stopping server may close its links: once its peers have shown that they have
 * heard its log. Nobody would be left to send a frame again. Guarded by the pool's lock.
 *
 * @param position the end of the log when the stop began
 * @param expectsPeers whether this server may be about to meet its first peer
 */
record DropFarewell(
    Members members, DropNews drops, long position, boolean expectsPeers, long beganNanos) {
  /** After this long one peer is enough, since it tells the rest. */
  private static final long FOR_ALL_NANOS = Lease.USUAL_BOUND_NANOS;

  static final long FOR_ONE_NANOS = SECONDS.toNanos(10);

  enum State {
    WAITING,

    /** Its peers have heard, or none is known to be running. */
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
    if (alive.isEmpty() && !(expectsPeers && members.self.phase == Phase.STARTING)) {
      return drops.receipts.anyIsOnlyHere() && members.mayHaveLostPeers(nowNanos)
          ? State.UNHEARD
          : State.DONE;
    }
    return waitedNanos > FOR_ONE_NANOS ? State.UNHEARD : State.WAITING;
  }
}
