package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.peer.DropLog.Stream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Repairs what the tree has not delivered, or has not proved, by dealing with one peer directly.
 * Guarded by the pool's lock.
 *
 * <p>An <em>offer</em> has a position (8), and for each stream that has grown since the peer last
 * showed how far it has heard, its id, its newest number and its last lost number (8 each). The
 * answer has the position, and for each stream that has not been heard so far its id, the number
 * heard (8 each) and whether to send the rest (1).
 *
 * <p>A peer is offered the log when it reports a gap, is newly met, shows a proof that is long out
 * of date, or is being waited for. Besides, peers take turns, so that a drop crosses any chain of
 * servers that can reach each other. Where an offer would be long, the peer is first only asked for
 * its {@link Marks}, which nearly always settle the matter.
 */
final class DropOffers {
  /** An offer of more streams is long. */
  private static final int FEW_STREAMS = 64;

  private static final int LONG_OFFERS_A_TICK = 2;

  /** The tree has this long to prove a peer, before the peer is sent a long offer. */
  private static final long TREE_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** Up to this many peers all have a turn on each tick. Of more, one has. */
  private static final int FEW_PEERS = 8;

  /** Of more than this many, one has a turn every few ticks: each has many ways into the tree. */
  private static final int MANY_PEERS = 64;

  private static final int TICKS_A_TURN = 3;

  /** A proof is out of date if it lacks a drop that has been in the log for so many ticks. */
  private static final int TICKS_TO_PROVE = 6;

  /** It sets out to prove no more peers of its own accord, while it is busy with this many. */
  private static final int MOST_DOUBTED = 8;

  /** A peer that has shown nothing for this many ticks is left to its turn. */
  private static final int MOST_TRIES = 12;

  /**
   * A server is not told that drops are lost while they are younger than this, since they may be on
   * their way to it. With a tick and the usual deadline, that is still within their 2 s.
   */
  private static final long IN_FLIGHT_NANOS = MILLISECONDS.toNanos(1200);

  /** A position that a peer is to be shown to have heard. */
  private static final class Aim {
    long position;
    long longOfferNanos;
    int tries;
  }

  private final Members members;
  private final DropFrames frames;
  private final DropLog log;
  private final DropIntake intake;
  private final DropBatches batches;
  private final Map<Peer, Aim> aims = new LinkedHashMap<>();
  private final Set<Peer> untried = new LinkedHashSet<>();

  /** The log's position at each of the last ticks. */
  private final long[] positions = new long[TICKS_TO_PROVE];

  private final Rota rota;
  private int ticks;
  private int longOffersLeft = LONG_OFFERS_A_TICK;

  DropOffers(
      Members members, DropFrames frames, DropLog log, DropIntake intake, DropBatches batches) {
    this.members = members;
    this.frames = frames;
    this.log = log;
    this.intake = intake;
    this.batches = batches;
    this.rota = new Rota(members, peer -> true);
  }

  /** Keeps at a peer until it has shown that it has heard up to a position. */
  void insist(Peer peer, long position, long nowNanos) {
    if (peer.hearing.through() < position && members.get(peer.name) == peer) {
      aim(peer, position, nowNanos + TREE_PATIENCE_NANOS);
    }
  }

  /** Does the same for a peer that is new or is back. When many come, the tree serves the rest. */
  void met(Peer peer, long nowNanos) {
    if (aims.size() < MANY_PEERS) {
      insist(peer, log.position(), nowNanos);
    }
  }

  /** Does the same for a peer that is known to lack drops, and is not left to the tree. */
  void repair(Peer peer) {
    if (peer.hearing.through() < log.position()) {
      aim(peer, isAimedAt(peer) ? 0 : log.position(), Long.MIN_VALUE);
    }
  }

  /** Takes a peer that has just shown how far it has heard, and returns whether it is behind. */
  boolean review(Peer peer, long nowNanos) {
    long dueToBeProved = positions[ticks % TICKS_TO_PROVE];
    if (peer.hearing.through() < dueToBeProved
        && aims.size() < MOST_DOUBTED
        && !aims.containsKey(peer)) {
      insist(peer, dueToBeProved, nowNanos);
      return true;
    }
    return false;
  }

  private void aim(Peer peer, long position, long longOfferNanos) {
    Aim aim = aims.get(peer);
    if (aim == null || peer.hearing.through() >= aim.position) {
      aim = new Aim();
      aim.longOfferNanos = longOfferNanos;
      aims.put(peer, aim);
      untried.add(peer);
    }
    aim.position = Math.max(aim.position, position);
    if (longOfferNanos < aim.longOfferNanos) {
      aim.longOfferNanos = longOfferNanos;
      untried.add(peer);
    }
  }

  private boolean isAimedAt(Peer peer) {
    Aim aim = aims.get(peer);
    return aim != null && peer.hearing.through() < aim.position;
  }

  /** Returns whether {@link #flush} has anything to do. */
  boolean isDue() {
    return !untried.isEmpty();
  }

  void flush(long nowNanos) {
    untried.stream().filter(this::isAimedAt).forEach(peer -> approach(peer, nowNanos));
    untried.clear();
  }

  /** Returns the peers whose turn it was. */
  Collection<Peer> tick(long nowNanos) {
    positions[ticks++ % TICKS_TO_PROVE] = log.position();
    ticks %= TICKS_TO_PROVE;
    longOffersLeft = LONG_OFFERS_A_TICK;
    untried.clear();
    aims.entrySet()
        .removeIf(
            it ->
                !isAimedAt(it.getKey())
                    || members.get(it.getKey().name) != it.getKey()
                    || it.getValue().tries++ >= MOST_TRIES);
    aims.keySet().forEach(peer -> approach(peer, nowNanos));
    Collection<Peer> turns = takeTurns();
    turns.stream().filter(peer -> !aims.containsKey(peer)).forEach(it -> approach(it, nowNanos));
    return turns;
  }

  private Collection<Peer> takeTurns() {
    int peers = members.peers().size();
    if (peers <= FEW_PEERS) {
      return members.peers();
    }
    Peer next = peers <= MANY_PEERS || ticks % TICKS_A_TURN == 0 ? rota.next() : null;
    return next == null ? List.of() : List.of(next);
  }

  /** Makes an offer, or asks for marks if that would be long and may not be needed. */
  void approach(Peer peer, long nowNanos) {
    Exchange exchange = peer.hearing.exchange;
    if (exchange.through == log.position()) {
      return;
    }
    if (!DropFrames.areKnownTo(peer)
        || exchange.unanswered > 0
        || !log.manyGrewAfter(exchange.through, FEW_STREAMS)
        || takesLongOffer(peer, nowNanos)) {
      offer(peer, nowNanos);
    } else {
      batches.hail(peer, nowNanos);
    }
  }

  private boolean takesLongOffer(Peer peer, long nowNanos) {
    Aim aim = aims.get(peer);
    return aim != null
        && (aim.longOfferNanos == Long.MIN_VALUE
            || (nowNanos >= aim.longOfferNanos && longOffersLeft-- > 0));
  }

  /** A server that owes an answer is offered nothing new, until it answers such a probe. */
  private void offer(Peer peer, long nowNanos) {
    Exchange exchange = peer.hearing.exchange;
    boolean probe = exchange.unanswered++ > 0;
    ByteBuffer out =
        DropFrames.areKnownTo(peer)
            ? frames.begin(MessageKind.DROP, DropFrames.OFFER, peer, nowNanos)
            : frames.beginPlain(MessageKind.DROP, DropFrames.PLAIN_OFFER, nowNanos);
    out.putLong(probe ? 0 : log.position());
    if (!probe) {
      for (Stream stream : log.grownAfter(exchange.through)) {
        out = frames.frame.room(3 * Long.BYTES);
        out.putLong(stream.id).putLong(stream.newest).putLong(stream.lost);
      }
    }
    frames.send(peer);
  }

  /** Finishes and sends the answer to an offer, whose heading has been written. */
  void answer(Peer peer, ByteBuffer offered, long nowNanos) {
    frames.frame.room(Long.BYTES).putLong(offered.getLong());
    while (offered.hasRemaining()) {
      long streamId = offered.getLong();
      long newest = offered.getLong();
      long lost = offered.getLong();
      long heard = log.heard(streamId);
      if (heard < newest) {
        boolean asks = intake.asksFor(streamId, lost, nowNanos);
        ByteBuffer out = frames.frame.room(2 * Long.BYTES + 1);
        out.putLong(streamId).putLong(heard).put((byte) (asks ? 1 : 0));
      }
    }
    frames.send(peer);
  }

  /** Takes an answer that is from the process which now has the peer's name. */
  void onAnswer(Peer peer, ByteBuffer in, long nowNanos) {
    Exchange exchange = peer.hearing.exchange;
    long through = Math.min(in.getLong(), log.position());
    if (through == 0 && exchange.unanswered <= 1) {
      return; // Another probe's answer has already led to an offer.
    }
    boolean probed = through == 0;
    exchange.unanswered = 0;
    List<DropRun> missed = new ArrayList<>();
    while (in.hasRemaining()) {
      Stream stream = log.stream(in.getLong());
      long heard = in.getLong();
      boolean asked = in.get() != 0;
      through = Math.min(through, stream == null ? 0 : stream.positionBefore(heard));
      if (asked && stream != null && !mayBeInFlight(stream, heard, exchange, nowNanos)) {
        missed.add(stream.after(heard));
      }
    }
    exchange.through = Math.max(exchange.through, through);
    frames.sendRuns(peer, missed, DropFrames.PLAIN_MISSED, nowNanos);
    if (probed || (!missed.isEmpty() && (isAimedAt(peer) || !DropFrames.areKnownTo(peer)))) {
      approach(peer, nowNanos);
    }
  }

  private static boolean mayBeInFlight(Stream stream, long heard, Exchange with, long nowNanos) {
    return heard < stream.lost
        && stream.section.dates.earliestAfter(with.through) > nowNanos - IN_FLIGHT_NANOS;
  }
}
