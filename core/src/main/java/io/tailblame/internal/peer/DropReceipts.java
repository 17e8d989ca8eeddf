package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.peer.DropLog.Stream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Hands this server's drops to {@link DropWitnesses} ahead of the tree, and tells a caller when
 * those drops would outlive this server. Guarded by the pool's lock.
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

  /** A caller, and the newest number of each stream that was unacknowledged when it called. */
  private record Caller(Map<Stream, Long> drops, Consumer<Boolean> done) {}

  private final DropWitnesses anyPeer;
  private final DropWitnesses otherZones;
  private final Deque<Caller> callers = new ArrayDeque<>();

  /** For each stream that has drops which no witness has been sent, the number before them. */
  private final Map<Stream, Long> onlyHere = new LinkedHashMap<>();

  DropReceipts(Members members, DropFrames frames, DropBatches batches) {
    this.anyPeer = new DropWitnesses(members, false, frames, batches);
    this.otherZones = new DropWitnesses(members, true, frames, batches);
  }

  /** Notes that this server has added a drop to a stream. */
  void made(Stream stream, long nowNanos) {
    anyPeer.made(stream);
    otherZones.made(stream);
    long before = onlyHere.computeIfAbsent(stream, it -> it.newest - 1);
    if (stream.newest - before >= Frame.MAX_KEYS) {
      sendAhead(nowNanos);
    }
  }

  boolean anyIsUnsent() {
    return !onlyHere.isEmpty();
  }

  /** Sends the unsent drops to a witness of each kind, and returns whether there is any. */
  boolean sendAhead(long nowNanos) {
    List<DropRun> runs = new ArrayList<>();
    onlyHere.forEach((stream, after) -> runs.add(stream.after(after).since(after)));
    onlyHere.clear();
    boolean near = anyPeer.send(runs, nowNanos);
    boolean far = otherZones.send(runs, nowNanos);
    return near || far;
  }

  /** Notes that a peer has heard a stream up to a number. */
  void heard(Peer peer, Stream stream, long number, long nowNanos) {
    anyPeer.heard(peer, stream, number, nowNanos);
    otherZones.heard(peer, stream, number, nowNanos);
  }

  /** Does the same for all that {@link Hearing#through} covers. */
  void heardLog(Peer peer, long nowNanos) {
    anyPeer.heardLog(peer, nowNanos);
    otherZones.heardLog(peer, nowNanos);
  }

  boolean anyIsOnlyHere() {
    return !anyPeer.behind().isEmpty();
  }

  /** Gives {@code done} true once the drops so far are acknowledged, or false if none answers. */
  void await(Consumer<Boolean> done) {
    Map<Stream, Long> drops = new HashMap<>();
    otherZones.behind().forEach(stream -> drops.put(stream, stream.newest));
    callers.add(new Caller(drops, done));
  }

  boolean isAwaited() {
    return !callers.isEmpty();
  }

  /** Turns to other witnesses, if a caller is waiting for one that is slow. */
  void chase(long nowNanos) {
    if (isAwaited()) {
      anyPeer.chase(nowNanos);
      otherZones.chase(nowNanos);
    }
  }

  void tick(long nowNanos) {
    anyPeer.tick(nowNanos);
    otherZones.tick(nowNanos);
  }

  /** Answers the callers whose wait is over. */
  void settle(long nowNanos, Dispatch dispatch) {
    while (!callers.isEmpty()) {
      Caller caller = callers.getFirst();
      boolean unheard = anyPeer.owe(caller.drops, nowNanos);
      boolean onlyInZone = otherZones.owe(caller.drops, nowNanos);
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
          boolean unheard = anyPeer.owe(caller.drops, nowNanos);
          dispatch.later(() -> caller.done.accept(!unheard));
        });
    callers.clear();
  }
}
