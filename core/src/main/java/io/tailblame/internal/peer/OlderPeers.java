package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.peer.Drop.Cause;
import io.tailblame.internal.peer.DropLog.Entry;
import io.tailblame.internal.peer.DropLog.Section;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Exchanges drops with servers and cells from before format 4, so that a rolling upgrade or
 * rollback loses none. Guarded by the pool's lock.
 *
 * <p>Such a server passes on only its own drops, and itself tells everyone of them. What it leaves
 * with a deputy or a gateway becomes that server's own drop. In turn, every newer server tells it
 * of the drops in the log.
 */
final class OlderPeers {
  private static final long SILENT_AFTER_NANOS = MILLISECONDS.toNanos(200);

  /** A home that hears later than this may have handed the old value to another older server. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(500);

  /** Makes a drop this server's own. */
  interface Announcer {
    void announce(long backendId, Drop drop, long nowNanos);
  }

  /** The positions up to which a listener has been sent one backend's drops, and has heard them. */
  static final class Cursor {
    long heard;
    private long sent;
    private long waitingSinceNanos;
    private boolean silent;

    /** The listener's entries that have heard, or 0 before its first answer. */
    private long cacheId;

    private final Told told;

    private Cursor(Told told) {
      this.told = told;
    }
  }

  /**
   * What others have told a listener: the drops up to a position that are from before an instant.
   */
  private record Told(long through, long beforeNanos) {
    static final Told NOTHING = new Told(0, Long.MIN_VALUE);

    boolean covers(long position, long madeNanos) {
      return position <= through && madeNanos < beforeNanos;
    }
  }

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final DropLog log;
  private final Announcer announcer;

  /** What the last process had told, by backend id and then by {@link #idOf listener}. */
  private final Map<Long, Map<Long, Told>> toldBefore = new HashMap<>();

  private long startedNanos = Long.MAX_VALUE;

  OlderPeers(Members members, PeerNetwork network, Frame frame, DropLog log, Announcer announcer) {
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.log = log;
    this.announcer = announcer;
  }

  /** Sends each older listener the drops that it has not been sent. */
  void flush(BackendTable backends, long nowNanos) {
    startedNanos = Math.min(startedNanos, nowNanos);
    for (Peer peer : listeners()) {
      backends.all.forEach(backend -> sendRest(peer, backend, nowNanos));
    }
  }

  private List<Peer> listeners() {
    return members.listeners().stream().filter(Peer::isBeforeFormatFour).toList();
  }

  /** Does the same, and probes those that owe an answer. */
  void tick(BackendTable backends, long nowNanos) {
    flush(backends, nowNanos);
    for (Peer peer : listeners()) {
      peer.olderCursors.forEach(
          (backendId, cursor) -> {
            cursor.silent |=
                cursor.heard < cursor.sent
                    && nowNanos - cursor.waitingSinceNanos > SILENT_AFTER_NANOS;
            if (cursor.silent || peer.hasRestarted) {
              begin(MessageKind.DROP, backendId, cursor.sent, cursor.sent);
              frame.setRepeat(true);
              network.send(peer.name, frame);
            }
          });
      peer.hasRestarted = false;
    }
  }

  private void sendRest(Peer peer, PooledBackend backend, long nowNanos) {
    Section section = log.section(backend.nameId);
    long last = section.dates.lastPosition();
    Cursor cursor =
        peer.olderCursors.computeIfAbsent(
            backend.id, id -> new Cursor(toldTo(peer, backend, nowNanos)));
    if (cursor.sent >= last) {
      return;
    }
    if (cursor.heard == cursor.sent) {
      cursor.waitingSinceNanos = nowNanos;
    }
    List<Entry> owed = owedTo(peer, cursor, section, cursor.sent);
    long lostNanos = Long.MIN_VALUE;
    for (Stream stream : section.streams) {
      if (stream.lostPosition > cursor.sent
          && !cursor.told.covers(stream.lostPosition, stream.lostNanos)) {
        lostNanos = Math.max(lostNanos, stream.lostNanos);
      }
    }
    if (lostNanos != Long.MIN_VALUE) {
      long through = owed.isEmpty() ? last : Math.max(cursor.sent + 1, owed.get(0).position() - 1);
      writeLoss(backend.id, cursor.sent, through, nowNanos - lostNanos);
      send(peer, cursor, through);
    } else if (owed.isEmpty()) {
      begin(MessageKind.DROP, backend.id, cursor.sent, last);
      send(peer, cursor, last);
    }
    for (int from = 0; from < owed.size(); from += Frame.MAX_KEYS) {
      int to = Math.min(from + Frame.MAX_KEYS, owed.size());
      long through = to == owed.size() ? last : owed.get(to - 1).position();
      begin(MessageKind.DROP, backend.id, cursor.sent, through);
      writeKeys(peer, owed.subList(from, to).stream().map(Entry::drop).toList(), nowNanos);
      send(peer, cursor, through);
    }
  }

  /** What was imported goes to no older cell, or it would echo between the cells. */
  private List<Entry> owedTo(Peer peer, Cursor cursor, Section section, long position) {
    return log.entriesAfter(section, position).stream()
        .filter(
            it ->
                it.stream() == section.own
                    || !cursor.told.covers(it.position(), it.drop().madeNanos()))
        .filter(it -> !peer.isCell() || it.drop().cause() != Cause.IMPORTED)
        .toList();
  }

  /**
   * An older listener cannot say what it has heard. If it was serving as this server began empty,
   * it has been told by those who told this server. Any other may have been away, so only its
   * answers to the last process count.
   */
  private Told toldTo(Peer peer, PooledBackend backend, long nowNanos) {
    boolean wasThere = peer.phase == Phase.SERVING && nowNanos - startedNanos < Lease.NANOS;
    return wasThere && !backend.cacheWasKept
        ? new Told(Long.MAX_VALUE, startedNanos - Lease.NANOS)
        : toldBefore.getOrDefault(backend.id, Map.of()).getOrDefault(idOf(peer), Told.NOTHING);
  }

  /** A server's next run may have older entries. A cell's gateways see to its servers. */
  private static long idOf(Peer listener) {
    return listener.isCell() ? Key.of(listener.name).hash() : listener.run;
  }

  /** Writes a count (4), and for each listener its id and the age of what it lacks (8 each). */
  void save(PooledBackend backend, Frame out, long nowNanos) {
    List<Peer> listeners = listeners();
    out.room(Integer.BYTES).putInt(listeners.size());
    for (Peer peer : listeners) {
      long lackedNanos = backend.dropDates.earliestAfter(peer.heardThrough(backend, 0));
      out.room(2 * Long.BYTES)
          .putLong(idOf(peer))
          .putLong(nowNanos - Math.min(nowNanos, lackedNanos));
    }
  }

  /** Reads that, once the drops that were kept with it are in the log. */
  void load(PooledBackend backend, ByteBuffer in, long nowNanos) {
    Map<Long, Told> told = new HashMap<>();
    for (int count = in.getInt(); count > 0; count--) {
      told.put(in.getLong(), new Told(log.position(), Drop.readLatest(in, nowNanos)));
    }
    toldBefore.put(backend.id, told);
  }

  private void send(Peer peer, Cursor cursor, long through) {
    frame.setRepeat(cursor.silent);
    network.send(peer.name, frame);
    cursor.sent = through;
  }

  private void writeLoss(long backendId, long after, long through, long ageNanos) {
    begin(MessageKind.DROP, backendId, after, through)
        .putLong(ageNanos)
        .putLong(ageNanos)
        .put((byte) 1);
  }

  /** A cell is told that each is a repeat, so that it makes none of them again. */
  private void writeKeys(Peer peer, List<Drop> drops, long nowNanos) {
    frame
        .room(2 * Long.BYTES + 1)
        .putLong(nowNanos - drops.stream().mapToLong(Drop::madeNanos).max().orElseThrow())
        .putLong(nowNanos - drops.stream().mapToLong(Drop::earliestNanos).min().orElseThrow())
        .put((byte) 0);
    for (Drop drop : drops) {
      ByteBuffer out = frame.putKey(drop.key());
      if (peer.isCell()) {
        out.put((byte) 1);
      }
    }
  }

  private ByteBuffer begin(MessageKind kind, long backendId, long after, long through) {
    return frame.begin(kind).putLong(backendId).putLong(after).putLong(through);
  }

  void onHeard(String from, long backendId, ByteBuffer in, BackendTable backends, long nowNanos) {
    long after = in.getLong();
    long through = in.getLong();
    long cacheId = in.getLong();
    boolean cacheWasKept = in.get() != 0;
    Peer peer = members.listener(from);
    Cursor cursor = peer == null ? null : peer.olderCursors.get(backendId);
    PooledBackend backend = backends.get(backendId);
    if (peer == null || cursor == null || backend == null) {
      return;
    }
    if (cacheWasKept && cursor.cacheId != 0 && cursor.cacheId != cacheId) {
      // What it heard while it ran elsewhere never reached the entries that it has come back to.
      peer.olderCursors.remove(backendId);
    } else if (after <= cursor.heard && cursor.heard < through && through <= cursor.sent) {
      List<Entry> heard = owedTo(peer, cursor, log.section(backend.nameId), cursor.heard);
      cursor.heard = through;
      cursor.waitingSinceNanos = nowNanos;
      if (peer.isCell() || in.hasRemaining()) {
        heard.stream()
            .filter(it -> it.position() <= through)
            .forEach(it -> repeatIfLate(backend, it, nowNanos));
      }
    } else if (after == through && cursor.silent) {
      if (cursor.heard < after) {
        cursor.sent = cursor.heard;
        sendRest(peer, backend, nowNanos);
      }
      cursor.silent = false;
    }
    cursor.cacheId = cacheId;
  }

  private void repeatIfLate(PooledBackend backend, Entry entry, long nowNanos) {
    Drop drop = entry.drop();
    if (entry.stream() == entry.stream().section.own
        && drop.cause() == Cause.CALLED
        && nowNanos - drop.madeNanos() > LATE_NANOS) {
      Drop repeat = new Drop(drop.key(), nowNanos, 0, Cause.REPEATED);
      repeat.applyTo(backend.freshness);
      announcer.announce(backend.nameId, repeat, nowNanos);
    }
  }

  /**
   * Applies a peer's drops, or adopts a cell's. A peer gets no answer until its backend is open.
   */
  void onDrops(
      PeerNetwork back,
      String from,
      boolean otherCell,
      long backendId,
      ByteBuffer in,
      BackendTable backends,
      long nowNanos) {
    long after = in.getLong();
    long through = in.getLong();
    PooledBackend backend = backends.get(backendId);
    if (otherCell) {
      adoptImports(backendId, in, backends, nowNanos);
      begin(MessageKind.DROPS_HEARD, backendId, after, through).putLong(0).put((byte) 0);
      back.send(from, frame);
    } else if (backend != null) {
      int count = apply(backend, in, nowNanos);
      begin(MessageKind.DROPS_HEARD, backendId, after, through)
          .putLong(backend.cacheId)
          .put((byte) (backend.cacheWasKept ? 1 : 0));
      // These drops are in no log here, so their sender must repeat them if they were late.
      for (int i = members.self.phase.holds() ? count : 0; i > 0; i--) {
        frame.room(Long.BYTES).putLong(through - i + 1);
      }
      back.send(from, frame);
    } else {
      candidates(backendId, backends).forEach(each -> apply(each, in.duplicate(), nowNanos));
    }
  }

  /**
   * Returns the backends that an id may stand for. The id is a hash of the dataset, which a release
   * or a rollout may change. So an unknown id may be any backend that older servers seem to lack.
   */
  private List<PooledBackend> candidates(long backendId, BackendTable backends) {
    PooledBackend known = backends.get(backendId);
    return known != null
        ? List.of(known)
        : backends.all.stream()
            .filter(it -> it.shared && listeners().stream().anyMatch(peer -> seemsToLack(peer, it)))
            .toList();
  }

  private static boolean seemsToLack(Peer peer, PooledBackend backend) {
    Cursor cursor = peer.olderCursors.get(backend.id);
    return cursor != null && cursor.cacheId == 0 && !OtherCells.has(peer, backend);
  }

  /** Returns how many drops it has applied. */
  private static int apply(PooledBackend backend, ByteBuffer in, long nowNanos) {
    if (!in.hasRemaining() || !backend.freshness.mayHoldValuesFrom(nowNanos - in.getLong())) {
      return 0;
    }
    long droppedNanos = nowNanos - in.getLong() - Drop.HOP_NANOS;
    byte loss = in.get();
    if (loss == 1 || (loss != 0 && backend.freshness.mayHoldOwnValuesFrom(droppedNanos))) {
      backend.freshness.missedDrops(nowNanos);
    }
    int count = 0;
    for (; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      backend.freshness.droppedByPeer(Frame.readKey(in), droppedNanos, nowNanos);
    }
    return count;
  }

  private void adoptImports(long backendId, ByteBuffer in, BackendTable backends, long nowNanos) {
    if (!in.hasRemaining()) {
      return;
    }
    long newestNanos = nowNanos - in.getLong();
    long spanNanos = newestNanos - (nowNanos - in.getLong());
    int hops = spanNanos < Drop.HOP_NANOS / 10 ? 1 : Drop.MAX_HOPS;
    if (in.get() == 1) {
      Drop all = new Drop(Wildcards.EVERYTHING, newestNanos, Drop.MAX_HOPS, Cause.IMPORTED);
      adopt(backendId, all, backends, nowNanos);
    }
    for (int count = 0; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      Key key = Frame.readKey(in);
      byte unusedRepeat = in.get();
      adopt(backendId, new Drop(key, newestNanos, hops, Cause.IMPORTED), backends, nowNanos);
    }
  }

  /**
   * Adopts what an older peer could not deliver, but not what that peer had from a newer server.
   */
  void onLodged(long backendId, ByteBuffer in, BackendTable backends, long nowNanos) {
    for (int count = in.getShort(); count > 0; count--) {
      Key unusedServer = Frame.readKey(in);
    }
    for (int count = 0; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      Drop drop = read(in, nowNanos);
      if (drop.cause() != Cause.IMPORTED_REPEAT) {
        adopt(backendId, drop, backends, nowNanos);
      }
    }
  }

  /** Reads a drop as an older server lodges or keeps it: its key, its age (8) and its cause (1). */
  static Drop read(ByteBuffer in, long nowNanos) {
    Key key = Frame.readKey(in);
    long madeNanos = nowNanos - in.getLong();
    Cause cause = Cause.read(in);
    return new Drop(key, madeNanos, 1, cause == Cause.CALLED ? Cause.REPEATED : cause);
  }

  private void adopt(long backendId, Drop drop, BackendTable backends, long nowNanos) {
    for (PooledBackend backend : candidates(backendId, backends)) {
      drop.applyTo(backend.freshness);
      announcer.announce(backend.nameId, drop, nowNanos);
    }
    if (backends.get(backendId) == null) {
      announcer.announce(backendId, drop, nowNanos);
    }
  }
}
