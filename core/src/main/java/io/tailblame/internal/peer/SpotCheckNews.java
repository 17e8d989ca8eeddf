package io.tailblame.internal.peer;

import io.tailblame.internal.freshness.SpotChecks;
import java.nio.ByteBuffer;

/**
 * Tells the cell of this server's spot checks, so that one check serves for all, and so does one
 * verdict on a feed. Guarded by the pool's lock.
 */
record SpotCheckNews(Members members, PeerNetwork network, Frame frame) {
  void send(PooledBackend backend, long nowNanos) {
    SpotChecks.News news = backend.freshness.checks().takeNews(nowNanos);
    if (news != null) {
      boolean caught = news == SpotChecks.News.FEED_CAUGHT;
      frame.begin(MessageKind.SPOT_CHECK).putLong(backend.id).put((byte) (caught ? 1 : 0));
      members.peers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  static void receive(ByteBuffer in, BackendTable backends, long nowNanos) {
    PooledBackend backend = backends.get(in.getLong());
    if (backend != null) {
      SpotChecks.News news = in.get() == 0 ? SpotChecks.News.CHECKED : SpotChecks.News.FEED_CAUGHT;
      backend.freshness.checks().hear(news, nowNanos);
    }
  }
}
