package io.tailblame.internal.peer;

import java.nio.ByteBuffer;

/**
 * What a server says of itself in a ping or a pong.
 *
 * @param run differs each time that the server starts
 * @param filled the run of the receiver to which it has given every entry that it should, if any
 */
@SuppressWarnings("EnumOrdinal") // A change of order is a new peer format.
record PeerStatus(long run, Phase phase, long capacityBytes, long filled) {
  static PeerStatus read(ByteBuffer in) {
    long run = in.getLong();
    int phase = in.get();
    long capacityBytes = in.getLong();
    if (phase < 0 || phase >= Phase.values().length || capacityBytes < 0) {
      throw new IllegalArgumentException("a peer's status is damaged");
    }
    return new PeerStatus(run, Phase.values()[phase], capacityBytes, in.getLong());
  }

  void write(ByteBuffer out) {
    out.putLong(run).put((byte) phase.ordinal()).putLong(capacityBytes).putLong(filled);
  }
}
