package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.freshness.Verdict;
import java.nio.ByteBuffer;

/**
 * Tells the cell of this server's spot checks, so that one check serves for all, and so does one
 * verdict on a feed. Guarded by the pool's lock.
 */
record SpotCheckNews(Members members, PeerNetwork network, Frame frame) {

  /** Is taken off a verdict's time, so that passing it to and fro cannot prolong it. */
  private static final long TRANSIT_NANOS = SECONDS.toNanos(1);

  void send(PooledBackend backend, long nowNanos) {
    SpotChecks checks = backend.freshness.checks();
    if (checks.takeCheckNews()) {
      frame.begin(MessageKind.SPOT_CHECK).putLong(backend.id).put((byte) 0);
      members.peers().forEach(peer -> network.send(peer.name, frame));
    }
    Verdict verdict = checks.takeWarning(nowNanos);
    if (verdict != null) {
      frame
          .begin(MessageKind.SPOT_CHECK)
          .putLong(backend.id)
          .put((byte) 1)
          .putLong(verdict.leftNanos() - TRANSIT_NANOS)
          .putLong(verdict.mark());
      members.listeners().forEach(peer -> network.send(peer.name, frame));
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
      long leftNanos = in.getLong();
      long mark = in.getLong();
      checks.hear(new Verdict(mark, leftNanos), backend.freshness.feed(), nowNanos);
    }
  }
}
