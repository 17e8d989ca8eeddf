package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Quarantine;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.internal.peer.Inquiry.Answer;
import io.tailblame.internal.peer.Inquiry.Result;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks each peer for its {@link Standing}, and decides from the answers when this server may rely
 * on what it holds, and when its disk may confirm a drop. Guarded by the pool's lock. See
 * docs/internals/drops.md. A question and its answer are
 *
 * <pre>
 * version 8 | form 1 | time 8 | the asker's standing | its process 8 | wants a proof 1
 * version 8 | form 1 | that time | that standing | the answerer's | the proof, if wanted
 * </pre>
 *
 * <p>The asker's standing only prompts a receiver that knows another to ask again. A proof is a
 * roll, streams (id 8, newest number 8) and verdicts, each after its length (4). Release 0.9.0
 * gives version 0, and only its lineage for a standing. It answers with whether it has a disk (1)
 * and, while it waits, its roll. That proves nothing.
 */
final class RollCall {
  private static final byte FORM = 4;
  private static final long VERSION = 1;

  /** A server with no disk gives its entries up if a peer is still missing after this long. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  /** Peers that come within this time of each other share one write of the roll. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(2);

  final UnreadDrops unread;

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final DropLog log;
  private final SpotCheckNews verdicts;
  private final DiskTier disks;
  private final Quarantine quarantine;
  private final Roll roll;
  private final LongConsumer flushIn;
  private final Clock clock;
  private final AtomicBoolean flushDue = new AtomicBoolean();

  private @Nullable Inquiry afterRestart;
  private @Nullable Inquiry afterPause;

  /** The peers that it had when it was last running and up to date. */
  private Collection<Peer> lastPeers = List.of();

  /** Whether the fleet is known to wait for this server, and since when that is in doubt if not. */
  private boolean listed;

  private long doubtedNanos;

  /** The answer to an earlier question is out of date. */
  private long askSinceNanos;

  /** Takes what calls {@link #flush} after a delay, and may itself be called on any thread. */
  RollCall(
      Members members,
      PeerNetwork network,
      Frame frame,
      DropLog log,
      SpotCheckNews verdicts,
      DiskTier disks,
      LongConsumer flushIn,
      Clock clock) {
    long nowNanos = clock.nanos();
    this.clock = clock;
    this.unread = new UnreadDrops(clock);
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.log = log;
    this.verdicts = verdicts;
    this.disks = disks;
    this.quarantine = disks.quarantine;
    this.flushIn = flushIn;
    this.roll = new Roll(disks, members, log, this::flushSoon, nowNanos);
    this.doubtedNanos = nowNanos;
    this.askSinceNanos = nowNanos;
    if (quarantine.isClosed()) {
      afterRestart = Inquiry.afterRestart(roll.inherited, members.self.name, disks, nowNanos);
    }
    disks.noteInFleet(false);
    review(nowNanos);
  }

  /** Any thread may call it. */
  private void flushSoon() {
    if (!flushDue.getAndSet(true)) {
      flushIn.accept(GATHER_NANOS);
    }
  }

  void tick(long nowNanos) {
    if (unread.tick(nowNanos, !members.peers().isEmpty())) {
      afterPause = Inquiry.afterPause(lastPeers, members.self.name, nowNanos);
      askSinceNanos = nowNanos;
      boolean suspended = clock.wokeNanos() > nowNanos - PATIENCE_NANOS;
      doubtIfOutvoted(suspended ? clock.sleptNanos() : 0, nowNanos);
    } else if (!unread.areLikely(nowNanos)) {
      afterPause = null;
      lastPeers = members.peers();
    }
    members.peers().stream().filter(members::hasTurn).forEach(it -> it.hearing.owesAnswer = false);
    flush(nowNanos);
  }

  void flush(long nowNanos) {
    flushDue.set(false);
    review(nowNanos);
    if (!quarantine.isClosed()) {
      keepRoll(nowNanos);
    }
    members.peers().forEach(peer -> askIfDue(peer, nowNanos));
  }

  /** A question may have been lost with the link. */
  void lostLinkTo(String name) {
    Peer peer = members.get(name);
    if (peer != null && peer.hearing.owesAnswer) {
      peer.hearing.owesAnswer = false;
      flushSoon();
    }
  }

  /** Ends each inquiry that the answers and the log now settle. */
  void review(long nowNanos) {
    Inquiry paused = afterPause;
    if (paused != null && paused.settle(log) == Result.PROVED) {
      afterPause = null;
      unread.caughtUp();
      flushSoon();
    }
    Inquiry restarted = afterRestart;
    if (restarted != null) {
      Result result = restarted.settle(log);
      long patienceNanos = disks.hasDisk() ? Roll.DISK_PATIENCE_NANOS : PATIENCE_NANOS;
      if (result != Result.UNSETTLED || nowNanos - restarted.beganNanos > patienceNanos) {
        endQuarantine(restarted, result == Result.PROVED, nowNanos);
      }
    }
  }

  private void endQuarantine(Inquiry inquiry, boolean proved, long nowNanos) {
    afterRestart = null;
    if (proved) {
      quarantine.open();
      roll.inherit(nowNanos);
      listed = true;
    } else {
      quarantine.giveUp();
    }
    inquiry.heard().forEach(peer -> roll.list(peer, nowNanos));
    roll.update(nowNanos);
    flushSoon();
  }

  /** A server that no peer will list takes itself for the whole fleet in the end. */
  private void keepRoll(long nowNanos) {
    doubtIfOutvoted(0, nowNanos);
    roll.update(nowNanos);
    listed =
        listed
            || nowNanos - doubtedNanos > Roll.DISK_PATIENCE_NANOS
            || startsAFleet()
            || (!roll.isOutvoted(nowNanos) && isListedByAPeer());
    if (listed || !roll.isEmpty()) {
      roll.save(nowNanos);
    }
    disks.noteInFleet(listed);
  }

  private boolean startsAFleet() {
    return roll.inherited.isEmpty()
        && roll.isEmpty()
        && members.peers().isEmpty()
        && !disks.expectsPeers.getAsBoolean();
  }

  private void doubtIfOutvoted(long uncountedNanos, long nowNanos) {
    if (listed && disks.hasDisk() && roll.isOutvoted(nowNanos + uncountedNanos)) {
      listed = false;
      doubtedNanos = nowNanos;
      askSinceNanos = nowNanos;
    }
  }

  /** New servers may list each other, but not while most of those in their file are unmet. */
  private boolean isListedByAPeer() {
    List<Standing> listers =
        members.peers().stream()
            .filter(peer -> peer.hearing.askedNanos >= doubtedNanos)
            .map(peer -> peer.hearing.standing)
            .filter(standing -> standing.vouches() && standing.listsYou())
            .toList();
    boolean enough = !roll.inherited.isEmpty() || 2 * (listers.size() + 1) >= disks.serversInFile;
    return listers.stream().anyMatch(standing -> enough || standing.isListed());
  }

  private Standing standingFor(String peer, long nowNanos) {
    boolean vouches = !quarantine.isClosed() && !unread.areLikely(nowNanos);
    return new Standing(disks.lineage.name(), disks.hasDisk(), vouches, roll.lists(peer), listed);
  }

  /** Takes note of a peer's ping or pong. */
  void met(Peer peer, long nowNanos) {
    roll.takeStatus(peer);
    askIfDue(peer, nowNanos);
  }

  private void askIfDue(Peer peer, long nowNanos) {
    Hearing hearing = peer.hearing;
    Standing own = standingFor(peer.name, nowNanos);
    if (Roll.isRunning(peer, nowNanos)
        && !hearing.owesAnswer
        && (hearing.askedNanos < askSinceNanos
            || !hearing.told.equals(own)
            || roll.needsAnswer(peer, nowNanos))) {
      hearing.owesAnswer = true;
      begin(MessageKind.DROP, VERSION, nowNanos);
      own.writeTo(frame);
      boolean wantsProof = afterRestart != null || afterPause != null;
      frame.room(Long.BYTES + 1).putLong(process(members.self)).put((byte) (wantsProof ? 1 : 0));
      network.send(peer.name, frame);
    }
  }

  private static long process(Peer self) {
    return self.run >>> Integer.SIZE;
  }

  /** Returns whether a frame about drops is a question or an answer, and leaves it unread. */
  static boolean owns(ByteBuffer in) {
    return in.remaining() > Long.BYTES && in.get(in.position() + Long.BYTES) == FORM;
  }

  void receive(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    boolean isOld = in.getLong() == 0;
    byte unusedForm = in.get();
    long sentNanos = in.getLong();
    Peer peer = members.get(from);
    if (kind == MessageKind.DROP && isOld) {
      answerOldPeer(from, peer, sentNanos, in.getInt());
    } else if (kind == MessageKind.DROP) {
      answer(from, peer, sentNanos, in, nowNanos);
    } else if (peer != null && sentNanos >= peer.hearing.sinceNanos && sentNanos <= nowNanos) {
      if (isOld) {
        takeOldAnswer(peer, sentNanos, in, nowNanos);
      } else {
        takeAnswer(peer, sentNanos, in, nowNanos);
      }
      flushSoon();
    }
  }

  private void answer(String to, @Nullable Peer peer, long sentNanos, ByteBuffer in, long nanos) {
    Standing theirs = Standing.read(in);
    long process = in.getLong();
    Standing own = standingFor(to, nanos);
    begin(MessageKind.DROPS_HEARD, VERSION, sentNanos);
    theirs.writeTo(frame);
    own.writeTo(frame);
    if (in.get() != 0) {
      ByteBuffer passedOn = own.vouches() ? ByteBuffer.allocate(0) : disks.lineage.roll();
      frame.room(Integer.BYTES + passedOn.remaining()).putInt(passedOn.remaining()).put(passedOn);
      long heard = peer != null && peer.hearing.process == process ? peer.hearing.through() : 0;
      Collection<Stream> streams = log.grownAfter(heard);
      frame.room(Integer.BYTES).putInt(streams.size());
      streams.forEach(it -> frame.room(2 * Long.BYTES).putLong(it.id).putLong(it.newest));
      verdicts.writeAll(nanos);
    }
    network.send(to, frame);
    if (peer != null && !peer.hearing.standing.equals(theirs)) {
      askAgain(peer);
    }
  }

  private void askAgain(Peer peer) {
    peer.hearing.askedNanos = Long.MIN_VALUE;
    flushSoon();
  }

  private void takeAnswer(Peer peer, long sentNanos, ByteBuffer in, long nanos) {
    peer.hearing.told = Standing.read(in);
    peer.hearing.standing = Standing.read(in);
    peer.hearing.askedNanos = sentNanos;
    peer.hearing.owesAnswer = false;
    if (!in.hasRemaining()) {
      return;
    }
    ByteBuffer passedOn = ByteBuffer.wrap(Frame.readBytes(in, in.getInt(), Integer.MAX_VALUE));
    if (passedOn.remaining() % Roll.ENTRY_BYTES != 0) {
      throw new IllegalArgumentException("a peer's roll is damaged");
    }
    Map<Long, Long> streams = new HashMap<>();
    for (int count = in.getInt(); count > 0; count--) {
      streams.put(in.getLong(), in.getLong());
    }
    verdicts.hearAll(in, nanos);
    Answer answer = new Answer(peer, peer.hearing.standing, passedOn, streams);
    if (afterRestart != null) {
      afterRestart.take(answer);
    }
    if (afterPause != null && sentNanos >= afterPause.beganNanos) {
      afterPause.take(answer);
    }
  }

  private void answerOldPeer(String to, @Nullable Peer peer, long sentNanos, int itsLineage) {
    begin(MessageKind.DROPS_HEARD, 0, sentNanos)
        .putInt(itsLineage)
        .putInt(disks.lineage.name())
        .put((byte) (disks.hasDisk() ? 1 : 0));
    if (quarantine.isClosed()) {
      frame.room(disks.lineage.roll().remaining()).put(disks.lineage.roll());
    }
    network.send(to, frame);
    if (peer != null && peer.hearing.standing.lineage() != itsLineage) {
      askAgain(peer);
    }
  }

  /** Such a peer does not say when its wait ends, so it is asked on each turn until it has. */
  private void takeOldAnswer(Peer peer, long sentNanos, ByteBuffer in, long nowNanos) {
    int toldLineage = in.getInt();
    int lineage = in.getInt();
    boolean hasDisk = in.get() != 0;
    boolean waits = in.hasRemaining();
    peer.hearing.standing = new Standing(lineage, hasDisk, !waits, !waits, !waits);
    if (!waits && toldLineage == disks.lineage.name()) {
      peer.hearing.askedNanos = sentNanos;
      peer.hearing.told = standingFor(peer.name, nowNanos);
    }
    if (afterRestart != null) {
      if (waits) {
        afterRestart.take(
            new Answer(peer, Standing.UNKNOWN, ByteBuffer.allocate(0), new HashMap<>()));
      } else {
        endQuarantine(afterRestart, false, nowNanos);
      }
    }
  }

  private ByteBuffer begin(MessageKind kind, long version, long sentNanos) {
    return frame.begin(kind).putLong(version).put(FORM).putLong(sentNanos);
  }
}
