package io.tailblame.internal.peer;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the peer that this server <em>follows</em>, and so trades {@link DropBatches} with.
 * Guarded by the pool's lock.
 *
 * <p>All servers put the fleet in one order, by a hash of each name. A server follows the first of
 * its cell, which is the cell's <em>head</em>. A head follows the first of the fleet, which is the
 * <em>root</em>. Nothing is agreed or elected. A server passes over a peer that leaves it
 * unanswered, and since it only ever looks up the order, it ends up joined to the first server that
 * works. The root follows the next server in the order, in case that one cannot see it.
 */
final class DropTree {
  // What makes a peer a worse choice. So after two failures in its zone, a server turns to another.
  private static final int OTHER_CELL_COST = 3;
  private static final int SILENCE_IN_ZONE_COST = 2;

  private final Members members;

  /** Peers that left it unanswered. The one that was tried longest ago comes first. */
  private final Set<Peer> silent = new LinkedHashSet<>();

  private boolean isRoot = true;

  DropTree(Members members) {
    this.members = members;
  }

  /** Returns whether, at the last choice, no server came before this one. */
  boolean isRoot() {
    return isRoot;
  }

  void fellSilent(Peer peer) {
    silent.add(peer);
  }

  void answered(Peer peer) {
    silent.remove(peer);
  }

  /** Returns the silent peer whose turn it is to be tried again, if there is one. */
  @Nullable Peer nextSilent() {
    if (silent.isEmpty()) {
      return null;
    }
    Peer next = silent.iterator().next();
    silent.remove(next);
    silent.add(next);
    return next;
  }

  /** Returns the peer to follow now. Only a head has to look beyond its cell. */
  @Nullable Peer choose(long nowNanos) {
    silent.removeIf(peer -> members.get(peer.name) != peer);
    Map<String, Integer> costs = new HashMap<>();
    silent.forEach(peer -> costs.merge(peer.zone, SILENCE_IN_ZONE_COST, Integer::sum));
    Peer best = null;
    if (costs.getOrDefault(members.self.zone, 0) < OTHER_CELL_COST) {
      best = best(members.cellPeers(), true, costs, nowNanos);
    }
    if (best == null) {
      best = best(members.peers(), true, costs, nowNanos);
    }
    isRoot = best == null;
    return isRoot ? best(members.peers(), false, costs, nowNanos) : best;
  }

  private @Nullable Peer best(
      Collection<Peer> among, boolean before, Map<String, Integer> costs, long nowNanos) {
    Peer best = null;
    int bestCost = Integer.MAX_VALUE;
    for (Peer peer : among) {
      if (comesBefore(peer, members.self) == before && isAble(peer, nowNanos)) {
        int cost = costs.getOrDefault(peer.zone, 0) + (peer.inCell ? 0 : OTHER_CELL_COST);
        if (best == null || cost < bestCost || (cost == bestCost && comesBefore(peer, best))) {
          best = peer;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private boolean isAble(Peer peer, long nowNanos) {
    return DropFrames.areKnownTo(peer) && !peer.health.isGone(nowNanos) && !silent.contains(peer);
  }

  /** Servers with like names, which are often neighbours, get ranks that are far apart. */
  private static long rankOf(Peer peer) {
    long bits = peer.name.hashCode() * 0x9E3779B97F4A7C15L;
    return (bits ^ (bits >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L;
  }

  /** A server that is starting has yet to catch up, so it comes after all the rest. */
  private static boolean comesBefore(Peer one, Peer other) {
    boolean starting = one.phase == Phase.STARTING;
    if (starting != (other.phase == Phase.STARTING)) {
      return !starting;
    }
    int order = Long.compare(rankOf(one), rankOf(other));
    return order == 0 ? one.name.compareTo(other.name) < 0 : order < 0;
  }
}
