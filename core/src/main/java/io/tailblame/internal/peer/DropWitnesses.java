package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.peer.DropLog.Stream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Peers of which any one may acknowledge this server's drops for all: either every peer, or those
 * of other zones. New drops go to one of them, and to the next if that one is slow. Guarded by the
 * pool's lock.
 */
final class DropWitnesses {
  /** A witness that has acknowledged nothing for this long is replaced. */
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(40);

  /** A witness is hailed this often, so that it can date the drops that it is sent. */
  private static final long HAIL_EVERY_NANOS = SECONDS.toNanos(5);

  /** After a failed search for a witness, the next waits this long for each peer. */
  private static final long NANOS_A_PEER = MICROSECONDS.toNanos(250);

  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** When a caller first waited for them, if they have acknowledged nothing since. */
  long waitingSinceNanos = NOT_WAITING;

  private final Members members;
  private final boolean ofOtherZones;
  private final DropFrames frames;
  private final DropBatches batches;
  private final Rota rota;

  /** For each stream whose end they have yet to acknowledge, the number that they have. */
  private final Map<Stream, Long> behind = new LinkedHashMap<>();

  private @Nullable Peer witness;

  /** Since when the witness has owed an acknowledgement, and given none. */
  private long owesSinceNanos = NOT_WAITING;

  private long hailNanos = Long.MIN_VALUE;
  private long searchNanos = Long.MIN_VALUE;

  /** Whether any of them was alive at the last search for a witness. */
  private boolean anyWasAlive;

  private long nowNanos;

  DropWitnesses(Members members, boolean ofOtherZones, DropFrames frames, DropBatches batches) {
    this.members = members;
    this.ofOtherZones = ofOtherZones;
    this.frames = frames;
    this.batches = batches;
    this.rota = new Rota(members, this::mayBeChosen);
  }

  /** Drops that go to other zones have their own witness, so any other is of this zone. */
  private boolean mayBeChosen(Peer peer) {
    return isAlive(peer)
        && (ofOtherZones || peer.zone.equals(members.self.zone))
        && DropFrames.areKnownTo(peer);
  }

  /** A server that is stopping may take a drop with it. */
  private boolean counts(Peer peer) {
    return peer.phase != Phase.LEAVING && !(ofOtherZones && peer.zone.equals(members.self.zone));
  }

  private boolean isAlive(Peer peer) {
    return counts(peer) && !peer.health.isGone(nowNanos);
  }

  Set<Stream> behind() {
    return behind.keySet();
  }

  void made(Stream stream) {
    behind.putIfAbsent(stream, stream.newest - 1);
  }

  /** Sends new drops to the witness, and returns whether there is one. */
  boolean send(List<DropRun> runs, long nanos) {
    if (!runs.isEmpty()) {
      chase(nanos);
    }
    Peer to = witness(nanos);
    if (to != null && !runs.isEmpty()) {
      owesSinceNanos = Math.min(owesSinceNanos, nanos);
      frames.sendRuns(to, runs, DropFrames.PLAIN_NEW, nanos);
    }
    return to != null;
  }

  private @Nullable Peer witness(long nanos) {
    nowNanos = nanos;
    if (witness != null && !rota.admits(witness)) {
      witness = null;
    }
    if (witness == null && nanos >= searchNanos) {
      witness = rota.next();
      hailNanos = Long.MIN_VALUE;
      // A search that fails has walked the whole fleet.
      searchNanos = witness == null ? nanos + members.peers().size() * NANOS_A_PEER : nanos;
      anyWasAlive = witness != null || members.peers().stream().anyMatch(this::isAlive);
    }
    return witness;
  }

  /** If the witness is slow, sends the next one what has not been acknowledged. */
  void chase(long nanos) {
    if (behind.isEmpty() || owesSinceNanos > nanos - PATIENCE_NANOS) {
      return;
    }
    witness = null;
    Peer next = witness(nanos);
    owesSinceNanos = nanos;
    if (next != null) {
      List<DropRun> runs = new ArrayList<>();
      behind.forEach((stream, heard) -> runs.add(lastOf(stream, heard)));
      frames.sendRuns(next, runs, DropFrames.PLAIN_NEW, nanos);
    }
  }

  /** The tree is left to bring what does not fit in one frame. */
  private static DropRun lastOf(Stream stream, long heard) {
    long after = Math.max(heard, stream.newest - Frame.MAX_KEYS);
    return stream.after(after).since(after);
  }

  void tick(long nanos) {
    Peer current = witness(nanos);
    if (current != null && nanos >= hailNanos) {
      hailNanos = nanos + HAIL_EVERY_NANOS;
      batches.hail(current, nanos);
    }
  }

  void heard(Peer peer, Stream stream, long number, long nanos) {
    Long before = behind.get(stream);
    if (before != null && number > before && counts(peer)) {
      waitingSinceNanos = NOT_WAITING;
      behind.compute(stream, (same, old) -> number < stream.newest ? number : null);
      owesSinceNanos = behind.isEmpty() ? NOT_WAITING : nanos;
    }
  }

  void heardLog(Peer peer, long nanos) {
    if (!behind.isEmpty() && counts(peer)) {
      for (Stream stream : List.copyOf(behind.keySet())) {
        if (stream.position <= peer.hearing.through()) {
          heard(peer, stream, stream.newest, nanos);
        }
      }
    }
  }

  /** Returns whether they have yet to acknowledge these numbers, and one of them is alive. */
  boolean owe(Map<Stream, Long> drops, long nanos) {
    if (drops.entrySet().stream()
        .allMatch(it -> behind.getOrDefault(it.getKey(), Long.MAX_VALUE) >= it.getValue())) {
      return false;
    }
    boolean anyAlive =
        witness(nanos) != null
            || (ofOtherZones ? anyWasAlive : members.peers().stream().anyMatch(this::isAlive));
    waitingSinceNanos = anyAlive ? Math.min(waitingSinceNanos, nanos) : NOT_WAITING;
    owesSinceNanos = Math.min(owesSinceNanos, nanos);
    return anyAlive;
  }
}
