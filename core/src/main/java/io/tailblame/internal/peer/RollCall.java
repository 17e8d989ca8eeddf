package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.internal.peer.Inquiry.Proof;
import io.tailblame.internal.peer.Inquiry.StreamEnd;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link Standing}s with each peer, and asks a few for proofs, for the {@link Admission}.
 * Two processes that have nothing new to say exchange nothing. Guarded by the pool's lock. See
 * docs/internals/drops.md. A question, its answer and a farewell are
 *
 * <pre>
 * version 8 | form 1 | time 8 | the asker's standing | its process 8 | wants a proof 1
 * version 8 | form 1 | that time | that standing | the answerer's, and its time 8 | any proof
 * version 8 | form 1 | time 8 | the sender's process 8 | the hash of each name on its roll 8
 * </pre>
 *
 * <p>A proof is a roll, streams (id 8, newest number 8) and verdicts, each after its length (4).
 * Release 0.9.0 gives version 0, and only its lineage for a standing. It answers with whether it
 * has a disk (1) and, while it waits, its roll. That proves nothing.
 */
final class RollCall {
  private static final byte FORM = 4;
  private static final long VERSION = 1;

  /** A farewell has this in the place of the version. */
  private static final long FAREWELL = 2;

  /**
   * A longer roll would cost too much to send to every peer, so its server is let go as if lost.
   */
  private static final int MOST_NAMES_IN_FAREWELL = 256;

  /** Peers that come within this time of each other share one write of the roll. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(2);

  /** A tick looks at this many peers, and asks at most this many for their standings. */
  private static final int PEERS_A_TICK = 64;

  /** This is just under a tick. A larger fleet's questions wait for the next lap too. */
  private static final long ANSWER_WITHIN_NANOS = MILLISECONDS.toNanos(200);

  final UnreadDrops unread;

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final DropNews drops;
  private final DropLog log;
  private final SpotCheckNews verdicts;
  private final DiskTier disks;
  private final Roll roll;
  private final Admission admission;
  private final LongConsumer flushIn;
  private final AtomicBoolean flushDue = new AtomicBoolean();

  /** The peers take turns in a random order, so that a few in a row are seldom of one zone. */
  private final Random order;

  private final Queue<Peer> lap = new ArrayDeque<>();
  private int questionsLeft = PEERS_A_TICK;

  /**
   * @param flushIn calls {@link #flush} after a delay, and may itself be called on any thread
   * @param endValues ends every value that is from before an instant
   */
  RollCall(
      Members members,
      PeerNetwork network,
      Frame frame,
      DropNews drops,
      SpotCheckNews verdicts,
      DiskTier disks,
      LongConsumer flushIn,
      LongConsumer endValues,
      Clock clock) {
    this.unread = new UnreadDrops(clock);
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.drops = drops;
    this.log = drops.log;
    this.verdicts = verdicts;
    this.disks = disks;
    this.flushIn = flushIn;
    this.order = new Random(members.self.run);
    this.roll = new Roll(disks, members.self.name, this::flushSoon);
    this.admission = new Admission(members, disks, log, roll, unread, endValues, clock);
  }

  /** Any thread may call it. */
  private void flushSoon() {
    if (!flushDue.getAndSet(true)) {
      flushIn.accept(GATHER_NANOS);
    }
  }

  void tick(long nowNanos) {
    questionsLeft = PEERS_A_TICK;
    roll.tick();
    admission.tick(nowNanos);
    flush(nowNanos);
  }

  void flush(long nowNanos) {
    flushDue.set(false);
    List<Peer> turns = nextTurns(nowNanos);
    turns.forEach(roll::list);
    admission.review(nowNanos);
    turns.forEach(peer -> askIfDue(peer, nowNanos));
  }

  /** Takes no more peers than could be asked. */
  private List<Peer> nextTurns(long nowNanos) {
    if (lap.isEmpty()) {
      List<Peer> all = new ArrayList<>(members.peers());
      Collections.shuffle(all, order);
      lap.addAll(all);
    }
    List<Peer> turns = new ArrayList<>();
    for (int left = questionsLeft; left > 0 && !lap.isEmpty(); left--) {
      Peer peer = lap.remove();
      if (members.get(peer.name) == peer && Roll.isRunning(peer, nowNanos)) {
        turns.add(peer);
      }
    }
    return turns;
  }

  /** Takes note of a peer's ping or pong. */
  void met(Peer peer, long nowNanos) {
    roll.list(peer);
    if (!roll.lists(peer.name) && !admission.isAway()) {
      flushSoon();
    }
    askIfDue(peer, nowNanos);
  }

  /** A question may have been lost with the link. */
  void lostLinkTo(String name) {
    Peer peer = members.get(name);
    if (peer != null && peer.hearing.acquaintance.owesAnswer()) {
      peer.hearing.acquaintance.overdueNanos = 0;
      Inquiry inquiry = admission.inquiry();
      if (inquiry != null) {
        inquiry.lost(peer);
      }
      flushSoon();
    }
  }

  /** Takes the news that the log may have grown. */
  void review() {
    Inquiry inquiry = admission.inquiry();
    if (inquiry != null && inquiry.awaitsDrops()) {
      flushSoon();
    }
  }

  private void askIfDue(Peer peer, long nowNanos) {
    Acquaintance known = peer.hearing.acquaintance;
    if (nowNanos < known.overdueNanos) {
      return;
    }
    Standing own = admission.standingFor(peer.name, nowNanos);
    Inquiry inquiry = admission.inquiry();
    boolean wantsProof = inquiry != null && inquiry.claimProof(peer);
    if (!wantsProof) {
      // A member's first question waits for its roll to be saved, and so is its only one.
      boolean hasNews = own.isNewsAfter(known.told) && (own.listsYou() || !admission.isSettled());
      boolean due = hasNews || known.owesAnswer() || admission.isOutOfDate(known.askedNanos);
      if (!due || questionsLeft == 0) {
        return;
      }
      questionsLeft--;
    }
    if (known.owesAnswer()) {
      members.doubt(peer, nowNanos);
    }
    known.overdueNanos = nowNanos + ANSWER_WITHIN_NANOS;
    begin(MessageKind.DROP, VERSION, nowNanos);
    own.writeTo(frame);
    frame.room(Long.BYTES + 1).putLong(process(members.self)).put((byte) (wantsProof ? 1 : 0));
    network.send(peer.name, frame);
  }

  /** Lets the peers forget this server soon, if it has begun to stop. */
  void sayFarewell(long nowNanos) {
    long[] names = roll.dependants();
    boolean leaving = members.self.phase == Phase.LEAVING;
    if (leaving && disks.hasDisk() && names.length <= MOST_NAMES_IN_FAREWELL) {
      begin(MessageKind.DROP, FAREWELL, nowNanos).putLong(process(members.self));
      Arrays.stream(names).forEach(name -> frame.room(Long.BYTES).putLong(name));
      members.peers().stream().filter(Peer::isCurrent).forEach(it -> network.send(it.name, frame));
    }
  }

  private void takeFarewell(@Nullable Peer peer, ByteBuffer in) {
    long process = in.getLong();
    if (peer != null && peer.hearing.process == process) {
      long[] names = new long[in.remaining() / Long.BYTES];
      in.asLongBuffer().get(names);
      roll.takeFarewell(peer, names);
    }
  }

  private static long process(Peer self) {
    return self.run >>> Integer.SIZE;
  }

  /** Returns whether a frame about drops is the roll call's, and leaves it unread. */
  static boolean owns(ByteBuffer in) {
    return in.remaining() > Long.BYTES && in.get(in.position() + Long.BYTES) == FORM;
  }

  void receive(String from, MessageKind kind, ByteBuffer in, long nowNanos) {
    long version = in.getLong();
    boolean isOld = version == 0;
    byte unusedForm = in.get();
    long sentNanos = in.getLong();
    Peer peer = members.get(from);
    if (version == FAREWELL) {
      takeFarewell(peer, in);
    } else if (kind == MessageKind.DROP && isOld) {
      answerOldPeer(from, peer, sentNanos, in.getInt(), nowNanos);
    } else if (kind == MessageKind.DROP) {
      answer(from, peer, sentNanos, in, nowNanos);
    } else if (peer != null && sentNanos >= peer.hearing.sinceNanos && sentNanos <= nowNanos) {
      if (isOld) {
        takeOldAnswer(peer, sentNanos, in, nowNanos);
      } else {
        takeAnswer(peer, sentNanos, in, nowNanos);
      }
      roll.list(peer);
      flushSoon();
    }
  }

  private void answer(String to, @Nullable Peer peer, long sentNanos, ByteBuffer in, long nanos) {
    Standing theirs = Standing.read(in);
    long process = in.getLong();
    Peer asker = peer != null && peer.hearing.process == process ? peer : null;
    Standing own = admission.standingFor(to, nanos);
    begin(MessageKind.DROPS_HEARD, VERSION, sentNanos);
    theirs.writeTo(frame);
    own.writeTo(frame);
    frame.room(Long.BYTES).putLong(nanos);
    boolean wantsProof = in.get() != 0;
    if (wantsProof) {
      writeProof(own, asker == null ? 0 : asker.hearing.through(), nanos);
    }
    network.send(to, frame);
    if (wantsProof && peer != null) {
      drops.bringUpToDate(peer);
    }
    if (asker != null) {
      Acquaintance known = asker.hearing.acquaintance;
      boolean news = theirs.isNewsAfter(known.standing);
      known.told = own;
      known.learn(theirs, sentNanos);
      roll.list(asker);
      if (news && !admission.isSettled()) {
        askAgain(asker, nanos); // Only an answer shows how late its news is.
      } else if (news) {
        flushSoon();
      }
    }
  }

  private void writeProof(Standing own, long heardPosition, long nowNanos) {
    ByteBuffer passedOn = own.vouches() ? ByteBuffer.allocate(0) : disks.lineage.roll();
    frame.room(Integer.BYTES + passedOn.remaining()).putInt(passedOn.remaining()).put(passedOn);
    Collection<Stream> streams = log.grownAfter(heardPosition);
    frame.room(Integer.BYTES).putInt(streams.size());
    streams.forEach(it -> frame.room(2 * Long.BYTES).putLong(it.id).putLong(it.newest));
    verdicts.writeAll(nowNanos);
  }

  private void askAgain(Peer peer, long nowNanos) {
    peer.hearing.acquaintance.overdueNanos = 0;
    askIfDue(peer, nowNanos);
  }

  private void takeAnswer(Peer peer, long sentNanos, ByteBuffer in, long nowNanos) {
    Acquaintance known = peer.hearing.acquaintance;
    Standing told = Standing.read(in);
    Standing standing = Standing.read(in);
    long givenNanos = in.getLong();
    Proof proof = in.hasRemaining() ? readProof(in, nowNanos) : null;
    known.learn(standing, givenNanos);
    known.answered(told, sentNanos);
    admission.take(peer, standing, proof, sentNanos);
    if (standing.vouches() && proof == null) {
      askIfDue(peer, nowNanos);
    }
  }

  private Proof readProof(ByteBuffer in, long nowNanos) {
    ByteBuffer passedOn = ByteBuffer.wrap(Frame.readBytes(in, in.getInt(), Integer.MAX_VALUE));
    if (passedOn.remaining() % Roll.ENTRY_BYTES != 0) {
      throw new IllegalArgumentException("a peer's roll is damaged");
    }
    Queue<StreamEnd> lacking = new ArrayDeque<>();
    for (int count = in.getInt(); count > 0; count--) {
      StreamEnd end = new StreamEnd(in.getLong(), in.getLong());
      if (log.heard(end.id()) < end.newest()) {
        lacking.add(end);
      }
    }
    verdicts.hearAll(in, nowNanos);
    return new Proof(passedOn, lacking);
  }

  private void answerOldPeer(
      String to, @Nullable Peer peer, long sentNanos, int itsLineage, long nowNanos) {
    begin(MessageKind.DROPS_HEARD, 0, sentNanos)
        .putInt(itsLineage)
        .putInt(disks.lineage.name())
        .put((byte) (disks.hasDisk() ? 1 : 0));
    if (admission.isAway()) {
      frame.room(disks.lineage.roll().remaining()).put(disks.lineage.roll());
    }
    network.send(to, frame);
    if (peer != null && peer.hearing.acquaintance.standing.lineage() != itsLineage) {
      askAgain(peer, nowNanos);
    }
  }

  /** Such a peer does not say when its wait ends, so it is asked on each turn until it has. */
  private void takeOldAnswer(Peer peer, long sentNanos, ByteBuffer in, long nowNanos) {
    Acquaintance known = peer.hearing.acquaintance;
    int toldLineage = in.getInt();
    int lineage = in.getInt();
    boolean hasDisk = in.get() != 0;
    boolean waits = in.hasRemaining();
    known.learn(new Standing(lineage, hasDisk, !waits, !waits, !waits), sentNanos);
    if (!waits && toldLineage == disks.lineage.name()) {
      known.answered(admission.standingFor(peer.name, nowNanos), sentNanos);
    }
    admission.takeOldAnswer(sentNanos, nowNanos);
    if (!waits) {
      admission.giveUp();
    }
    admission.take(
        peer, new Standing(Lineage.UNKNOWN, hasDisk, !waits, !waits, !waits), null, sentNanos);
  }

  private ByteBuffer begin(MessageKind kind, long version, long sentNanos) {
    return frame.begin(kind).putLong(version).put(FORM).putLong(sentNanos);
  }
}
