package io.tailblame.internal.peer;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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
 * servers of a lost zone one by one. {@link DropScouts} cover the time that all this takes.
 */
final class DropTree {
  /** After this many failures in its cell, a server looks beyond the cell. */
  private static final int MOST_SILENT_IN_CELL = 2;

  /** This many followers of a head that reaches no other cell try for themselves. */
  private static final int DEPUTIES = 4;

  /** A server that is starting has yet to catch up, so it comes after all the rest. */
  private static final Comparator<Peer> ORDER =
      Comparator.<Peer, Boolean>comparing(peer -> peer.phase == Phase.STARTING)
          .thenComparingLong(DropTree::rankOf)
          .thenComparing(peer -> peer.name);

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
    boolean triesCell = silent.stream().filter(peer -> peer.inCell).count() < MOST_SILENT_IN_CELL;
    Peer head = triesCell ? headAmong(members.cellPeers(), nowNanos) : null;
    if (head != null) {
      isRoot = false;
      return Set.of(head);
    }
    Set<Peer> firsts = firstOfZones(members.peers(), nowNanos);
    Peer root = firsts.stream().filter(this::isAhead).min(ORDER).orElse(null);
    isRoot = root == null;
    return root == null || !silent.isEmpty() ? firsts : Set.of(root);
  }

  /** Returns the peers that it would follow if it had met silence, and only these were left. */
  Set<Peer> chooseAmong(Collection<Peer> peers, long nowNanos) {
    List<Peer> ordered = inOrder(peers, nowNanos).toList();
    Peer head = headAmong(ordered, nowNanos);
    return head == null ? firstOfZones(ordered, nowNanos) : Set.of(head);
  }

  /**
   * Returns the peers to follow besides a head that reaches no other cell. Only the next few of the
   * cell follow any, since the whole cell may be cut off.
   */
  Set<Peer> chooseForStrandedCell(long nowNanos) {
    if (!members.hasOtherCells()
        || inOrder(members.cellPeers(), nowNanos).filter(this::isAhead).count() > DEPUTIES) {
      return Set.of();
    }
    return firstOfZones(members.peers().stream().filter(it -> !it.inCell).toList(), nowNanos);
  }

  /** Returns whether following a peer could join this server to the rest of the fleet. */
  boolean leadsOn(Peer peer) {
    return !peer.inCell || isAhead(peer);
  }

  /** Returns those of these peers that may be followed. */
  Stream<Peer> inOrder(Collection<Peer> peers, long nowNanos) {
    return peers.stream()
        .filter(peer -> members.get(peer.name) == peer && isAble(peer, nowNanos))
        .sorted(ORDER);
  }

  /** Returns whether a peer comes before this server. */
  boolean isAhead(Peer peer) {
    return comesBefore(peer, members.self);
  }

  private @Nullable Peer headAmong(Collection<Peer> peers, long nowNanos) {
    Peer head = null;
    for (Peer peer : peers) {
      if (peer.inCell
          && comesBefore(peer, head == null ? members.self : head)
          && isAble(peer, nowNanos)) {
        head = peer;
      }
    }
    return head;
  }

  private Set<Peer> firstOfZones(Collection<Peer> peers, long nowNanos) {
    Map<String, Peer> firsts = new LinkedHashMap<>();
    for (Peer peer : peers) {
      Peer first = firsts.get(peer.zone);
      if ((first == null || comesBefore(peer, first)) && isAble(peer, nowNanos)) {
        firsts.put(peer.zone, peer);
      }
    }
    return new LinkedHashSet<>(firsts.values());
  }

  private boolean isAble(Peer peer, long nowNanos) {
    return DropFrames.areKnownTo(peer) && !peer.health.isGone(nowNanos) && !silent.contains(peer);
  }

  /** Servers with like names, which are often neighbours, get ranks that are far apart. */
  private static long rankOf(Peer peer) {
    long bits = peer.name.hashCode() * 0x9E3779B97F4A7C15L;
    return (bits ^ (bits >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L;
  }

  private static boolean comesBefore(Peer one, Peer other) {
    return ORDER.compare(one, other) < 0;
  }
}
