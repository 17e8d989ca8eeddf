package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.peer.DropBatches.Batch;
import io.tailblame.internal.peer.DropFrames.Heading;
import io.tailblame.internal.peer.DropIntake.Logged;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Spreads drops through the fleet. If the feed does not name a dropped key, any server that holds
 * the key would otherwise go on serving the old value, or hand it back. Guarded by the pool's lock.
 *
 * <p>Every server keeps every drop in its {@link DropLog}, whether or not it has the backend. New
 * drops travel in {@link DropBatches} along a tree, so a server sends as few frames in a large
 * fleet as in a small one. That is only for speed. Two rules make it certain:
 *
 * <ol>
 *   <li>A peer that has not shown that it has heard the log is {@linkplain DropOffers offered} it,
 *       and is sent what it lacks. So a drop crosses any chain of servers that can reach each
 *       other, whoever made it.
 *   <li>A server trusts another's value only as far as that one has shown that it has heard the
 *       key's drops: see {@link PooledBackend#trustedUntilNanos}. Each reply shows that by its
 *       {@link Marks}. So a server that has heard a drop never gets the old value back, and no drop
 *       needs to be made twice.
 * </ol>
 *
 * <p>A dropped value serves out its 2 s only as far as {@link DropFrames} prove the drop's age. See
 * journal/drop-tree.md.
 */
final class DropNews {
  /** In a reply, this comes in the place of an {@link Outcome}'s index, before marks. */
  private static final short MARKS_FOLLOW = -1;

  private static final long NOT_DUE = Long.MAX_VALUE;

  final DropLog log;
  final DropReceipts receipts;
  final DropFrames frames;

  private final Members members;
  private final PeerNetwork network;
  private final LongConsumer flushIn;
  private final Clock clock;
  private final Marks marks = new Marks();
  private final KeptDrops kept;
  private final DropIntake intake;
  private final DropBatches batches;
  private final DropOffers offers;
  private final DropKeepers keepers;
  private final PlainDrops plain;

  private BackendTable backends = new BackendTable(List.of());
  private Collection<Peer> turns = List.of();
  private long flushDueNanos = NOT_DUE;
  private boolean closed;

  /**
   * Starts with the drops that the last process kept for backends that are not open yet.
   *
   * @param flushIn calls {@link #flush} after a delay
   */
  DropNews(
      Members members,
      PeerNetwork network,
      Frame frame,
      LongConsumer flushIn,
      DiskTier disks,
      Clock clock) {
    this.members = members;
    this.network = network;
    this.flushIn = flushIn;
    this.clock = clock;
    this.log = new DropLog(members.self.run ^ Key.of(members.self.name).hash());
    this.frames = new DropFrames(frame, network, log, marks, clock);
    this.kept = new KeptDrops(log, disks, clock.nanos());
    this.intake = new DropIntake(log, kept);
    this.batches = new DropBatches(members, frames, log, marks);
    this.offers = new DropOffers(members, frames, log, intake, batches);
    this.receipts = new DropReceipts(members, frames, batches);
    this.keepers = new DropKeepers(members, log, disks, () -> flushIn.accept(0));
    this.plain = new PlainDrops(members, frames, log, offers);
  }

  /** Names all this server's backends, pooled or not. */
  void setBackends(BackendTable all, long nowNanos) {
    backends = all;
    kept.retainOnly(all, nowNanos);
  }

  /** Brings a backend's entries up to date with the log, and the log with the drops they kept. */
  void open(PooledBackend backend, long nowNanos) {
    backend.dropDates = log.section(backend.nameId).dates;
    boolean untold = backend.hasUntoldDrops();
    kept.load(backend, backend.keptDrops(), nowNanos);
    if (untold) {
      announce(backend.nameId, Drop.untimed(Wildcards.EVERYTHING, nowNanos), nowNanos);
    }
    kept.begin(backend, nowNanos);
    planFlush(nowNanos);
  }

  /** Adds a drop that has been applied here. */
  void announce(long backendId, Drop drop, long nowNanos) {
    Stream stream = log.addOwn(backendId, drop);
    DropRun run =
        new DropRun(
            backendId, stream.id, stream.newest - 1, false, stream.lostNanos, List.of(drop));
    kept.add(List.of(run), nowNanos);
    if (closed) {
      return;
    }
    keepers.made(stream, nowNanos);
    batches.add(run, log.id, log.position() - 1, log.position(), nowNanos);
    receipts.made(stream, nowNanos);
    plain.made(stream, nowNanos);
    sendOrPlan(nowNanos);
  }

  private void sendOrPlan(long nowNanos) {
    if (nowNanos >= batches.dueNanos()) {
      sendBatches(nowNanos);
    }
    planFlush(nowNanos);
  }

  private void sendBatches(long nowNanos) {
    batches.flush(nowNanos);
    plain.flush(nowNanos);
  }

  private void planFlush(long nowNanos) {
    long dueNanos = Math.max(nowNanos, batches.dueNanos());
    if (offers.isDue()) {
      dueNanos = Math.min(dueNanos, nowNanos + DropBatches.SHORTEST_PERIOD_NANOS);
    }
    if (receipts.isAwaited()) {
      dueNanos = Math.min(dueNanos, nowNanos + DropWitnesses.PATIENCE_NANOS);
    }
    if (dueNanos < flushDueNanos && !closed) {
      flushDueNanos = dueNanos;
      flushIn.accept(dueNanos - nowNanos);
    }
  }

  void flush(long nowNanos) {
    keepers.takeAnswers(
        (peer, number) -> {
          frames.beginPlain(MessageKind.DROPS_HEARD, DropFrames.KEEP, nowNanos).putLong(number);
          network.send(peer, frames.frame);
        });
    if (closed) {
      return;
    }
    // A timer may fire a little early.
    if (flushDueNanos - nowNanos < DropBatches.SHORTEST_PERIOD_NANOS / 2) {
      flushDueNanos = NOT_DUE;
    }
    offers.flush(nowNanos);
    receipts.chase(nowNanos);
    sendOrPlan(nowNanos);
  }

  long position() {
    return log.position();
  }

  /**
   * Returns whether a peer has shown that it has heard every drop up to a position. If it has not,
   * this server keeps at it for a few seconds, and sends it what it lacks.
   */
  boolean hasHeard(Peer peer, long position) {
    long nowNanos = clock.nanos();
    offers.insist(peer, position, nowNanos);
    planFlush(nowNanos);
    return peer.hearing.through() >= position;
  }

  /** Sends a peer that is known to be behind what it lacks, without leaving that to the tree. */
  void bringUpToDate(Peer peer) {
    offers.repair(peer);
    planFlush(clock.nanos());
  }

  /** Takes a peer that is new, or is back. */
  void met(Peer peer) {
    plain.met(peer);
    long nowNanos = clock.nanos();
    offers.met(peer, nowNanos);
    planFlush(nowNanos);
  }

  /**
   * Returns the few peers that this server tells, if news that every server repeats is to reach the
   * whole fleet: its neighbours in the tree, the peers whose turn it is, and those that know no
   * tree.
   */
  Collection<Peer> audience() {
    Set<Peer> audience = new LinkedHashSet<>(batches.neighbours());
    audience.addAll(turns);
    audience.addAll(plain.peers());
    return audience;
  }

  /** Returns whether it has gained a neighbour in the tree since the last call. */
  boolean takeNewNeighbour() {
    return batches.takeNewNeighbour();
  }

  /** Returns what a reply to an ask that arrives now should show, if the asker can read that. */
  Marks.Held proofFor(String asker) {
    Marks.Held held = marks.held();
    Peer peer = held.marks().isEmpty() ? null : members.get(asker);
    return peer != null && peer.isCurrent() ? held : Marks.Held.NONE;
  }

  /** Adds a proof to a reply, ahead of its outcomes. */
  static void writeProof(Marks.Held held, Frame reply) {
    if (!held.marks().isEmpty()) {
      reply.room(Short.BYTES).putShort(MARKS_FOLLOW);
      held.writeTo(reply);
    }
  }

  /**
   * Reads a reply's proof, if it has one. Returns how far the peer had heard as the ask arrived.
   */
  long readProof(Peer peer, long askedNanos, ByteBuffer reply, long nowNanos) {
    long through = 0;
    if (reply.remaining() > Short.BYTES && reply.getShort(reply.position()) == MARKS_FOLLOW) {
      short unused = reply.getShort();
      through = marks.reach(Marks.Held.read(reply));
    }
    Exchange exchange = peer.hearing.exchange;
    if (askedNanos >= exchange.sinceNanos) {
      exchange.through = Math.max(exchange.through, through);
    }
    if (offers.review(peer, nowNanos)) {
      planFlush(nowNanos);
    }
    return through;
  }

  boolean hasDropsOnlyHere() {
    return receipts.anyIsUnsent();
  }

  /**
   * Sends the drops that may await the next batch to two servers, one of another zone, so that they
   * outlive a crash of this server or of its zone.
   */
  void sendAhead(long nowNanos) {
    if (!closed && receipts.anyIsUnsent()) {
      if (!receipts.sendAhead(nowNanos)) {
        sendBatches(nowNanos);
      }
      planFlush(nowNanos);
    }
  }

  /** See {@link DropReceipts#await}. */
  void awaitReceipts(Consumer<Boolean> done, long nowNanos) {
    receipts.await(done);
    planFlush(nowNanos);
  }

  /** See {@link DropConfirmer.Peers#askToKeepDrops}. */
  boolean askToKeep(Runnable done, long nowNanos) {
    Peer keeper = closed ? null : keepers.choose();
    if (keeper == null) {
      return false;
    }
    frames.sendRuns(keeper, keepers.takeUnasked(), DropFrames.PLAIN_NEW, nowNanos);
    frames.beginPlain(MessageKind.DROP, DropFrames.KEEP, nowNanos);
    keepers.writeRequest(frames.frame, done, nowNanos);
    frames.send(keeper);
    return true;
  }

  /** Returns a backend's part of the log, for the next pool that it joins. */
  byte[] save(PooledBackend backend, long nowNanos) {
    return kept.save(backend, nowNanos);
  }

  /** Sends what is unsent. Later drops are only logged, for the next process to tell. */
  void close(long nowNanos) {
    sendAhead(nowNanos);
    sendBatches(nowNanos);
    kept.mark(nowNanos);
    backends = new BackendTable(List.of());
    closed = true;
  }

  void tick(long nowNanos) {
    intake.tick(nowNanos);
    kept.tick(nowNanos);
    batches.tick(nowNanos);
    receipts.tick(nowNanos);
    turns = offers.tick(nowNanos);
    plain.tick(nowNanos);
    sendOrPlan(nowNanos);
  }

  /** Takes a frame of any kind that is about drops. */
  void receive(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    if (closed) {
      return; // Its entries would not hear.
    }
    Peer member = members.get(from);
    Peer peer = member == null ? new Peer(from) : member;
    long logId = in.getLong();
    byte form = in.get();
    if (logId == 0) {
      onPlain(peer, kind, form, in.getLong(), in, nowNanos);
    } else if (kind == MessageKind.DROP) {
      onFrame(peer, form, frames.read(peer, logId, in, nowNanos), in, nowNanos);
    } else {
      onAnswer(peer, form, frames.read(peer, logId, in, nowNanos), in, nowNanos);
    }
    if (member != null) {
      receipts.heardLog(member, nowNanos);
      boolean unused = offers.review(member, nowNanos);
    }
    sendOrPlan(nowNanos);
  }

  private void onFrame(Peer peer, byte form, Heading heading, ByteBuffer in, long nowNanos) {
    switch (form) {
      case DropFrames.BATCH -> onBatch(peer, heading, in, nowNanos);
      case DropFrames.OFFER -> {
        frames.begin(MessageKind.DROPS_HEARD, form, peer, nowNanos);
        offers.answer(peer, in, nowNanos);
      }
      case DropFrames.RUNS -> {
        List<DropRun> runs = PackedRuns.readAll(in, heading.wayNanos(), nowNanos);
        take(runs, heading.logId(), false, nowNanos);
        frames.begin(MessageKind.DROPS_HEARD, form, peer, nowNanos);
        for (DropRun run : runs) {
          ByteBuffer out = frames.frame.room(2 * Long.BYTES);
          out.putLong(run.streamId()).putLong(log.heard(run.streamId()));
        }
        frames.send(peer);
      }
      default -> throw new IllegalArgumentException("there is no frame of drops of form " + form);
    }
  }

  private void onBatch(Peer peer, Heading heading, ByteBuffer in, long nowNanos) {
    Batch batch = Batch.read(heading, in);
    List<DropRun> runs = PackedRuns.readAll(in, heading.wayNanos(), nowNanos);
    boolean whole = take(runs, heading.logId(), true, nowNanos);
    if (isMember(peer)) {
      batches.onBatch(peer, heading, batch, whole, nowNanos);
      if (batch.reportsGap()) {
        offers.repair(peer);
      }
    }
  }

  private boolean isMember(Peer peer) {
    return members.get(peer.name) == peer;
  }

  /**
   * Returns whether the log now has all the runs. Old drops that were sent directly are not passed
   * on, since they may be many and most neighbours have them. The rest find a gap.
   */
  private boolean take(List<DropRun> runs, long source, boolean ofBatch, long nowNanos) {
    if (runs.isEmpty()) {
      return true;
    }
    for (Logged each : intake.take(runs, backends, nowNanos)) {
      List<Drop> drops = each.run().drops();
      if (ofBatch || (!drops.isEmpty() && drops.get(0).madeNanos() > nowNanos - Lease.NANOS)) {
        long from = each.cameEarly() ? 0 : source;
        batches.add(each.run(), from, each.before(), each.after(), nowNanos);
      }
    }
    keepers.review(nowNanos);
    for (DropRun run : runs) {
      if (log.heard(run.streamId()) < run.through()) {
        return false;
      }
    }
    return true;
  }

  private void onAnswer(Peer peer, byte form, Heading heading, ByteBuffer in, long nowNanos) {
    if (!heading.isCurrent() || !isMember(peer)) {
      return;
    }
    if (form == DropFrames.OFFER) {
      offers.onAnswer(peer, in, nowNanos);
      return;
    }
    while (in.hasRemaining()) {
      Stream stream = log.stream(in.getLong());
      long heard = in.getLong();
      if (stream != null) {
        receipts.heard(peer, stream, heard, nowNanos);
      }
    }
  }

  private void onPlain(
      Peer peer, MessageKind kind, byte form, long sentNanos, ByteBuffer in, long nowNanos) {
    if (kind == MessageKind.DROPS_HEARD) {
      if (form == DropFrames.KEEP) {
        keepers.onAnswer(in.getLong());
      } else if (form != DropFrames.PLAIN_OFFER) {
        plain.onAnswer(peer, nowNanos - sentNanos, in, receipts, nowNanos);
      } else if (isMember(peer) && sentNanos >= peer.hearing.exchange.sinceNanos) {
        offers.onAnswer(peer, in, nowNanos);
      }
      return;
    }
    long heldUpNanos = peer.hearing.lag.take(sentNanos, nowNanos);
    if (form == DropFrames.KEEP) {
      keepers.onRequest(peer.name, in, nowNanos);
    } else if (form == DropFrames.PLAIN_OFFER) {
      frames.beginPlain(MessageKind.DROPS_HEARD, form, sentNanos);
      offers.answer(peer, in, nowNanos);
    } else {
      DropRun run = DropRun.read(in, nowNanos).heldUpFor(heldUpNanos);
      take(List.of(run), 0, false, nowNanos);
      if (form != DropFrames.PLAIN_OVERDUE) {
        plain.acknowledge(peer, form, sentNanos, run);
      }
    }
  }
}
