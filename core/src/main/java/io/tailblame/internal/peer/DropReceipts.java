package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.peer.DropLog.Stream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tells a caller when this server's drops would outlive it. Guarded by the pool's lock.
 *
 * <p>That is so once another server has acknowledged them. If another zone is in reach, a server of
 * that zone must, so that the drops outlive this zone too. A server with no live peer has nobody to
 * wait for.
 */
final class DropReceipts {
  /** If no peer acknowledges anything for this long, the drops are not confirmed. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  /** Other zones that are silent for this long may have been lost, so this zone must do. */
  private static final long ZONE_PATIENCE_NANOS = MILLISECONDS.toNanos(250);

  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** A caller, and the newest number of each stream that was unacknowledged when it called. */
  private record Caller(Map<Stream, Long> drops, Consumer<Boolean> done) {}

  private final Members members;
  private final Witnesses anyPeer = new Witnesses(peer -> true);
  private final Witnesses otherZones;
  private final Deque<Caller> callers = new ArrayDeque<>();

  DropReceipts(Members members) {
    this.members = members;
    this.otherZones = new Witnesses(peer -> !peer.zone.equals(members.self.zone));
  }

  /** Notes that this server has added a drop to a stream. */
  void made(Stream stream) {
    anyPeer.behind.putIfAbsent(stream, stream.newest - 1);
    otherZones.behind.putIfAbsent(stream, stream.newest - 1);
  }

  /** Notes that a peer has heard a stream up to a number. */
  void heard(Peer peer, Stream stream, long number) {
    anyPeer.heard(peer, stream, number);
    otherZones.heard(peer, stream, number);
  }

  /** Does the same for all that {@link Hearing#through} covers. */
  void heardLog(Peer peer) {
    for (Stream stream : Map.copyOf(otherZones.behind).keySet()) {
      if (stream.position <= peer.hearing.through) {
        heard(peer, stream, stream.newest);
      }
    }
  }

  boolean anyIsOnlyHere() {
    return !anyPeer.behind.isEmpty();
  }

  /** Gives {@code done} true once the drops so far are acknowledged, or false if none answers. */
  void await(Consumer<Boolean> done) {
    Map<Stream, Long> drops = new HashMap<>();
    otherZones.behind.keySet().forEach(stream -> drops.put(stream, stream.newest));
    callers.add(new Caller(drops, done));
  }

  /** Answers the callers whose wait is over. */
  void settle(long nowNanos, Dispatch dispatch) {
    while (!callers.isEmpty()) {
      Caller caller = callers.getFirst();
      boolean unheard = anyPeer.owe(caller, nowNanos);
      boolean onlyInZone = otherZones.owe(caller, nowNanos);
      if (unheard
          ? anyPeer.waitingSinceNanos > nowNanos - PATIENCE_NANOS
          : onlyInZone && otherZones.waitingSinceNanos > nowNanos - ZONE_PATIENCE_NANOS) {
        return;
      }
      callers.removeFirst();
      dispatch.later(() -> caller.done.accept(!unheard));
    }
  }

  /** Answers every caller, since no more acknowledgements will be read. */
  void close(long nowNanos, Dispatch dispatch) {
    callers.forEach(
        caller -> {
          boolean unheard = anyPeer.owe(caller, nowNanos);
          dispatch.later(() -> caller.done.accept(!unheard));
        });
    callers.clear();
  }

  /** Peers of which any one may acknowledge a drop for all. */
  private final class Witnesses {
    private final Predicate<Peer> includes;

    /** For each stream whose end they have yet to acknowledge, the number that they have. */
    final Map<Stream, Long> behind = new HashMap<>();

    /** When a caller first waited for them, if they have acknowledged nothing since. */
    long waitingSinceNanos = NOT_WAITING;

    Witnesses(Predicate<Peer> includes) {
      this.includes = includes;
    }

    void heard(Peer peer, Stream stream, long number) {
      Long before = behind.get(stream);
      if (before != null && number > before && counts(peer)) {
        waitingSinceNanos = NOT_WAITING;
        behind.compute(stream, (same, old) -> number < stream.newest ? number : null);
      }
    }

    /** Returns whether they have yet to acknowledge a caller's drops, and one of them is alive. */
    boolean owe(Caller caller, long nowNanos) {
      if (caller.drops.entrySet().stream()
          .allMatch(it -> behind.getOrDefault(it.getKey(), Long.MAX_VALUE) >= it.getValue())) {
        return false;
      }
      boolean anyAlive =
          members.peers().stream().anyMatch(peer -> counts(peer) && !peer.health.isGone(nowNanos));
      waitingSinceNanos = anyAlive ? Math.min(waitingSinceNanos, nowNanos) : NOT_WAITING;
      return anyAlive;
    }

    /** A server that is stopping may take a drop with it. */
    private boolean counts(Peer peer) {
      return includes.test(peer) && peer.phase != Phase.LEAVING;
    }
  }
}
