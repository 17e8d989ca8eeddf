package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.SpotChecks;
import java.nio.ByteBuffer;

/**
 * Tells the cell of this server's spot checks, so that one check serves for all, and so does one
 * verdict on a feed. Guarded by the pool's lock.
 */
record SpotCheckNews(Members members, PeerNetwork network, Frame frame) {
  /** What a server of format 1 means by a verdict with no time in it. */
  private static final long UNTIMED_VERDICT_NANOS = MINUTES.toNanos(1);

  /** Is taken off a verdict's time, so that passing it to and fro cannot prolong it. */
  private static final long TRANSIT_NANOS = SECONDS.toNanos(1);

  void send(PooledBackend backend, long nowNanos) {
    SpotChecks.News news = backend.freshness.checks().takeNews(nowNanos);
    if (news != null) {
      boolean caught = news == SpotChecks.News.FEED_CAUGHT;
      long leftNanos = backend.freshness.checks().distrustLeftNanos(nowNanos) - TRANSIT_NANOS;
      frame
          .begin(MessageKind.SPOT_CHECK)
          .putLong(backend.id)
          .put((byte) (caught ? 1 : 0))
          .putLong(leftNanos);
      members.peers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  static void receive(ByteBuffer in, BackendTable backends, long nowNanos) {
    PooledBackend backend = backends.get(in.getLong());
    if (backend == null) {
      return;
    }
    SpotChecks checks = backend.freshness.checks();
    if (in.get() == 0) {
      checks.peerChecked();
    } else {
      checks.distrustFor(in.hasRemaining() ? in.getLong() : UNTIMED_VERDICT_NANOS, nowNanos);
    }
  }
}
