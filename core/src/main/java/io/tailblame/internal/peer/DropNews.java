package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Passes a drop on to its key's homes. If the feed does not name the key, they would otherwise hand
 * the old value back. A peer that was silent, unlinked or restarting is told what it missed as it
 * becomes a home again. Guarded by the pool's lock.
 */
final class DropNews {
  /** A key's first home, and those that a miss may turn to next. */
  private static final int HOMES = 3;

  private static final int MAX_LOG_BYTES = 4 << 20;

  /** What a drop takes of the heap, beyond its key. */
  private static final int DROP_BYTES = 96;

  private record Drop(long backendId, Key key, long nanos) {}

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final Deque<Drop> log = new ArrayDeque<>();
  private int logBytes;

  DropNews(Members members, PeerNetwork network, Frame frame) {
    this.members = members;
    this.network = network;
    this.frame = frame;
  }

  void dropped(PooledBackend backend, Key key, long nowNanos) {
    Drop drop = new Drop(backend.id, Key.wrap(key.toBytes()), nowNanos);
    log.add(drop);
    logBytes += DROP_BYTES + key.length();
    while (logBytes > MAX_LOG_BYTES) {
      logBytes -= DROP_BYTES + log.remove().key().length();
    }
    List<Peer> homes = members.holders().homes(key, HOMES);
    for (Peer peer : members.peers()) {
      if (!peer.holdsKeys()) {
        peer.mayHaveMissedDropsSince(nowNanos);
      } else if (homes.contains(peer)) {
        send(drop, peer);
      }
    }
  }

  /** Sends a peer what it may have missed, if it is now a home. */
  void catchUp(Peer peer) {
    if (peer.missedDropsNanos == Peer.NONE_MISSED || !peer.holdsKeys()) {
      return;
    }
    for (var newestFirst = log.descendingIterator(); newestFirst.hasNext(); ) {
      Drop drop = newestFirst.next();
      if (drop.nanos() < peer.missedDropsNanos) {
        break;
      }
      if (members.holders().homes(drop.key(), HOMES).contains(peer)) {
        send(drop, peer);
      }
    }
    peer.missedDropsNanos = Peer.NONE_MISSED;
  }

  private void send(Drop drop, Peer to) {
    if (to.knowsFormatTwo()) {
      frame.begin(MessageKind.DROP);
      frame.putKey(drop.backendId(), drop.key());
      network.send(to.name, frame);
    }
  }

  static void receive(ByteBuffer in, BackendTable backends, Dispatch dispatch) {
    PooledBackend backend = backends.get(in.getLong());
    Key key = Frame.readKey(in);
    if (backend != null) {
      dispatch.later(() -> backend.freshness.drop(key));
    }
  }
}
