package io.tailblame.internal.peer;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a server says of itself in a ping or a pong.
 *
 * @param format the newest form of messages that it knows
 * @param run differs each time that the server starts
 * @param filled the run of the receiver to which it has given every entry that it should, if any
 * @param steady see {@link StallHistory#isSteady}
 * @param backendIds the backends that it pools, in order. They take up the rest of the frame, but
 *     for its last byte.
 * @param cut see {@link Intake}. Release 0.9.0 neither writes nor reads that byte.
 * @param cold see {@link Warming}. It is the top bit of the same byte.
 */
// A change of order is a new peer format, and a status is never compared.
@SuppressWarnings({"EnumOrdinal", "ArrayRecordComponent"})
record PeerStatus(
    long run,
    Phase phase,
    long capacityBytes,
    long filled,
    int format,
    boolean steady,
    long[] backendIds,
    int cut,
    boolean cold) {
  /** That of this release, whose links are of format 5. */
  static final int FORMAT = 6;

  /** That of release 0.9.0, whose links are of format 4. */
  static final int OLDEST_FORMAT = 5;

  private static final int COLD = 0x80;

  static PeerStatus of(Peer self, long filled, boolean steady) {
    return new PeerStatus(
        self.run,
        self.phase,
        self.capacityBytes,
        filled,
        FORMAT,
        steady,
        self.backendIds,
        self.cut,
        self.cold);
  }

  static PeerStatus read(ByteBuffer in) {
    long run = in.getLong();
    int phase = in.get();
    long capacityBytes = in.getLong();
    if (phase < 0 || phase >= Phase.values().length || capacityBytes < 0) {
      throw new IllegalArgumentException("a peer's status is damaged");
    }
    long filled = in.getLong();
    int format = in.get();
    if (format < OLDEST_FORMAT) {
      throw new IllegalArgumentException("the peer is too old: upgrade it to release 0.9.0 first");
    }
    boolean steady = in.get() != 0;
    int last = in.remaining() % Long.BYTES == 0 ? Intake.WHOLE : in.get(in.limit() - 1) & 0xFF;
    int cut = last & ~COLD;
    if (cut > Intake.DEEPEST) {
      throw new IllegalArgumentException("a peer's status is damaged");
    }
    long[] ids = new long[in.remaining() / Long.BYTES];
    in.asLongBuffer().get(ids);
    Arrays.sort(ids);
    return new PeerStatus(
        run, Phase.values()[phase], capacityBytes, filled, format, steady, ids, cut, last != cut);
  }

  /** Returns the status in a ping or a pong, and leaves the frame unread. */
  static PeerStatus in(ByteBuffer frame) {
    ByteBuffer in = frame.duplicate();
    long unusedToken = in.getLong();
    return read(in);
  }

  void writeTo(Frame frame) {
    ByteBuffer out = frame.room(Long.BYTES * (4 + backendIds.length));
    out.putLong(run).put((byte) phase.ordinal()).putLong(capacityBytes).putLong(filled);
    out.put((byte) format).put((byte) (steady ? 1 : 0));
    Arrays.stream(backendIds).forEach(out::putLong);
    out.put((byte) (cut | (cold ? COLD : 0)));
  }
}
