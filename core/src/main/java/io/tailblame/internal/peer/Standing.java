package io.tailblame.internal.peer;

import io.tailblame.internal.disk.Lineage;
import java.nio.ByteBuffer;

/**
 * What a server tells one peer of itself in a {@link RollCall}. It is written as the lineage (4
 * bytes) and a bit for each of the rest (1).
 *
 * @param lineage the name of its {@link Lineage}
 * @param vouches whether it has heard all that a running server can
 * @param listsYou whether that peer is on its {@link Roll}, and would be after a power cut
 * @param isListed whether its fleet is known to wait for it
 */
record Standing(int lineage, boolean hasDisk, boolean vouches, boolean listsYou, boolean isListed) {
  /** That of a peer that has not answered. */
  static final Standing UNKNOWN = new Standing(Lineage.UNKNOWN, false, false, false, false);

  static Standing read(ByteBuffer in) {
    int lineage = in.getInt();
    int bits = in.get();
    return new Standing(
        lineage, (bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0);
  }

  /** Returns whether a peer that was told the earlier standing could act on this one. */
  boolean isNewsAfter(Standing earlier) {
    return lineage != earlier.lineage || (bits() & ~earlier.bits()) != 0;
  }

  private int bits() {
    return (hasDisk ? 1 : 0) | (vouches ? 2 : 0) | (listsYou ? 4 : 0) | (isListed ? 8 : 0);
  }

  void writeTo(Frame frame) {
    frame.room(Integer.BYTES + 1).putInt(lineage).put((byte) bits());
  }
}
