package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.peer.DropLog.Cursor;
import io.tailblame.internal.peer.DropLog.Drop;
import io.tailblame.internal.peer.DropLog.Section;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

/**
 * Passes this server's drops on to the whole cell. If the feed does not name a dropped key, any
 * server that holds it would otherwise go on serving the old value, or hand it back. Guarded by the
 * pool's lock.
 *
 * <p>Peers acknowledge what they have applied. One that falls silent is probed with empty frames.
 * If it answers one while earlier frames are unacknowledged, those were lost and are sent again. If
 * the log no longer reaches back that far, it gives up all its entries of that backend. A home that
 * hears late may have handed the old value out meanwhile, so the drop is then made once more.
 *
 * <p>The drops that this server holds as one of another's {@link Deputies} go out in the same way.
 */
final class DropNews {
  /** Drops that come closer together than this share frames. */
  private static final long FLUSH_EVERY_NANOS = MILLISECONDS.toNanos(10);

  private static final long SILENT_AFTER_NANOS = MILLISECONDS.toNanos(200);

  /** By then, the servers that heard at once will soon store a home's value again. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(500);

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final LongConsumer flushIn;
  private final DropLog log;
  private final Deputies deputies;
  private boolean flushDue;
  private long nextFlushNanos;

  /** Takes what calls {@link #flush} after a delay. */
  DropNews(Members members, PeerNetwork network, Frame frame, LongConsumer flushIn) {
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.flushIn = flushIn;
    this.log = new DropLog(members.self.run);
    this.deputies = new Deputies(members, network, frame);
  }

  void dropped(PooledBackend backend, Key key, long nowNanos) {
    announce(backend.id, key, /* repeat= */ false, nowNanos);
  }

  private void announce(long backendId, Key key, boolean repeat, long nowNanos) {
    boolean first = log.section(backendId) == null;
    Section section = log.add(backendId, key, repeat, nowNanos);
    if (first) {
      // Only a server that has never been met is excused what the log no longer has.
      members.known().forEach(peer -> cursorOf(peer, section));
    }
    if (nowNanos >= nextFlushNanos || section.newest % Frame.MAX_KEYS == 0) {
      flush(nowNanos);
    } else if (!flushDue) {
      flushDue = true;
      flushIn.accept(nextFlushNanos - nowNanos);
    }
  }

  /** Sends each peer the drops that it has not been sent. */
  void flush(long nowNanos) {
    flushDue = false;
    nextFlushNanos = nowNanos + FLUSH_EVERY_NANOS;
    forEachCursor((section, peer, cursor) -> sendRest(section, peer, cursor, nowNanos));
  }

  /** Leaves with others whatever any peer has yet to hear. */
  void close(long nowNanos) {
    flush(nowNanos);
    deputies.lodge(log, cursor -> true, nowNanos);
    deputies.lodge(deputies.held, cursor -> true, nowNanos);
  }

  void onLodged(ByteBuffer in, long nowNanos) {
    deputies.hold(in, nowNanos);
    flush(nowNanos);
  }

  /** Probes the peers that owe an answer, and catches up those that have joined. */
  void tick(long nowNanos) {
    forEachCursor(
        (section, peer, cursor) -> {
          cursor.silent |=
              cursor.heard < cursor.sent
                  && nowNanos - cursor.waitingSinceNanos > SILENT_AFTER_NANOS;
          if (cursor.silent) {
            cursor.due = section.newest;
            begin(MessageKind.DROP, section.backendId, cursor.sent, cursor.sent);
            network.send(peer.name, frame);
          }
          sendRest(section, peer, cursor, nowNanos);
        });
    deputies.lodge(log, cursor -> cursor.silent, nowNanos);
  }

  private interface CursorAction {
    void run(Section section, Peer peer, Cursor cursor);
  }

  private void forEachCursor(CursorAction action) {
    for (Section section : log.sections()) {
      for (Peer peer : members.peers()) {
        if (peer.knowsFormatTwo()) {
          action.run(section, peer, cursorOf(peer, section));
        }
      }
    }
    for (Section section : deputies.held.sections()) {
      for (Peer peer : members.peers()) {
        Cursor cursor = peer.drops.get(section);
        if (cursor != null && peer.knowsFormatTwo()) {
          action.run(section, peer, cursor);
        }
      }
    }
  }

  private static Cursor cursorOf(Peer peer, Section section) {
    return peer.drops.computeIfAbsent(section, unused -> new Cursor(section.lost));
  }

  private void sendRest(Section section, Peer peer, Cursor cursor, long nowNanos) {
    if (cursor.heard == cursor.sent) {
      cursor.waitingSinceNanos = nowNanos;
    }
    while (cursor.sent < section.newest) {
      List<Drop> drops = section.after(cursor.sent, Frame.MAX_KEYS);
      long through = Math.max(cursor.sent, section.lost) + drops.size();
      LongSummaryStatistics nanos = drops.stream().mapToLong(Drop::nanos).summaryStatistics();
      if (drops.isEmpty()) {
        nanos.accept(section.lostNanos);
      }
      begin(MessageKind.DROP, section.backendId, cursor.sent, through)
          .putLong(nowNanos - nanos.getMax())
          .putLong(nowNanos - nanos.getMin())
          .put((byte) (cursor.sent < section.lost && isOwn(section) ? 1 : 0));
      drops.forEach(drop -> frame.putKey(drop.key()));
      network.send(peer.name, frame);
      cursor.sent = through;
    }
  }

  private boolean isOwn(Section section) {
    return section == log.section(section.backendId);
  }

  private ByteBuffer begin(MessageKind kind, long backendId, long after, long through) {
    return frame.begin(kind).putLong(backendId).putLong(after).putLong(through);
  }

  /** Applies a peer's drops. It does not answer for a backend that it has yet to open. */
  void onDrops(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    PooledBackend backend = backends.get(in.getLong());
    long after = in.getLong();
    long through = in.getLong();
    if (backend == null) {
      return;
    }
    boolean applies =
        in.hasRemaining() && backend.freshness.mayHoldValuesFrom(nowNanos - in.getLong());
    List<Long> handedOut = applies ? apply(in, backend.freshness, through, nowNanos) : List.of();
    begin(MessageKind.DROPS_HEARD, backend.id, after, through);
    handedOut.forEach(number -> frame.room(Long.BYTES).putLong(number));
    network.send(from, frame);
  }

  /** Returns the numbers of the drops whose old values it may have given to others. */
  private List<Long> apply(ByteBuffer in, Freshness freshness, long through, long nowNanos) {
    long droppedNanos = nowNanos - in.getLong();
    if (in.get() != 0) {
      freshness.missedDrops();
    }
    List<Key> keys = new ArrayList<>();
    while (in.hasRemaining()) {
      Frame.checkCount(keys.size());
      keys.add(Frame.readKey(in));
    }
    List<Long> handedOut = new ArrayList<>();
    long number = through - keys.size();
    for (Key key : keys) {
      number++;
      if (members.self.phase.holds()
          && freshness.peek(key, ValueSink.DISCARD).present()
          && (!freshness.holdsCopy(key) || members.homeOf(key) == null)) {
        handedOut.add(number);
      }
      freshness.droppedByPeer(key, droppedNanos);
    }
    return handedOut;
  }

  void onHeard(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    long backendId = in.getLong();
    long after = in.getLong();
    long through = in.getLong();
    Peer peer = members.get(from);
    Section own = log.section(backendId, through);
    Section section = own != null ? own : deputies.held.section(backendId, through);
    Cursor cursor = peer == null || section == null ? null : peer.drops.get(section);
    if (peer == null || section == null || cursor == null) {
      return;
    }
    if (after <= cursor.heard && cursor.heard < through && through <= cursor.sent) {
      cursor.heard = through;
      cursor.waitingSinceNanos = nowNanos;
    }
    if (after == through && cursor.silent) {
      cursor.silent = false;
      cursor.waitingSinceNanos = nowNanos;
      if (cursor.heard < after) {
        cursor.sent = cursor.heard;
        sendRest(section, peer, cursor, nowNanos);
      }
    }
    if (own == null && cursor.heard == section.newest) {
      peer.drops.remove(section);
    }
    PooledBackend backend = backends.get(backendId);
    for (int count = 0; backend != null && in.hasRemaining(); count++) {
      Frame.checkCount(count);
      Drop drop = section.get(in.getLong());
      if (drop != null && !drop.repeat() && nowNanos - drop.nanos() > LATE_NANOS) {
        backend.freshness.droppedByPeer(drop.key(), nowNanos);
        announce(backendId, drop.key(), /* repeat= */ true, nowNanos);
      }
    }
  }
}
