package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives some of the peers in turn. Each server has its own order, so that no peer is everyone's
 * choice, and zones alternate in it. Guarded by the pool's lock.
 */
final class Rota {
  private final Members members;
  private final Predicate<Peer> admitted;
  private Collection<Peer> source = List.of();
  private List<Peer> order = List.of();
  private int turn;

  Rota(Members members, Predicate<Peer> admitted) {
    this.members = members;
    this.admitted = admitted;
  }

  /** Returns whether a peer would still have turns. */
  boolean admits(Peer peer) {
    return members.get(peer.name) == peer && admitted.test(peer);
  }

  /** Returns null if no peer is admitted. */
  @SuppressWarnings("ReferenceEquality") // The peers are replaced whole when they change.
  @Nullable Peer next() {
    if (source != members.peers()) {
      source = members.peers();
      order = shuffled();
    }
    for (int tried = 0; tried < order.size(); tried++) {
      turn = (turn + 1) % order.size();
      if (admitted.test(order.get(turn))) {
        return order.get(turn);
      }
    }
    return null;
  }

  private List<Peer> shuffled() {
    List<Peer> peers = new ArrayList<>(source);
    Collections.shuffle(peers, new Random(Key.of(members.self.name).hash()));
    Map<String, Integer> counts = new HashMap<>();
    Map<Peer, Integer> placeInZone = new HashMap<>();
    peers.forEach(peer -> placeInZone.put(peer, counts.merge(peer.zone, 1, Integer::sum)));
    peers.sort(Comparator.<Peer, Integer>comparing(placeInZone::get).thenComparing(it -> it.zone));
    return peers;
  }
}
