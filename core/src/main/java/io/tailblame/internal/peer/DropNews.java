package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads drops through the fleet. If the feed does not name a dropped key, any server that holds
 * the key would otherwise go on serving the old value, or hand it back. Guarded by the pool's lock.
 *
 * <p>Every server keeps every drop in its {@link DropLog}, whether or not it has the backend. A new
 * drop goes at once to every other server. That is only for speed. Two rules make it certain:
 *
 * <ol>
 *   <li>On each of its {@linkplain Members#hasTurn turns}, a server is <em>offered</em> the log if
 *       it has not shown that it has heard it all. The answer says what is missing, and that is
 *       sent. So a drop crosses any chain of servers that can reach each other, whoever made it.
 *   <li>A server trusts another's value only as far as that one has shown that it has heard the
 *       key's drops: see {@link PooledBackend#trustedUntilNanos}. So a server that has heard a drop
 *       never gets the old value back, and no drop needs to be made twice.
 * </ol>
 *
 * <p>A drop's 2 s allow {@link Drop#HOP_NANOS} for each wire. If a frame's answer shows that the
 * frame may have taken longer, its drops are sent again as overdue, and then end their values at
 * once. The receiver does as much for {@link UntimedRuns}. See journal/drop-log.md.
 */
final class DropNews {
  // What a frame is, which comes after 8 unused bytes. The time at which it was sent (8 bytes)
  // follows, and an answer echoes both.

  /**
   * Has a position (8), and for each stream that has grown its id, its newest number and its last
   * lost number (8 each). The answer has the position, and for each stream that has not been heard
   * so far its id, the number heard (8 each) and whether to send the rest (1).
   */
  private static final byte OFFER = 0;

  /**
   * Has a {@link DropRun}. The answer has its stream, the numbers that bound it, and the number up
   * to which the stream has been heard (8 each). Release 0.9.0 leaves the last out.
   */
  private static final byte NEW = 1;

  /** Is the same, for drops that the receiver asked for. */
  private static final byte MISSED = 2;

  /** Has a run that was slow to arrive. There is no answer. */
  private static final byte OVERDUE = 3;

  // Form 4 is the roll call's.

  /** See {@link DropKeepers}. */
  private static final byte KEEP = 5;

  /** Drops that come closer together than this share frames. */
  private static final long FLUSH_EVERY_NANOS = MILLISECONDS.toNanos(10);

  /** In a large fleet more of them do, so that new drops take at most one frame in this time. */
  private static final long NANOS_A_FRAME = MICROSECONDS.toNanos(100);

  /**
   * A server is not told that drops are lost while they are younger than this, since they may be on
   * their way to it. With a tick and the usual deadline, that is still within their 2 s.
   */
  private static final long IN_FLIGHT_NANOS = MILLISECONDS.toNanos(1200);

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final LongConsumer flushIn;
  final DropLog log;
  private final DropIntake intake;

  private final KeptDrops kept;
  private final DropKeepers keepers;
  private final UntimedRuns untimed = new UntimedRuns();
  final DropReceipts receipts;

  /** For each of its own streams that has drops yet to be sent, the number before them. */
  private final Map<Stream, Long> unsent = new LinkedHashMap<>();

  /** The same for the drops that no other server has been sent at all. */
  private final Map<Stream, Long> onlyHere = new LinkedHashMap<>();

  private BackendTable backends = new BackendTable(List.of());
  private long flushedPosition;
  private boolean flushDue;
  private boolean offersDue;
  private boolean closed;
  private long nextFlushNanos;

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
      long nowNanos) {
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.flushIn = flushIn;
    this.log = new DropLog(members.self.run ^ Key.of(members.self.name).hash());
    this.kept = new KeptDrops(log, disks, nowNanos);
    this.intake = new DropIntake(log, kept);
    this.receipts = new DropReceipts(members);
    this.keepers = new DropKeepers(members, log, disks, () -> flushIn.accept(0));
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
      announce(backend.nameId, new Drop(Wildcards.EVERYTHING, nowNanos, Drop.MAX_HOPS), nowNanos);
    }
    kept.begin(backend, nowNanos);
    offerSoon();
  }

  /** Adds a drop that has been applied here. */
  void announce(long backendId, Drop drop, long nowNanos) {
    Stream stream = log.addOwn(backendId, drop);
    kept.add(stream.after(stream.newest - 1), nowNanos);
    if (closed) {
      return;
    }
    keepers.made(stream, nowNanos);
    receipts.made(stream);
    unsent.putIfAbsent(stream, stream.newest - 1);
    onlyHere.putIfAbsent(stream, stream.newest - 1);
    if (hasFullFrame() || nowNanos >= nextFlushNanos) {
      sendNew(nowNanos);
    } else {
      flushAfter(nextFlushNanos - nowNanos);
    }
  }

  /** Others' drops count too, since they could push unsent drops out of the log. */
  private boolean hasFullFrame() {
    return log.position() - flushedPosition >= Frame.MAX_KEYS;
  }

  /** Makes the next offers ahead of the tick, since values are refused until they are answered. */
  void offerSoon() {
    if (log.position() > 0) {
      offersDue = true;
      flushAfter(FLUSH_EVERY_NANOS);
    }
  }

  private void flushAfter(long delayNanos) {
    if (!flushDue) {
      flushDue = true;
      flushIn.accept(delayNanos);
    }
  }

  void flush(long nowNanos) {
    flushDue = false;
    keepers.takeAnswers(
        (peer, number) -> {
          begin(MessageKind.DROPS_HEARD, KEEP, nowNanos).putLong(number);
          network.send(peer, frame);
        });
    sendNew(nowNanos);
    if (offersDue) {
      tick(nowNanos);
    }
  }

  private void sendNew(long nowNanos) {
    nextFlushNanos = nowNanos + flushEveryNanos();
    unsent.forEach(
        (stream, after) -> {
          write(NEW, stream.after(after), nowNanos);
          members.peers().forEach(peer -> network.send(peer.name, frame));
        });
    unsent.clear();
    onlyHere.clear();
    flushedPosition = log.position();
  }

  private long flushEveryNanos() {
    return Math.max(FLUSH_EVERY_NANOS, members.peers().size() * NANOS_A_FRAME);
  }

  long position() {
    return log.position();
  }

  boolean hasDropsOnlyHere() {
    return !onlyHere.isEmpty();
  }

  /**
   * Sends the drops that await the next frames to a server in each of two zones, so that they
   * outlive a crash of this server or of its zone.
   */
  void sendAhead(long nowNanos) {
    List<Peer> first = members.oneOfEachZone(2);
    if (first.isEmpty()) {
      sendNew(nowNanos);
      return;
    }
    onlyHere.forEach(
        (stream, after) -> {
          write(NEW, stream.after(after), nowNanos);
          first.forEach(peer -> network.send(peer.name, frame));
        });
    onlyHere.clear();
  }

  /** See {@link DropConfirmer.Peers#askToKeepDrops}. */
  boolean askToKeep(Runnable done, long nowNanos) {
    Peer keeper = closed ? null : keepers.choose();
    if (keeper == null) {
      return false;
    }
    unsent.forEach(
        (stream, after) -> {
          write(NEW, stream.after(after), nowNanos);
          network.send(keeper.name, frame);
        });
    begin(MessageKind.DROP, KEEP, nowNanos);
    keepers.writeRequest(frame, done, nowNanos);
    network.send(keeper.name, frame);
    return true;
  }

  /** Returns a backend's part of the log, for the next pool that it joins. */
  byte[] save(PooledBackend backend, long nowNanos) {
    return kept.save(backend, nowNanos);
  }

  /** Sends what is unsent. Later drops are only logged, for the next process to tell. */
  void close(long nowNanos) {
    sendNew(nowNanos);
    kept.mark(nowNanos);
    backends = new BackendTable(List.of());
    offersDue = false;
    closed = true;
  }

  void tick(long nowNanos) {
    offersDue = false;
    intake.tick(nowNanos);
    untimed.tick(nowNanos);
    kept.tick(nowNanos);
    for (Peer peer : members.peers()) {
      Hearing hearing = peer.hearing;
      if (members.hasTurn(peer) || (hearing.through == 0 && hearing.unanswered == 0)) {
        offer(peer.name, hearing, nowNanos);
      }
    }
  }

  /** A server that owes an answer is offered nothing new, until it answers such a probe. */
  private void offer(String to, Hearing hearing, long nowNanos) {
    if (hearing.through == log.position()) {
      return;
    }
    boolean probe = hearing.unanswered++ > 0;
    begin(MessageKind.DROP, OFFER, nowNanos).putLong(probe ? 0 : log.position());
    if (!probe) {
      for (Stream stream : log.grownAfter(hearing.through)) {
        frame.room(3 * Long.BYTES).putLong(stream.id).putLong(stream.newest).putLong(stream.lost);
      }
    }
    network.send(to, frame);
  }

  /** Takes a frame of any kind that is about drops. */
  void receive(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    if (closed) {
      return; // Its entries would not hear.
    }
    Peer peer = members.get(from);
    long unused = in.getLong();
    if (kind == MessageKind.DROP) {
      onFrame(from, peer != null && !peer.inCell, in, nowNanos);
    } else {
      onAnswer(from, peer, in, nowNanos);
    }
  }

  private void onFrame(String from, boolean otherCell, ByteBuffer in, long nowNanos) {
    byte form = in.get();
    long sentNanos = in.getLong();
    if (form == OFFER) {
      begin(MessageKind.DROPS_HEARD, OFFER, sentNanos).putLong(in.getLong());
      listMissing(in, nowNanos);
      network.send(from, frame);
      return;
    }
    if (form == KEEP) {
      keepers.onRequest(from, in);
      return;
    }
    DropRun run = DropRun.read(in, form == OVERDUE ? Drop.MAX_HOPS : 1, nowNanos);
    boolean news = run.through() > log.heard(run.streamId());
    intake.take(run, backends, nowNanos);
    if (hasFullFrame()) {
      sendNew(nowNanos);
    }
    boolean forCell = otherCell && form != MISSED;
    if (news && form == MISSED && isOld(run, nowNanos)) {
      offerSoon();
    }
    if (form == OVERDUE || (news && untimed.isCatchingUp(nowNanos))) {
      endAtOnce(run, forCell, nowNanos);
    } else if (news) {
      untimed.add(new UntimedRuns.Arrival(from, forCell, run, nowNanos));
    }
    if (form != OVERDUE) {
      begin(MessageKind.DROPS_HEARD, form, sentNanos)
          .putLong(run.streamId())
          .putLong(run.after())
          .putLong(run.through())
          .putLong(log.heard(run.streamId()));
      network.send(from, frame);
    }
  }

  /** Notes that a link has closed, so that its server cannot say whether its frames were slow. */
  void lostLinkTo(String server, long nowNanos) {
    untimed.takeFrom(server).forEach(each -> endAtOnce(each.run(), each.forCell(), nowNanos));
  }

  /** Its cell is told too, since the cell may have heard those drops only from this server. */
  private void endAtOnce(DropRun run, boolean forCell, long nowNanos) {
    PooledBackend backend = backends.forDrops(run.backendId());
    if (backend != null) {
      run.overdue().applyTo(backend.freshness, run.after());
    }
    if (forCell) {
      write(OVERDUE, run, nowNanos);
      members.cellPeers().forEach(peer -> network.send(peer.name, frame));
    }
  }

  /** A younger run may only have overtaken the frames that bring it to everyone. */
  private boolean isOld(DropRun run, long nowNanos) {
    return run.drops().isEmpty()
        || nowNanos - run.drops().get(0).madeNanos() > 5 * flushEveryNanos();
  }

  private void listMissing(ByteBuffer offered, long nowNanos) {
    while (offered.hasRemaining()) {
      long streamId = offered.getLong();
      long newest = offered.getLong();
      long lost = offered.getLong();
      long heard = log.heard(streamId);
      if (heard < newest) {
        boolean asks = intake.asksFor(streamId, lost, nowNanos);
        frame.room(2 * Long.BYTES + 1).putLong(streamId).putLong(heard).put((byte) (asks ? 1 : 0));
      }
    }
  }

  private void onAnswer(String from, @Nullable Peer peer, ByteBuffer in, long nowNanos) {
    byte form = in.get();
    long sentNanos = in.getLong();
    if (form == KEEP) {
      keepers.onAnswer(in.getLong());
    } else if (form == OFFER) {
      if (peer != null && sentNanos >= peer.hearing.sinceNanos) {
        onMissing(from, peer.hearing, in, nowNanos);
        receipts.heardLog(peer);
      }
    } else {
      onRunHeard(from, peer, nowNanos - sentNanos, in, nowNanos);
    }
  }

  private void onRunHeard(
      String from, @Nullable Peer peer, long tookNanos, ByteBuffer in, long nowNanos) {
    Stream stream = log.stream(in.getLong());
    long after = in.getLong();
    long through = in.getLong();
    if (stream == null) {
      return;
    }
    if (peer != null) {
      receipts.heard(peer, stream, in.hasRemaining() ? in.getLong() : through);
    }
    if (tookNanos > Drop.HOP_NANOS && after >= stream.lost) {
      int count = (int) Math.max(0, Math.min(through - after, Frame.MAX_KEYS));
      write(OVERDUE, stream.after(after).part(0, count), nowNanos);
      network.send(from, frame);
    }
  }

  private void onMissing(String from, Hearing hearing, ByteBuffer in, long nowNanos) {
    long through = Math.min(in.getLong(), log.position());
    if (through == 0 && hearing.unanswered <= 1) {
      return; // Another probe's answer has already led to an offer.
    }
    boolean offerAgain = through == 0;
    hearing.unanswered = 0;
    while (in.hasRemaining()) {
      Stream stream = log.stream(in.getLong());
      long heard = in.getLong();
      boolean asked = in.get() != 0;
      through = Math.min(through, stream == null ? 0 : stream.positionBefore(heard));
      if (asked
          && stream != null
          && network.dropBacklogBytes(from) < DropLog.STREAM_BYTES
          && !mayBeInFlight(stream, heard, hearing, nowNanos)) {
        DropRun rest = stream.after(heard);
        for (int sent = 0; sent == 0 || sent < rest.drops().size(); sent += Frame.MAX_KEYS) {
          write(MISSED, rest.part(sent, Frame.MAX_KEYS), nowNanos);
          network.send(from, frame);
        }
        offerAgain = true;
      }
    }
    hearing.through = Math.max(hearing.through, through);
    if (offerAgain) {
      offer(from, hearing, nowNanos);
    }
  }

  private static boolean mayBeInFlight(Stream stream, long heard, Hearing hearing, long nowNanos) {
    return heard < stream.lost
        && stream.section.dates.earliestAfter(hearing.through)
            > nowNanos - IN_FLIGHT_NANOS - Drop.HOP_NANOS;
  }

  private void write(byte form, DropRun run, long nowNanos) {
    begin(MessageKind.DROP, form, nowNanos);
    run.write(frame, nowNanos);
  }

  private ByteBuffer begin(MessageKind kind, byte form, long sentNanos) {
    return frame.begin(kind).putLong(0).put(form).putLong(sentNanos);
  }
}
