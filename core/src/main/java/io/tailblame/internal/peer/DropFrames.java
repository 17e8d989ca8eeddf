package io.tailblame.internal.peer;

import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/**
 * Writes and reads the heading that frames about drops share. Guarded by the pool's lock. After the
 * kind come
 *
 * <pre>
 * the sender's log 8 | form 1 | its clock 8 | the receiver's log 8 | echo 8 | held for 8
 * | its position 8 | through 8 | covered 8 | {@link Marks.Held}
 * </pre>
 *
 * <p>The <em>echo</em> is the last reading of the receiver's clock that the sender has had. The
 * frame left no earlier than that reading and the time for which it was held. That bounds the
 * frame's time on its way, and so the age of its drops, however long either end or the wire has
 * stalled. Through and covered are the sender's {@link Exchange}'s. All of those count only if they
 * name the receiver's present log.
 *
 * <p>A <em>plain</em> heading, which release 0.9.0 knows, has a log of 0, the form and a time.
 */
final class DropFrames {
  // The forms with a plain heading. Form 4 is the roll call's.
  static final byte PLAIN_OFFER = 0;
  static final byte PLAIN_NEW = 1;
  static final byte PLAIN_MISSED = 2;
  static final byte PLAIN_OVERDUE = 3;

  /** See {@link DropKeepers}. */
  static final byte KEEP = 5;

  /** See {@link DropOffers}. */
  static final byte OFFER = 6;

  /** See {@link DropBatches}. */
  static final byte BATCH = 7;

  /** Has {@link PackedRuns}. The answer has each stream's id and the number heard (8 each). */
  static final byte RUNS = 8;

  /**
   * What a heading says.
   *
   * @param wayNanos the frame was at most this long on its way
   * @param echoNanos the sender has had a frame that left here then
   * @param isCurrent whether it is from the process that now has the peer's name, as far as this
   *     server knows, and is about this server's log
   */
  record Heading(
      long logId,
      long wayNanos,
      long echoNanos,
      boolean isCurrent,
      long position,
      long covered,
      Marks.Held marks) {}

  final Frame frame;
  private final PeerNetwork network;
  private final DropLog log;
  private final Marks marks;
  private final Clock clock;

  DropFrames(Frame frame, PeerNetwork network, DropLog log, Marks marks, Clock clock) {
    this.frame = frame;
    this.network = network;
    this.log = log;
    this.marks = marks;
    this.clock = clock;
  }

  /** Returns whether a peer knows more than plain headings. */
  static boolean areKnownTo(Peer peer) {
    return peer.isCurrent() || peer.hearing.exchange.logId != 0;
  }

  ByteBuffer beginPlain(MessageKind kind, byte form, long nanos) {
    return frame.begin(kind).putLong(0).put(form).putLong(nanos);
  }

  /** Returns the buffer, with room for a few more numbers. */
  ByteBuffer begin(MessageKind kind, byte form, Peer to, long nowNanos) {
    Exchange exchange = to.hearing.exchange;
    frame.begin(kind).putLong(log.id).put(form).putLong(nowNanos);
    writeEcho(exchange, nowNanos);
    ByteBuffer out = frame.room(3 * Long.BYTES);
    out.putLong(log.position()).putLong(exchange.through).putLong(exchange.covered);
    marks.held().writeTo(frame);
    return frame.room(8 * Long.BYTES);
  }

  void writeEcho(Exchange exchange, long nowNanos) {
    ByteBuffer out = frame.room(3 * Long.BYTES).putLong(exchange.logId);
    out.putLong(exchange.itsClockNanos).putLong(nowNanos - exchange.clockCameNanos);
  }

  /** Reads what {@link #writeEcho} wrote, and returns how long the frame may have taken. */
  long readWay(ByteBuffer in, long nowNanos) {
    boolean forThisLog = in.getLong() == log.id;
    long echoNanos = in.getLong();
    long heldNanos = in.getLong();
    if (!forThisLog || echoNanos <= clock.wokeNanos() || echoNanos > nowNanos || heldNanos < 0) {
      return Drop.LONGEST_SPAN_NANOS;
    }
    long wayNanos = nowNanos - echoNanos - heldNanos + heldNanos / 100;
    // A hold that is longer than the whole time shows that a clock is wrong.
    return wayNanos < 0 ? Drop.LONGEST_SPAN_NANOS : Math.min(wayNanos, Drop.LONGEST_SPAN_NANOS);
  }

  /** Reads the rest of a heading after its form, and notes what that shows of the peer. */
  Heading read(Peer from, long logId, ByteBuffer in, long nowNanos) {
    long clockNanos = in.getLong();
    int echoAt = in.position();
    long wayNanos = readWay(in, nowNanos);
    boolean forThisLog = in.getLong(echoAt) == log.id;
    long echoNanos = forThisLog ? in.getLong(echoAt + Long.BYTES) : Exchange.NEVER;
    long position = in.getLong();
    long through = in.getLong();
    long covered = Math.min(in.getLong(), log.position());
    Marks.Held held = Marks.Held.read(in);

    Exchange exchange = from.hearing.exchangeWith(logId, nowNanos);
    if (clockNanos > exchange.itsClockNanos) {
      exchange.itsClockNanos = clockNanos;
      exchange.clockCameNanos = nowNanos;
    }
    boolean isCurrent = forThisLog && echoNanos >= from.hearing.sinceNanos;
    if (isCurrent) {
      exchange.covers(through);
      exchange.through = Math.max(exchange.through, Math.max(covered, marks.reach(held)));
    }
    return new Heading(logId, wayNanos, echoNanos, isCurrent, position, covered, held);
  }

  void write(DropRun run, Frame into, long nowNanos) {
    PackedRuns.write(run, into, clock.wokeNanos(), nowNanos);
  }

  /**
   * Sends runs of any length, in the form that the peer knows, and the peer acknowledges them. It
   * leaves out the streams for which the link has no room.
   */
  void sendRuns(Peer to, Collection<DropRun> runs, byte plainForm, long nowNanos) {
    int inFrame = 0;
    for (DropRun run : runs) {
      if (network.dropBacklogBytes(to.name) >= DropLog.STREAM_BYTES) {
        break;
      }
      for (int sent = 0; sent == 0 || sent < run.drops().size(); sent += Frame.MAX_KEYS) {
        DropRun part = run.part(sent, Frame.MAX_KEYS);
        if (!areKnownTo(to)) {
          sendPlain(List.of(to), part, plainForm, nowNanos);
          continue;
        }
        if (inFrame == 0) {
          begin(MessageKind.DROP, RUNS, to, nowNanos);
        }
        write(part, frame, nowNanos);
        inFrame += Math.max(1, part.drops().size());
        if (inFrame >= Frame.MAX_KEYS) {
          send(to);
          inFrame = 0;
        }
      }
    }
    if (inFrame > 0) {
      send(to);
    }
  }

  void sendPlain(Collection<Peer> to, DropRun run, byte form, long nowNanos) {
    beginPlain(MessageKind.DROP, form, nowNanos);
    run.write(frame, nowNanos);
    to.forEach(this::send);
  }

  void send(Peer to) {
    network.send(to.name, frame);
  }
}
