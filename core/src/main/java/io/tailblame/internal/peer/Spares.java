package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Keeps a key's other homes, and its reserves, supplied. Guarded by the pool's lock.
 *
 * <p>They are told of each value that is fetched, and of a sample of its hits. So a store sees a
 * spare used at a fraction of the key's true rate, and keeps it only if even that is worth the
 * space. Where memory is scarce, the spares of the long tail go first, and those of the hot keys of
 * blamed backends last.
 */
final class Spares {
  /** A spare is worth one part in this many of the entry that it stands behind. */
  static final int DISCOUNT = 8;

  private static final int TICKS_A_FLUSH = 4;

  private final Members members;
  private final PeerNetwork network;

  /** Its own, since hints may leave while the pool's holds half a reply. */
  private final Frame frame = new Frame();

  private final SplittableRandom random;
  private final Map<Peer, List<Hint>> waiting = new LinkedHashMap<>();
  private int ticks;

  Spares(Members members, PeerNetwork network) {
    this.members = members;
    this.network = network;
    this.random = new SplittableRandom(members.self.run);
  }

  /** Notes that this server has fetched a key, and whether that counts as a use at its home. */
  void fetched(PooledBackend backend, Key key, int sizeBytes, boolean isUse) {
    tell(backend, key, sizeBytes, /* homeUses= */ isUse ? 1 : 0, /* spareUses= */ 0);
  }

  /** Notes that this server has answered a peer from memory. */
  void used(PooledBackend backend, Key key, int sizeBytes) {
    if (backend.redundancy.homes() > 1 && backend.hasFeed && random.nextInt(DISCOUNT) == 0) {
      tell(backend, key, sizeBytes, /* homeUses= */ 1, /* spareUses= */ 1);
    }
  }

  private void tell(PooledBackend backend, Key key, int sizeBytes, int homeUses, int spareUses) {
    Redundancy wanted = backend.redundancy;
    List<Peer> keepers = members.homes().of(backend, key).receivers.keepers(key, wanted.keepers());
    for (int rank = 0; rank < keepers.size(); rank++) {
      int uses = rank == 0 ? homeUses : rank < wanted.homes() ? spareUses : Hint.RESERVE;
      add(keepers.get(rank), new Hint(backend, key, sizeBytes, uses));
    }
  }

  private void add(Peer home, Hint hint) {
    if (home != members.self) {
      List<Hint> hints = waiting.computeIfAbsent(home, unused -> new ArrayList<>());
      hints.add(hint);
      if (hints.size() == Frame.MAX_KEYS) {
        waiting.remove(home);
        send(home, hints);
      }
    }
  }

  /** Sends what has gathered, as one frame for each peer. */
  void tick() {
    if (++ticks % TICKS_A_FLUSH != 0) {
      return;
    }
    waiting.forEach(this::send);
    waiting.clear();
  }

  private void send(Peer to, List<Hint> hints) {
    if (to.canBeRanked() && network.hasRoomFor(to.name, /* background= */ true)) {
      Hint.write(hints, MessageKind.HINT, frame);
      network.send(to.name, frame);
    }
  }
}
