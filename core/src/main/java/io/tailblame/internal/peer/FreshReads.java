package io.tailblame.internal.peer;

import java.util.List;
import java.util.stream.Stream;

/**
 * Finds a peer to fetch for a search that skips caches, while this server's own fetch of the key
 * began too early for it. Guarded by the pool's lock.
 */
final class FreshReads {
  /** The most peers that are tried for one search. */
  private static final int MAX_PEERS = 4;

  private final Members members;
  private final PeerClient client;

  FreshReads(Members members, PeerClient client) {
    this.members = members;
    this.client = client;
  }

  /** Asks the first peer that has not declined the search. */
  void askNext(Search search, long nowNanos) {
    peersFor(search).stream()
        .filter(peer -> search.waiting(nowNanos) && !search.tried().contains(peer.name))
        .findFirst()
        .ifPresent(peer -> client.ask(MessageKind.SECOND_ASK, peer, search, nowNanos));
  }

  /** Only a decline moves it on. Whatever else befalls a peer, its own fetch is still to come. */
  void after(Setback setback, Search search, Peer peer, long nowNanos) {
    if (setback == Setback.DECLINED) {
      search.leave(peer.name);
      askNext(search, nowNanos);
    }
  }

  /** Asks them all once more if all declined, since one may by now be making a new enough fetch. */
  void askAgain(Search search, long nowNanos) {
    List<Peer> peers = peersFor(search);
    if (search.waiting(nowNanos) && search.tried().size() >= peers.size()) {
      peers.forEach(peer -> client.ask(MessageKind.SECOND_ASK, peer, search, nowNanos));
    }
  }

  /** The cell's homes come first, and the fleet's make up for a small cell. */
  private List<Peer> peersFor(Search search) {
    Homes fleet = members.homes().of(search.pooled, search.key);
    return Stream.of(fleet.cell, fleet)
        .flatMap(homes -> homes.holders.homes(search.key, MAX_PEERS + 1).stream())
        .distinct()
        .filter(peer -> peer != members.self)
        .limit(MAX_PEERS)
        .toList();
  }
}
