package io.tailblame.internal.peer;

import io.tailblame.internal.disk.Lineage;
import io.tailblame.internal.peer.Roll.Listing;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to prove that this server has heard every confirmed drop, after a restart or a pause.
 * Guarded by the pool's lock.
 *
 * <p>A peer has been <em>heard</em> once this server's log has all that the peer's had as it gave
 * its {@link Proof}. It takes one awaited peer that vouches, or else every awaited peer. If the
 * fleet may have changed meanwhile, the inquiry goes {@linkplain #byRoll by the roll}.
 *
 * <p>A proof can take over 100 KB, so few are asked for at once. When no peer vouches, only a few
 * servers of the fleet hear all the others at full speed. Those then vouch for the rest.
 */
final class Inquiry {
  private static final int PROOFS_AT_ONCE = 4;

  /** This many servers, by the order of their hashes, ask every peer for its proof. */
  private static final int COLLECTORS = 16;

  /** Another asks this many peers that are not known to vouch, and then one on each tick. */
  private static final int FIRST_GUESSES = 16;

  enum Result {
    UNSETTLED,
    PROVED,
    /** Every peer has answered and none vouches, but one may have lost a drop. */
    BROKEN
  }

  /**
   * What a peer must be heard up to.
   *
   * @param roll is empty if it vouches
   * @param ends those of its streams that this server lacks. They are removed as it catches up.
   */
  record Proof(ByteBuffer roll, Queue<StreamEnd> ends) {}

  record StreamEnd(long id, long newest) {}

  private record Answer(Standing standing, boolean hadProof) {}

  private record Pending(long name, boolean vouches, Proof proof) {}

  final long beganNanos;
  final boolean byRoll;

  private final long self;
  private final boolean mustBeListed;

  /** The lineage that each awaited peer must have. Peers go by the hashes of their names. */
  private final Map<Long, Integer> awaited = new HashMap<>();

  /** Each peer's latest answer. */
  private final Map<Long, Answer> answers = new HashMap<>();

  /** The proofs that the log has yet to catch up with. */
  private final Map<Long, Pending> pending = new LinkedHashMap<>();

  // Of the awaited peers, those that count and have answered, and those that have been heard.
  private final Set<Long> answered = new HashSet<>();
  private final Set<Long> heard = new HashSet<>();

  /** The awaited peers that vouch, until they are heard. */
  private final Set<Long> vouchers = new HashSet<>();

  private final Set<Long> owingProofs = new HashSet<>();
  private int guesses;
  private boolean broken;
  private boolean vouchedFor;

  private Inquiry(
      String self, Map<Long, Integer> peers, boolean byRoll, boolean mustBeListed, long nowNanos) {
    this.self = Roll.hashOf(self);
    this.byRoll = byRoll;
    this.mustBeListed = mustBeListed;
    this.beganNanos = nowNanos;
    awaited.putAll(peers);
    awaited.remove(this.self);
    long rank = awaited.keySet().stream().filter(name -> name < this.self).count();
    guesses = rank < COLLECTORS ? Integer.MAX_VALUE / 2 : FIRST_GUESSES;
  }

  /**
   * A peer counts only if it is of the lineage with which it was listed, and the servers on its own
   * roll are then awaited too. A server with a disk may have been let go, so such a peer must also
   * list it.
   *
   * @param whole whether this server still has every drop that it recorded
   */
  static Inquiry byRoll(
      Map<Long, Listing> roll, String self, boolean hasDisk, boolean whole, long nowNanos) {
    Map<Long, Integer> peers = new HashMap<>();
    roll.forEach((name, listing) -> peers.put(name, listing.lineage()));
    Inquiry inquiry = new Inquiry(self, peers, true, hasDisk, nowNanos);
    inquiry.broken = !whole && !inquiry.awaited.isEmpty();
    return inquiry;
  }

  /** Awaits the peers that this server had before a pause that left it its {@link DiskLease}. */
  static Inquiry among(Collection<Peer> lastPeers, String self, long nowNanos) {
    Map<Long, Integer> peers = new HashMap<>();
    lastPeers.forEach(peer -> peers.put(Roll.hashOf(peer.name), Lineage.UNKNOWN));
    return new Inquiry(self, peers, false, false, nowNanos);
  }

  void tick() {
    owingProofs.clear();
    guesses = Math.max(1, guesses);
  }

  /** Returns whether to ask a peer for its proof now, and if so takes it as asked. */
  boolean claimProof(Peer peer) {
    long name = Roll.hashOf(peer.name);
    if (owingProofs.size() >= PROOFS_AT_ONCE || owingProofs.contains(name) || !needsProof(name)) {
      return false;
    }
    if (!vouchers.contains(name)) {
      if (guesses == 0) {
        return false;
      }
      guesses--;
    }
    return owingProofs.add(name);
  }

  private boolean needsProof(long name) {
    Answer last = answers.get(name);
    return awaited.containsKey(name)
        && (last == null
            || (!last.hadProof
                && counts(name, last.standing)
                && (last.standing.vouches() || !(broken || heard.contains(name)))));
  }

  /** Takes the news that a question to a peer may have been lost. */
  void lost(Peer peer) {
    owingProofs.remove(Roll.hashOf(peer.name));
  }

  /** Takes the answer to a question that was asked since it began. */
  void take(Peer peer, Standing standing, @Nullable Proof proof) {
    long name = Roll.hashOf(peer.name);
    Answer last = answers.get(name);
    if (proof != null) {
      owingProofs.remove(name);
    } else if (last != null && last.standing.equals(standing)) {
      return;
    }
    boolean isAwaited = awaited.containsKey(name);
    answers.put(name, new Answer(standing, isAwaited && proof != null));
    if (isAwaited) {
      count(name, standing);
      if (proof != null && counts(name, standing)) {
        pending.put(name, new Pending(name, standing.vouches(), proof));
      }
    }
  }

  private boolean isInLine(long name, Standing standing) {
    return standing.lineage() != Lineage.UNKNOWN
        && (!byRoll || standing.lineage() == awaited.getOrDefault(name, Lineage.UNKNOWN));
  }

  /** A peer that does not list this server answers again once it does. */
  private boolean counts(long name, Standing standing) {
    return isInLine(name, standing) && (standing.listsYou() || !mustBeListed);
  }

  private void count(long name, Standing standing) {
    vouchers.remove(name);
    if (!isInLine(name, standing)) {
      answered.add(name);
      broken |= !heard.contains(name);
    } else if (counts(name, standing)) {
      answered.add(name);
      if (standing.vouches()) {
        vouchers.add(name);
      }
    }
  }

  /** Returns whether more of the log could settle it. */
  boolean awaitsDrops() {
    return !pending.isEmpty();
  }

  /** Returns whether a peer is not awaited, or has answered with all that it can show. */
  boolean isDoneWith(Peer peer) {
    long name = Roll.hashOf(peer.name);
    return awaited.containsKey(name)
        ? answered.contains(name) && !needsProof(name) && !pending.containsKey(name)
        : answers.containsKey(name);
  }

  Result settle(DropLog log) {
    pending.values().stream().filter(it -> hasCaughtUp(it.proof, log)).toList().forEach(this::hear);
    if (vouchedFor || (!broken && heard.size() == awaited.size())) {
      return Result.PROVED;
    }
    boolean hopeless = broken && vouchers.isEmpty() && answered.size() == awaited.size();
    return hopeless ? Result.BROKEN : Result.UNSETTLED;
  }

  private static boolean hasCaughtUp(Proof proof, DropLog log) {
    Queue<StreamEnd> ends = proof.ends;
    while (!ends.isEmpty() && log.heard(ends.element().id) >= ends.element().newest) {
      ends.remove();
    }
    return ends.isEmpty();
  }

  private void hear(Pending peer) {
    pending.remove(peer.name);
    heard.add(peer.name);
    vouchedFor |= peer.vouches;
    if (byRoll) {
      Roll.read(peer.proof.roll).forEach(this::await);
    }
  }

  private void await(long name, Listing listing) {
    if (name != self && awaited.putIfAbsent(name, listing.lineage()) == null) {
      Answer early = answers.get(name);
      if (early != null) {
        count(name, early.standing);
      }
    }
  }
}
