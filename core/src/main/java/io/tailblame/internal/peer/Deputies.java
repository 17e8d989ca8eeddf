package io.tailblame.internal.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import io.tailblame.data.Key;
import io.tailblame.internal.peer.DropLog.Cause;
import io.tailblame.internal.peer.DropLog.Cursor;
import io.tailblame.internal.peer.DropLog.Drop;
import io.tailblame.internal.peer.DropLog.Section;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Lodges the drops that a server has not heard with two others, which pass them on as well. It then
 * hears though it is cut off from the dropping server, or that one is gone by the time it returns.
 * Guarded by the pool's lock.
 *
 * <p>Deputies are a second way, and the dropping server goes on trying. So what is lodged is not
 * acknowledged.
 */
final class Deputies {
  private static final int COUNT = 2;

  /** What others have lodged here. A peer has a cursor in it only while it has more to hear. */
  final DropLog held;

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;

  Deputies(Members members, PeerNetwork network, Frame frame) {
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.held = new DropLog(~members.self.run);
  }

  /** Lodges what has yet to be heard by servers that have left, or whose cursors are due. */
  void lodge(DropLog log, Predicate<Cursor> due, long nowNanos) {
    for (Section section : log.sections()) {
      List<Peer> behind = new ArrayList<>();
      long after = section.newest;
      for (Peer peer : members.known()) {
        Cursor cursor = peer.drops.get(section);
        if (cursor != null
            && (log == held || peer.needsDeputies())
            && (isOutOfReach(peer) || due.test(cursor))
            && Math.max(cursor.heard, cursor.lodged) < section.newest) {
          behind.add(peer);
          if (Math.max(cursor.madeBeforeMet, cursor.lodged) < section.lost) {
            cursor.skipped = section.lost;
          }
          after = Math.min(after, Math.max(cursor.heard, cursor.lodged));
        }
      }
      List<Peer> deputies = behind.isEmpty() ? List.of() : choose(section);
      if (!deputies.isEmpty()) {
        for (after = Math.max(after, section.lost);
            after < section.newest;
            after += Frame.MAX_KEYS) {
          write(section, behind, section.after(after, Frame.MAX_KEYS), nowNanos);
          deputies.forEach(deputy -> network.send(deputy.name, frame));
        }
        behind.forEach(peer -> peer.drops.computeIfPresent(section, Deputies::markLodged));
      }
    }
    lodgeLosses(log, this::isOutOfReach, nowNanos);
  }

  /** Lodges all that any peer has yet to hear, as this server stops. */
  void lodgeAll(DropLog log, long nowNanos) {
    lodge(log, cursor -> true, nowNanos);
    lodgeLosses(log, peer -> true, nowNanos);
  }

  /**
   * Lodges a drop of every key in place of the drops that were lost. A peer that is only slow is
   * spared, since those drops may be on their way to it.
   */
  private void lodgeLosses(DropLog log, Predicate<Peer> givenUp, long nowNanos) {
    for (Section section : log.sections()) {
      for (Peer peer : members.known()) {
        Cursor cursor = peer.drops.get(section);
        if (cursor != null && cursor.skipped > cursor.heard && givenUp.test(peer)) {
          Drop all = new Drop(Wildcards.EVERYTHING, section.lostNanos, Cause.REPEATED);
          write(section, List.of(peer), List.of(all), nowNanos);
          for (Peer deputy : choose(section)) {
            network.send(deputy.name, frame);
            cursor.skipped = 0;
          }
        }
      }
    }
  }

  /** A server is a member only while it has a link. Another cell is listed with or without one. */
  private boolean isOutOfReach(Peer peer) {
    return members.listener(peer.name) == null || (peer.isCell() && !peer.hasSpoken());
  }

  private static Cursor markLodged(Section section, Cursor cursor) {
    cursor.lodged = section.newest;
    return cursor;
  }

  /** Takes the next that are well after this server, by name, so that all share the work. */
  private List<Peer> choose(Section section) {
    return members.peers().stream()
        .filter(peer -> peer.health.isPrompt() && peer.phase == Phase.SERVING)
        .filter(peer -> !isSilent(peer, section))
        .sorted(comparing(peer -> peer.name.compareTo(members.self.name) < 0))
        .limit(COUNT)
        .toList();
  }

  private static boolean isSilent(Peer peer, Section section) {
    Cursor cursor = peer.drops.get(section);
    return cursor != null && cursor.silent;
  }

  private void write(Section section, List<Peer> behind, List<Drop> drops, long nowNanos) {
    long backendId =
        behind.stream().allMatch(Peer::knowsFormatFour) ? section.backendId : section.datasetId;
    frame.begin(MessageKind.DROPS_LODGED).putLong(backendId).putShort((short) behind.size());
    behind.forEach(peer -> frame.putKey(Key.of(peer.name)));
    drops.forEach(drop -> drop.write(frame, nowNanos));
  }

  /** Takes what a peer lodges here. */
  void hold(ByteBuffer in, BackendTable backends, long nowNanos) {
    Section section = held.open(in.getLong(), backends);
    for (int count = in.getShort(); count > 0; count--) {
      String name = new String(Frame.readKey(in).toBytes(), UTF_8);
      members.remember(name).drops.computeIfAbsent(section, it -> new Cursor(it.newest)).due =
          Long.MAX_VALUE;
    }
    for (int count = 0; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      held.read(section, in, nowNanos);
    }
  }
}
