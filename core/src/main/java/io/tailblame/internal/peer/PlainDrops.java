package io.tailblame.internal.peer;

import io.tailblame.internal.peer.DropLog.Stream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Does for peers of release 0.9.0 what they do for each other. They know no tree and no marks, so
 * each is sent this server's own drops directly, and is offered the log at least once a second.
 * Guarded by the pool's lock.
 *
 * <p>A plain frame of drops has one {@link DropRun}. Its answer echoes the frame's time, and has
 * the run's stream and the numbers that bound it (8 each).
 */
final class PlainDrops {
  private static final int OFFERS_A_TICK = 64;
  private static final int MOST_TICKS_AN_OFFER = 4;

  private final Members members;
  private final DropFrames frames;
  private final DropLog log;
  private final DropOffers offers;
  private final Set<Peer> peers = new LinkedHashSet<>();

  /** For each of its own streams that has drops yet to be sent, the number before them. */
  private final Map<Stream, Long> unsent = new LinkedHashMap<>();

  private int ticks;

  PlainDrops(Members members, DropFrames frames, DropLog log, DropOffers offers) {
    this.members = members;
    this.frames = frames;
    this.log = log;
    this.offers = offers;
  }

  /** Takes a peer whose status is about to be read, and may show that it is of a later release. */
  void met(Peer peer) {
    peers.add(peer);
  }

  Collection<Peer> peers() {
    peers.removeIf(peer -> DropFrames.areKnownTo(peer) || members.get(peer.name) != peer);
    return peers;
  }

  void made(Stream stream, long nowNanos) {
    if (!peers.isEmpty()
        && stream.newest - unsent.computeIfAbsent(stream, it -> it.newest - 1) >= Frame.MAX_KEYS) {
      flush(nowNanos);
    }
  }

  void flush(long nowNanos) {
    unsent.forEach(
        (stream, after) ->
            frames.sendPlain(peers(), stream.after(after), DropFrames.PLAIN_NEW, nowNanos));
    unsent.clear();
  }

  void tick(long nowNanos) {
    ticks++;
    int ticksAnOffer = Math.min(MOST_TICKS_AN_OFFER, 1 + peers().size() / OFFERS_A_TICK);
    for (Peer peer : peers) {
      if (Math.floorMod(ticks + peer.name.hashCode(), ticksAnOffer) == 0) {
        offers.approach(peer, nowNanos);
      }
    }
  }

  void acknowledge(Peer peer, byte form, long sentNanos, DropRun run) {
    ByteBuffer out = frames.beginPlain(MessageKind.DROPS_HEARD, form, sentNanos);
    out.putLong(run.streamId()).putLong(run.after()).putLong(run.through());
    frames.send(peer);
  }

  /**
   * Such a peer takes a frame to have lasted one {@linkplain Drop#HOP_NANOS hop}, unless its drops
   * come again as overdue.
   */
  void onAnswer(Peer peer, long tookNanos, ByteBuffer in, DropReceipts receipts, long nowNanos) {
    Stream stream = log.stream(in.getLong());
    long after = in.getLong();
    long through = in.getLong();
    if (stream == null) {
      return;
    }
    if (members.get(peer.name) == peer) {
      receipts.heard(peer, stream, through, nowNanos);
    }
    if (tookNanos > Drop.HOP_NANOS && after >= stream.lost) {
      int count = (int) Math.max(0, Math.min(through - after, Frame.MAX_KEYS));
      DropRun run = stream.after(after).part(0, count);
      frames.sendPlain(Set.of(peer), run, DropFrames.PLAIN_OVERDUE, nowNanos);
    }
  }
}
