package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import java.nio.ByteBuffer;

/**
 * Passes a drop on to its key's homes. If the feed does not name the key, they would otherwise hand
 * the old value back. Guarded by the pool's lock.
 */
record DropNews(Members members, PeerNetwork network, Frame frame) {
  /** A key's first home, and those that a miss may turn to next. */
  private static final int HOMES = 3;

  void send(PooledBackend backend, Key key) {
    frame.begin(MessageKind.DROP);
    frame.putKey(backend, key);
    for (Peer home : members.holders().homes(key, HOMES)) {
      if (home != members.self && home.knowsFormatTwo()) {
        network.send(home.name, frame);
      }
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
