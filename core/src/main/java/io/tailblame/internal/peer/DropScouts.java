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
 * <p>A search hails no peer twice, and widens only while it has found no way on. Nothing is held
 * against a peer that does not answer, since the fault may be this server's.
 */
final class DropScouts {
  private static final int FIRST_WIDTH = 8;
  private static final int GROWTH = 4;

  /** This bounds the load if all servers search at once, as when the whole network stalls. */
  private static final int MOST_WIDTH = 64;

  private final Members members;
  private final DropTree tree;

  /** When each peer was hailed, in the present search. */
  private final Map<Peer, Long> hailed = new HashMap<>();

  private final Set<Peer> answering = new HashSet<>();

  /** How many peers the last wave could hail, or 0 if there is no search. */
  private int width;

  DropScouts(Members members, DropTree tree) {
    this.members = members;
    this.tree = tree;
  }

  boolean isSearching() {
    return width > 0;
  }

  void end() {
    width = 0;
    hailed.clear();
    answering.clear();
  }

  /** Notes that a peer has had a frame that left here at an instant. */
  void heard(Peer peer, long echoNanos) {
    if (echoNanos >= hailed.getOrDefault(peer, Long.MAX_VALUE)) {
      answering.add(peer);
    }
  }

  /** Returns the peers to follow for now, besides the tree's choice. */
  Set<Peer> found(long nowNanos) {
    return tree.chooseAmong(answering, nowNanos);
  }

  /** Begins or widens the search, and returns the peers to hail. */
  List<Peer> nextWave(long nowNanos) {
    if (found(nowNanos).stream().anyMatch(peer -> !peer.inCell || tree.isAhead(peer))) {
      return List.of();
    }
    width = isSearching() ? Math.min(GROWTH * width, MOST_WIDTH) : FIRST_WIDTH;
    List<Peer> wave = new ArrayList<>(untried(members.cellPeers(), nowNanos).limit(width).toList());
    boolean mayBeHead = wave.size() < width || !tree.isAhead(wave.get(width - 1));
    if (mayBeHead || width > FIRST_WIDTH) {
      untried(members.peers(), nowNanos).filter(it -> !it.inCell).limit(width).forEach(wave::add);
    }
    wave.forEach(peer -> hailed.put(peer, nowNanos));
    return wave;
  }

  private Stream<Peer> untried(Collection<Peer> peers, long nowNanos) {
    return tree.inOrder(peers, nowNanos).filter(peer -> !hailed.containsKey(peer));
  }
}
