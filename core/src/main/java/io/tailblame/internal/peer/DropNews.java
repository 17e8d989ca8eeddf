package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.peer.DropLog.Cause;
import io.tailblame.internal.peer.DropLog.Cursor;
import io.tailblame.internal.peer.DropLog.Drop;
import io.tailblame.internal.peer.DropLog.Section;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
 * A clean stop keeps both kinds, as {@link KeptDrops}.
 *
 * <p>Each of the {@link OtherCells} is told as if it were one more peer, or it would hand the old
 * value back. Its gateway <em>imports</em> the drop, and tells its own cell, even if it lacks the
 * backend.
 */
final class DropNews {
  /** Drops that come closer together than this share frames. */
  private static final long FLUSH_EVERY_NANOS = MILLISECONDS.toNanos(10);

  private static final long SILENT_AFTER_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A frame's ages leave out its time on the wire, so the receiver adds this much. If the answer
   * shows that it may have taken longer, the sender gives those drops' ages again.
   */
  private static final long TRANSIT_NANOS = MILLISECONDS.toNanos(250);

  /** What a frame says of the drops before its own, which the log no longer has. */
  private static final byte NONE_LOST = 0;

  private static final byte LOST = 1;
  private static final byte LOST_BEFORE_MET = 2;

  /** A cell that has just formed is told of the drops of this long before. */
  private static final long NEW_CELL_NANOS = MINUTES.toNanos(1);

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final LongConsumer flushIn;
  private final DropLog log;
  private final Deputies deputies;
  private final KeptDrops kept;

  /** The sections that it has imported into while it lacked their backends. */
  private final Set<Section> unapplied = new HashSet<>();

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
    this.kept = new KeptDrops(members, log, deputies.held);
  }

  /**
   * Makes up for drops that it imported without the backend, and goes on with the drops that were
   * kept.
   */
  void open(PooledBackend backend, long nowNanos) {
    for (Section section : log.sections()) {
      boolean its = section.backendId == backend.nameId || section.backendId == backend.id;
      if (its && unapplied.remove(section)) {
        backend.freshness.droppedByPeer(Wildcards.EVERYTHING, Lease.NO_EVIDENCE);
      }
    }
    kept.load(backend, nowNanos);
    members.known().stream().filter(peer -> peer.expected).forEach(this::expect);
  }

  /** Has later drops lodged for a server while it is not met. Most are met a moment later. */
  void expect(Peer peer) {
    peer.expected = true;
    for (Section section : log.sections()) {
      if (!peer.drops.containsKey(section)) {
        cursorOf(peer, section).lodged = section.newest;
      }
    }
  }

  /**
   * Owes drops to the other cells, even if it never reaches them itself.
   *
   * @param newlyFormed whether those that it did not know have only just formed. Their servers have
   *     then just started, or have heard the older drops in their last cell, and are spared the
   *     whole log.
   */
  void expectOtherCells(boolean newlyFormed, long nowNanos) {
    for (Peer cell : members.listeners().stream().filter(Peer::isCell).toList()) {
      cell.expected = true;
      for (Section section : log.sections()) {
        cell.drops.computeIfAbsent(
            section,
            it -> newlyFormed ? it.cursorSince(nowNanos - NEW_CELL_NANOS) : it.cursorOfStranger());
      }
    }
  }

  void dropped(PooledBackend backend, Key key, long nowNanos) {
    announce(log.open(backend), key, Cause.CALLED, nowNanos, nowNanos);
  }

  private void announce(Section section, Key key, Cause cause, long madeNanos, long nowNanos) {
    if (section.newest == section.start) {
      // Servers that have left are owed these drops too.
      members.known().forEach(peer -> cursorOf(peer, section));
    }
    log.add(section, key, cause, nowNanos, madeNanos);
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

  /** Leaves with others, and with its next process, whatever any peer has yet to hear. */
  void close(BackendTable backends, long nowNanos) {
    flush(nowNanos);
    deputies.lodgeAll(log, nowNanos);
    deputies.lodgeAll(deputies.held, nowNanos);
    backends.all.forEach(backend -> kept.save(backend, nowNanos));
  }

  void onLodged(ByteBuffer in, BackendTable backends, long nowNanos) {
    deputies.hold(in, backends, nowNanos);
    flush(nowNanos);
  }

  /** Probes the peers that owe an answer, and catches up those that have joined. */
  void tick(BackendTable backends, long nowNanos) {
    for (Peer peer : members.peers()) {
      if (peer.health.isPrompt() && peer.phase == Phase.SERVING) {
        repeatUnheard(peer, backends, nowNanos);
      }
    }
    forEachCursor(
        (section, peer, cursor) -> {
          cursor.silent |=
              cursor.heard < cursor.sent
                  && nowNanos - cursor.waitingSinceNanos > SILENT_AFTER_NANOS;
          if (cursor.silent) {
            cursor.due = section.newest;
            begin(MessageKind.DROP, section.idFor(peer), cursor.sent, cursor.sent);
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
      for (Peer peer : members.listeners()) {
        if (peer.hasSpoken()) {
          action.run(section, peer, cursorOf(peer, section));
        }
      }
    }
    for (Section section : deputies.held.sections()) {
      for (Peer peer : members.listeners()) {
        Cursor cursor = peer.drops.get(section);
        if (cursor != null && peer.hasSpoken()) {
          action.run(section, peer, cursor);
        }
      }
    }
  }

  private static Cursor cursorOf(Peer peer, Section section) {
    return peer.drops.computeIfAbsent(section, Section::cursorOfStranger);
  }

  private void sendRest(Section section, Peer peer, Cursor cursor, long nowNanos) {
    if (cursor.heard == cursor.sent) {
      cursor.waitingSinceNanos = nowNanos;
    }
    while (cursor.sent < section.newest) {
      List<Drop> drops = section.after(cursor.sent, Frame.MAX_KEYS);
      long through = Math.max(cursor.sent, section.lost) + drops.size();
      begin(MessageKind.DROP, section.idFor(peer), cursor.sent, through);
      send(section, peer, drops, lossOf(section, cursor), nowNanos);
      cursor.sent = through;
    }
  }

  /** Ends the frame that has been begun. */
  private void send(Section section, Peer peer, List<Drop> drops, byte loss, long nowNanos) {
    frame
        .room(2 * Long.BYTES + 1)
        .putLong(nowNanos - drops.stream().mapToLong(Drop::nanos).max().orElse(section.lostNanos))
        .putLong(
            nowNanos
                - drops.stream()
                    .filter(it -> it.goesTo(peer))
                    .mapToLong(Drop::madeNanos)
                    .min()
                    .orElse(section.lostNanos))
        .put(loss);
    for (Drop drop : drops) {
      if (drop.goesTo(peer)) {
        frame.putKey(drop.key());
        if (peer.isCell()) {
          frame.room(1).put((byte) (drop.isRepeat() ? 1 : 0));
        }
      }
    }
    network.send(peer.name, frame);
  }

  /** Sends again the drops that were heard late, if their old values may not have ended yet. */
  private void correctAges(Section section, Peer peer, long after, long through, long nowNanos) {
    List<Drop> drops = section.after(after, (int) Math.min(through - after, Frame.MAX_KEYS));
    long ageNanos = after < section.lost || drops.isEmpty() ? 0 : nowNanos - drops.get(0).nanos();
    if (ageNanos > TRANSIT_NANOS && ageNanos < 2 * Lease.NANOS) {
      begin(MessageKind.DROP, section.idFor(peer), after, through);
      send(section, peer, drops, NONE_LOST, nowNanos);
    }
  }

  private byte lossOf(Section section, Cursor cursor) {
    if (cursor.sent >= section.lost) {
      return NONE_LOST;
    }
    return section.lost > cursor.madeBeforeMet ? LOST : LOST_BEFORE_MET;
  }

  private ByteBuffer begin(MessageKind kind, long backendId, long after, long through) {
    return frame.begin(kind).putLong(backendId).putLong(after).putLong(through);
  }

  /** Applies a peer's drops. It does not answer for a backend that it has yet to open. */
  void onDrops(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    long id = in.getLong();
    PooledBackend backend = backends.forDrops(id);
    long after = in.getLong();
    long through = in.getLong();
    if (backend == null) {
      return;
    }
    List<Long> handedOut =
        in.hasRemaining() ? apply(in, backend.freshness, through, nowNanos) : List.of();
    begin(MessageKind.DROPS_HEARD, id, after, through)
        .putLong(backend.cacheId)
        .put((byte) (backend.cacheWasKept ? 1 : 0));
    handedOut.forEach(number -> frame.room(Long.BYTES).putLong(number));
    network.send(from, frame);
  }

  /** Imports another cell's drops, and answers through {@code back}. */
  void onImport(
      String from, PeerNetwork back, ByteBuffer in, BackendTable backends, long nowNanos) {
    long id = in.getLong();
    long after = in.getLong();
    long through = in.getLong();
    if (in.hasRemaining()) {
      importAll(in, log.open(id, backends), backends.forDrops(id), nowNanos);
    }
    begin(MessageKind.DROPS_HEARD, id, after, through).putLong(0).put((byte) 0);
    back.send(from, frame);
  }

  /**
   * It passes on even what is too old to bear on its own entries, since its peers' may be older.
   */
  private void importAll(
      ByteBuffer in, Section section, @Nullable PooledBackend backend, long nowNanos) {
    long unusedNewestAge = in.getLong();
    long droppedNanos = nowNanos - in.getLong() - TRANSIT_NANOS;
    if (in.get() == LOST) {
      importOne(section, backend, Wildcards.EVERYTHING, Cause.IMPORTED, droppedNanos, nowNanos);
    }
    for (int count = 0; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      Key key = Frame.readKey(in);
      Cause cause = in.get() == 0 ? Cause.IMPORTED : Cause.IMPORTED_REPEAT;
      importOne(section, backend, key, cause, droppedNanos, nowNanos);
    }
    if (flushDue) {
      flush(nowNanos); // The other cell stops trying once it has the answer.
    }
  }

  private void importOne(
      Section section,
      @Nullable PooledBackend backend,
      Key key,
      Cause cause,
      long droppedNanos,
      long nowNanos) {
    if (backend == null) {
      unapplied.add(section);
    } else {
      backend.freshness.droppedByPeer(key, droppedNanos);
    }
    announce(section, key, cause, droppedNanos, nowNanos);
  }

  /** Returns the numbers of the drops whose old values it may have given to others. */
  private List<Long> apply(ByteBuffer in, Freshness freshness, long through, long nowNanos) {
    long newestNanos = nowNanos - in.getLong();
    long droppedNanos = nowNanos - in.getLong() - TRANSIT_NANOS;
    if (!freshness.mayHoldValuesFrom(newestNanos)) {
      return List.of();
    }
    // A server that began empty after these drops must not lose the fill that it has yet to take.
    boolean longAgo = !freshness.mayHoldOwnValuesFrom(newestNanos);
    byte loss = in.get();
    if (loss == LOST || (loss == LOST_BEFORE_MET && freshness.mayHoldOwnValuesFrom(droppedNanos))) {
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
      if (members.self.phase.holds() && mayHaveHandedOut(freshness, key)) {
        handedOut.add(number);
      }
      if (longAgo) {
        freshness.droppedLongAgo(key, droppedNanos);
      } else {
        freshness.droppedByPeer(key, droppedNanos);
      }
    }
    return handedOut;
  }

  private boolean mayHaveHandedOut(Freshness freshness, Key key) {
    return Wildcards.isWildcard(key)
        || (freshness.peek(key, ValueSink.DISCARD).present()
            && (!freshness.holdsCopy(key) || members.homeOf(key) == null));
  }

  void onHeard(String from, ByteBuffer in, BackendTable backends, long nowNanos) {
    long backendId = in.getLong();
    long after = in.getLong();
    long through = in.getLong();
    long cacheId = in.getLong();
    boolean cacheWasKept = in.get() != 0;
    Peer peer = members.listener(from);
    Section own = log.section(backendId, through);
    Section section = own != null ? own : deputies.held.section(backendId, through);
    Cursor cursor = peer == null || section == null ? null : peer.drops.get(section);
    if (peer == null || section == null || cursor == null) {
      return;
    }
    if (own != null && cacheWasKept && cursor.cacheId != 0 && cursor.cacheId != cacheId) {
      // What it heard while it ran elsewhere never reached the entries that it has come back to.
      cursor = section.cursorOfStranger();
      peer.drops.put(section, cursor);
    }
    cursor.cacheId = cacheId;
    List<Long> handedOut = new ArrayList<>();
    while (in.hasRemaining()) {
      Frame.checkCount(handedOut.size());
      handedOut.add(in.getLong());
    }
    long heardBefore = cursor.heard;
    if (through <= heardBefore) {
      handedOut.clear(); // Its first answer named them.
    }
    if (cursor.acknowledge(after, through)) {
      correctAges(section, peer, after, through, nowNanos);
      if (peer.isCell()) {
        // Any of its servers may have held any of them.
        LongStream.rangeClosed(Math.max(heardBefore, section.lost) + 1, cursor.heard)
            .forEach(handedOut::add);
      }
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
    PooledBackend backend = backends.forDrops(backendId);
    for (long number : handedOut) {
      Drop drop = section.get(number);
      if (backend != null && drop != null && drop.goesTo(peer) && drop.needsRepeat(nowNanos)) {
        repeat(backend, drop.key(), nowNanos);
      }
    }
  }

  /** Takes a peer that is back from a restart to have held the keys that are now its own. */
  private void repeatUnheard(Peer peer, BackendTable backends, long nowNanos) {
    peer.heardAtStop.forEach(
        (section, heard) -> {
          PooledBackend backend = backends.forDrops(section.backendId);
          for (Drop drop : section.after(heard, Integer.MAX_VALUE)) {
            if (backend != null
                && drop.needsRepeat(peer.stoppedNanos)
                && members.holders().homes(drop.key(), backend.redundancy.homes()).contains(peer)) {
              repeat(backend, drop.key(), nowNanos);
            }
          }
        });
    peer.heardAtStop.clear();
  }

  private void repeat(PooledBackend backend, Key key, long nowNanos) {
    backend.freshness.droppedByPeer(key, nowNanos);
    announce(log.open(backend), key, Cause.REPEATED, nowNanos, nowNanos);
  }
}
