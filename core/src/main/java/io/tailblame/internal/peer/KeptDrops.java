package io.tailblame.internal.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.peer.DropLog.Cursor;
import io.tailblame.internal.peer.DropLog.Drop;
import io.tailblame.internal.peer.DropLog.Section;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries a backend's drops from one process to the next, with how far each server has heard. A
 * server that is away with its entries is then told, though all the others have restarted. Guarded
 * by the pool's lock.
 */
final class KeptDrops {
  /** The downtime is not measured. A peer that has yet to hear must at least count as late. */
  private static final long DOWNTIME_NANOS = Lease.NANOS;

  /** For each log, of all backends together. Little room is reserved beside a kept cache. */
  private static final int MAX_BYTES = 256 << 10;

  private final Members members;
  private final DropLog own;
  private final DropLog held;

  /** By backend id. One that is removed and added again keeps its id, since no peer asks anew. */
  private final Map<Long, Long> cacheIds = new HashMap<>();

  KeptDrops(Members members, DropLog own, DropLog held) {
    this.members = members;
    this.own = own;
    this.held = held;
  }

  void save(PooledBackend backend, long nowNanos) {
    own.trimToWritten(MAX_BYTES);
    held.trimToWritten(MAX_BYTES);
    Frame out = new Frame();
    out.room(Long.BYTES).putLong(backend.cacheId);
    List<Peer> peers = members.latestKnown();
    out.room(Integer.BYTES).putInt(peers.size());
    peers.forEach(peer -> out.putKey(Key.of(peer.name)));
    backend.hasDropsToTell =
        own.section(backend.nameId) != null || held.section(backend.nameId) != null;
    if (backend.hasDropsToTell) {
      save(own.open(backend), peers, /* whole= */ true, out, nowNanos + DOWNTIME_NANOS);
      save(held.open(backend), peers, /* whole= */ false, out, nowNanos + DOWNTIME_NANOS);
    }
    backend.keepDrops(Arrays.copyOf(out.array(), out.length()));
  }

  /**
   * Its own drops are kept though all have heard them, since a server that it has never met may be
   * owed them.
   */
  private static void save(
      Section section, List<Peer> peers, boolean whole, Frame out, long nowNanos) {
    long after = whole ? section.lost : section.newest;
    for (Peer peer : peers) {
      Cursor cursor = peer.drops.get(section);
      after = cursor == null ? after : Math.min(after, Math.max(cursor.heard, section.lost));
    }
    List<Drop> drops = section.after(after, Integer.MAX_VALUE);
    out.room(3 * Long.BYTES)
        .putLong(whole ? after - section.start : 0)
        .putLong(nowNanos - section.lostNanos)
        .putInt(drops.size());
    drops.forEach(drop -> drop.write(out, nowNanos));
    for (Peer peer : peers) {
      Cursor cursor = peer.drops.get(section);
      if (cursor != null && (whole || (cursor.heard < section.newest && !drops.isEmpty()))) {
        out.room(1).put((byte) 1);
        out.putKey(Key.of(peer.name))
            .putLong(section.newest - (whole ? cursor.heard : Math.max(cursor.heard, after)));
        out.room(Long.BYTES).putLong(cursor.cacheId);
      }
    }
    out.room(1).put((byte) 0);
  }

  /** Takes what {@link #save} left, before this server's first drop of the backend. */
  void load(PooledBackend backend, long nowNanos) {
    ByteBuffer in = ByteBuffer.wrap(backend.keptDrops());
    backend.keepDrops(new byte[0]);
    backend.cacheWasKept = in.hasRemaining();
    if (in.hasRemaining()) {
      cacheIds.put(backend.id, in.getLong());
      for (int count = in.getInt(); count > 0; count--) {
        // It may be away with its entries, and so be owed the drops that are still to come.
        readPeer(in).expected = true;
      }
    }
    backend.cacheId = cacheIds.computeIfAbsent(backend.id, id -> members.self.run | 1);
    if (in.hasRemaining()) {
      load(own, backend, in, nowNanos);
      load(held, backend, in, nowNanos);
    }
  }

  private Peer readPeer(ByteBuffer in) {
    return members.remember(new String(Frame.readKey(in).toBytes(), UTF_8));
  }

  private void load(DropLog log, PooledBackend backend, ByteBuffer in, long nowNanos) {
    Section section = log.open(backend);
    section.beginAfter(in.getLong(), nowNanos - in.getLong());
    for (int count = in.getInt(); count > 0; count--) {
      log.read(section, in, nowNanos);
    }
    while (in.get() != 0) {
      Peer peer = readPeer(in);
      Cursor cursor = new Cursor(section.newest - in.getLong());
      cursor.cacheId = in.getLong();
      cursor.due = section.newest;
      peer.drops.putIfAbsent(section, cursor);
    }
  }
}
