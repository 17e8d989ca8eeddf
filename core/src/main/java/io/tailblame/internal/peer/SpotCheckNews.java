package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.freshness.Trust;
import io.tailblame.internal.freshness.Verdict;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;

/**
 * Tells the cell of this server's spot checks, so that one check serves for all, and tells the
 * fleet of a verdict on a feed. Guarded by the pool's lock.
 */
record SpotCheckNews(Members members, PeerNetwork network, Frame frame, KnownVerdicts known) {
  /** Is taken off a verdict's time, so that passing it to and fro cannot prolong it. */
  private static final long TRANSIT_NANOS = SECONDS.toNanos(1);

  private static final byte PAUSE = 2;
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(60);

  /** Adds every verdict that it knows to the frame, each as its backend, mark and time left. */
  void writeAll(long nowNanos) {
    Map<Long, Verdict> all = known.all(nowNanos);
    frame.room(Integer.BYTES).putInt(all.size());
    all.forEach(
        (id, it) ->
            frame
                .room(3 * Long.BYTES)
                .putLong(id)
                .putLong(it.mark())
                .putLong(it.leftNanos() - TRANSIT_NANOS));
  }

  void hearAll(ByteBuffer in, long nowNanos) {
    for (int count = in.getInt(); count > 0; count--) {
      known.hear(in.getLong(), new Verdict(in.getLong(), in.getLong()), nowNanos);
    }
  }

  void sendCheck(PooledBackend backend) {
    if (backend.freshness.checks().takeCheckNews()) {
      frame.begin(MessageKind.SPOT_CHECK).putLong(backend.id).put((byte) 0);
      members.cellPeers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  void sendVerdict(PooledBackend backend, long nowNanos) {
    sendPause(backend, nowNanos);
    SpotChecks checks = backend.freshness.checks();
    if (backend.freshness.feed().trust() != Trust.BELIEVED) {
      backend.donors.clear();
    } else if (checks.verdict(nowNanos).mark() != 0
        && backend.donors.anyIsGone(this::presentProcesses)) {
      checks.makeUpForVerdict(nowNanos);
    }
    Verdict verdict = checks.takeWarning(nowNanos);
    if (verdict != null) {
      frame
          .begin(MessageKind.SPOT_CHECK)
          .putLong(backend.id)
          .put((byte) 1)
          .putLong(verdict.leftNanos() - TRANSIT_NANOS)
          .putLong(verdict.mark());
      members.peers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  private Set<Long> presentProcesses() {
    return members.peers().stream().map(peer -> peer.hearing.process).collect(toSet());
  }

  /** Has every verdict sent on the next tick, for a server that may have been away. */
  static void remindSoon(BackendTable backends) {
    backends.all.forEach(backend -> backend.freshness.checks().remindSoon());
  }

  void receive(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    Peer sender = members.get(from);
    long id = in.getLong();
    PooledBackend backend = backends.get(id);
    byte kind = in.get();
    if (backend == null) {
      if (kind == 1) {
        long leftNanos = in.getLong();
        known.hear(id, new Verdict(in.getLong(), leftNanos), nowNanos);
      }
      return;
    }
    SpotChecks checks = backend.freshness.checks();
    if (kind == 0) {
      checks.peerChecked();
    } else if (kind == PAUSE) {
      backend.freshness.noteFeedIncompleteUntil(
          nowNanos + Math.min(in.getLong(), LONGEST_PAUSE_NANOS));
    } else {
      long leftNanos = in.getLong();
      long mark = in.getLong();
      backend.freshness.hear(new Verdict(mark, leftNanos), nowNanos);
      if (sender != null && mark >= checks.verdict(nowNanos).mark()) {
        backend.donors.confirm(sender.hearing);
      }
    }
  }

  /** Says that nothing is to be renewed for a while. */
  private void sendPause(PooledBackend backend, long nowNanos) {
    long untilNanos = backend.freshness.feedIncompleteUntilNanos();
    if (untilNanos > nowNanos + TRANSIT_NANOS) {
      frame
          .begin(MessageKind.SPOT_CHECK)
          .putLong(backend.id)
          .put(PAUSE)
          .putLong(untilNanos - nowNanos - TRANSIT_NANOS)
          .putLong(0);
      members.peers().forEach(peer -> network.send(peer.name, frame));
    }
  }
}
