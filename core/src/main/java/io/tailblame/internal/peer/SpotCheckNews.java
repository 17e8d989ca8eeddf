package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.freshness.Trust;
import io.tailblame.internal.freshness.Verdict;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cell of this server's spot checks, so that one check serves for all, and tells the
 * fleet of a verdict on a feed. Guarded by the pool's lock.
 *
 * <p>Each server that knows a verdict repeats it to its {@linkplain DropNews#audience audience}, so
 * it spreads along the tree of drops. After the backend and the form, a verdict or a pause has
 *
 * <pre>
 * time left, less 1 s 8 | mark 8 | wants an answer 1 | {@linkplain DropFrames an echo}
 * </pre>
 *
 * <p>Release 0.9.0 stops after the mark.
 */
record SpotCheckNews(
    Members members, DropNews drops, PeerNetwork network, Frame frame, KnownVerdicts known) {
  /**
   * Is taken off a verdict's time, so that passing it to and fro cannot prolong it. The receiver
   * gives back as much as the echo shows that the frame did not take.
   */
  private static final long TRANSIT_NANOS = SECONDS.toNanos(1);

  private static final byte CHECK = 0;
  private static final byte VERDICT = 1;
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
      frame.begin(MessageKind.SPOT_CHECK).putLong(backend.id).put(CHECK);
      members.cellPeers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  /** Tells what is due of a backend. Its donors are asked whether they know of its verdict. */
  void sendVerdict(PooledBackend backend, long nowNanos) {
    sendPause(backend, nowNanos);
    SpotChecks checks = backend.freshness.checks();
    long mark = checks.verdict(nowNanos).mark();
    if (backend.freshness.feed().trust() != Trust.BELIEVED) {
      backend.donors.clear(mark);
    } else if (mark != 0 && backend.donors.anyIsGone(members)) {
      checks.makeUpForVerdict(nowNanos);
      checks.remindSoon();
    } else if (mark != 0) {
      tell(backend.donors.unconfirmed(), backend, true, nowNanos);
    }
    if (checks.takeWarning(nowNanos) != null) {
      tell(drops.audience(), backend, false, nowNanos);
    }
  }

  private void tell(Collection<Peer> peers, PooledBackend backend, boolean asks, long nowNanos) {
    Verdict verdict = backend.freshness.checks().verdict(nowNanos);
    peers.forEach(
        peer ->
            send(peer, backend.id, VERDICT, verdict.leftNanos(), verdict.mark(), asks, nowNanos));
  }

  /** Says that nothing is to be renewed for a while. */
  private void sendPause(PooledBackend backend, long nowNanos) {
    long untilNanos = backend.freshness.feedIncompleteUntilNanos();
    if (untilNanos > nowNanos + TRANSIT_NANOS) {
      for (Peer peer : drops.audience()) {
        send(peer, backend.id, PAUSE, untilNanos - nowNanos, 0, false, nowNanos);
      }
    }
  }

  private void send(
      Peer to, long backendId, byte form, long leftNanos, long mark, boolean asks, long nowNanos) {
    ByteBuffer out = frame.begin(MessageKind.SPOT_CHECK).putLong(backendId).put(form);
    out.putLong(leftNanos - TRANSIT_NANOS).putLong(mark).put((byte) (asks ? 1 : 0));
    drops.frames.writeEcho(to.hearing.exchange, nowNanos);
    network.send(to.name, frame);
  }

  /** Has every verdict sent on the next tick, for a server that may have been away. */
  static void remindSoon(BackendTable backends) {
    backends.all.forEach(backend -> backend.freshness.checks().remindSoon());
  }

  void receive(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    long id = in.getLong();
    PooledBackend backend = backends.get(id);
    byte form = in.get();
    if (form == CHECK) {
      if (backend != null) {
        backend.freshness.checks().peerChecked();
      }
      return;
    }
    long leftNanos = in.getLong();
    long mark = in.getLong();
    boolean asks = false;
    if (in.hasRemaining()) {
      asks = in.get() != 0;
      leftNanos += Math.max(0, TRANSIT_NANOS - drops.frames.readWay(in, nowNanos));
    }
    if (backend == null) {
      passOn(from, id, form, new Verdict(mark, leftNanos), nowNanos);
    } else if (form == PAUSE) {
      hearPause(backend, Math.min(leftNanos, LONGEST_PAUSE_NANOS), nowNanos);
    } else {
      hear(members.get(from), backend, new Verdict(mark, leftNanos), asks, nowNanos);
    }
  }

  /** A server that lacks the backend may be the only way to those that have it. */
  private void passOn(String from, long backendId, byte form, Verdict verdict, long nowNanos) {
    if (form == VERDICT) {
      known.hear(backendId, verdict, nowNanos);
    }
    if (known.mayPassOn(backendId + form, verdict, nowNanos)) {
      for (Peer peer : drops.audience()) {
        if (!peer.name.equals(from)) {
          send(peer, backendId, form, verdict.leftNanos(), verdict.mark(), false, nowNanos);
        }
      }
    }
  }

  private void hearPause(PooledBackend backend, long leftNanos, long nowNanos) {
    boolean isNews = backend.freshness.feedIncompleteUntilNanos() < nowNanos;
    backend.freshness.noteFeedIncompleteUntil(nowNanos + leftNanos);
    if (isNews) {
      sendPause(backend, nowNanos);
    }
  }

  /** A verdict that has just come into force here is passed on at once. */
  private void hear(
      @Nullable Peer sender, PooledBackend backend, Verdict verdict, boolean asks, long nowNanos) {
    SpotChecks checks = backend.freshness.checks();
    boolean wasInForce = checks.distrustedUntilNanos() > nowNanos;
    backend.freshness.hear(verdict, nowNanos);
    if (!wasInForce && checks.distrustedUntilNanos() > nowNanos + TRANSIT_NANOS) {
      tell(drops.audience(), backend, false, nowNanos);
    }
    if (sender != null && verdict.mark() >= checks.verdict(nowNanos).mark()) {
      backend.donors.confirm(sender, verdict.mark());
    }
    if (sender != null && asks) {
      tell(List.of(sender), backend, false, nowNanos);
    }
  }
}
