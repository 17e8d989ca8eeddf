package io.tailblame.internal.peer;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import io.tailblame.internal.peer.Roll.Listing;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * One attempt to prove that this server has heard every confirmed drop, after a restart or a pause.
 * Guarded by the pool's lock.
 *
 * <p>A peer has been <em>heard</em> once this server's log has all that the peer's had as it
 * answered. It takes one awaited peer that vouches, or else every awaited peer. After a restart, a
 * peer counts only if it is of the lineage with which it was listed, and the servers on its own
 * roll are then awaited too. A server with a disk may have been let go, so such a peer must also
 * list it.
 */
final class Inquiry {
  enum Result {
    UNSETTLED,
    PROVED,
    /** Every peer has been heard, but one may have lost a drop. */
    BROKEN
  }

  /**
   * A peer's answer.
   *
   * @param roll is empty if it vouches
   * @param streams how far it had heard each stream that this server may lack. They are removed as
   *     this server catches up.
   */
  record Answer(Peer peer, Standing standing, ByteBuffer roll, Map<Long, Long> streams) {}

  final long beganNanos;

  /** The lineage that each awaited peer must have, by the hash of its name. */
  private final Map<Long, Integer> awaited = new HashMap<>();

  private final boolean afterRestart;
  private final long self;
  private final Map<String, Answer> pending = new LinkedHashMap<>();

  private final Queue<Answer> due = new ArrayDeque<>();

  /** The answers of those that have been heard, until they are awaited. */
  private final Map<Long, Answer> spare = new HashMap<>();

  /** Whether each awaited peer that has been heard was of its lineage. */
  private final Map<Long, Boolean> inLine = new HashMap<>();

  private final Set<Peer> heard = new LinkedHashSet<>();
  private boolean mustBeListed;
  private boolean vouchedFor;

  private Inquiry(String self, boolean afterRestart, long nowNanos) {
    this.self = Roll.hashOf(self);
    this.afterRestart = afterRestart;
    this.beganNanos = nowNanos;
  }

  static Inquiry afterRestart(Map<Long, Listing> roll, String self, DiskTier disks, long nanos) {
    Inquiry inquiry = new Inquiry(self, true, nanos);
    inquiry.mustBeListed = disks.hasDisk();
    roll.forEach(inquiry::await);
    inquiry.inLine.put(inquiry.self, disks.lineage.wasUnbroken() || inquiry.awaited.isEmpty());
    return inquiry;
  }

  static Inquiry afterPause(Collection<Peer> peers, String self, long nowNanos) {
    Inquiry inquiry = new Inquiry(self, false, nowNanos);
    peers.forEach(peer -> inquiry.awaited.put(Roll.hashOf(peer.name), Lineage.UNKNOWN));
    return inquiry;
  }

  void take(Answer answer) {
    pending.put(answer.peer.name, answer);
  }

  /** Returns the awaited peers that have been heard. */
  Set<Peer> heard() {
    return heard;
  }

  Result settle(DropLog log) {
    for (Answer answer : List.copyOf(pending.values())) {
      answer.streams.entrySet().removeIf(it -> log.heard(it.getKey()) >= it.getValue());
      if (answer.streams.isEmpty()) {
        pending.remove(answer.peer.name);
        due.add(answer);
      }
    }
    while (!due.isEmpty()) {
      count(due.remove());
    }
    if (vouchedFor) {
      return Result.PROVED;
    }
    if (!inLine.keySet().containsAll(awaited.keySet())) {
      return Result.UNSETTLED;
    }
    return inLine.containsValue(false) ? Result.BROKEN : Result.PROVED;
  }

  private void count(Answer answer) {
    long name = Roll.hashOf(answer.peer.name);
    Integer lineage = awaited.get(name);
    if (lineage == null) {
      spare.put(name, answer);
      return;
    }
    boolean sameLine =
        !afterRestart || (lineage != Lineage.UNKNOWN && lineage == answer.standing.lineage());
    if (mustBeListed && sameLine && !answer.standing.listsYou()) {
      return; // It answers again once it does.
    }
    heard.add(answer.peer);
    inLine.merge(name, sameLine, Boolean::logicalOr);
    vouchedFor |= sameLine && answer.standing.vouches();
    if (afterRestart && sameLine) {
      Roll.read(answer.roll).forEach(this::await);
    }
  }

  private void await(long name, Listing listing) {
    if (name != self && awaited.putIfAbsent(name, listing.lineage()) == null) {
      Answer early = spare.remove(name);
      if (early != null) {
        due.add(early);
      }
    }
  }
}
