package io.tailblame.internal.peer;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the peers that this server <em>follows</em>, and so trades {@link DropBatches} with.
 * Guarded by the pool's lock.
 *
 * <p>All servers put the fleet in one order, by a hash of each name. A server follows the first of
 * its cell, which is the cell's <em>head</em>. A head follows the first of the fleet, which is the
 * <em>root</em>. Nothing is agreed or elected. A server passes over a peer that leaves it
 * unanswered, and since it only ever looks up the order, it ends up joined to the first server that
 * works.
 *
 * <p>The root follows the first server of each zone, and so does a head that has met silence. So
 * two zones that cannot reach each other stay joined through a third, and a head does not try the
 * servers of a lost zone one by one.
 */
final class DropTree {
  /** After this many failures in its cell, a server looks beyond the cell. */
  private static final int MOST_SILENT_IN_CELL = 2;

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

  /** Returns the peers to follow now. Only a head has to look beyond its cell. */
  Set<Peer> choose(long nowNanos) {
    silent.removeIf(peer -> members.get(peer.name) != peer);
    Peer head = null;
    if (silent.stream().filter(peer -> peer.inCell).count() < MOST_SILENT_IN_CELL) {
      for (Peer peer : members.cellPeers()) {
        if (comesBefore(peer, head == null ? members.self : head) && isAble(peer, nowNanos)) {
          head = peer;
        }
      }
    }
    isRoot = false;
    return head == null ? chooseInFleet(nowNanos) : Set.of(head);
  }

  private Set<Peer> chooseInFleet(long nowNanos) {
    Map<String, Peer> firstOfZones = new LinkedHashMap<>();
    for (Peer peer : members.peers()) {
      Peer first = firstOfZones.get(peer.zone);
      if ((first == null || comesBefore(peer, first)) && isAble(peer, nowNanos)) {
        firstOfZones.put(peer.zone, peer);
      }
    }
    Peer root = members.self;
    for (Peer first : firstOfZones.values()) {
      root = comesBefore(first, root) ? first : root;
    }
    isRoot = root == members.self;
    return isRoot || !silent.isEmpty() ? new LinkedHashSet<>(firstOfZones.values()) : Set.of(root);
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
