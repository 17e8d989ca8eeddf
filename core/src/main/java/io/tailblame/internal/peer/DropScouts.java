package io.tailblame.internal.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a server joined to the fleet while the peer that it follows owes it an answer. The {@link
 * DropTree} tries one peer after another, and any number of them may be silent. So the server hails
 * the next several at once, and meanwhile also follows those that it would choose if only the ones
 * that answer were there. Guarded by the pool's lock.
 *
 * <p>A search hails no peer twice, and widens only while it has found no way on. Its third wave is
 * the rest of the fleet, so a server finds any one peer that it still reaches within a drop's 2 s.
 * Nothing is held against a peer that does not answer, since the fault may be this server's.
 */
final class DropScouts {
  /** How many peers each wave hails in the cell, and how many beyond it. */
  private static final int[] WIDTHS = {8, 32, Pool.MAX_SERVERS};

  private final Members members;
  private final DropTree tree;

  /** When each peer was hailed, in the present search. */
  private final Map<Peer, Long> hailed = new HashMap<>();

  private final Set<Peer> answering = new HashSet<>();

  /** How many waves the search has had, up to the widest. */
  private int waves;

  /** Whether no peer that leads on has answered since the last wave. */
  private boolean lost;

  DropScouts(Members members, DropTree tree) {
    this.members = members;
    this.tree = tree;
  }

  boolean isSearching() {
    return waves > 0;
  }

  void end() {
    waves = 0;
    lost = false;
    hailed.clear();
    answering.clear();
  }

  /**
   * Notes that a peer has had a frame that left here at an instant.
   *
   * @return whether it is the first way on that the widest wave has found, too late to await a tick
   */
  boolean heard(Peer peer, long echoNanos) {
    if (echoNanos < hailed.getOrDefault(peer, Long.MAX_VALUE) || !answering.add(peer)) {
      return false;
    }
    boolean wasLost = lost;
    lost &= !tree.leadsOn(peer);
    return wasLost && !lost && waves == WIDTHS.length;
  }

  /** Returns whether a whole wave has gone by with no answer from a peer that leads on. */
  boolean findNoWayOn() {
    return lost && waves > 1;
  }

  /** Returns the peers to follow for now, besides the tree's choice. */
  Set<Peer> found(long nowNanos) {
    return tree.chooseAmong(answering, nowNanos);
  }

  /** Begins or widens the search, and returns the peers to hail. */
  List<Peer> nextWave(long nowNanos) {
    lost = found(nowNanos).stream().noneMatch(tree::leadsOn);
    if (!lost) {
      return List.of();
    }
    waves = Math.min(waves + 1, WIDTHS.length);
    int width = WIDTHS[waves - 1];
    List<Peer> wave = new ArrayList<>(untried(members.cellPeers(), nowNanos).limit(width).toList());
    boolean mayBeHead = wave.size() < width || !tree.isAhead(wave.get(width - 1));
    if (mayBeHead || waves > 1) {
      untried(members.peers(), nowNanos).filter(it -> !it.inCell).limit(width).forEach(wave::add);
    }
    wave.forEach(peer -> hailed.put(peer, nowNanos));
    return wave;
  }

  private Stream<Peer> untried(Collection<Peer> peers, long nowNanos) {
    return tree.inOrder(peers.stream().filter(it -> !hailed.containsKey(it)).toList(), nowNanos);
  }
}
